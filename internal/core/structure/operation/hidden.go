package operation

import (
	"cmp"
	"slices"
	"strings"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/problem"
)

const hiddenKey = "hidden"

// A splice changes the text, and so waits until the other operations are done. It hides or deletes the words [from, to),
// which are within a paragraph, or it shows those of an object.
type splice struct {
	from, to int
	hides    bool
	shows    sheet.ID
	refers   sheet.ID // a new reference, which takes the place of the words
}

// hide makes an object of each paragraph's words in a range. The paragraphs stay.
func (p *planner) hide(from, to int) error {
	lines, err := p.covered(from, to)
	for _, line := range lines {
		if s := (splice{from: max(from, line.From), to: min(to, line.To), hides: true}); s.from < s.to {
			p.splices = append(p.splices, s)
		}
	}
	return err
}

func (p *planner) unhide(name string) error {
	d, id := p.current(), sheet.ID(name)
	if words, found := d.hidden[name]; found {
		p.Paint(words.From, words.To, hiddenKey, "false")
		return nil
	}
	if vocab.KindOf(p.Sheet, id) != vocab.Hidden || !d.objects[id].State.IsPlaced() {
		return problem.New(problem.OutOfRange, "the text at base has no hidden words %.40q: read its structure again, or place them first", name)
	}
	p.splices = append(p.splices, splice{from: d.objects[id].At, to: d.objects[id].At, shows: id})
	return nil
}

// applySplices goes from the text's end to its start, so that the offsets hold.
func (p *planner) applySplices() error {
	slices.SortStableFunc(p.splices, func(a, b splice) int {
		if a.shows != "" && b.shows != "" {
			return sheet.InTextOrder(sheet.Object{ID: a.shows, Place: p.patched.objects[a.shows]}, sheet.Object{ID: b.shows, Place: p.patched.objects[b.shows]})
		}
		return cmp.Or(a.from-b.from, a.to-b.to)
	})
	p.splices = slices.Compact(p.splices)
	for i := 1; i < len(p.splices); i++ {
		if p.splices[i].from < p.splices[i-1].to {
			return problem.New(problem.BadRequest, "the words that a request hides, shows, removes or replaces by references must not overlap")
		}
	}
	copier, deleted := p.newCopier(nil), []sheet.Slice(nil)
	for _, s := range slices.Backward(p.splices) {
		if s.shows != "" {
			p.show(s.shows, s.from, copier)
		} else if s.refers != "" {
			deleted = append(deleted, p.writeReference(s, copier))
		} else if words := p.takeOut(s); !s.hides {
			deleted = append(deleted, words)
		}
		if err := p.spend(0, 0); err != nil {
			return err
		}
	}
	for _, words := range deleted {
		for _, r := range vocab.Ranges(words.Open(), 0, words.Len()) {
			p.emptied[r.ID] = true
		}
	}
	p.release(p.emptied)
	p.confirmReferences()
	return nil
}

// takeOut leaves the objects at either end in the text, and the bookmarks, which references need.
func (p *planner) takeOut(s splice) sheet.Slice {
	words := p.Slice(s.from, s.to)
	words.Objects = nil
	var before, behind []sheet.Object
	for _, o := range p.Objects(s.from, s.to) {
		kind := vocab.KindOf(p.Sheet, o.ID)
		switch {
		case o.At == s.to || o.At > s.from && kind == vocab.Markup:
			behind = append(behind, o)
		case o.At == s.from || kind == vocab.Bookmark:
			before = append(before, o)
		default:
			o.At -= s.from
			words.Objects = append(words.Objects, o)
		}
	}
	p.Replace(s.from, s.to, sheet.Slice{})
	for _, o := range words.Objects {
		p.SetPlace(o.ID, sheet.Place{State: sheet.Gone})
	}
	if s.hides {
		hidden := sheet.Object{ID: p.NewID(), Place: sheet.Place{State: sheet.Firm, Side: text.Left}}
		if len(behind) > 0 && len(before) == 0 {
			hidden.Order = behind[0].Order - 1
		}
		p.SetContent(hidden.ID, hiddenContent(words))
		before = append(before, hidden)
	}
	p.arrange(s.from, append(before, behind...))
	return words
}

func hiddenContent(words sheet.Slice) sheet.Props {
	held := restyled(words, func(look text.Look, _ bool) text.Look { return look.With(hiddenKey, "true") })
	return vocab.WithSlice(sheet.Props("").With(vocab.KindKey, vocab.Hidden).With(vocab.HiddenHereKey, "true"), held)
}

// arrange puts some objects at an offset, in the order given. They keep their sides and Orders as far as that allows.
func (p *planner) arrange(at int, objects []sheet.Object) {
	p.work += workPerThing * len(objects)
	left := 0 // how many stay with the character before
	for i, o := range objects {
		if o.Side == text.Left && !p.isLineStart(at) {
			left = i + 1
		}
	}
	for i := range objects {
		o := &objects[i]
		if o.At, o.Side = at, text.Right; i < left {
			o.Side = text.Left
		}
		if i > 0 && sheet.InTextOrder(objects[i-1], *o) > 0 {
			o.Order = objects[i-1].Order + 1
		}
		p.SetPlace(o.ID, o.Place)
	}
}

// show puts an object's words in its place.
func (p *planner) show(id sheet.ID, at int, c *copier) {
	beside := p.Objects(at, at)
	i := slices.IndexFunc(beside, func(o sheet.Object) bool { return o.ID == id })
	if i < 0 {
		return // This request has removed it, or moved it.
	}
	line, content := p.lineAt(at), p.Content(id)
	words := restyled(vocab.SliceOf(content), func(look text.Look, _ bool) text.Look {
		if look = look.With(hiddenKey, ""); p.base.Hides(look, line.Props()) {
			return look.With(hiddenKey, "false")
		}
		return look
	})
	if content.Get(vocab.CopyKey) != "" {
		words = c.adapt(words, at, at)
	}
	p.paragraphs += strings.Count(words.Text, "\n")
	p.SetPlace(id, sheet.Place{State: sheet.Gone})
	vocab.Insert(p.Plan, at, at, words)
	for _, line := range (&paste{Slice: words, from: at, first: at}).lines(p) {
		p.part(line)
	}
	p.arrange(at, beside[:i])
	p.arrange(at+words.Len(), beside[i+1:])
}

// changesWhatIsHidden reports whether the request's slices or operations have hidden or shown any words of the text, by a look,
// a style or a definition. It leaves aside the words that its other patches write, which look as they did.
func (p *planner) changesWhatIsHidden() bool {
	var deleted, written []sheet.Span
	statesLooks, shift := slices.ContainsFunc(p.request.Operations, Operation.mayHideOrShow), 0
	for _, patch := range p.request.Patches {
		from, length := patch.At+shift, utf8.RuneCountInString(patch.Insert)
		if patch.Copy != nil {
			length = patch.Copy.To - patch.Copy.From
		}
		if patch.Slice != nil {
			statesLooks, length = true, utf8.RuneCountInString(patch.Slice.Text)
		} else {
			written = append(written, sheet.Span{From: from, To: from + length})
		}
		deleted = append(deleted, sheet.Span{From: patch.At, To: patch.At + patch.Delete})
		shift += length - patch.Delete
	}
	return statesLooks && hiddenOutside(p.base, deleted) != hiddenOutside(read.Open(p.Sheet), written)
}

// mayHideOrShow is false of the usual formatting, which spares that two passes over the text.
func (o Operation) mayHideOrShow() bool {
	if o.Op != "format" && o.Op != "paragraph" {
		return true
	}
	_, hides := o.Set[hiddenKey]
	_, styles := o.Set["style"]
	return hides || styles || o.Clear
}

// hiddenOutside joins the hidden words that are in the text, but in none of some sorted ranges.
func hiddenOutside(d *read.Document, ranges []sheet.Span) string {
	var joined strings.Builder
	for _, words := range d.HiddenWords() {
		for ; len(ranges) > 0 && ranges[0].From < words.To; ranges = ranges[1:] {
			joined.WriteString(d.Sheet.Text(words.From, max(words.From, ranges[0].From)))
			if words.From = max(words.From, ranges[0].To); words.From >= words.To {
				break
			}
		}
		if words.From < words.To {
			joined.WriteString(d.Sheet.Text(words.From, words.To))
		}
	}
	return joined.String()
}
