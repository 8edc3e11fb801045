package writing

import (
	"maps"
	"slices"
	"strings"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/formats/collate"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/drafts"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/markup"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/wordfile"
	"quillmesh.dev/quillmesh/internal/ooxml"
	"quillmesh.dev/quillmesh/internal/ooxml/story"
)

// The imported file's XML has none of the changes that a negotiation has made to a note or a header. An export writes them into it.

// negotiatedNote is given a note as it is otherwise to go out. Its words come and go with its mark, as in Word.
func (e *Exporter) negotiatedNote(xml string, mark noteMark) string {
	xml = e.withTheirChanges(xml, mark.content)
	if mark.theirs != nil {
		xml = e.TrackedAgainst(xml, mark.theirs, e.turn.Ours())
	}
	if mark.Inserted != nil && mark.Inserted.IsLater {
		xml = e.TrackedAgainst(xml, noPart, mark.Inserted)
	}
	if mark.Deleted != nil && mark.Deleted.IsLater {
		s := e.StoryOf(xml)
		xml = e.renumbered(s.Revise(story.AsProposed, []story.Patch{{Delete: len(xml), By: mark.Deleted.WithAnyID()}}))
	}
	if e.turn != nil {
		e.turn.PreviewPart(mark.content.Get(vocab.KindKey), xml)
	}
	return xml
}

func (e *Exporter) renumbered(xml string) string {
	return e.WithFreshIDs(RevisionID.ReplaceAllString(xml, "${1}"+wordfile.FreshID+`"`))
}

// StoryOf binds the prefix w, for what is to be written into it.
func (e *Exporter) StoryOf(xml string) *story.Story {
	root := ooxml.Scan(xml, "w:").Next()
	if root.Prefix() != "w:" && !strings.Contains(root.Tag, "xmlns:w=") {
		xml = strings.Replace(xml, " ", markup.DeclareW+" ", 1)
	}
	return story.Read(ooxml.Scan(xml, root.Prefix()).Next(), wordfile.StylesOf(e.Doc.Catalog))
}

// withTheirChanges adds those of a holder that came in replies, and are pending.
func (e *Exporter) withTheirChanges(xml string, content sheet.Props) string {
	if content.Get(vocab.RepliedKey) == "" {
		return xml
	}
	held, s := drafts.DraftOfHolder(e.Doc.Sheet, content, e.pending), e.StoryOf(xml)
	written, agreed, proposed := drafts.DraftOfStory(s.Pieces, nil).View(drafts.IsAgreed), held.View(drafts.IsAgreed), held.View(drafts.IsProposed)
	renumbering, end := collate.Compare(agreed.Text, written.Text), len(agreed.Words)-1-len(lastSpaces(agreed.Words))
	offset := func(at int) int {
		return written.RunesBefore(collate.Follow(renumbering, min(at, end))) + max(0, at-end)
	}
	s = e.withLastSpaces(s, lastSpaces(agreed.Words))
	var patches []story.Patch
	pending := slices.Collect(maps.Keys(e.pending))
	looks := looksIn(vocab.SliceOf(content), func(look text.Look) bool { return vocab.IsThere(e.Doc.Sheet, look, pending...) })
	for _, c := range held.Changes(drafts.IsAgreed, drafts.IsProposed) {
		if from, to := offset(c.Old.From), offset(c.Old.To); c.Revision.IsLater {
			patches = append(patches, story.Patch{At: from, Delete: to - from, Insert: c.New.Of(proposed.Words), By: c.Revision.WithAnyID(), Restyle: restyleBy(looks[proposed.RunesBefore(c.New.From):])})
		}
	}
	return e.renumbered(e.withFields(s.Revise(story.AsAgreed, patches), content, drafts.IsProposed, story.AsProposed))
}

// lastSpaces are those before the end of a part's last paragraph.
func lastSpaces(words string) string {
	words = strings.TrimSuffix(words, "\n")
	return words[len(strings.TrimRight(words, " ")):]
}

// withLastSpaces puts back those that a part is written without. A pending change may delete them, or follow them.
func (e *Exporter) withLastSpaces(s *story.Story, spaces string) *story.Story {
	const added = "spaces" // an attribute that no file's own change has
	words := s.Words(story.AsAgreed)
	if len(lastSpaces(words)) >= len(spaces) {
		return s
	}
	xml := s.Revise(story.AsAgreed, []story.Patch{{At: len(words), Insert: spaces[len(lastSpaces(words)):], By: " " + added + `="1"`}})
	return e.StoryOf(story.Decide(ooxml.Scan(xml, "w:").Next(), func(_ int, n *ooxml.Node) story.Verdict {
		return story.Accepted * story.Verdict(markup.OneIf(n.Attr(added) != ""))
	}))
}

// TrackedAgainst marks all in which some XML differs from a part of theirs. It tracks the way to their words, and then turns those changes round.
func (e *Exporter) TrackedAgainst(xml string, theirs *wordfile.Part, by *wordfile.Revision) string {
	s := e.StoryOf(xml)
	old, new := drafts.DraftOfPart(theirs).View(drafts.IsProposed), drafts.DraftOfStory(s.Pieces, s.Fields).View(drafts.IsProposed)
	var patches []story.Patch
	hunks := collate.Compare(old.Text, new.Text, new.Insertions()...)
	if theirs == noPart && e.turn != nil && by == e.turn.Ours() { // We have moved the note. Their undecided words stay theirs, and go with its mark.
		hunks = nil
		for a, words := range new.Within(collate.Span{To: len(new.Words) - 1}) {
			if a.Inserted == nil {
				hunks = append(hunks, collate.Hunk{New: words})
			}
		}
		hunks = collate.Join(hunks, func(a, b collate.Hunk) bool { return a.New.To == b.New.From })
	}
	for _, h := range hunks {
		isLead := h.New.From == 0 && strings.Trim(h.Old.Of(old.Words)+h.New.Of(new.Words), " \t") == "" // Word tracks the space behind a new note's mark.
		if at, attributes := new.RunesBefore(h.New.From), by.WithAnyID()+backwards; !isLead && !drafts.IsFromSaving(old, new, h) {
			patches = append(patches, story.Patch{At: at, Insert: h.Old.Of(old.Words), By: attributes}, story.Patch{At: at, Delete: utf8.RuneCountInString(h.New.Of(new.Words)), By: attributes})
		}
	}
	if len(patches) == 0 {
		return xml
	}
	return e.renumbered(markup.Replacing(ooxml.Scan(s.Revise(story.AsProposed, patches), "w:").Next(), func(n *ooxml.Node) (string, bool) {
		if !strings.Contains(n.Tag, backwards) {
			return "", false
		}
		return story.Reversed(n, strings.Replace(n.Tag, backwards, "", 1)), true
	}))
}

// noPart is what the other side has of a new note.
var noPart = &wordfile.Part{}

// backwards is an attribute that no file's own change has.
const backwards = ` backwards="1"`

// PendingInParts gives the authors of the suggestions in notes and headers, by their IDs.
func PendingInParts(all []*review.Suggestion) map[string]*wordfile.Revision {
	pending := map[string]*wordfile.Revision{}
	for _, s := range all {
		if s.Part() != nil && !s.Outdated {
			pending[s.ID] = revisionOf(s)
		}
	}
	return pending
}
