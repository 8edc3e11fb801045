package docx

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/formats/collate"
	"quillmesh.dev/quillmesh/internal/ooxml"
	"quillmesh.dev/quillmesh/internal/ooxml/story"
)

// The imported file's XML has none of the changes that a negotiation has made to a note or a header. An export writes them into it.

// negotiatedNote is given a note as it is otherwise to go out. Its words come and go with its mark, as in Word.
func (e *exporter) negotiatedNote(xml string, mark noteMark) string {
	xml = e.withTheirChanges(xml, mark.content)
	if mark.theirs != nil {
		xml = e.trackedAgainst(xml, mark.theirs, e.turn.ours())
	}
	if mark.inserted != nil && mark.inserted.isLater {
		xml = e.trackedAgainst(xml, noPart, mark.inserted)
	}
	if mark.deleted != nil && mark.deleted.isLater {
		s := e.storyOf(xml)
		xml = e.renumbered(s.Revise(story.AsProposed, []story.Patch{{Delete: len(xml), By: mark.deleted.withAnyID()}}))
	}
	if e.turn != nil {
		e.turn.previewPart(mark.content.Get(vocab.KindKey), xml)
	}
	return xml
}

func (r *revision) withAnyID() string { return ` w:id="0"` + r.attributes() }

func (e *exporter) renumbered(xml string) string {
	return e.withFreshIDs(revisionID.ReplaceAllString(xml, "${1}"+freshID+`"`))
}

// storyOf binds the prefix w, for what is to be written into it.
func (e *exporter) storyOf(xml string) *story.Story {
	root := ooxml.Scan(xml, "w:").Next()
	if root.Prefix() != "w:" && !strings.Contains(root.Tag, "xmlns:w=") {
		xml = strings.Replace(xml, " ", declareW+" ", 1)
	}
	return story.Read(ooxml.Scan(xml, root.Prefix()).Next(), stylesOf(e.doc.Catalog))
}

// withTheirChanges adds those of a holder that came in replies, and are pending.
func (e *exporter) withTheirChanges(xml string, content sheet.Props) string {
	if content.Get(vocab.RepliedKey) == "" {
		return xml
	}
	held, s := draftOfHolder(e.doc.Sheet, content, e.pending), e.storyOf(xml)
	written, agreed, proposed := draftOfStory(s.Pieces, nil).view(isAgreed), held.view(isAgreed), held.view(isProposed)
	renumbering, end := collate.Compare(agreed.Text, written.Text), len(agreed.Words)-1-len(lastSpaces(agreed.Words))
	offset := func(at int) int {
		return written.runesBefore(collate.Follow(renumbering, min(at, end))) + max(0, at-end)
	}
	s = e.withLastSpaces(s, lastSpaces(agreed.Words))
	var patches []story.Patch
	pending := slices.Collect(maps.Keys(e.pending))
	looks := looksIn(vocab.SliceOf(content), func(look text.Look) bool { return vocab.IsThere(e.doc.Sheet, look, pending...) })
	for _, c := range held.changes(isAgreed, isProposed) {
		if from, to := offset(c.Old.From), offset(c.Old.To); c.by.isLater {
			patches = append(patches, story.Patch{At: from, Delete: to - from, Insert: c.New.Of(proposed.Words), By: c.by.withAnyID(), Restyle: restyleBy(looks[proposed.runesBefore(c.New.From):])})
		}
	}
	return e.renumbered(e.withFields(s.Revise(story.AsAgreed, patches), content, isProposed, story.AsProposed))
}

// lastSpaces are those before the end of a part's last paragraph.
func lastSpaces(words string) string {
	words = strings.TrimSuffix(words, "\n")
	return words[len(strings.TrimRight(words, " ")):]
}

// withLastSpaces puts back those that a part is written without. A pending change may delete them, or follow them.
func (e *exporter) withLastSpaces(s *story.Story, spaces string) *story.Story {
	const added = "spaces" // an attribute that no file's own change has
	words := s.Words(story.AsAgreed)
	if len(lastSpaces(words)) >= len(spaces) {
		return s
	}
	xml := s.Revise(story.AsAgreed, []story.Patch{{At: len(words), Insert: spaces[len(lastSpaces(words)):], By: " " + added + `="1"`}})
	return e.storyOf(story.Decide(ooxml.Scan(xml, "w:").Next(), func(_ int, n *ooxml.Node) story.Verdict {
		return story.Accepted * story.Verdict(oneIf(n.Attr(added) != ""))
	}))
}

// trackedAgainst marks all in which some XML differs from a part of theirs. It tracks the way to their words, and then turns those changes round.
func (e *exporter) trackedAgainst(xml string, theirs *part, by *revision) string {
	s := e.storyOf(xml)
	old, new := theirs.draft().view(isProposed), draftOfStory(s.Pieces, s.Fields).view(isProposed)
	var patches []story.Patch
	hunks := collate.Compare(old.Text, new.Text, new.insertions()...)
	if theirs == noPart && e.turn != nil && by == e.turn.ours() { // We have moved the note. Their undecided words stay theirs, and go with its mark.
		hunks = nil
		for a, words := range new.within(collate.Span{To: len(new.Words) - 1}) {
			if a.inserted == nil {
				hunks = append(hunks, collate.Hunk{New: words})
			}
		}
		hunks = collate.Join(hunks, func(a, b collate.Hunk) bool { return a.New.To == b.New.From })
	}
	for _, h := range hunks {
		isLead := h.New.From == 0 && strings.Trim(h.Old.Of(old.Words)+h.New.Of(new.Words), " \t") == "" // Word tracks the space behind a new note's mark.
		if at, attributes := new.runesBefore(h.New.From), by.withAnyID()+backwards; !isLead && !isFromSaving(old, new, h) {
			patches = append(patches, story.Patch{At: at, Insert: h.Old.Of(old.Words), By: attributes}, story.Patch{At: at, Delete: utf8.RuneCountInString(h.New.Of(new.Words)), By: attributes})
		}
	}
	if len(patches) == 0 {
		return xml
	}
	return e.renumbered(replacing(ooxml.Scan(s.Revise(story.AsProposed, patches), "w:").Next(), func(n *ooxml.Node) (string, bool) {
		if !strings.Contains(n.Tag, backwards) {
			return "", false
		}
		return story.Reversed(n, strings.Replace(n.Tag, backwards, "", 1)), true
	}))
}

// noPart is what the other side has of a new note.
var noPart = &part{}

// backwards is an attribute that no file's own change has.
const backwards = ` backwards="1"`

// trackHeaders is for after they have been brought up to date. It also lists the changes in them.
func (s *sending) trackHeaders() error {
	if s.theirs == nil {
		return nil
	}
	shown, err := s.file.withWords(s.file.shownHeaders(s.lines, s.origin.lastSection()), func(root *ooxml.Node) *part {
		return &part{pieces: story.Read(root, stylesOf(s.doc.Catalog)).Pieces}
	})
	if err != nil {
		return err
	}
	isDone := map[string]bool{"": true}
	for ours, theirs := range pairHeaders(shown, s.theirs.headers) {
		if isDone[ours.target] {
			continue
		}
		isDone[ours.target] = true
		root, err := s.file.Whole(ours.target)
		if err != nil {
			return err
		}
		xml := s.trackedAgainst(root.Raw, theirs.part, s.as)
		if s.previewPart(ours.kind, xml); xml != root.Raw {
			s.err = cmp.Or(s.err, s.file.Put(ours.target, xmlHeader+xml))
		}
	}
	return nil
}

// named gives a note of theirs, which goes out as deleted, a content in the plan.
func (t *tracker) named(p piece) piece {
	if vocab.IsNote(p.kind) {
		p.note = t.plan.NewID()
		t.plan.SetContent(p.note, vocab.Store(p.item).With(sheet.NameKey, ""))
		p.item = withXML(p.item)
	}
	return p
}
