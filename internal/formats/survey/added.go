package survey

import (
	"cmp"
	"maps"
	"regexp"
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/structure/numbering"
	"quillmesh.dev/quillmesh/internal/formats/collate"
	"quillmesh.dev/quillmesh/internal/ooxml"
	"quillmesh.dev/quillmesh/internal/ooxml/story"
)

// New words have nothing to be compared with. They keep all their properties if other words of the body have just those.
// Otherwise they keep only some, and the rest are listed.

var (
	comesWithWords     = regexp.MustCompile(`^(b|i|u|caps|smallCaps|vertAlign|vanish)( |$)`)
	comesWithBodyWords = regexp.MustCompile(`^(strike|highlight|color|sz|rFonts|jc|outlineLvl|ind (left|firstLine)|spacing (before|after))( |$)`)
)

// isCounting is true of the code of a field that numbers things. It comes only as its words, if it has any.
func isCounting(code string) bool {
	verb := numbering.VerbOf(code)
	return verb == "SEQ" || verb == "LISTNUM" || strings.HasPrefix(verb, "AUTONUM")
}

func untracked(properties *ooxml.Node) string {
	var xml strings.Builder
	for n := range properties.Children() {
		if n.Name == "rPr" {
			xml.WriteString(untracked(n))
		} else if n.Name != "" && n.Name != "sectPr" && !strings.HasSuffix(n.Name, "Change") && !story.IsInsertion(n.Name) && !story.IsDeletion(n.Name) {
			xml.WriteString(n.Raw)
		}
	}
	return xml.String()
}

// A use is some properties as they are written, in one kind of place.
type use struct {
	subject        int
	where, written string
}

// noteStruck is for what the sent file's body deletes. The document still defines its properties, so words that they bring back keep them all.
func (r *reader) noteStruck(deleted *ooxml.Node, p place) {
	if r.IsOurs == nil || p.where != "body" {
		return
	}
	deleted.Walk(func(n *ooxml.Node) bool {
		subject, isProperties := map[string]int{"rPr": ofRun, "pPr": ofParagraph}[n.Name]
		if !isProperties {
			return n.Name != "txbxContent"
		}
		if u := (use{subject, p.where, untracked(n)}); !r.struck[u] && r.Afford(factBytes+len(u.written)) {
			r.struck[u] = true
		}
		return false
	})
}

// withoutEnd is untracked for a paragraph, without the formatting of its end.
func withoutEnd(pPr *ooxml.Node) string {
	written := untracked(pPr)
	return strings.Replace(written, untracked(pPr.Child("rPr")), "", 1)
}

// compareAdded leaves out what lies in a text box, which comes whole.
func (c *comparer) compareAdded() {
	compared, isKnown := []int{ofRun, ofParagraph, ofField}, maps.Clone(c.old.struck)
	butForEnds := map[string]bool{} // A new paragraph is like another however its end is formatted.
	useOf := func(s *setting, subject int) use {
		return use{subject, s.where, cmp.Or(s.of[subject], none).written}
	}
	know := func(t *Text, span collate.Span) {
		for s := range t.within(span) {
			isKnown[useOf(s, ofRun)], isKnown[useOf(s, ofParagraph)] = true, true
			if p := s.of[ofParagraph]; p != nil && t == c.old && s.where == "body" {
				butForEnds[p.withoutEnd] = true
			}
		}
	}
	if len(c.hunks) == 0 {
		return
	}
	know(c.old, collate.Span{To: len(c.old.Words)})
	for kept := range collate.Kept(c.hunks, len(c.old.Words)) {
		know(c.new, kept.New)
	}
	for _, h := range c.hunks {
		for s, span := range c.new.within(h.New) {
			for _, subject := range compared {
				added, words := s.of[subject], span.Of(c.new.Words)
				if added == nil || isKnown[useOf(s, subject)] || s.isUnread || s.where == inMark || s.where == "text box" || subject == ofRun && strings.TrimSpace(words) == "" {
					continue
				}
				if subject == ofParagraph && s.where == "body" && butForEnds[added.withoutEnd] {
					continue
				}
				for _, key := range lostFrom(subject, added, s.where) {
					if subject != ofRun || s.where == "body" || !c.wasInField(key, h.Old, s) {
						c.note(key, none, added, s.where, span, subject == ofParagraph)
					}
				}
			}
		}
	}
}

// lostFrom leaves out what editors add by themselves.
func lostFrom(subject int, added *facts, where string) (keys []string) {
	if subject == ofField && isCounting(added.values["field"]) {
		return []string{"field"}
	}
	for _, key := range slices.Sorted(maps.Keys(added.own)) {
		if comes := comesWithWords.MatchString(key) || where == "body" && comesWithBodyWords.MatchString(key); !comes && added.own[key] != "" && !rewritten.MatchString(key) {
			keys = append(keys, key)
		}
	}
	return keys
}
