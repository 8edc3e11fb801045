package vocab

import (
	"strings"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/grid"
	"quillmesh.dev/quillmesh/internal/core/structure/property"
	"quillmesh.dev/quillmesh/internal/core/text"
)

// Builder takes a file's content as the file has it, and gives slices. It writes their definitions and contents into a plan.
//
//	b := NewBuilder(plan, "")
//	body := b.NewStory()
//	body.Text("Price", b.Look(b.Define(props)))
//	body.EndParagraph(b.Mark(1, def, nil), "")
//	Insert(plan, 0, 0, body.Finish())
type Builder struct {
	plan  *sheet.Plan
	file  File
	order int
	defs  map[sheet.Props]property.Def
	looks map[usedDef]text.Look
}

type usedDef struct {
	property.Def
	Use
}

// NewBuilder is for one file.
func NewBuilder(plan *sheet.Plan, file File) *Builder {
	return &Builder{plan: plan, file: file, defs: map[sheet.Props]property.Def{}, looks: map[usedDef]text.Look{}}
}

// Define stores the properties of some runs, paragraphs or containers, with whatever an export needs to write them again.
func (b *Builder) Define(props property.Props) property.Def { return b.define(Store(props)) }

func (b *Builder) define(props sheet.Props) property.Def {
	def, known := b.defs[props]
	if !known {
		def = Define(b.plan, props)
		b.defs[props] = def
	}
	return def
}

// Look is that of characters which have a definition.
func (b *Builder) Look(def property.Def) text.Look { return b.use(def, ForText, property.OfText) }

// use returns a definition's name, and those of its properties that are in a set.
func (b *Builder) use(def property.Def, use Use, set property.Set) text.Look {
	look, known := b.looks[usedDef{def, use}]
	if !known {
		setUsed(b.plan, def, use)
		look = WithDef("", def)
		for key, value := range Definition(b.plan.Sheet, def).All() {
			if set.Has(key) {
				look = look.With(key, value)
			}
		}
		b.looks[usedDef{def, use}] = look
	}
	return look
}

// Mark is that of a paragraph, by its number in the file. With 0, as for a note's, it has no ID.
func (b *Builder) Mark(number int, def property.Def, path []grid.Container) sheet.Mark {
	for _, c := range path {
		b.use(c.Def, ForContainer(c.Kind), nil)
	}
	props := b.use(def, ForParagraph, property.OfParagraph).With(PathKey, EncodePath(path))
	if number == 0 {
		return sheet.Mark("").WithProps(props)
	}
	return sheet.NewMark(b.file.ParagraphID(number), props)
}

// SetOrder gives the next item an Order, and so its ID. It is for items that were numbered before; any others are counted from 1.
func (b *Builder) SetOrder(order int) { b.order = order - 1 }

func (b *Builder) nextOrder() int {
	b.order++
	return b.order
}

func (b *Builder) setContent(order int, content sheet.Props) {
	if kind := content.Get(KindKey); kind == Bookmark {
		content = content.With(sheet.NameKey, BookmarkName(content.Get(TargetKey)))
	} else if IsNote(kind) {
		content = content.With(sheet.NameKey, NoteName(kind, content.Get(LabelKey) != ""))
	}
	b.plan.SetContent(b.file.ItemID(order), content.With(FileKey, string(b.file)))
}

// AddPart adds a header or a footer. Its content has its kind, its slice and the name of its part.
func (b *Builder) AddPart(content sheet.Props) sheet.ID {
	order := b.nextOrder()
	b.setContent(order, content)
	b.plan.SetValue(headerPrefix+string(b.file.ItemID(order)), "1")
	return b.file.ItemID(order)
}

// Insert replaces a range of a plan with a slice, and holds that slice's ranges.
func Insert(p *sheet.Plan, from, to int, slice sheet.Slice) {
	p.Replace(from, to, slice)
	Hold(p, slice)
}

// Story is a body, a note or a header: all that a range can reach over. As a Strand, it is the text that everybody sees.
type Story struct {
	*Strand
	builder *Builder
	tokens  []token
	strands []*Strand
}

// Strand is some of a story's content that makes one slice. All of a story's strands must be written in the file's order.
type Strand struct {
	story    *Story
	length   int
	atStart  bool // of a paragraph
	hiddenAs int  // the Order of the object that holds it, or 0

	draft
}

type tokenKind uint8

const (
	wordsToken tokenKind = iota
	itemToken
	insertionToken
	coverToken
	uncoverToken
)

type token struct {
	kind    tokenKind
	strand  *Strand
	at      int // in its strand
	atStart bool

	words  string
	length int
	look   text.Look // or an item's Props

	order   int
	isApart bool
}

// NewStory begins one. Several may be under way, as when a note is read at its reference.
func (b *Builder) NewStory() *Story {
	s := &Story{builder: b}
	s.Strand = s.newStrand(true)
	return s
}

func (s *Story) newStrand(atStart bool) *Strand {
	strand := &Strand{story: s, atStart: atStart}
	s.strands = append(s.strands, strand)
	return strand
}

func (s *Strand) add(t token) {
	t.strand, t.at, t.atStart = s, s.length, s.atStart
	s.story.tokens = sheet.Append(s.story.tokens, t)
}

// Len is the code points written so far.
func (s *Strand) Len() int { return s.length }

// AtStart reports whether no words have been written since the last paragraph ended.
func (s *Strand) AtStart() bool { return s.atStart }

// Text adds some characters, none of which is \n.
func (s *Strand) Text(words string, look text.Look) {
	if length := utf8.RuneCountInString(words); length > 0 {
		s.add(token{kind: wordsToken, words: words, length: length, look: look})
		s.length, s.atStart = s.length+length, false
	}
}

// EndParagraph adds a \n. Words that are typed into an empty paragraph get its look.
func (s *Strand) EndParagraph(mark sheet.Mark, look text.Look) {
	s.Text("\n", mark.On(look))
	s.atStart = true
}

// Lines adds text whose paragraphs have no marks.
func (s *Strand) Lines(words string, look text.Look) {
	for line := range strings.Lines(words) {
		line, ends := strings.CutSuffix(line, "\n")
		if s.Text(line, look); ends {
			s.EndParagraph("", look)
		}
	}
}

// Item adds an object with its content, or a marker. The ID is the object's, or that of the range which the marker begins.
// The content of such a range is the kind and the TargetKey, PlaceholderKey and OwnLookKey of that marker.
// A marker whose other end never comes is an object.
func (s *Strand) Item(props sheet.Props) sheet.ID { return s.item(token{look: props}) }

// Apart is Item for a part of a field that is a tracked change by itself. All that field's markers are then objects, and its range
// has no Parts. So are those of a field whose markers lie in several strands, or which has words within its code.
func (s *Strand) Apart(props sheet.Props) sheet.ID { return s.item(token{look: props, isApart: true}) }

func (s *Strand) item(t token) sheet.ID {
	t.kind, t.order = itemToken, s.story.builder.nextOrder()
	s.add(t)
	return s.story.builder.file.ItemID(t.order)
}

// Hidden adds an object of that kind, and returns the strand that it holds.
func (s *Strand) Hidden() *Strand {
	s.Item(sheet.Props("").With(KindKey, Hidden))
	hidden := s.story.newStrand(s.atStart)
	hidden.hiddenAs = s.story.builder.order
	return hidden
}

// Holder is the object that holds a strand of hidden words.
func (s *Strand) Holder() sheet.ID { return s.story.builder.file.ItemID(s.hiddenAs) }

// Insertion begins a tracked one, whose slice may later go where this strand now ends. Its Order ranks it among the items there.
// It may be made in another insertion. The ranges around it also hold its words.
func (s *Strand) Insertion() (insertion *Strand, order int) {
	s.add(token{kind: insertionToken})
	return s.story.newStrand(s.atStart), s.story.builder.nextOrder()
}

// Cover puts the words of every strand in a comment's range, until end is called or the story ends.
func (s *Story) Cover(comment string) (id sheet.ID, end func()) {
	order := s.builder.nextOrder()
	s.builder.setContent(order, Store(property.Props{KindKey: Comment, TargetKey: comment}))
	s.add(token{kind: coverToken, order: order})
	return s.builder.file.ItemID(order), func() { s.add(token{kind: uncoverToken, order: order}) }
}

// Slice may be called once the story is finished.
func (s *Strand) Slice() sheet.Slice { return s.slice }
