package sheet

import (
	"fmt"
	"slices"
	"strconv"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/text"
)

// Plan is a sheet that is being changed. It reads as the changes so far have left it, and every offset is in that text.
// The caller checks offsets and slices first, and changes nothing while it goes through an iterator of the plan.
//
// The same steps on the same base, with the same key, give the same edit at every site.
type Plan struct {
	*Sheet
	draft *draft
	edit  string
	key   uint64
	named int
	// uses counts the paragraphs that answer to each ID. It is nil until it is needed.
	uses map[ID]int
	// doubled has the ends of the lines with each ID that several have. It is nil until it is needed, and after any change that may move or add one.
	doubled map[ID][]int
	held    []ID // see HoldPlace

	choosesPlaces bool
}

// ChoosePlaces makes each sure place that the plan gives on a character of its base beat a concurrent one that only
// carried the object along with its words. Earlier builds would choose otherwise, so it needs wire.ChosenPlaces.
func (p *Plan) ChoosePlaces() { p.choosesPlaces = true }

// NewPlan begins the edit with an ID. New names are drawn from the key, which no other edit of the document may have.
func NewPlan(base *Sheet, edit string, key uint64) *Plan {
	d := newDraft(base)
	return &Plan{Sheet: Open(d), draft: d, edit: edit, key: key}
}

// HoldPlace has the edit state an object's place again, though it stays there.
// A removal that races with the edit then leaves the object Loose, and not Gone.
func (p *Plan) HoldPlace(id ID) {
	if !slices.Contains(p.held, id) {
		p.held = append(p.held, id)
	}
}

// Base is the sheet that the plan began with.
func (p *Plan) Base() *Sheet { return p.draft.base }

// Showing has Spans and LookAt give only part of each look, until it is called with nil.
// So a planner neither copies the other keys to new words, nor takes them from those that it keeps.
func (p *Plan) Showing(part func(text.Look) text.Look) { p.shown = part }

// Edit is the ID of the edit that is being planned.
func (p *Plan) Edit() string { return p.edit }

// NewID returns one that nothing has had. It differs from any decimal number, so an import may count its own.
func (p *Plan) NewID() ID { return ID("n" + strconv.FormatUint(p.newToken(), 36)) }

func (p *Plan) newToken() uint64 {
	p.named++
	return uint64(text.PinIDOf(p.key, p.named))
}

func (p *Plan) mustHave(from, to int) {
	if from < 0 || to < from || to > p.Len() {
		panic(fmt.Sprintf("sheet: [%d, %d) is not in a text of %d", from, to, p.Len()))
	}
}

// Replace puts a slice in the place of the characters [from, to). The objects on those become Loose.
// The slice takes each of its own objects, unless that is firmly somewhere else.
//
// No other character changes. So a paragraph that is split or joined has the mark of its \n until SetMark says otherwise.
func (p *Plan) Replace(from, to int, s Slice) {
	p.mustHave(from, to)
	for _, o := range p.ObjectsOn(from, to) {
		p.SetPlace(o.ID, Place{State: Loose})
	}
	p.countUses(from, to, -1)
	p.draft.pieces.remove(from, to)
	rest, end := s.Text, from
	for _, run := range s.Runs {
		var words string
		words, rest = CutRunes(rest, run.Length)
		p.draft.pieces.insert(words, run.Length, run.Look)
		end += run.Length
	}
	p.draft.pieces.insert(rest, utf8.RuneCountInString(rest), "")
	p.countUses(from, end, 1)
	p.pins = pinIndex{last: from}
	for _, o := range s.Objects {
		if o.At += from; p.State(o.ID) != Firm {
			p.SetPlace(o.ID, o.Place)
		}
	}
}

// Append adds a slice at the text's end.
func (p *Plan) Append(s Slice) { p.Replace(p.Len(), p.Len(), s) }

// Paint sets a key, from FirstKey on, in the looks of the characters [from, to). An empty value removes it.
// A key that begins with a letter is formatting, which also reaches what others insert within the range meanwhile.
func (p *Plan) Paint(from, to int, key, value string) {
	p.mustHave(from, to)
	if key < FirstKey {
		panic(fmt.Sprintf("sheet: %q is a key of marks", key))
	}
	p.draft.paint(from, to, key, value)
}

// SetLook gives the characters [from, to) one look. Marks stay as they are.
func (p *Plan) SetLook(from, to int, look text.Look) {
	p.mustHave(from, to)
	var spans []Span
	for span := range p.Spans(from, to) {
		spans = append(spans, span)
	}
	_, look = splitMark(look)
	for _, span := range spans {
		p.repaint(span, look)
	}
}

// repaint sets only the keys that differ.
func (p *Plan) repaint(span Span, look text.Look) {
	for key, value := range Changes(span.Look, look) {
		p.draft.paint(span.From, span.To, key, value)
	}
}

// SetPlace moves, lists or removes an object. A new one needs SetContent too.
func (p *Plan) SetPlace(id ID, place Place) {
	value := placement{state: place.State, by: place.By}
	if place.State == Gone {
		value.by = ""
	} else if place.By == "" || place.State == Firm {
		value.by = p.edit // Its character may turn out to have been deleted.
	}
	if place.State.IsPlaced() {
		p.mustHave(place.At, place.At)
		if place.At == 0 {
			place.Side = text.Right
		}
		p.pins.last = place.At
		value.order, value.token = place.Order, p.newToken()
		p.draft.addPin(text.Pin{At: place.At, Side: place.Side, Kind: PinKind, Data: pinName{id, value.token}.encode()})
	}
	p.draft.write(placePrefix+string(id), value.encode())
	p.pins = pinIndex{last: p.pins.last}
}

// State is that of Place. It need not search the plan, since Replace writes the place of every object whose character it deletes.
func (p *Plan) State(id ID) State {
	if w, found := p.draft.writes.Get(text.Write{Key: placePrefix + string(id)}); found {
		return decodePlacement(w.Value).state
	}
	return p.Base().Place(id).State
}

// SetContent says what an object is.
func (p *Plan) SetContent(id ID, content Props) {
	p.draft.write(contentPrefix+string(id), string(content))
	if name := content.Get(NameKey); name != "" {
		p.draft.write(keyOfName(name)+string(id), isSet)
	}
}

// SetValue sets one of the document's own registers. An empty value removes it.
func (p *Plan) SetValue(key, value string) { p.draft.write(valuePrefix+key, value) }
