package review

import (
	"cmp"
	"slices"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// Request waits for the deciding site.
type Request struct {
	ID   text.PinID
	Span Range // of its suggestion
	// Barred is set by the deciding site if another suggestion has had a verdict under this one's ID. This one can then never be accepted.
	Barred bool
	// Lapsed is set if history may have been wound back since the request was made. A person's may have been refused in what was given up, so it is dropped.
	// It was not acknowledged in what is left, and if they still wait, they are told to send it again.
	Lapsed bool
	data   string
}

// A suggestion's own request has no data, and the suggestion's pins follow its own. A person's names what they want.
const requestPins = 2

// RequestPins asks, in a person's name, for the verdict Accepted or Rejected.
func (s *Suggestion) RequestPins(verdict Act, reviewer text.Author) []text.Pin {
	var w wire.Writer
	w.Text(string(verdict))
	w.Text(s.ID)
	w.Text(reviewer.Name)
	w.Bool(reviewer.Agent)
	w.Vector(s.CheckedAt)
	w.Bool(s.markedLate)
	w.Text(s.Rejection)
	text.WriteMeetings(&w, s.Meetings)
	pins := around(s.Span(), requestStart, requestEnd)
	pins[0].Data = string(w)
	if s.isOldInsertion() {
		pins[0].At += s.Guards[0].Offset
	}
	if s.isRankedInsertion() || s.isOldInsertion() || s.On != "" {
		pins[0].Side, pins[1].Side = text.Left, text.Right // It must wait for any acceptance in its group, however that grows.
	}
	return pins[:]
}

// Subject is the ID of the suggestion that a person's request is about. It is empty for a suggestion's own.
func (r Request) Subject() string {
	if r.data == "" {
		return ""
	}
	return decodeWish(r.data).suggestion
}

// Requests lists those that no merged decision has answered.
func (t Text) Requests() []Request {
	var requests []Request
	ends := map[text.PinID]int{}
	for pin := range t.pinsFrom(0, requestStart, requestEnd) {
		if pin.Kind == requestStart {
			requests = append(requests, Request{ID: pin.ID, Span: Range{From: pin.At}, data: pin.Data})
		} else {
			ends[pin.ID] = pin.At
		}
	}
	for i := range requests {
		requests[i].Span.To = ends[requests[i].ID+1]
	}
	return requests
}

// RequestsMadeBy names those of the newest text's requests that an older version had already.
func RequestsMadeBy(d *text.Doc, old mesh.Vector) map[text.PinID]bool {
	made := map[text.PinID]bool{}
	for pin := range d.PinsAddedBy(old, text.KindsOf(requestStart)) {
		made[pin.ID] = true
	}
	return made
}

// Decision is the edit that answers a request. It lacks its Site, Seen and Key.
type Decision struct {
	text.Edit
	Verdict Act         // Accepted, Rejected, Outdated or Cleared
	Subject string      // the ID of the suggestion
	On      string      // the ID of the suggestion that this one is on top of, if any
	Accepts *Suggestion // as it lies at the Base, for its Plan; nil for any other verdict
	Applies text.PinID  // the first pin of the edit that recorded one that is accepted, which tells it from others under its ID
	Request text.PinID  // that it answers; zero if it only expires suggestions
	// Asked means that a person asked for this acceptance. They have no name if there is no security.
	Asked    bool
	Reviewer string
	// Rejection is the reason that a person gave for one.
	Rejection string
}

// Decide answers a request, from the newest text alone. So the caller must see to it that the text has every earlier decision
// that is about the same suggestion, that accepts words which touch the request's, or, if this one settles a conflict, that does so too.
// Usable says whether an edit may have some base.
func Decide(d *text.Doc, r Request, usable func(base mesh.Vector) bool) Decision {
	t := TextOf(d, d.Version())
	return t.unpinStored(t.decide(d, r, usable))
}

func (t Text) decide(d *text.Doc, r Request, usable func(base mesh.Vector) bool) Decision {
	if r.data == "" {
		return t.decideUnasked(d, r, usable)
	}
	asked := decodeWish(r.data)
	wanted, id, reviewer := asked.verdict, asked.suggestion, asked.reviewer
	named := t.Named(id)
	for _, s := range named {
		t.placeMargins(s)
		t.findTops(s)
		if asked.marks {
			s.MarkAuthor()
		}
	}
	lapse := Decision{Verdict: Cleared, Subject: id, Edit: text.Edit{Author: reviewer}}.answering(r, t.at)
	switch {
	case len(named) == 1 && named[0].isOrphan:
		return reject(named, asked).answering(r, t.at)
	case len(named) == 0, r.Lapsed, wanted == Accepted && named[0].head.Kind == outdatedHead:
		return lapse
	case wanted == Rejected:
		return reject(named, asked).answering(r, t.at)
	case len(named) > 1: // Nothing says which of them the reviewer has read.
		return named[0].outdate().answering(r, t.at)
	case t.hasReturned(named[0]) && !named[0].Outdated && !r.Span.holds(named[0].Span()): // Requests wait for each other by their spans, and its words have left this one's.
		return lapse
	}
	decision := t.acceptIfUnchanged(d, r, named[0], usable)
	if named[0].Mode == Suggest && !t.propose(d, &decision, asked, usable) {
		return lapse
	}
	if decision.Verdict == Accepted {
		decision.Asked, decision.Reviewer = true, reviewer.Name
	}
	return decision
}

// reject removes all the suggestions that have one ID. Each that is on top of them needs a verdict of its own, so it asks for those.
func reject(named []*Suggestion, asked wish) Decision {
	decision := Decision{Verdict: Rejected, Subject: named[0].ID, On: named[0].On, Rejection: asked.rejection, Edit: text.Edit{Author: asked.reviewer}}
	for _, s := range named {
		decision.Unpins = slices.Concat(decision.Unpins, s.unpins(), s.unpinsOfAccepted())
		for _, top := range s.tops {
			decision.Pins = append(decision.Pins, top.RequestPins(Rejected, asked.reviewer)...)
		}
	}
	return decision
}

// decideUnasked answers the request that came with a suggestion.
func (t Text) decideUnasked(d *text.Doc, r Request, usable func(base mesh.Vector) bool) Decision {
	s := t.suggestionOf(r)
	if s == nil {
		return Decision{Verdict: Cleared}.answering(r, t.at) // A person has decided it meanwhile.
	}
	if s.Mode != Settle {
		return t.acceptIfUnchanged(d, r, s, usable)
	}
	if _, _, mayBeSentAgain := ParseSettlementID(s.ID); r.Lapsed && mayBeSentAgain { // One of format 8 has used up its client's ID.
		return s.decision(Cleared).answering(r, t.at)
	}
	old := s.atBase()
	if r.Barred || !usable(s.Base) || d.SettledSince(s.Base, old.Span().From, old.Span().To) {
		return s.decision(Rejected).answering(r, t.at)
	}
	// On the settler's own base, so that a rival which they had not seen opens the conflict again.
	decision := old.accept().answering(Request{ID: r.ID, Span: old.Span()}, s.Base)
	decision.Settles = &text.Settlement{ID: s.Conflict, From: old.Span().From, To: old.Span().To}
	return decision
}

// acceptIfUnchanged otherwise outdates the suggestion.
func (t Text) acceptIfUnchanged(d *text.Doc, r Request, s *Suggestion, usable func(base mesh.Vector) bool) Decision {
	switch {
	case s.Outdated || r.Barred:
	case s.Mode == Suggest:
		return s.accept().answering(r, t.at)
	case s.hasBase() && usable(s.Base):
		if old := s.atBase(); !old.changedIn(d) && !s.wouldDropLooks(t) { // Unless a person accepts them, words that were changed and changed back count as changed.
			return old.accept().answering(Request{ID: r.ID, Span: old.Span()}, s.Base)
		}
	case s.lookoutCount > 0 && !slices.ContainsFunc(s.meetingsIn(d), hasRivals), len(s.places(nil)) == 0:
		return s.accept().answering(r, t.at)
	}
	return s.outdate().answering(r, t.at)
}

// OutdatedEarly gives the suggestion that a decision has outdated. Up to format 11 one could be logged right behind its request, on a base that lacks it.
func OutdatedEarly(decision *text.Edit) *Suggestion {
	if len(decision.Pins) == 0 || decision.Pins[0].Kind != outdatedHead {
		return nil
	}
	return decodeSuggestion(text.PlacedPin{Pin: decision.Pins[0]}).atBase()
}

// changedIn is for a suggestion as its author placed it.
func (s *Suggestion) changedIn(d *text.Doc) bool {
	return slices.ContainsFunc(s.Guards, func(g Guard) bool { return !d.Unchanged(s.Base, g.From, g.To) })
}

func (t Text) suggestionOf(r Request) *Suggestion {
	for head := range t.pins(t.at, r.Span.From, r.Span.From, text.KindsOf(openHead)) {
		if head.ID == r.ID+requestPins {
			s := decodeSuggestion(head)
			t.place(s)
			t.placeMargins(s)
			return s
		}
	}
	return nil
}

// atBase is the suggestion as its author placed it.
func (s *Suggestion) atBase() *Suggestion {
	old := *s
	old.Guards = slices.Clone(s.Guards)
	for i := range old.Guards {
		g := &old.Guards[i]
		g.Range = Range{g.atBase, g.atBase + utf8.RuneCountInString(g.Words)}
		if s.Mode == Settle {
			g.To = g.From + g.Patches[0].Delete // It need not keep the words, which are never compared.
		}
	}
	old.head.At = old.Span().From
	old.placeMarginsAtBase()
	return &old
}

// decision removes the suggestion, and does nothing else yet.
func (s *Suggestion) decision(verdict Act) Decision {
	return Decision{Verdict: verdict, Subject: s.ID, On: s.On, Edit: text.Edit{Author: s.Author, Unpins: s.unpins()}}
}

func (s *Suggestion) unpins() []text.Unpin {
	unpins := []text.Unpin{{ID: s.head.ID, At: s.head.At}}
	if s.On != "" {
		return unpins
	}
	for i, g := range s.Guards {
		unpins = append(unpins, text.Unpin{ID: s.boundID(i), At: g.From}, text.Unpin{ID: s.boundID(i) + 1, At: g.To})
	}
	for _, pin := range slices.Concat(s.margins, s.lookouts) {
		unpins = append(unpins, text.Unpin{ID: pin.ID, At: pin.At})
	}
	return unpins
}

// accept applies the patches in the name of their author.
func (s *Suggestion) accept() Decision {
	decision := s.decision(Accepted)
	decision.Accepts, decision.Applies = s, s.firstPin()
	if s.On != "" {
		return s.acceptOnTop(decision)
	}
	decision.Unpins = append(decision.Unpins, s.unpinsOfAccepted()...)
	growth, end := 0, 0
	for _, g := range s.Guards {
		for _, pin := range g.Pins {
			if pin.At += g.From + g.Offset + growth; Kinds.Has(pin.Kind) { // The others held structure, which its Plan gives.
				decision.Pins = append(decision.Pins, pin)
			}
		}
		for _, p := range g.Patches {
			p.At += g.From + g.Offset
			if p.At < end {
				return s.outdate() // Its guards have come to overlap, and the log takes no such edit.
			}
			decision.Patches = append(decision.Patches, p)
			growth += utf8.RuneCountInString(p.Insert) - p.Delete
			end = p.At + p.Delete
		}
	}
	if len(s.tops) > 0 {
		s.lowerTops(&decision)
	} else {
		decision.Pins = append(decision.Pins, s.edgesAtAcceptance(decision.Patches)...)
	}
	return decision
}

func (s *Suggestion) outdate() Decision {
	decision := s.decision(Outdated)
	outdated := *s
	if outdated.hasMargins, outdated.lookoutCount = false, 0; s.asRecorded != nil {
		outdated.Guards = []Guard{s.Guards[0]}
		outdated.Guards[0].Patches, outdated.Guards[0].Tracked = s.asRecorded.Patches, s.asRecorded.Tracked
	}
	decision.Pins = outdated.pinsAs(outdatedHead, outdatedBound)
	return decision
}

// answering completes a decision, given its request as it lies in the text at base.
func (d Decision) answering(r Request, base mesh.Vector) Decision {
	d.Base, d.Request = base, r.ID
	d.Unpins = append(d.Unpins, text.Unpin{ID: r.ID, At: r.Span.From}, text.Unpin{ID: r.ID + 1, At: r.Span.To})
	return d
}

// Expire removes the oldest outdated suggestions, so that no more than keep are left. They stay in the document's history.
func (t Text) Expire(keep int) (decision Decision, tooMany bool) {
	heads := slices.Collect(t.pinsFrom(0, outdatedHead))
	if len(heads) <= keep {
		return Decision{}, false
	}
	type dated struct {
		index  int
		unixMS int64
	}
	byAge := make([]dated, len(heads))
	for i, head := range heads {
		byAge[i] = dated{i, timeOf(head.Data)}
	}
	slices.SortStableFunc(byAge, func(a, b dated) int { return cmp.Compare(a.unixMS, b.unixMS) })
	oldest := byAge[:len(heads)-keep]
	slices.SortFunc(oldest, func(a, b dated) int { return a.index - b.index })

	var expired []*Suggestion
	for _, head := range oldest {
		expired = append(expired, decodeSuggestion(heads[head.index]))
	}
	t.place(expired...)
	decision = Decision{Verdict: Cleared, Edit: text.Edit{Base: t.at}}
	for _, s := range expired {
		decision.Unpins = append(decision.Unpins, s.unpins()...)
		decision.Unpins = append(decision.Unpins, s.unpinsOfAccepted()...)
	}
	return decision, true
}

// ReviewerOf names the person whose request a decision answers, if it answers one. The text is that just before the decision.
// A person has no name if there is no security.
func (t Text) ReviewerOf(decision *text.Edit) (name string, asked bool) {
	if len(decision.Unpins) <= requestPins {
		return "", false
	}
	head, request := decision.Unpins[0], decision.Unpins[len(decision.Unpins)-requestPins]
	if request.ID+requestPins == head.ID {
		return "", false // The request came with the suggestion.
	}
	for pin := range t.pinsFrom(0, requestStart) {
		if pin.ID == request.ID && pin.Data != "" {
			return decodeWish(pin.Data).reviewer.Name, true
		}
	}
	return "", false
}

// wish is the data of a person's request.
type wish struct {
	verdict    Act
	suggestion string
	reviewer   text.Author
	checkedAt  mesh.Vector // see Suggestion.CheckedAt
	meetings   []text.Meeting
	marks      bool // see Suggestion.MarkAuthor
	rejection  string
}

func decodeWish(data string) wish {
	r := wire.NewReader([]byte(data))
	w := wish{verdict: Act(r.Text()), suggestion: r.Text(), reviewer: text.Author{Name: r.Text(), Agent: r.Bool()}}
	if len(r.Rest()) > 0 {
		w.checkedAt, w.marks = r.Vector(), r.Bool()
	}
	if len(r.Rest()) > 0 {
		w.rejection = r.Text()
	}
	if len(r.Rest()) > 0 {
		w.meetings = text.ReadMeetings(r)
	} else {
		w.checkedAt = mesh.Vector{} // Up to format 11, a check left out what the text showed.
	}
	return w
}
