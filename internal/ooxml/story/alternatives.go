package story

import (
	"cmp"
	"regexp"
	"strings"

	"quillmesh.dev/quillmesh/internal/ooxml"
)

// OffersForms is true of an element in which a file has one thing in several forms, for programs of different ages.
func OffersForms(n *ooxml.Node) bool { return n.Local() == "AlternateContent" }

// ShownForm is the first choice whose needs Word meets, or else the fallback, as ECMA-376 has it. It is nil if there is neither.
func ShownForm(forms *ooxml.Node) *ooxml.Node {
	for form := range forms.Children() {
		if CanShow(forms, form) {
			return form
		}
	}
	return nil
}

// CanShow needs only their start tags.
func CanShow(forms, form *ooxml.Node) bool {
	for prefix := range strings.FieldsSeq(form.Attr("Requires")) {
		if !understood.MatchString(cmp.Or(declared(form, prefix), declared(forms, prefix), prefix)) {
			return false
		}
	}
	return form.Local() == "Choice" || form.Local() == "Fallback"
}

// understood matches Word's namespaces. An element does not know those that its part declares, so it also matches their usual prefixes.
var understood = regexp.MustCompile(`^(http://schemas\.(microsoft\.com/office|openxmlformats\.org)/|urn:schemas-microsoft-com:|(w|w1\d\w*|wp\w*|a|a1\d|cx\d*|aink|am3d|m|v|o|r)$)`)

func declared(n *ooxml.Node, prefix string) string {
	for name, value := range n.Attrs() {
		if name == "xmlns:"+prefix {
			return value
		}
	}
	return ""
}

// Fallback is the form for the oldest programs, or nil.
func Fallback(forms *ooxml.Node) *ooxml.Node {
	for form := range forms.Children() {
		if form.Local() == "Fallback" {
			return form
		}
	}
	return nil
}

// HoldsText is true of a form with characters, notes or fields of its own, and false of one that has only objects.
func HoldsText(form *ooxml.Node) (found bool) {
	form.Walk(func(n *ooxml.Node) bool {
		found = found || Characters(n) != "" || strings.HasPrefix(n.Name, "fld") || strings.HasSuffix(n.Name, "noteReference")
		return !found && n.Name != "txbxContent"
	})
	return found
}

// WordsOfForm gives them with all changes accepted, and with one space between each two.
func WordsOfForm(form *ooxml.Node, styles Styles) string {
	return strings.Clone(strings.Join(strings.Fields(Read(cmp.Or(form, &ooxml.Node{}), styles).Proposed()), " "))
}

// OtherWordings gives the forms that have other words than the one which Word shows.
func OtherWordings(forms *ooxml.Node, styles Styles) (others []*ooxml.Node) {
	shown := WordsOfForm(ShownForm(forms), styles)
	for form := range forms.Children() {
		if HasWords(form) && WordsOfForm(form, styles) != shown {
			others = append(others, form)
		}
	}
	return others
}
