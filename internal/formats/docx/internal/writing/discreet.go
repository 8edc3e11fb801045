package writing

import (
	"cmp"
	"regexp"
	"slices"
	"strings"
	"sync"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/structure/numbering"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/drafts"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/markup"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/reading"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/wordfile"
	"quillmesh.dev/quillmesh/internal/ooxml"
	"quillmesh.dev/quillmesh/internal/ooxml/story"
)

// A file of our own has the names of those who drafted it, what they tracked and what they hid.
// A discretion takes that out of all the XML that goes to the other side, wherever it lies and however it was written.
type Discretion struct {
	Secrets wordfile.Secrets
	Styles  story.Styles
	mayGo   map[wordfile.Revision]bool // the authors and the dates of the changes that are meant to go out
	Text    func() string              // the agreed one

	Encloses bool // see TurnPreview.Encloses
}

func newDiscretion(e *Exporter, outgoing []*review.Suggestion) *Discretion {
	const second = 1000
	d := &Discretion{Secrets: e.secrets, Styles: wordfile.StylesOf(e.Doc.Catalog), mayGo: map[wordfile.Revision]bool{}}
	d.Text = sync.OnceValue(func() string { return e.Doc.Sheet.Text(0, e.Doc.Sheet.Len()) })
	for _, s := range outgoing {
		d.mayGo[wordfile.Revision{Author: cmp.Or(wordfile.Shorten(NameOf(s)), "Unknown"), UnixMS: s.UnixMS / second * second}] = true
	}
	if e.turn != nil {
		d.mayGo[wordfile.Revision{Author: e.turn.Ours().Author, UnixMS: e.turn.Ours().UnixMS}] = true
	}
	return d
}

func (d *Discretion) IsOurDraft() bool { return d != nil && d.Secrets.Has(wordfile.OurDraft) }

// Discreet gives what may go out of some XML, which may end with the end tags of the elements around it.
func (d *Discretion) Discreet(xml string, isInBody bool) string {
	rewrite := func(with func(whole *ooxml.Node) string) { xml = with(markup.Parsed(xml)) }
	has := func(signs ...string) bool {
		return slices.ContainsFunc(signs, func(sign string) bool { return strings.Contains(xml, sign) })
	}
	hasObjects := hasOtherPrefix(xml) || has(":ruby", "txbxContent")
	if d.IsOurDraft() && has("<!--", "<?") {
		xml = aside.ReplaceAllString(xml, "$1")
	}
	if has("fld", "nstrText") {
		rewrite(d.withoutCodes)
	}
	if !isInBody || hasObjects || !strings.HasSuffix(xml, "</w:p>") {
		rewrite(func(whole *ooxml.Node) string { return d.withoutHidden(whole, isInBody) })
	}
	if d.IsOurDraft() && has("hidden") {
		rewrite(withHiddenShapesEmptied)
	}
	if d.IsOurDraft() && has("author=", ":perm", ":ins ", ":ins>", ":del ", ":del>") {
		rewrite(d.withoutOurChanges)
	}
	if d.IsOurDraft() && (hasObjects || has("tooltip", ":tblCaption", ":tblDescription", ":ffData", ":printerSettings", ":sdt", ":smartTag", ":customXml")) {
		rewrite(undescribed)
	}
	if d.IsOurDraft() && has("OLEObject", "objectEmbed", "objectLink", "control ", "altChunk") {
		rewrite(d.withoutEmbedded)
	}
	if d.IsOurDraft() && has("AlternateContent") {
		rewrite(d.withoutOtherWordings)
	}
	return xml
}

// aside matches a comment or an instruction. Its group has what only looks like one.
var aside = regexp.MustCompile(`(?s)(<!\[CDATA\[.*?]]>|<\?xml\s.*?\?>)|<!--.*?-->|<\?.*?\?>`)

// eachRun says of each whether Word would hide it, and whether it lies in something that the text has as an object, or not at all.
func (d *Discretion) eachRun(holder *ooxml.Node, style string, isInObject bool, visit func(run *ooxml.Node, isHidden, isInObject bool)) {
	for n := range holder.Children() {
		switch rPr := n.Child("rPr"); {
		case n.Name == "p":
			d.eachRun(n, n.Child("pPr").Val("pStyle"), isInObject, visit)
		case n.Local() == "r":
			visit(n, d.Styles.HidesRun(rPr, style), isInObject)
			d.eachRun(n, style, true, visit)
		default:
			isRead := reading.WrapperTypes[n.Name] != "" || n.Name == "sdtContent" || story.IsInsertion(n.Name) || story.IsDeletion(n.Name)
			d.eachRun(n, style, isInObject || !isRead, visit)
		}
	}
}

// withoutHidden leaves the runs of the body's own text to DropHidden, since they may have come from the other side.
func (d *Discretion) withoutHidden(whole *ooxml.Node, isInBody bool) string {
	goes := map[*ooxml.Node]bool{}
	d.eachRun(whole, "", !isInBody, func(run *ooxml.Node, isHidden, isInObject bool) {
		for n := range run.Children() {
			goes[n] = isHidden && isInObject && !runSkeleton[n.Local()]
		}
	})
	return markup.Replacing(whole, func(n *ooxml.Node) (string, bool) { return "", goes[n] })
}

// runSkeleton is what a run may hold that others depend on. The codes of fields are judged whole.
var runSkeleton = markup.SetOf("rPr fldChar instrText delInstrText footnoteRef endnoteRef commentReference")

// plainFields hold no words but those that they show, or that a table of contents or an index does.
var plainFields = markup.SetOf("REF SEQ FORMTEXT MACROBUTTON GOTOBUTTON INDEX TOA XE TC TA CREATEDATE =")

// codeThatMayGo is "" for a field of which only the result may. Any that we do not know could hold words, or bring them in.
func (d *Discretion) codeThatMayGo(code string, isHidden bool) string {
	verb, words := numbering.VerbOf(code), strings.Fields(code)
	switch counts := verb == "SEQ" || verb == "LISTNUM" || strings.HasPrefix(verb, "AUTONUM"); {
	case isHidden && !counts:
		return ""
	case !d.IsOurDraft():
		return code
	case verb == "HYPERLINK":
		return new(tipFilter).pass(code)
	case liveFields[verb] || drafts.RecomputedFields[verb] || plainFields[verb] || numbering.RefersToNumber(code):
		return code
	case verb == "SET" && len(words) > 2 && strings.Contains(d.Text(), strings.Trim(strings.Join(words[2:], " "), `"`)): // A reference may show it.
		return code
	}
	return ""
}

// A writtenField is the elements of one, as far as some XML has them.
type writtenField struct {
	code           string
	codes, markers []*ooxml.Node
	inner          []*ooxml.Node // those of the fields within its code
	hasResult      bool
	isVisible      bool
}

// withoutCodes leaves the markers of a field that reaches beyond the XML, since those must stay paired.
func (d *Discretion) withoutCodes(whole *ooxml.Node) string {
	open, replaced := []*writtenField{{}}, map[*ooxml.Node]string{} // The first stands for any that began earlier.
	end := func(isWhole bool) {
		f := open[len(open)-1]
		open = open[:len(open)-1]
		if top := len(open) - 1; isWhole && top > 0 && !open[top].hasResult {
			open[top].inner = slices.Concat(open[top].inner, f.codes, f.markers, f.inner)
		}
		code, goes := d.codeThatMayGo(f.code, !f.isVisible), f.codes
		if code == f.code {
			return
		} else if code == "" && isWhole {
			goes = slices.Concat(goes, f.markers)
		}
		for _, n := range slices.Concat(goes, f.inner) {
			replaced[n] = ""
		}
		replaced[f.codes[0]] = string(AppendElement(nil, f.codes[0].Prefix()+f.codes[0].Name, code))
	}
	d.eachRun(whole, "", false, func(run *ooxml.Node, isHidden, _ bool) {
		for n := range run.Children() {
			kind := n.Attr("fldCharType")
			if kind == "begin" {
				open = append(open, &writtenField{})
			}
			f := open[len(open)-1]
			f.isVisible, f.hasResult = f.isVisible || !isHidden, f.hasResult || kind == "separate"
			if n.Name == "instrText" || n.Name == "delInstrText" {
				f.code, f.codes = vocab.JoinCode(f.code, n.Text()), append(f.codes, n)
			} else if kind != "" {
				f.markers = append(f.markers, n)
			} else if len(open) > 1 && !f.hasResult && story.Characters(n) != "" {
				replaced[n] = ""
			}
			if kind == "end" && len(open) > 1 {
				end(true)
			}
		}
	})
	for len(open) > 0 {
		end(false)
	}
	return markup.Rewriting(whole, func(n *ooxml.Node) (open, end string, keepsContent bool) {
		if xml, isReplaced := replaced[n]; isReplaced {
			return xml, "", false
		} else if n.Name != "fldSimple" {
			return n.Tag, markup.EndTagOf(n), true
		}
		isVisible := n.Child("r") == nil
		d.eachRun(n, "", false, func(_ *ooxml.Node, isHidden, _ bool) { isVisible = isVisible || !isHidden })
		code := d.codeThatMayGo(n.Attr("instr"), !isVisible)
		if code == "" {
			return "", "", true
		}
		return n.TagWith(func(local, value string) (string, bool) {
			return cmp.Or(map[string]string{"instr": ooxml.Escape(code)}[local], value), true
		}), markup.EndTagOf(n), true
	})
}

// withoutOurChanges rejects the tracked changes that are not meant to go out. One of formatting stays as formatting.
func (d *Discretion) withoutOurChanges(whole *ooxml.Node) string {
	return markup.Replacing(whole, func(n *ooxml.Node) (string, bool) {
		switch isTracked := story.IsInsertion(n.Name) || story.IsDeletion(n.Name) || reading.IsFormatChange(n.Name); {
		case n.Name == "permStart" || n.Name == "permEnd", !isTracked && isReviewMarkup(n.Name) && !commentAnchors[n.Name]:
			return "", true
		case isTracked && !d.mayGo[*wordfile.ReadRevision(n)]:
			var kept strings.Builder
			writeUntracked(&kept, n)
			return kept.String(), true
		}
		return "", false
	})
}

// automation is what a control or a form's field tells our own programs, and no reader.
var automation = markup.SetOf("tag entryMacro exitMacro")

// undescribed also leaves a form only the value that it shows.
func undescribed(whole *ooxml.Node) string {
	goes := map[*ooxml.Node]bool{}
	return markup.Rewriting(whole, func(n *ooxml.Node) (open, end string, keepsContent bool) {
		switch {
		case descriptions[n.Name] || n.Name == "smartTagPr" || n.Name == "customXmlPr" || automation[n.Name] || goes[n]:
			return "", "", false
		case n.Name == "sdt" && !story.HoldsText(n.Child("sdtContent")): // Its title and its choices would tell what was hidden in it.
			goes[n.Child("sdtPr")] = true
		case n.Name == "comboBox" || n.Name == "dropDownList" || n.Name == "date":
			// Its choices are wordings that we did not choose, and its last value may be one that we have typed over.
			return n.TagWith(func(local, value string) (string, bool) { return value, local != "lastValue" && local != "fullDate" }), markup.EndTagOf(n), n.Name == "date"
		case n.Name == "ddList":
			chosen := story.ChosenEntry(n)
			for entry := range n.Children() {
				goes[entry] = entry.Name != "listEntry" || entry.Attr("val") != chosen
			}
		case n.Name == "textInput", n.Name == "checkBox" && n.Child("checked") != nil:
			goes[n.Child("default")] = true
		case n.Name == "hyperlink":
			return n.TagWith(func(local, value string) (string, bool) { return value, !descriptions[local] }), markup.EndTagOf(n), true
		}
		return undescribedTag(n), markup.EndTagOf(n), true
	})
}

// withoutOtherWordings empties each form that Word does not show, unless it reads as the one that it does.
func (d *Discretion) withoutOtherWordings(whole *ooxml.Node) string {
	goes := map[*ooxml.Node]bool{}
	return markup.Rewriting(whole, func(n *ooxml.Node) (open, end string, keepsContent bool) {
		if story.OffersForms(n) && story.Characters(n) == "" {
			for _, form := range story.OtherWordings(n, d.Styles) {
				goes[form] = true
			}
		}
		return n.Tag, markup.EndTagOf(n), !goes[n]
	})
}

// withoutEmbedded leaves only the picture of an embedded file. But Word shows an embedded document as text, so that is part of the draft.
func (d *Discretion) withoutEmbedded(whole *ooxml.Node) string {
	return markup.Replacing(whole, func(n *ooxml.Node) (string, bool) {
		isDocument := n.Local() == "altChunk"
		d.Encloses = d.Encloses || isDocument || strings.EqualFold(n.Attr("DrawAspect")+n.Attr("drawAspect"), "icon")
		return "", embeddings[n.Local()] && !isDocument
	})
}
