package docx

import (
	"cmp"
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/ooxml"
	"quillmesh.dev/quillmesh/internal/ooxml/story"
)

// A file of our own has the names of those who drafted it, what they tracked and what they hid. None of that goes out in a turn.

// personalParts are the kinds that tell who worked on a file, or hold words that it does not show.
var personalParts = setOf(`core-properties extended-properties thumbnail people documenttasks customXml glossaryDocument attachedTemplate
	mailMergeSource recipientData commentsIds commentsExtensible webextensiontaskpanes`)

// forgetOurPast is for the parts other than the main one, once the changes in them have been decided.
func (s *sending) forgetOurPast() (err error) {
	for _, r := range s.file.related {
		if !s.ImportIsOurs || !slices.Contains(rewrittenParts, r.Type) {
			continue
		}
		err = cmp.Or(err, s.file.Amend(r.Target, func(n *ooxml.Node) string {
			if r.Type == "settings" && !settings[n.Local()] {
				return ""
			}
			return s.withoutOurPast(s.withoutHidden(n))
		}))
	}
	return err
}

func (s *sending) withoutHidden(holder *ooxml.Node) string {
	var style string
	return replacing(holder, func(n *ooxml.Node) (string, bool) {
		if n.Name == "p" {
			style = n.Child("pPr").Val("pStyle")
		}
		rPr := n.Child("rPr")
		return "", n.Name == "r" && story.HasWords(n) && s.doc.Catalog.Hides(story.OwnHiding(rPr), rPr.Val("rStyle"), style)
	})
}

// withoutOurPast rejects the tracked changes that are neither this turn's nor theirs. One of formatting stays as formatting.
func (s *sending) withoutOurPast(xml string) string {
	if !strings.Contains(xml, "author=") && !strings.Contains(xml, "txbxContent") && !strings.Contains(xml, ":perm") {
		return xml
	}
	whole := ooxml.Parse(xml)
	whole.Raw = xml // It may end with the end tags of the elements around it.
	return replacing(whole, func(n *ooxml.Node) (string, bool) {
		switch isTracked := story.IsInsertion(n.Name) || story.IsDeletion(n.Name) || isFormatChange(n.Name); {
		case n.Name == "txbxContent" && s.withoutHidden(n) != n.Raw:
			return s.withoutOurPast(s.withoutHidden(n)), true
		case n.Name == "permStart" || n.Name == "permEnd", !isTracked && isReviewMarkup(n.Name) && !commentAnchors[n.Name]:
			return "", true
		case isTracked && !s.isOfTheNegotiation(readRevision(n)):
			var kept strings.Builder
			writeUntracked(&kept, n)
			return kept.String(), true
		}
		return "", false
	})
}

func (s *sending) isOfTheNegotiation(by *revision) bool {
	return sameRevision(by, s.as) || s.pendingBy[*by]
}

// replacing writes an element with other XML in the place of some within it.
func replacing(holder *ooxml.Node, replacement func(*ooxml.Node) (xml string, isReplaced bool)) string {
	var out strings.Builder
	rest := holder.Raw
	holder.Walk(func(n *ooxml.Node) bool {
		xml, isReplaced := replacement(n)
		if isReplaced {
			before, after, _ := strings.Cut(rest, n.Raw)
			out.WriteString(before + xml)
			rest = after
		}
		return !isReplaced
	})
	return out.String() + rest
}
