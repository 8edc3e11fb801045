package reading

import (
	"cmp"
	"fmt"
	"strings"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/grid"
	"quillmesh.dev/quillmesh/internal/core/structure/property"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/markup"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/wordfile"
	"quillmesh.dev/quillmesh/internal/ooxml/story"
)

// changes lifts tracked changes and hidden words out of the tokens, so that the text is what has been agreed, as Word shows it.
type changes struct {
	*importer
	comments *importedComments
	body     *vocab.Story
	all      []*Change
	depth    int // about how many ranges are open

	holders        []holder
	boxes          []sheet.ID // the objects that may have fields within them
	inserting      *Change    // whose insertion is being written
	noteReferences int        // recorded so far, for all marks

	text        string
	hidden      int // objects in the agreed text
	suggestions []*review.Suggestion
}

// A Change is a deletion and the insertion that follows it. Either may be empty.
type Change struct {
	by wordfile.Revision
	review.Range
	Words    string // that it deletes
	inserted *vocab.Strand
	Tracked  vocab.Tracked // whose slice is there once the body is finished
	twins    []sheet.ID
	Reason   string

	ObjectsBefore int // for a reply: see receiver.objectsBefore

	// on is the change from whose insertion it deletes, if it is not from the agreed text. Its Range is then within that.
	on *Change

	Suggestion *review.Suggestion // that has been made of it
}

func (im *importer) build(tokens []Token, comments *importedComments) *changes {
	c := &changes{importer: im, comments: comments, body: im.builder.NewStory()}
	comments.findEnds(tokens)
	for len(tokens) > 0 && im.refusal == nil {
		if tokens[0].Tracking == (wordfile.Tracking{}) {
			c.write(c.body.Strand, tokens[0])
			tokens = tokens[1:]
			continue
		}
		who := *cmp.Or(tokens[0].Inserted, tokens[0].Deleted)
		deleted := stretch(tokens, func(t Token) bool { return t.Inserted == nil && wordfile.SameRevision(t.Deleted, &who) })
		inserted := stretch(tokens[deleted:], func(t Token) bool { return wordfile.SameRevision(t.Inserted, &who) })
		c.lift(who, tokens[:deleted], tokens[deleted:deleted+inserted])
		tokens = tokens[deleted+inserted:]
	}
	if im.refusal == nil {
		agreed := c.body.Finish()
		vocab.Insert(im.plan, 0, 0, agreed)
		c.text = agreed.Text
		c.suggest()
		for _, h := range im.headers {
			c.holders = append(c.holders, holder{Part: h.Part, id: im.builder.AddPart(vocab.Store(property.Props{vocab.KindKey: h.Type, vocab.TargetKey: h.Target}))})
		}
		for i := 0; i < len(c.holders) && im.afford(0); i++ {
			c.fill(c.holders[i])
		}
		c.readBoxes()
	}
	return c
}

// stretch counts the first tokens that belong to one change. Bookmarks and the like between them do not end it.
func stretch(tokens []Token, belongs func(Token) bool) (n int) {
	for i, t := range tokens {
		isAside := t.kind == itemToken && t.Tracking == (wordfile.Tracking{}) && (!t.inRun || t.ItemType == CommentReference)
		if belongs(t) {
			n = i + 1
		} else if !isAside {
			break
		}
	}
	return n
}

// write adds a token to the text, to an insertion or to hidden words. It returns the ID of an item.
func (c *changes) write(s *vocab.Strand, t Token) (id sheet.ID) {
	c.affordRanges(t)
	switch {
	case t.kind == textToken:
		s.Text(t.text, c.builder.Look(t.format))
	case t.kind == endToken:
		s.EndParagraph(c.builder.Mark(t.source, t.def, t.containers()), c.builder.Look(t.format))
	case t.ItemType == vocab.Hidden:
		c.hidden += markup.OneIf(s == c.body.Strand)
		hidden := s.Hidden()
		for _, held := range t.held {
			c.write(hidden, held)
		}
		return hidden.Holder()
	case t.note != nil:
		id = s.Item(t.content)
		t.note.Object = id
		c.holders = append(c.holders, holder{t.note, id, c.body.Len(), c.inserting, t.isHidden})
	case vocab.IsShown(t.ItemType) && MayHaveFields(t.content.Get(markup.KeyXML)):
		id = s.Item(t.content)
		c.boxes = append(c.boxes, id)
	case t.isApart:
		return s.Apart(t.content)
	default:
		c.comments.anchor(t, c.body)
		return s.Item(t.content)
	}
	return id
}

// rangeKeyBytes is what a look takes for each range that it names, in its several copies.
const rangeKeyBytes = 150

// affordRanges counts those that hold a token. A few bytes of a file can put many around all its words.
func (c *changes) affordRanges(t Token) {
	switch kind := t.ItemType; {
	case t.kind != itemToken:
		c.afford(rangeKeyBytes * min(c.depth, vocab.MostNested))
	case kind == vocab.FieldStart || kind == CommentStart || vocab.OpensWrapper(kind):
		c.depth++
	case kind == vocab.FieldEnd || kind == CommentEnd || kind == vocab.WrapperEnd:
		c.depth = max(0, c.depth-1)
	}
}

func (t Token) containers() []grid.Container {
	path := make([]grid.Container, len(t.path))
	for i, container := range t.path {
		path[i] = container.Container
	}
	return path
}

func (t Token) characters() string {
	if t.kind == endToken {
		return "\n"
	}
	return t.text
}

func (c *changes) begin(who wordfile.Revision, at int, on *Change) *Change {
	c.afford(2 * tokenBytes)
	c.all = append(c.all, &Change{by: who, Range: review.Range{From: at}, on: on})
	return c.all[len(c.all)-1]
}

// delete writes the tokens that a change deletes.
func (c *changes) delete(change *Change, deleted []Token, write func(i int) sheet.ID) {
	setApart(deleted)
	var words strings.Builder
	for i, t := range deleted {
		words.WriteString(t.characters())
		if id := write(i); id != "" && t.Deleted != nil && (t.isApart || !ContinuesRange(t.ItemType)) {
			change.Tracked.Removed = append(change.Tracked.Removed, id)
		}
	}
	change.Words = words.String()
	change.To = change.From + utf8.RuneCountInString(change.Words)
}

func ContinuesRange(kind string) bool {
	return kind == vocab.FieldCode || kind == vocab.FieldResult || kind == vocab.FieldEnd || kind == vocab.WrapperEnd
}

// setApart marks the parts of the fields that a deletion does not take whole.
func setApart(deleted []Token) {
	var open [][]int
	for i, t := range deleted {
		top := len(open) - 1
		switch t.ItemType {
		case vocab.FieldStart:
			deleted[i].isApart, open = true, append(open, []int{i})
		case vocab.FieldCode, vocab.FieldResult, vocab.FieldEnd:
			if deleted[i].isApart = true; top >= 0 {
				open[top] = append(open[top], i)
			}
		}
		if t.ItemType == vocab.FieldEnd && top >= 0 {
			for _, part := range open[top] {
				deleted[part].isApart = false
			}
			open = open[:top]
		}
	}
}

func (c *changes) lift(who wordfile.Revision, deleted, inserted []Token) {
	change := c.begin(who, c.body.Len(), nil)
	c.delete(change, deleted, func(i int) sheet.ID { return c.write(c.body.Strand, deleted[i]) })

	// A link's or a control's words name it, so its markers need only be in the agreed text. That has a twin of a bookmark's.
	isLoose := looseEnds(inserted)
	for i, t := range inserted {
		if isLoose[i] && !isWrapperMarker(t.ItemType) {
			change.twins = append(change.twins, c.write(c.body.Strand, t))
		}
	}
	change.Tracked.Removed, change.Reason = append(change.Tracked.Removed, change.twins...), strings.TrimSpace(codesIn(deleted, inserted)+"\n"+ObjectsIn(inserted))
	change.inserted, change.Tracked.Order = c.body.Insertion()
	c.inserting = change
	defer func() { c.inserting = nil }()
	write := func(i int) sheet.ID {
		if isLoose[i] && isWrapperMarker(inserted[i].ItemType) {
			return c.write(c.body.Strand, inserted[i])
		}
		return c.write(change.inserted, inserted[i])
	}
	for i := 0; i < len(inserted); {
		first, by := i, inserted[i].Deleted
		if by == nil {
			write(i)
			i++
			continue
		}
		i += stretch(inserted[i:], func(t Token) bool { return wordfile.SameRevision(t.Deleted, by) })
		c.delete(c.begin(*by, change.inserted.Len(), change), inserted[first:i], func(k int) sheet.ID { return write(first + k) })
	}
}

func isWrapperMarker(kind string) bool { return vocab.OpensWrapper(kind) || kind == vocab.WrapperEnd }

// looseEnds says which tokens of an insertion are untracked ends of bookmarks, links and controls whose other ends lie outside it.
func looseEnds(inserted []Token) []bool {
	isLoose, ranges, wrappers := make([]bool, len(inserted)), map[string]int{}, []int(nil)
	for i, t := range inserted {
		start, isPaired := ranges[t.rangeName]
		switch {
		case t.kind != itemToken || t.Tracking != (wordfile.Tracking{}):
		case t.ItemType == vocab.WrapperEnd && len(wrappers) > 0:
			isLoose[wrappers[len(wrappers)-1]], wrappers = false, wrappers[:len(wrappers)-1]
		case vocab.OpensWrapper(t.ItemType):
			isLoose[i], wrappers = true, append(wrappers, i)
		case t.rangeName == "":
			isLoose[i] = t.ItemType == vocab.WrapperEnd || t.ItemType == vocab.Bookmark
		case isPaired:
			isLoose[start] = false
		default:
			isLoose[i], ranges[t.rangeName] = true, i
		}
	}
	return isLoose
}

// codesIn tells a reviewer what a change does to the codes of fields, and to the addresses of links.
func codesIn(deleted, inserted []Token) string {
	var codes []*story.Codes
	var words [2]strings.Builder
	for i, tokens := range [][]Token{deleted, inserted} {
		for _, t := range tokens {
			words[i].WriteString(t.characters())
			if t.codes != nil && (len(codes) == 0 || codes[len(codes)-1] != t.codes) {
				codes = append(codes, t.codes)
			}
		}
	}
	return story.DescribeCodes(codes, words[0].String() != words[1].String())
}

// ObjectsIn tells a reviewer of the words that an insertion would bring besides its own.
func ObjectsIn(inserted []Token) string {
	var lines strings.Builder
	for _, t := range inserted {
		switch {
		case lines.Len() >= LongestReason:
		case t.ItemType == vocab.Hidden:
			lines.WriteString("Adds hidden words.\n") // Agents read this, so it does not quote them.
		case t.Words != "":
			fmt.Fprintf(&lines, "Adds this %s: %s\n", Spoken(t.ItemType), t.Words)
		}
	}
	return strings.TrimSpace(lines.String())
}

// LongestReason is about the most bytes that ObjectsIn gives.
const LongestReason = 1000

func (c *changes) pins() (pins []text.Pin) {
	for _, s := range c.suggestions {
		pins = append(pins, s.Pins()...)
	}
	return pins
}

func Spoken(kind string) string { return strings.ReplaceAll(kind, "_", " ") }
