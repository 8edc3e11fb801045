package docx

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/structure"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/wire"
)

// changes lifts tracked changes out of the tokens, so that the text is what has been agreed.
type changes struct {
	*importer
	comments    *importedComments
	suggestions []*review.Suggestion
	withObject  int // the source of the last paragraph that has an object which no change deletes
}

func (im *importer) build(tokens []token, comments *importedComments) *changes {
	c := &changes{importer: im, comments: comments}
	for len(tokens) > 0 && im.refusal == nil {
		if tokens[0].tracking == (tracking{}) {
			c.write(im.builder.Writer, tokens[0])
			tokens = tokens[1:]
			continue
		}
		who := *cmp.Or(tokens[0].inserted, tokens[0].deleted)
		deleted := stretch(tokens, func(t token) bool { return t.inserted == nil && sameRevision(t.deleted, &who) })
		inserted := stretch(tokens[deleted:], func(t token) bool { return sameRevision(t.inserted, &who) })
		c.suggest(who, tokens[:deleted], tokens[deleted:deleted+inserted])
		tokens = tokens[deleted+inserted:]
	}
	c.rank()
	return c
}

// stretch counts the first tokens that belong to one change. Bookmarks and the like between them do not end it.
func stretch(tokens []token, belongs func(token) bool) (n int) {
	for i, t := range tokens {
		isAside := t.kind == itemToken && t.tracking == (tracking{}) && (!t.inRun || t.itemType == commentReference)
		if belongs(t) {
			n = i + 1
		} else if !isAside {
			break
		}
	}
	return n
}

// write adds a token to the text or to an insertion. It returns the Order of an item.
func (c *changes) write(w *structure.Writer, t token) (order int) {
	switch t.kind {
	case textToken:
		w.Text(t.text, t.format)
	case itemToken:
		c.comments.anchor(t, c.builder.Len())
		if t.deleted == nil && structure.IsObject(t.itemType) {
			c.withObject = t.source
		}
		return w.Item(t.def, t.itemType, t.opens, t.source)
	case endToken:
		path := make([]structure.Container, len(t.path))
		for i, container := range t.path {
			path[i] = container.Container
		}
		w.EndParagraph(t.def, t.source, path, t.format)
	}
	return 0
}

func (t token) characters() string {
	if t.kind == endToken {
		return "\n"
	}
	return t.text
}

// suggest makes one suggestion of a deletion and the insertion that follows it. Either may be empty.
func (c *changes) suggest(who revision, deleted, inserted []token) {
	from, atStart := c.builder.Len(), c.builder.AtStart()
	var old strings.Builder
	var removed, joined []int
	for _, t := range deleted {
		old.WriteString(t.characters())
		if order := c.write(c.builder.Writer, t); t.kind == itemToken && t.deleted != nil {
			removed = append(removed, order)
		} else if t.kind == endToken && t.source == c.withObject {
			joined = append(joined, t.source)
		}
	}
	var detail changeDetail
	for _, t := range looseEnds(inserted) {
		detail.twins = append(detail.twins, c.write(c.builder.Writer, t))
	}
	accepted, order := c.builder.Insertion(atStart)
	detail.order = order
	for _, order := range slices.Concat(removed, detail.twins) {
		accepted.Remove(order)
	}
	if strings.Contains(old.String(), "\n") {
		accepted.RemoveNoOthers()
	}
	for _, source := range joined {
		accepted.Join(source)
	}
	covers := c.writeInserted(accepted, inserted)
	c.keepWithdrawn(&detail, inserted, atStart)

	to, fragment := c.builder.Len(), accepted.Fragment()
	guard := review.Guard{Range: review.Range{From: from, To: to}, Words: old.String(), Pins: append(fragment.Pins, covers...)}
	if to > from || fragment.Text != "" {
		guard.Patches = []text.Patch{{Delete: to - from, Insert: fragment.Text}}
	}
	s := &review.Suggestion{
		ID: review.ImportedChangePrefix + strconv.Itoa(len(c.suggestions)+1), Author: c.author(who), UnixMS: who.unixMS, Reason: objectsIn(inserted),
		Mode: review.Suggest, Guards: []review.Guard{guard}, Extra: detail.encode(),
	}
	c.afford(2 * tokenBytes)
	c.suggestions = append(c.suggestions, s)
}

// writeInserted returns the pins that tell which of the words are commented on.
func (c *changes) writeInserted(w *structure.Writer, inserted []token) (covers []text.Pin) {
	starts := map[*importedComment]int{}
	cover := func(comment *importedComment) {
		if from := starts[comment]; from < w.Len() && c.afford(tokenBytes) {
			covers = append(covers, review.CoverPins(comment.ID, review.Range{From: from, To: w.Len()})...)
		}
	}
	for _, t := range inserted {
		if t.deleted != nil {
			continue
		}
		comment := c.comments.byID[t.comment]
		wasOpen := slices.Contains(c.comments.open, comment)
		c.write(w, t)
		if isOpen := slices.Contains(c.comments.open, comment); isOpen && !wasOpen {
			starts[comment] = w.Len()
		} else if wasOpen && !isOpen {
			cover(comment)
		}
	}
	for _, comment := range c.comments.open {
		cover(comment)
	}
	return covers
}

// looseEnds gives the untracked ends of bookmarks, links and controls that lie in an insertion, and whose other ends do not.
// They belong to the agreed text too, so that has a twin of each, which the acceptance removes.
func looseEnds(inserted []token) (ends []token) {
	isLoose, ranges, wrappers := make([]bool, len(inserted)), map[string]int{}, []int(nil)
	for i, t := range inserted {
		start, isPaired := ranges[t.rangeName]
		switch {
		case t.kind != itemToken || t.tracking != (tracking{}):
		case t.itemType == structure.WrapperEnd && len(wrappers) > 0:
			isLoose[wrappers[len(wrappers)-1]], wrappers = false, wrappers[:len(wrappers)-1]
		case structure.OpensWrapper(t.itemType):
			isLoose[i], wrappers = true, append(wrappers, i)
		case t.rangeName == "":
			isLoose[i] = t.itemType == structure.WrapperEnd || t.itemType == structure.Bookmark
		case isPaired:
			isLoose[start] = false
		default:
			isLoose[i], ranges[t.rangeName] = true, i
		}
	}
	for i, t := range inserted {
		if isLoose[i] {
			ends = append(ends, t)
		}
	}
	return ends
}

// objectsIn tells a reviewer of the words that an insertion would bring besides its own.
func objectsIn(inserted []token) string {
	var lines strings.Builder
	for _, t := range inserted {
		if t.kind == itemToken && t.deleted == nil && t.words != "" && lines.Len() < longestReason {
			fmt.Fprintf(&lines, "Adds this %s: %s\n", strings.ReplaceAll(t.itemType, "_", " "), t.words)
		}
	}
	return strings.TrimSpace(lines.String())
}

// longestReason is about the most bytes that objectsIn gives.
const longestReason = 1000

// rank orders each group of changes that touch, and tells each how far its group reaches, so that it can know its neighbours.
func (c *changes) rank() {
	for first, end := 0, 0; first < len(c.suggestions); first = end {
		span := c.suggestions[first].Span()
		for end = first + 1; end < len(c.suggestions) && c.suggestions[end].Span().From == span.To; end++ {
			span.To = c.suggestions[end].Span().To
		}
		group := c.suggestions[first:end]
		for i, s := range group {
			g := &s.Guards[0]
			switch {
			case onlyInserts(s):
				g.Range, g.Offset, g.AtStart, g.AtEnd = span, g.From-span.From, true, true
			case g.Words == "":
				continue // It only removes objects, wherever they are.
			default:
				s.Group = &span
			}
			if len(group) > 1 || s.Group == nil {
				s.Rank = first + i + 1
			}
		}
	}
}

// onlyInserts is true of a change that adds words or objects, and deletes no words.
func onlyInserts(s *review.Suggestion) bool {
	g := s.Guards[0]
	return g.Words == "" && (len(g.Patches) > 0 || structure.Fragment{Pins: g.Pins}.HasItems())
}

func (c *changes) pins() (pins []text.Pin) {
	for _, s := range c.suggestions {
		pins = append(pins, s.Pins()...)
	}
	return pins
}

// keepWithdrawn records an insertion as the file had it, if someone has deleted part of it. That part is in neither the old text nor the new.
func (c *changes) keepWithdrawn(detail *changeDetail, inserted []token, atStart bool) {
	if !slices.ContainsFunc(inserted, func(t token) bool { return t.deleted != nil }) {
		return
	}
	c.kept["deletion within a tracked insertion"]++
	whole, _ := c.builder.Insertion(atStart)
	for _, t := range inserted {
		at := whole.Len()
		order := c.write(whole, t)
		if t.deleted != nil {
			detail.withdrawn = append(detail.withdrawn, withdrawal{at, at + utf8.RuneCountInString(t.characters()), order, *t.deleted})
		}
	}
	detail.whole = whole.Fragment()
}

// changeDetail is what an export needs to know of an imported suggestion. It is kept as the suggestion's Extra.
type changeDetail struct {
	order     int // of the insertion among the items
	withdrawn []withdrawal
	whole     structure.Fragment // the insertion with what was withdrawn from it, if anything was
	twins     []int              // the Orders of the items that stand for some of its own while it is not accepted: see looseEnds
}

// A withdrawal is some characters or an item that were inserted and then deleted.
type withdrawal struct {
	from, to, item int
	by             revision
}

func (d changeDetail) encode() string {
	var w wire.Writer
	w.Count(d.order)
	w.Count(len(d.withdrawn))
	for _, x := range d.withdrawn {
		w.Count(x.from)
		w.Count(x.to)
		w.Count(x.item)
		w.Text(x.by.author)
		w.Int(x.by.unixMS)
	}
	w.Text(d.whole.Text)
	w.Count(len(d.whole.Pins))
	for _, pin := range d.whole.Pins {
		w.Count(pin.At)
		w.Byte(byte(pin.Side))
		w.Byte(byte(pin.Kind))
		w.Text(pin.Data)
	}
	for _, order := range d.twins {
		w.Count(order)
	}
	return string(w)
}

func decodeDetail(extra string) (d changeDetail) {
	r := wire.NewReader([]byte(extra))
	d.order = readInt(r)
	for range r.Count() {
		d.withdrawn = append(d.withdrawn, withdrawal{readInt(r), readInt(r), readInt(r), revision{r.Text(), r.Int()}})
	}
	d.whole.Text = r.Text()
	for range r.Count() {
		d.whole.Pins = append(d.whole.Pins, text.Pin{At: readInt(r), Side: text.Side(r.Byte()), Kind: text.PinKind(r.Byte()), Data: r.Text()})
	}
	for len(r.Rest()) > 0 && r.Err() == nil {
		d.twins = append(d.twins, readInt(r))
	}
	return d
}

func readInt(r *wire.Reader) int { return int(r.Below(1 << 31)) }
