package text

import (
	"math"
	"slices"
	"strings"
	"unique"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// A patch finds its rivals by their footprints, which go once they have settled. One that waits for longer, as a suggestion's does, leaves a lookout:
// two pins at the ends of its span. Before a sweep drops anything, a survey tells each lookout which patches it has met (survey.go),
// and the sweep keeps a relic of each of those: two pins that no version has, at the ends of its span. A relic goes once no lookout names it.

const (
	// LookoutKind is the kind of a lookout's pins. One that has no data is an ordinary pin.
	LookoutKind PinKind = 15
	relicKind   PinKind = 3
)

// Lookout says which patches would be rivals, of those that the base of its pins' edit lacks.
type Lookout struct {
	Author    string // whose own are none,
	MeetsOwn  bool   // unless this is set,
	Replaces  bool   // or the waiting patch has new words for a character that they replace too
	KinPrefix string // unless it is empty, those whose edits' IDs begin with it are none
}

// Pins is given the range that the waiting patch replaces. They must be added one after the other.
func (l Lookout) Pins(from, to int) []Pin {
	var w wire.Writer
	w.Bool(l.MeetsOwn)
	w.Bool(l.Replaces)
	w.Text(l.Author)
	w.Text(l.KinPrefix)
	data := string(w)
	return []Pin{{from, Left, LookoutKind, data}, {to, Right, LookoutKind, data}}
}

func decodeLookout(data string) Lookout {
	r := wire.NewReader(readOnly(data))
	return Lookout{MeetsOwn: r.Bool(), Replaces: r.Bool(), Author: view(r.Bytes()), KinPrefix: view(r.Bytes())}
}

// sightings belong to a lookout's first pin. They never change, and sites need not agree on them.
type sightings struct {
	base      mesh.Vector
	author    authorCode
	met       []ConflictID // as of the last survey
	strangers strangers
}

func newSightings(e *Edit, p Pin) *sightings {
	if p.Kind != LookoutKind || p.Data == "" || p.Side != Left {
		return nil
	}
	return &sightings{base: e.Base, author: codeOfAuthor(&Edit{Author: Author{Name: decodeLookout(p.Data).Author}, Signed: e.Signed})}
}

func (s *sightings) weight() int {
	const bytesPerSightings = 112
	if s == nil {
		return 0
	}
	return bytesPerSightings + 8*len(s.met) + 16*len(s.strangers.runs)
}

func (s *sightings) write(w *wire.Writer) {
	w.Vector(s.base)
	w.Fixed64(uint64(s.author))
	s.strangers.write(w)
	w.Count(len(s.met))
	for _, id := range s.met {
		w.Fixed64(uint64(id))
	}
}

func readSightings(r *wire.Reader) *sightings {
	s := &sightings{base: r.Vector(), author: authorCode(r.Fixed64()), strangers: readStrangers(r)}
	for range r.Count() {
		s.met = append(s.met, ConflictID(r.Fixed64()))
	}
	return s
}

// Meetings says what each of some lookouts has met, given the first of their pins, whose IDs are consecutive, and a range that has them all.
// All ranges are in the newest text. One that has met nothing has no Rivals.
func (d *Doc) Meetings(first PinID, count, from, to int) []Meeting {
	s, addresses := d.surveyAround(from, to, func(id PinID) bool { return id-first < PinID(2*count) })
	newest := versionSetOf(d.version)
	offsetOf := func(p point) int {
		a := addresses[p.leaf()]
		slots := d.readSlots(d.leafAt(a), &newest, d.startOf(a).newest)
		at, _ := slots.read(p.slot())
		return at
	}
	meetings := make([]Meeting, count)
	left := allowance(maxStatedBytes)
	for _, w := range s.watches {
		met, reach := s.met(w)
		var set rivalSet
		for _, p := range met {
			set.add(s.rivalOf(p))
		}
		set.trim()
		meetings[(w.id-first)/2] = Meeting{offsetOf(reach.from), offsetOf(reach.to), left.state(set.rivals())}
	}
	return meetings
}

// surveyAround passes the leaves of a range, and ever more on each side until it has both ends of every rival. It also gives those leaves.
func (d *Doc) surveyAround(from, to int, wants func(PinID) bool) (*survey, []address) {
	var inner []address
	for a := range d.addressesAround(new(versionSetOf(d.version)), from, to) {
		inner = append(inner, a)
	}
	first, last := inner[0], inner[len(inner)-1]
	leaving := slices.Concat(d.patchesLeaving(first), d.patchesLeaving(last))
	untold, isKnown := d.sweep.sightings()
	for addresses, blocks := inner, 0; ; blocks = 2*blocks + 1 {
		s := d.newSurvey(d.sweep.done, wants)
		s.whole = map[ConflictID]bool{}
		for _, a := range addresses {
			s.pass(d.leafAt(a))
		}
		lacksEnds := func(w *watch) bool { return !isKnown || s.lacksEnds(w, untold[w.id], leaving) }
		if blocks > 2*len(d.blocks) || !slices.ContainsFunc(s.watches, lacksEnds) {
			return s, addresses
		}
		addresses = nil
		for a := (address{block: max(0, first.block-blocks)}); a.block < min(len(d.blocks), last.block+blocks+1); a = d.following(a) {
			addresses = append(addresses, a)
		}
	}
}

// sightings gives what a sweep that is under way has yet to tell the lookouts, though it may have dropped some of those patches' footprints.
// One that has been decoded in mid-sweep does not know before its next steps.
func (s *sweep) sightings() (met map[PinID][]ConflictID, isKnown bool) {
	if s.purge != nil && s.purge.rounds.survey == nil {
		return s.purge.rounds.met, true
	}
	return nil, s.next == address{}
}

// patchesLeaving lists those whose spans reach into a leaf, and beyond it.
func (d *Doc) patchesLeaving(a address) (patches []*sighted) {
	add := func(l *footprintList, accepts func(footprint) bool) {
		for m := range l.of(d.patches.first(), d.patches.end(), accepts) {
			if !m.is(echo | exact) {
				patches = append(patches, &sighted{interval: interval{-1, math.MaxInt64}, id: d.idOf(m.patch()), patch: m.patch(), hasFootprint: true})
			}
		}
	}
	add(&d.leafAt(a).footprints, func(m footprint) bool { return m.from == beforeAll || m.to == endSlot })
	add(&d.blocks[a.block].footprints, around(a.leaf, a.leaf).accepts)
	add(&d.footprints, around(a.block, a.block).accepts)
	return patches
}

// rounds is a sweep's survey, which it makes in steps.
type rounds struct {
	*survey         // nil once it is done
	frozen  *Frozen // that it reads
	leaves  []*leaf // that it has yet to pass

	met       map[PinID][]ConflictID
	strangers map[PinID]strangers
	relics    map[ConflictID]bool
	fresh     map[patchID]string // the data of the relics that are to be made
}

// surveyLookouts goes on until its budget is spent, and returns the work done. No leaf may be swept before it is done.
func (p *purge) surveyLookouts(budget int) (work int) {
	r := &p.rounds
	if r.met == nil {
		r.met, r.relics, r.fresh = map[PinID][]ConflictID{}, map[ConflictID]bool{}, map[patchID]string{}
		if p.pinKinds.Has(LookoutKind) && !p.limits.ignoresConflicts {
			r.frozen, r.strangers = p.Freeze(), map[PinID]strangers{}
			r.survey, r.leaves = r.frozen.newSurvey(p.sweep.done, func(PinID) bool { return true }), slices.Collect(r.frozen.leaves())
		}
	}
	for r.survey != nil && work < budget {
		switch {
		case len(r.leaves) > 0:
			work += r.pass(r.leaves[0])
			r.leaves = r.leaves[1:]
		case len(r.watches) > 0:
			work += r.visit(r.watches[0], &p.target)
			r.watches = r.watches[1:]
		default:
			r.frozen.Release()
			p.generations.reclaim()
			r.survey, r.frozen, r.leaves = nil, nil, nil
		}
	}
	return work
}

func (r *rounds) visit(w *watch, target *versionSet) (work int) {
	found, work := r.strangersAt(target, w)
	if found.at != (mesh.Vector{}) {
		r.strangers[w.id] = found
	}
	met, _ := r.survey.met(w)
	for _, p := range met {
		if !r.relics[p.id] && p.hasFootprint && target.has(r.patches.record(p.patch).dot) {
			set := rivalSet{latest: []rival{r.rivalOf(p)}}
			r.fresh[p.patch] = set.pack(new(wire.Writer))
			work += workPerPage
		}
		r.met[w.id], r.relics[p.id] = append(r.met[w.id], p.id), true
	}
	return work + 1 + len(*w.near)/4 + workPerRival*len(met)
}

// keepRelics comes just before a leaf's settled footprints are dropped. It returns the work done.
func (p *purge) keepRelics(a address) (work int) {
	l, r := p.leafAt(a), &p.rounds
	var added []storedPin
	if len(r.fresh) > 0 {
		for c := range l.footprints.endsOf(p.patches.first(), p.folder.end) {
			data, isWanted := r.fresh[c.patch()]
			if !isWanted || !p.hasAll(p.patches.copiesOf(c.patch())) {
				continue
			}
			if c.opens() {
				added = append(added, newRelic(p.idOf(c.patch()), c.from, Left, data))
			}
			if c.closes() {
				added = append(added, newRelic(p.idOf(c.patch()), c.to, Right, ""))
			}
		}
	}
	isSpent := func(pin storedPin) bool { return pin.tag.kind() == relicKind && !r.relics[pin.relicOf()] }
	hasNews := func(pin storedPin) bool {
		if !pin.isLookout() || pin.sightings == nil {
			return false
		}
		return !slices.Equal(pin.sightings.met, r.met[pin.id()]) || pin.sightings.strangers.at != r.strangers[pin.id()].at
	}
	changes := func(pin storedPin) bool { return isSpent(pin) || hasNews(pin) }
	if len(added) == 0 && (l.pins.standing&KindsOf(LookoutKind, relicKind) == 0 || !slices.ContainsFunc(l.pins.pins, changes)) {
		return 0
	}
	own := &p.ownAnchors(a).pins
	own.pins = slices.DeleteFunc(own.pins, isSpent)
	for i, pin := range own.pins {
		if hasNews(pin) {
			own.pins[i] = pin.havingMet(r.met[pin.id()], r.strangers[pin.id()])
		}
	}
	own.summarize()
	slices.SortFunc(added, comparePins)
	own.add(added)
	return len(own.pins)
}

func newRelic(of ConflictID, at slot, side Side, data string) storedPin {
	return newStoredPin(at, 0, &pinValue{firstID: PinID(^of), data: unique.Make(data), kind: relicKind, side: side, share: int32(bytesPerPinValue + len(data))})
}

func (p storedPin) relicOf() ConflictID { return ConflictID(^p.firstID) }

// isLookout is true of either pin of one that no edit has removed.
func (p storedPin) isLookout() bool {
	return p.tag.kind() == LookoutKind && !p.tag.removed() && p.data.Value() != ""
}

func (p storedPin) havingMet(met []ConflictID, found strangers) storedPin {
	v := *p.pinValue
	v.sightings = &sightings{v.sightings.base, v.sightings.author, slices.Clone(met), found}
	v.share = int32(bytesPerPinValue + len(v.data.Value()) + v.sightings.weight())
	return storedPin{p.slot, p.tag, &v}
}

func (l *Lookout) isKin(r rival) bool { return strings.HasPrefix(r.clientsID(), l.KinPrefix) }
