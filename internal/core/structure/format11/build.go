package format11

import (
	"strings"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/format11/pins"
	"quillmesh.dev/quillmesh/internal/core/structure/property"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
)

// A builder makes the sheet of one version in memory.
type builder struct {
	*vocab.Builder
	old   *pins.Document
	plan  *sheet.Plan
	defs  map[property.Def]property.Def // the new, by the old
	apart map[int]bool                  // by Order, the parts of fields that a pending change removes by themselves

	inFile   map[[2]string][]pins.NoteReference // by the kind and the ID of their note
	fromFile int                                // how many of those have been taken
}

func build(t pins.Text, pending Pending) *sheet.Plan {
	b := &builder{old: pins.Open(t), plan: sheet.NewPlan(sheet.Empty(), vocab.NoEdit, 0), defs: map[property.Def]property.Def{}}
	b.Builder = vocab.NewBuilder(b.plan, "")
	if b.old.IsImported() {
		vocab.AddCatalog(b.plan, "", b.old.Catalog())
		kept := b.old.Package()
		vocab.SetPackage(b.plan, "", kept)
		b.inFile = referencesInFile(kept)
	}
	items := b.old.Items(0, t.Len())
	b.addPending(pending, items)
	body, last := b.slice(b.old, items)
	vocab.Insert(b.plan, 0, 0, body)
	if last.ID() == "" {
		last = b.plan.ParagraphAt(t.Len()).WithProps(last.Props())
	}
	b.plan.SetMark(t.Len(), last)
	b.recordFields()
	b.recordRivals()
	return b.plan
}

// slice also returns the mark of the last paragraph, which has no \n.
//
// Only a paragraph of the import gets an ID. Any other has none that every version would agree on.
func (b *builder) slice(d *pins.Document, items []pins.Item) (_ sheet.Slice, last sheet.Mark) {
	length, story, taken := d.Text().Len(), b.NewStory(), map[int]bool{}
	markOf := func(p *pins.Paragraph) sheet.Mark {
		source := p.Source()
		if taken[source] {
			source = 0
		}
		taken[source] = true
		return b.mark(d, p, source)
	}
	words, paragraphs, runs := []rune(d.Text().Text(0, length)), d.Paragraphs(), d.Runs(0, length)
	for at := 0; ; {
		for ; len(items) > 0 && items[0].At <= at; items = items[1:] {
			b.addItem(story, items[0])
		}
		if at == length {
			return story.Finish(), markOf(&paragraphs[0])
		}
		for runs[0].To <= at {
			runs = runs[1:]
		}
		look := b.look(runs[0].Format)
		if at == paragraphs[0].To {
			story.EndParagraph(markOf(&paragraphs[0]), look)
			paragraphs, at = paragraphs[1:], at+1
			continue
		}
		end := min(runs[0].To, paragraphs[0].To)
		if len(items) > 0 {
			end = min(end, items[0].At)
		}
		story.Text(string(words[at:end]), look)
		at = end
	}
}

func (b *builder) define(old property.Def) property.Def {
	def, known := b.defs[old]
	if !known {
		def = b.Define(b.old.Definition(old))
		b.defs[old] = def
	}
	return def
}

func (b *builder) look(f pins.Format) text.Look {
	look := b.Look(b.define(f.Def))
	for key, value := range f.Changes {
		look = look.With(key, value)
	}
	return look
}

func (b *builder) mark(d *pins.Document, p *pins.Paragraph, source int) sheet.Mark {
	path := p.Path()
	for i := range path {
		path[i].Def = b.define(path[i].Def)
	}
	mark, own := b.Mark(source, b.define(p.Def()), path), d.Props(p)
	props := mark.Props()
	for name := range property.OfParagraph.Names() {
		props = props.With(name, own[name])
	}
	return mark.WithProps(props)
}

func (b *builder) addItem(story *vocab.Story, it pins.Item) {
	props := vocab.Store(it.Props).With(pins.ItemWords, "")
	if vocab.IsNote(it.Type()) {
		props = vocab.WithSlice(props.With(vocab.TextKey, ""), b.note(it))
	}
	if b.SetOrder(it.Order); b.apart[it.Order] {
		story.Apart(props)
	} else {
		story.Item(props)
	}
}

// orderInNote numbers the references within notes, beyond all that an import counted. The index counts from 1, and leaves room for an end.
func orderInNote(note, index int) int { return 1<<52 + note<<20 + 2*index }

// note has only the words and the references, since that is all that an import read.
func (b *builder) note(it pins.Item) sheet.Slice {
	story, words, done := b.NewStory(), it.Props[pins.ItemText], 0
	write := func(to int) {
		story.Lines(words[done:to], "")
		done = to
	}
	for i, r := range b.referencesIn(it) {
		if done <= r.At && r.At <= len(words) && strings.HasPrefix(words[r.At:], r.Words) {
			write(r.At)
			b.SetOrder(orderInNote(it.Order, i+1))
			story.Item(vocab.Store(property.Props{vocab.KindKey: vocab.SimpleField, vocab.TargetKey: r.Code}))
			write(r.At + len(r.Words))
			story.Item(vocab.Store(property.Props{vocab.KindKey: vocab.WrapperEnd}))
		}
	}
	write(len(words))
	return story.Finish()
}

// unknown is a fingerprint or a label that nothing has.
const unknown = "?"

// recordFields has each field go on as it would have: one that would be brought up to date still is, and no other.
// The builder has taken all their words and paragraphs to be as they should.
func (b *builder) recordFields() {
	records := map[sheet.ID]pins.FieldRecord{}
	for _, r := range b.old.FieldRecords() {
		if r.Index > 0 {
			r.Start = orderInNote(r.Start, r.Index)
		}
		records[vocab.File("").ItemID(r.Start)] = r
	}
	for _, f := range read.Open(b.plan.Sheet).AllFields() {
		r, content, tag := records[vocab.File("").ItemID(f.Tag.Order)], b.plan.Content(f.ID), f.Tag
		isNumber := vocab.GivesNumber(vocab.CodeOf(content))
		if r.Imported == "" && (r.IsOutOfDate || r.HadTarget && f.TargetAt == nil) {
			r.Imported = unknown
		}
		if r.Imported != "" && (isNumber || r.Imported == unknown) {
			b.plan.SetContent(f.ID, content.With(vocab.TargetLabelKey, r.Imported).With(vocab.ShortestKey, r.Shortest))
		}
		if r.IsRetyped {
			tag.Words = unknown
		} else if !r.HasFingerprint && f.Kind == vocab.Control {
			tag.Words = ""
		}
		if r.HasLostSetting {
			tag.Setting = unknown
		}
		if r.IsUpdated && isNumber && r.Imported != "" {
			tag.Checked = vocab.Fingerprint(r.Imported)
		}
		if tag != f.Tag {
			f.Retag(b.plan, tag.Encode())
		}
	}
	for _, o := range b.plan.AllObjects() {
		if records[o.ID].IsRetyped { // A field is an object only if it has no words.
			b.plan.SetContent(o.ID, b.plan.Content(o.ID).With(vocab.EmptiedKey, "true"))
		}
	}
	read.RecordTargets(b.plan)
}
