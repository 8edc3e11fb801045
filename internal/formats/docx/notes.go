package docx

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
	"quillmesh.dev/quillmesh/internal/ooxml"
	"quillmesh.dev/quillmesh/internal/ooxml/story"
)

const trackedInParts = "tracked change in a header, footer or note"

// A part is a note, a header or a footer that has been read.
type part struct {
	pieces     []story.Piece
	references []story.Field // those that give the number of a clause or of a note, or the words of a bookmark
	links      []story.Field
	recomputed []story.Field // see recomputedFields
	changes    []*story.Change
	tracked    []*story.Change

	object      sheet.ID                 // of its last mark
	suggestions map[*story.Change]string // the IDs, once they have been made. A file may give one note several marks
}

// A header, or a footer, is kept only if it has tracked changes or references.
type header struct {
	*part
	ooxml.Relationship
}

// readPart copies what it keeps.
func (im *importer) readPart(holder *ooxml.Node) (_ *part, unread int) {
	s := story.Read(holder, im.catalog.forStories())
	p, unread := &part{changes: s.Changes, tracked: s.Tracked}, s.Objects
	for _, piece := range s.Pieces {
		if piece = piece.Copy(); !im.afford(pieceBytes + len(piece.Words) + len(piece.Properties)) {
			return &part{}, 0
		}
		p.pieces = append(p.pieces, piece)
	}
	for _, f := range s.Fields {
		if f.From == f.To {
			unread += oneIf(!silentFields[numbering.VerbOf(f.Code)])
		} else if isRecomputed(f) && im.afford(pieceBytes+len(f.Code)) {
			p.recomputed = append(p.recomputed, story.Field{Code: strings.Clone(f.Code), From: f.From, To: f.To})
		} else if (!f.IsFixed || f.IsOnlyLocked) && (vocab.GivesNumber(f.Code) || numbering.VerbOf(f.Code) == "REF") && im.afford(pieceBytes+len(f.Code)) {
			f.Code = strings.Clone(f.Code)
			p.references = append(p.references, f)
		} else if numbering.VerbOf(f.Code) == "HYPERLINK" && im.afford(pieceBytes+len(f.Code)) {
			p.links = append(p.links, story.Field{Code: strings.Clone(f.Code), From: f.From, To: f.To, IsFixed: f.IsFixed})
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
	if p, _ := im.readPart(root); isTracked || len(p.references) > 0 {
		im.headers = append(im.headers, header{p, r})
	}
	return nil
}

// note describes a note's mark. The changes within it by whoever inserts or deletes that are decided with it.
func (b *bodyReader) note(reference *ooxml.Node, t tracking) token {
	kind := strings.Clone(strings.TrimSuffix(reference.Name, "Reference"))
	note := cmp.Or(b.notes[[2]string{kind, reference.Attr("id")}], &part{})
	item := property.Props{vocab.KindKey: kind, vocab.FormatKey: b.formats[kind]}
	if t.inserted != nil && len(note.tracked) > 0 {
		item[keyAuthor] = t.inserted.author
	}
	if t.deleted != nil && note.isDeletedBy(t.deleted.author) {
		item[keyDeleter] = t.deleted.author
	}
	if reference.Says("customMarkFollows") {
		item[vocab.LabelKey] = "*"
	}
	bytes := pieceBytes * len(note.tracked)
	for _, p := range note.pieces {
		bytes += pieceBytes + definitionCopies*len(p.Words)
	}
	b.afford(bytes)
	return token{props: item, note: note}
}

// isDeletedBy is true if one author's changes would leave no words, as when Word deletes a note with its mark.
func (p *part) isDeletedBy(author string) bool {
	stays := func(piece story.Piece) bool { return piece.Deleted == nil && strings.TrimSpace(piece.Words) != "" }
	return !slices.ContainsFunc(p.pieces, stays) && slices.ContainsFunc(p.changes, func(c *story.Change) bool { return c.Author == author })
}

// wordsWith gives them with one author's changes accepted.
func (p *part) wordsWith(author string) string {
	var words strings.Builder
	for _, piece := range p.pieces {
		if (piece.Inserted == nil || piece.Inserted.Author == author) && (piece.Deleted == nil || piece.Deleted.Author != author) {
			words.WriteString(piece.Words)
		}
	}
	return strings.TrimSpace(words.String())
}

// A holder is the object of a part.
type holder struct {
	*part
	id       sheet.ID
	at       int
	with     *change // that inserts it, if any
	isHidden bool
}

// fill gives a holder its words, and makes suggestions of their changes. Those of a hidden note stay as they are, since agents read the list.
func (c *changes) fill(h holder) {
	content := c.plan.Content(h.id)
	if h.suggestions == nil && len(h.tracked) > 0 && !h.isHidden {
		c.suggestWithin(h, content)
	}
	if len(h.suggestions) > 0 {
		ids := make([]string, len(h.tracked))
		for i, change := range h.tracked {
			ids[i] = h.suggestions[change]
		}
		content = content.With(keySuggestions, strings.Join(ids, " "))
	}
	references := h.references
	if c.noteReferences+len(references) > vocab.MostNoteReferences || !c.affordAgain(2*tokenBytes*len(references)) {
		references = nil
	}
	c.noteReferences += len(references)
	c.plan.SetContent(h.id, vocab.WithSlice(content, h.slice(c.importer, references, content.Get(keyAuthor))))
}

func (c *changes) suggestWithin(h holder, content sheet.Props) {
	h.suggestions = map[*story.Change]string{}
	inserts := map[*story.Change]bool{}
	for _, piece := range h.pieces {
		inserts[piece.Inserted] = true
	}
	for _, change := range h.changes {
		goesWithMark := change.Author == content.Get(keyAuthor) || change.Author == content.Get(keyDeleter) && !inserts[change]
		if goesWithMark || !c.afford(2*tokenBytes) {
			continue
		}
		s := c.newSuggestion(revision{author: change.Author, unixMS: change.UnixMS})
		within := &vocab.PartChange{Holder: h.id, Suggestion: s.ID, On: h.suggestions[change.On]}
		if h.with != nil {
			within.WithMark = h.with.suggestion.ID
		}
		if change.HasUnshown {
			s.Reason = "Also changes what is not shown here, such as a picture or hidden words."
		}
		s.Reason = strings.TrimSpace(change.DescribeCodes() + "\n" + s.Reason)
		within.SetAccepted(c.plan, false)
		s.Guards = []review.Guard{{Range: review.Range{From: h.at, To: h.at}, Tracked: &vocab.Tracked{Part: within}}}
		h.suggestions[change], c.suggestions = s.ID, append(c.suggestions, s)
	}
	for _, change := range h.tracked {
		c.kept[trackedInParts] -= oneIf(change != nil)
	}
}

// slice gives all the words that a part may come to have, with a range for each reference. One author's changes are accepted in it.
func (p *part) slice(im *importer, references []story.Field, accepted string) sheet.Slice {
	if len(references)+len(p.suggestions) == 0 && !slices.ContainsFunc(p.pieces, func(piece story.Piece) bool { return im.notes[piece.Note] != nil }) {
		return sheet.Slice{Text: p.wordsWith(accepted)}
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
	for i, piece := range p.pieces {
		inserted, deleted := p.suggestions[piece.Inserted], p.suggestions[piece.Deleted]
		strand := strandOf(inserted)
		if len(references) > 0 && references[0].From == i {
			strand.Item(vocab.Store(property.Props{vocab.KindKey: vocab.SimpleField, vocab.TargetKey: references[0].Code, vocab.LockedKey: trueIf(references[0].IsFixed)}))
		}
		canCome := piece.Inserted == nil || inserted != "" || piece.Inserted.Author == accepted
		if hasGone := piece.Deleted != nil && piece.Deleted.Author == accepted; canCome && !hasGone {
			look := text.Look("").With(vocab.InsertedKey, inserted).With(vocab.DeletedKey, deleted)
			if other := im.notes[piece.Note]; other != nil {
				look = look.With(vocab.MarkOfKey, string(other.object))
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
