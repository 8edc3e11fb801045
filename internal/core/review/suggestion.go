package review

import (
	"iter"
	"slices"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/figure"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// Mode says how an edit meets the changes that its author has not seen.
type Mode uint8

const (
	Merge       Mode = iota // It is applied at once. This package has no part in it.
	Suggest                 // It waits for a person.
	IfUnchanged             // The deciding site applies it, unless its words have changed.
	Settle                  // The deciding site applies it and closes a conflict, unless another edit has closed that.
)

// Suggestion is an edit that has been recorded and not applied.
type Suggestion struct {
	ID     string
	Author text.Author
	UnixMS int64
	Reason string
	Mode   Mode
	Guards []Guard // in order
	Extra  string  // means nothing here. It keeps what a Word file said of a tracked change.
	// Rank, if it is not 0, orders the tracked changes of a file that touch: see rank.go. The suggestion then has one guard.
	Rank int
	// Group is for recording a file's tracked change that deletes words. It reaches over that change and those that touch it.
	Group *Range
	// On is the ID of a file's tracked insertion, some of whose words this one deletes: see on_top.go.
	// Its one guard has those Words, and the Range and the Offset of that insertion. Within is where they start in its new words.
	On     string
	Within int
	// TakesBack is set by a revert, and means nothing here. It says which edits an acceptance takes back, and is logged with that.
	TakesBack string
	// Meanings says which clauses the references that it types named at Base. It means nothing here.
	Meanings string

	// Outdated means that its words have changed, so that it cannot be accepted. It is set when a suggestion is read.
	Outdated bool

	// Base is the version that its author read, and Conflict is what it settles. They are for the deciding site.
	// One that came in a Word file has no Base.
	Base     mesh.Vector
	Conflict text.ConflictID

	// CheckedAt and Meetings are for a request to accept it. They are a version, and the edits in that which it would conflict with: see meeting_format11.go.
	CheckedAt mesh.Vector
	Meetings  []text.Meeting
	// Rejection is for a request to reject it, and says why.
	Rejection string

	head       text.PlacedPin
	hasMargins bool
	markedLate bool
	margins    []text.PlacedPin // once the deciding site has placed them
	piece      int              // see rank

	lookoutCount int
	lookouts     []text.PlacedPin // are placed with the margins

	accepted   []*Suggestion // on top of it
	asRecorded *Guard        // before those took their words out
	tops       []*Suggestion // that are undecided, once the deciding site has found them

	withdrawnBefore int  // how far those accepted on the one beneath have moved Within
	isOrphan        bool // the one beneath is gone
}

// Guard is some words that must not have changed if a suggestion is to be applied, and what it does to them.
type Guard struct {
	Range
	Words string // as the author saw them
	// Patches are what acceptance does to the words. Their offsets count from the start of the range.
	Patches []text.Patch
	// What it does to the rest of the sheet is the Effect of a sheet.Part, or else a file's Tracked change, which has one patch at most.
	// If a suggestion's guards have neither, the rule for plain edits decides.
	Effect  string
	Tracked *vocab.Tracked
	// Pins are what stood for those up to format 11.
	Pins []text.Pin
	// Offset is to be added to those. It is where an imported insertion belongs in its group, and is set when that is read.
	Offset int

	// A pure insert guards its neighbours. Where it has none, it guards the start or the end of the text.
	AtStart, AtEnd bool

	atBase int // where the range began in the text at Base

	lostAnEnd bool // Its first or last character has been deleted, though another may stand for it.
}

// GuardOf guards the words that a patch replaces, or the two neighbours of a pure insert, and the rest of any figure that it changes.
// It is given the length of the text, and a way to read it.
func GuardOf(p text.Patch, length int, slice func(from, to int) string) Guard {
	g := Guard{Range: Range{p.At, p.At + p.Delete}}
	if p.Delete == 0 {
		g.AtStart, g.AtEnd = p.At == 0, p.At == length
		g.Range = Range{max(p.At-1, 0), min(p.At+1, length)}
	}
	g.Range = g.withFigures(p, length, slice)
	g.Words = slice(g.From, g.To)
	g.Patches = []text.Patch{{At: p.At - g.From, Delete: p.Delete, Insert: p.Insert}}
	return g
}

// CutsFigure reports whether a patch changes only a part of one.
func CutsFigure(p text.Patch, slice func(from, to int) string) bool {
	head, tail := figure.CutIn(slice, p.At, p.At+p.Delete, p.Insert)
	return head+tail != ""
}

// withFigures widens a range to the ends of the figures that a patch changes in part.
func (r Range) withFigures(p text.Patch, length int, slice func(from, to int) string) Range {
	head, tail := figure.CutIn(func(from, to int) string { return slice(from, min(to, length)) }, p.At, p.At+p.Delete, p.Insert)
	return Range{min(r.From, p.At-utf8.RuneCountInString(head)), max(r.To, p.At+p.Delete+utf8.RuneCountInString(tail))}
}

// Guards is GuardOf for each of an edit's patches.
func (t Text) Guards(patches []text.Patch) []Guard {
	length, slice := t.length(t.at), func(from, to int) string { return t.slice(t.at, from, to) }
	guards := make([]Guard, len(patches))
	for i, p := range patches {
		guards[i] = GuardOf(p, length, slice)
	}
	return guards
}

// Pin names its first pin, once it has been read from a text.
func (s *Suggestion) Pin() text.PinID { return s.head.ID }

func (s *Suggestion) hasBase() bool { return s.Base != mesh.Vector{} }

// firstPin names the first pin of the edit that recorded it, unless it is outdated.
func (s *Suggestion) firstPin() text.PinID {
	if s.Mode == Suggest {
		return s.head.ID
	}
	return s.head.ID - requestPins
}

// Span reaches over all the guards.
func (s *Suggestion) Span() Range {
	span := s.Guards[0].Range
	for _, g := range s.Guards[1:] {
		span = Range{min(span.From, g.From), max(span.To, g.To)}
	}
	return span
}

// Pins records a new suggestion. Unless it waits for a person, it comes with its own request.
// They must be added by one edit, one after the other.
func (s *Suggestion) Pins() []text.Pin {
	if s.On != "" {
		return s.pinsAs(openHead, openBound)
	}
	for i := range s.Guards {
		s.Guards[i].atBase = s.Guards[i].From
	}
	hasMargins, lookouts := s.hasBase() && s.Mode == Suggest || s.Group != nil, s.lookoutPins()
	s.hasMargins, s.lookoutCount = hasMargins, len(lookouts)/2
	pins := slices.Concat(s.pinsAs(openHead, openBound), s.marginPins(), lookouts)
	if s.Mode == Suggest {
		return append(pins, s.edgesAtImport()...)
	}
	request := around(s.Span(), requestStart, requestEnd)
	request[0].Side = pins[0].Side // The deciding site looks for the head where the request starts, whatever is inserted there.
	return append(request[:], pins...)
}

func (s *Suggestion) pinsAs(head, bound text.PinKind) []text.Pin {
	if s.On != "" {
		return []text.Pin{{At: s.Guards[0].From + s.Guards[0].Offset, Side: text.Right, Kind: head, Data: s.encode()}}
	}
	pins := make([]text.Pin, 1, 1+2*len(s.Guards))
	for _, g := range s.Guards {
		bounds := around(g.Range, bound, bound)
		if g.AtStart {
			bounds[0].Side = text.Left
		}
		if g.AtEnd {
			bounds[1].Side = text.Right
		}
		pins = append(pins, bounds[:]...)
	}
	// The head lies with the bound that comes first, so that a search from the head finds them all.
	first := slices.MinFunc(pins[1:], func(a, b text.Pin) int { return 2*(a.At-b.At) + int(a.Side) - int(b.Side) })
	pins[0] = text.Pin{At: first.At, Side: first.Side, Kind: head, Data: s.encode()}
	if s.isRankedInsertion() {
		pins[0].At, pins[0].Side = first.At+s.Guards[0].Offset, text.Right // Lists are in the order of the heads.
	}
	return pins
}

// Change is one patch of a suggestion, as a person reads it.
type Change struct {
	At       int
	Old, New string
}

// Changes lists the patches, at the version from which the suggestion was read. If it is outdated, their offsets only say roughly where.
// One on top of another changes nothing in the text, and says only where that lies.
func (s *Suggestion) Changes() []Change {
	if s.On != "" {
		return []Change{{At: s.Guards[0].From + s.Guards[0].Offset}}
	}
	var changes []Change
	for _, g := range s.Guards {
		rest, passed := g.Words, 0
		for _, p := range g.Patches {
			rest = rest[bytesOf(rest, p.At-passed):]
			passed = p.At
			changes = append(changes, Change{min(g.From+g.Offset+p.At, g.To), rest[:bytesOf(rest, p.Delete)], p.Insert})
		}
	}
	return changes
}

// bytesOf measures the first n code points of s.
func bytesOf(s string, n int) (bytes int) {
	for ; n > 0 && bytes < len(s); n-- {
		_, size := utf8.DecodeRuneInString(s[bytes:])
		bytes += size
	}
	return bytes
}

// Suggestions lists a page of the undecided suggestions in the order of the text. Unless author is empty, it lists only theirs.
func (t Text) Suggestions(page *Page, author string) (list []*Suggestion) {
	kinds := SuggestionKinds
	if page.OnlyOpen {
		kinds = text.KindsOf(openHead)
	}
	for head := range t.headsShownIn(page, kinds) {
		if headerOf(head.Data).mode != Settle && (author == "" || text.HaveOneLogin(page.authorOf(head), author)) && !t.isOrphan(head) &&
			(page.Only == nil || page.Only(decodeSuggestion(head))) && page.takes(head) {
			s := decodeSuggestion(head)
			if list = append(list, s); page.MarkNames {
				s.MarkAuthor()
			}
		}
		if page.More {
			break
		}
	}
	t.place(slices.SortedStableFunc(slices.Values(list), func(a, b *Suggestion) int { return a.head.At - b.head.At })...)
	return list
}

// Find returns the undecided suggestion that has an ID and begins within a range, or nil. It looks at every suggestion there.
func (t Text) Find(id string, within Range) *Suggestion {
	for s := range t.named(id, within) {
		return s
	}
	return nil
}

// Named lists the undecided suggestions that have an ID. There are several only if different contents have been kept under it.
func (t Text) Named(id string) []*Suggestion { return slices.Collect(t.named(id, Everywhere)) }

func (t Text) named(id string, within Range) iter.Seq[*Suggestion] {
	return func(yield func(*Suggestion) bool) {
		for head := range t.pins(t.at, within.From, within.To, SuggestionKinds) {
			if h := headerOf(head.Data); h.id != id || h.mode == Settle {
				continue
			}
			s := decodeSuggestion(head)
			t.place(s)
			if !yield(s) {
				return
			}
		}
	}
}

// AwaitsSettling reports whether a settlement that was recorded under an ID has yet to be decided.
func (t Text) AwaitsSettling(id string) bool {
	for head := range t.pinsFrom(0, openHead) {
		if h := headerOf(head.Data); h.id == id && h.mode == Settle {
			return true
		}
	}
	return false
}

// place finds the guards of some suggestions, which are in the order of the text, and compares their words.
func (t Text) place(list ...*Suggestion) {
	isOnTop := func(s *Suggestion) bool { return s.On != "" }
	if !slices.ContainsFunc(list, isOnTop) {
		t.placeInText(list)
		return
	}
	inText, placed := slices.DeleteFunc(slices.Clone(list), isOnTop), map[string]*Suggestion{}
	t.placeInText(inText)
	for _, s := range list {
		if isOnTop(s) {
			t.placeOnTop(s, placed)
		} else {
			placed[s.ID] = s
		}
	}
}

func (t Text) placeInText(list []*Suggestion) {
	if len(list) == 0 {
		return
	}
	bounds, edges := t.boundsOf(list), map[Range][]edge{}
	for _, s := range list {
		for i := range s.Guards {
			g, first, last := &s.Guards[i], bounds[s.boundID(i)], bounds[s.boundID(i)+1]
			g.Range, g.lostAnEnd = Range{first.At, last.At}, t.hasLostChar(first) || t.hasLostChar(last)
		}
		isTangled := t.hasReturned(s) && s.untangle()
		if s.Guards[0].Tracked != nil {
			t.withdraw(s)
		}
		if s.isOldInsertion() {
			t.placeOldInsertion(s)
		}
		if !s.isRankedInsertion() {
			s.Outdated = s.head.Kind == outdatedHead || s.hasLostItsWords() || isTangled || slices.ContainsFunc(s.Guards, t.differs) ||
				t.hasReturnedAmongOthers(s)
			continue
		}
		group := s.Span()
		if _, known := edges[group]; !known {
			edges[group] = t.edgesIn(group)
		}
		s.Outdated = !s.placeAmong(bounds[s.boundID(0)], bounds[s.boundID(0)+1], edges[group]) || s.head.Kind == outdatedHead || isTangled
	}
	for _, s := range list {
		s.Outdated = s.Outdated || t.hasLostAColumn(s)
	}
	t.outdateParts(list)
}

// hasLostItsWords is for an insertion that a build of format 8 imported. That guards nothing, but may stay with the agreed character before it.
func (s *Suggestion) hasLostItsWords() bool {
	return s.isOldInsertion() && s.head.Side == text.Left && s.head.Dead
}

func (t Text) boundsOf(list []*Suggestion) map[text.PinID]text.PlacedPin {
	bounds, from := map[text.PinID]text.PlacedPin{}, list[0].head.At
	var kinds []text.PinKind
	for _, s := range list {
		kinds = append(kinds, s.head.Kind+1)
		for i := range s.Guards {
			bounds[s.boundID(i)], bounds[s.boundID(i)+1] = text.PlacedPin{}, text.PlacedPin{}
		}
		if s.isRankedInsertion() || t.standIns != nil {
			from = 0 // Its head may lie anywhere in its group, or have been pasted anywhere.
		}
	}
	missing := len(bounds)
	for bound := range t.pinsFrom(from, kinds...) {
		if _, wanted := bounds[bound.ID]; wanted {
			bounds[bound.ID] = bound
			missing--
		}
		if missing == 0 {
			break
		}
	}
	return bounds
}

// boundID names the pin at the start of a guard. The next ID is that of its end.
func (s *Suggestion) boundID(guard int) text.PinID { return s.head.ID + 1 + 2*text.PinID(guard) }

func (t Text) differs(g Guard) bool {
	return g.To-g.From != utf8.RuneCountInString(g.Words) || t.slice(t.at, g.From, g.To) != g.Words
}

// Counts is how many suggestions wait for a decision, leaving out those that the deciding site has found outdated.
type Counts struct {
	All      int
	ByAuthor map[string]int
}

// CountOpen looks at every such suggestion.
func (t Text) CountOpen() Counts {
	counts := Counts{ByAuthor: map[string]int{}}
	for head := range t.pinsFrom(0, openHead) {
		counts.All++
		counts.ByAuthor[headerOf(head.Data).author]++
	}
	return counts
}

// WasRuledOutdated reports whether the deciding site has said so. Outdated is true as soon as the words have changed.
func (s *Suggestion) WasRuledOutdated() bool { return s.head.Kind == outdatedHead }
