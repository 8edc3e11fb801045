package reading

import (
	"cmp"
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/numbering"
	"quillmesh.dev/quillmesh/internal/core/structure/property"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/drafts"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/markup"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/wordfile"
	"quillmesh.dev/quillmesh/internal/ooxml"
	"quillmesh.dev/quillmesh/internal/ooxml/story"
)

const TrackedInParts = "tracked change in a header, footer or note"

// A header, or a footer, is kept only if it has tracked changes or references.
type header struct {
	*wordfile.Part
	ooxml.Relationship
}

// readPart copies what it keeps.
func (im *importer) readPart(holder *ooxml.Node) (_ *wordfile.Part, unread int) {
	s := story.Read(holder, im.catalog.ForStories())
	p, unread := &wordfile.Part{Changes: s.Changes, Tracked: s.Tracked}, s.Objects
	for _, piece := range s.Pieces {
		if piece = piece.Copy(); !im.afford(pieceBytes + len(piece.Words) + len(piece.Properties)) {
			return &wordfile.Part{}, 0
		}
		p.Pieces = append(p.Pieces, piece)
	}
	for _, f := range s.Fields {
		if f.From == f.To {
			unread += markup.OneIf(!silentFields[numbering.VerbOf(f.Code)])
		} else if drafts.IsRecomputed(f) && im.afford(pieceBytes+len(f.Code)) {
			p.Recomputed = append(p.Recomputed, story.Field{Code: strings.Clone(f.Code), From: f.From, To: f.To})
		} else if (!f.IsFixed || f.IsOnlyLocked) && (vocab.GivesNumber(f.Code) || numbering.VerbOf(f.Code) == "REF") && im.afford(pieceBytes+len(f.Code)) {
			f.Code = strings.Clone(f.Code)
			p.References = append(p.References, f)
		} else if numbering.VerbOf(f.Code) == "HYPERLINK" && im.afford(pieceBytes+len(f.Code)) {
			p.Links = append(p.Links, story.Field{Code: strings.Clone(f.Code), From: f.From, To: f.To, IsFixed: f.IsFixed})
		}
	}
	return p, unread
}

const pieceBytes = 96

func (im *importer) readNote(holder *ooxml.Node) {
	if note, unread := im.readPart(holder); im.afford(tokenBytes) {
		im.notes[[2]string{strings.Clone(holder.Name), strings.Clone(holder.Attr("id"))}] = note
		im.kept["object in a note"] += unread
	}
}

func (im *importer) readHeader(r ooxml.Relationship, isTracked bool) error {
	root, err := im.Whole(r.Target)
	if err != nil {
		return err
	}
	if p, _ := im.readPart(root); isTracked || len(p.References) > 0 {
		im.headers = append(im.headers, header{p, r})
	}
	return nil
}

// note describes a note's mark. The changes within it by whoever inserts or deletes that are decided with it.
func (b *bodyReader) note(reference *ooxml.Node, t wordfile.Tracking) Token {
	kind := strings.Clone(strings.TrimSuffix(reference.Name, "Reference"))
	note := cmp.Or(b.notes[[2]string{kind, reference.Attr("id")}], &wordfile.Part{})
	item := property.Props{vocab.KindKey: kind, vocab.FormatKey: b.formats[kind]}
	if t.Inserted != nil && len(note.Tracked) > 0 {
		item[markup.KeyAuthor] = t.Inserted.Author
	}
	if t.Deleted != nil && note.IsDeletedBy(t.Deleted.Author) {
		item[markup.KeyDeleter] = t.Deleted.Author
	}
	if reference.Says("customMarkFollows") {
		item[vocab.LabelKey] = "*"
	}
	bytes := pieceBytes * len(note.Tracked)
	for _, p := range note.Pieces {
		bytes += pieceBytes + DefinitionCopies*len(p.Words)
	}
	b.afford(bytes)
	return Token{props: item, note: note}
}

// A holder is the object of a part.
type holder struct {
	*wordfile.Part
	id       sheet.ID
	at       int
	with     *Change // that inserts it, if any
	isHidden bool
}

// fill gives a holder its words, and makes suggestions of their changes. Those of a hidden note stay as they are, since agents read the list.
func (c *changes) fill(h holder) {
	content := c.plan.Content(h.id)
	if h.Suggestions == nil && len(h.Tracked) > 0 && !h.isHidden {
		c.suggestWithin(h, content)
	}
	if len(h.Suggestions) > 0 {
		ids := make([]string, len(h.Tracked))
		for i, change := range h.Tracked {
			ids[i] = h.Suggestions[change]
		}
		content = content.With(markup.KeySuggestions, strings.Join(ids, " "))
	}
	references := h.References
	if c.noteReferences+len(references) > vocab.MostNoteReferences || !c.affordAgain(2*tokenBytes*len(references)) {
		references = nil
	}
	c.noteReferences += len(references)
	c.plan.SetContent(h.id, vocab.WithSlice(content, sliceOfPart(h.Part, c.importer, references, content.Get(markup.KeyAuthor))))
}

func (c *changes) suggestWithin(h holder, content sheet.Props) {
	h.Suggestions = map[*story.Change]string{}
	inserts := map[*story.Change]bool{}
	for _, piece := range h.Pieces {
		inserts[piece.Inserted] = true
	}
	for _, change := range h.Changes {
		goesWithMark := change.Author == content.Get(markup.KeyAuthor) || change.Author == content.Get(markup.KeyDeleter) && !inserts[change]
		if goesWithMark || !c.afford(2*tokenBytes) {
			continue
		}
		s := c.newSuggestion(wordfile.Revision{Author: change.Author, UnixMS: change.UnixMS})
		within := &vocab.PartChange{Holder: h.id, Suggestion: s.ID, On: h.Suggestions[change.On]}
		if h.with != nil {
			within.WithMark = h.with.Suggestion.ID
		}
		if change.HasUnshown {
			s.Reason = "Also changes what is not shown here, such as a picture or hidden words."
		}
		s.Reason = strings.TrimSpace(change.DescribeCodes() + "\n" + s.Reason)
		within.SetAccepted(c.plan, false)
		s.Guards = []review.Guard{{Range: review.Range{From: h.at, To: h.at}, Tracked: &vocab.Tracked{Part: within}}}
		h.Suggestions[change], c.suggestions = s.ID, append(c.suggestions, s)
	}
	for _, change := range h.Tracked {
		c.kept[TrackedInParts] -= markup.OneIf(change != nil)
	}
}

// sliceOfPart gives all the words that a part may come to have, with a range for each reference. One author's changes are accepted in it.
func sliceOfPart(p *wordfile.Part, im *importer, references []story.Field, accepted string) sheet.Slice {
	if len(references)+len(p.Suggestions) == 0 && !slices.ContainsFunc(p.Pieces, func(piece story.Piece) bool { return im.notes[piece.Note] != nil }) {
		return sheet.Slice{Text: p.WordsWith(accepted)}
	}
	type insertion struct {
		*vocab.Strand
		at int
		by string
	}
	var insertions []insertion
	agreed := im.builder.NewStory()
	strandOf := func(by string) *vocab.Strand {
		if by == "" {
			return agreed.Strand
		}
		if last := len(insertions) - 1; last < 0 || insertions[last].by != by || insertions[last].at < agreed.Len() {
			strand, _ := agreed.Insertion()
			insertions = append(insertions, insertion{strand, agreed.Len(), by})
		}
		return insertions[len(insertions)-1].Strand
	}
	for i, piece := range p.Pieces {
		inserted, deleted := p.Suggestions[piece.Inserted], p.Suggestions[piece.Deleted]
		strand := strandOf(inserted)
		if len(references) > 0 && references[0].From == i {
			strand.Item(vocab.Store(property.Props{vocab.KindKey: vocab.SimpleField, vocab.TargetKey: references[0].Code, vocab.LockedKey: TrueIf(references[0].IsFixed)}))
		}
		canCome := piece.Inserted == nil || inserted != "" || piece.Inserted.Author == accepted
		if hasGone := piece.Deleted != nil && piece.Deleted.Author == accepted; canCome && !hasGone {
			look := text.Look("").With(vocab.InsertedKey, inserted).With(vocab.DeletedKey, deleted)
			if other := im.notes[piece.Note]; other != nil {
				look = look.With(vocab.MarkOfKey, string(other.Object))
			}
			strand.Lines(piece.Words, look)
		}
		if len(references) > 0 && references[0].To == i+1 {
			strand.Item(vocab.Store(property.Props{vocab.KindKey: vocab.WrapperEnd}))
			references = references[1:]
		}
	}
	all := sheet.NewPlan(agreed.Finish().Open(), "", 0)
	for _, inserted := range slices.Backward(insertions) {
		all.Replace(inserted.at, inserted.at, inserted.Slice())
	}
	slice := all.Slice(0, all.Len())
	slice.Objects = nil
	return slice
}
