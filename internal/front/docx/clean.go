package docx

import (
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/front/docx/ooxml"
)

// A clean export goes to the other side. So it also leaves out what Word would not show them, but they could unpack:
// the notes, pictures and addresses of text that has been deleted or is only suggested, and who wrote the file.

// revisedParts are the kinds of part, besides the main one, in which a clean export looks for tracked changes.
var revisedParts = []string{"header", "footer", "footnotes", "endnotes", "settings", "styles", "numbering"}

// namedParts are the kinds that belong to a file only while some element gives the ID of their relationship.
var namedParts = strings.Fields("hyperlink image hdphoto oleObject package chart chartEx diagramData diagramLayout diagramQuickStyle diagramColors aFChunk control header footer")

func isAboutComments(kind string) bool {
	return strings.HasPrefix(kind, "comments") || kind == "people"
}

// scrubber finds out what the parts that have been written no longer mention.
type scrubber struct {
	file
	notes map[[2]string]bool // those with a reference, by kind and ID
	// unnamed has the IDs of relationships that have not been seen yet, for each part that is rewritten. Its keys are in lower case.
	unnamed map[string]map[string]bool
}

func newScrubber(f file) *scrubber {
	return &scrubber{file: f, notes: map[[2]string]bool{}, unnamed: map[string]map[string]bool{}}
}

// saw takes some whole elements that have been written to a part.
func (s *scrubber) saw(part, xml string) {
	if strings.Contains(xml, "noteReference") {
		ooxml.Parse(xml).Walk(func(n *ooxml.Node) bool {
			if kind, isReference := strings.CutSuffix(n.Name, "Reference"); isReference {
				s.notes[[2]string{strings.Clone(kind), strings.Clone(n.Attr("id"))}] = true
			}
			return true
		})
	}
	// Any value in quotes will do: a picture that is kept by mistake does less harm than a file that Word refuses.
	if unnamed := s.unnamedIn(part); len(unnamed) > 0 {
		for value := range strings.FieldsFuncSeq(xml, func(r rune) bool { return r == '"' || r == '\'' }) {
			delete(unnamed, value)
		}
	}
}

func (s *scrubber) unnamedIn(part string) map[string]bool {
	key := strings.ToLower(part)
	if s.unnamed[key] == nil {
		s.unnamed[key] = map[string]bool{}
		related, _ := s.Relationships(part) // Those that cannot be read are left as they are.
		for _, r := range related {
			if slices.Contains(namedParts, r.Type) {
				s.unnamed[key][r.ID] = true
			}
		}
	}
	return s.unnamed[key]
}

// isOrphan is true of a note whose reference is gone. The separators have a type of their own, and no reference.
func (s *scrubber) isOrphan(n *ooxml.Node) bool {
	isNote := n.Name == "footnote" || n.Name == "endnote"
	isOrdinary := n.Attr("type") == "" || n.Attr("type") == "normal"
	return isNote && isOrdinary && !s.notes[[2]string{n.Name, n.Attr("id")}]
}

// cuts reports whether a part does without one of its relationships.
func (s *scrubber) cuts(part string, r ooxml.Relationship) bool {
	return s.unnamed[strings.ToLower(part)][r.ID] || part == s.main && isAboutComments(r.Type) || part == "" && r.Type == "thumbnail"
}

// reachable returns the parts, in lower case, to which some chain of relationships that are not cut leads.
func (f file) reachable(cuts func(part string, r ooxml.Relationship) bool) map[string]bool {
	reached := map[string]bool{}
	for queue := []string{""}; len(queue) > 0; queue = queue[1:] {
		related, _ := f.Relationships(queue[0]) // Those that cannot be read lead nowhere.
		for _, r := range related {
			if name := strings.ToLower(r.Target); f.Has(name) && !reached[name] && !cuts(queue[0], r) {
				reached[name], queue = true, append(queue, r.Target)
			}
		}
	}
	return reached
}

func cutsNothing(string, ooxml.Relationship) bool { return false }

// finish is for after the main part. It rewrites and drops the others, and returns the names of those dropped, as the content types give them.
func (s *scrubber) finish(out *ooxml.Copy) (dropped map[string]bool) {
	for _, r := range s.related {
		if slices.Contains(revisedParts, r.Type) && s.Has(r.Target) && !s.cuts(s.main, r) {
			out.Change(r.Target, "", ooxml.Change{Child: func(n *ooxml.Node) string { return s.untrack(r.Target, n) }})
		}
	}
	dropped, kept := map[string]bool{}, s.reachable(s.cuts)
	for name := range s.reachable(cutsNothing) {
		if !kept[name] {
			out.Drop(name)
			out.Drop(ooxml.RelationshipsOf(name))
			dropped["/"+name] = true
		}
	}
	for _, r := range s.related {
		if len(s.unnamed[strings.ToLower(r.Target)]) > 0 {
			s.writeRelationships(out, r.Target)
		}
	}
	s.writeRelationships(out, "")
	top, _ := s.Relationships("") // The file was opened by them.
	for _, r := range top {
		if r.Type == "core-properties" && s.Has(r.Target) {
			out.Change(r.Target, "", without(func(n *ooxml.Node) bool { return n.Local() == "creator" || n.Local() == "lastModifiedBy" }, ""))
		}
	}
	return dropped
}

func (s *scrubber) untrack(part string, n *ooxml.Node) string {
	if s.isOrphan(n) {
		return ""
	}
	var xml strings.Builder
	writeUntracked(&xml, n)
	s.saw(part, xml.String())
	return xml.String()
}

func (s *scrubber) writeRelationships(out *ooxml.Copy, part string) {
	out.Change(ooxml.RelationshipsOf(part), "", without(func(n *ooxml.Node) bool { return s.cuts(part, ooxml.RelationshipOf(part, n)) }, ""))
}

// without drops some of a part's elements, and adds more.
func without(drop func(*ooxml.Node) bool, more string) ooxml.Change {
	return ooxml.Change{End: func() string { return more }, Child: func(n *ooxml.Node) string {
		if drop(n) {
			return ""
		}
		return n.Raw
	}}
}
