package pool

import (
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// A capNote passes between the granter and an account, in an Ask. Its amounts are totals of its round, so it may be lost, late or repeated.
type capNote struct {
	kind  capNoteKind
	round round // From an account: the one that it has joined, or 0.
	lines []capLine

	from    Day          // recount: the first day to report on. wants: if not 0, an earlier day that a debt needs counted.
	basis   basis        // recount
	sites   mesh.SiteSet // figures: those that they are for.
	highest round        // From an account: no lower round can count it.
}

type capNoteKind uint8

const (
	noteRecount   capNoteKind = iota // To an account: join the round.
	noteFigures                      // From it: each line's top is its bound. A line with no key is a date whose draws are lost.
	noteWants                        // From it: what it needs, and what it has yielded.
	noteLacksCaps                    // From it: it cannot join this round yet.
	noteGrants                       // To it.
	noteRecalls                      // To it: yield all that is idle.
	capNoteKinds
)

// A round's last two bits are the site of its granter.
type round int64

// A basis is what all of a round's figures must rest on.
type basis struct {
	timelines uint64 // A shard that begins another may have lost its promise.
	caps      uint64 // The digest of the granter's. An account that lacks one would go on spending under none.
}

// A capLine is about one allowance, which reaches to top less yielded.
type capLine struct {
	capDay
	version uint64 // Of the cap.
	top     int64  // The account's figure, plus all that it has been granted.
	yielded int64

	// An account wants its allowance to reach this far: for the smallest request that waits, for all of them, and for the next seconds.
	// In a grant, least is the day's overruns.
	least, need, wish int64
	waits             bool         // Requests do. In a grant: the allowance may be used.
	asked             mesh.Instant // When the want was sent. In a grant, if not 0: all idle room was recalled since, and the allowance can reach no further than most.
	most              int64
	recall            uint64 // The recall that this is, or answers.
}

func (n capNote) encode() string {
	var w wire.Writer
	w.Byte(byte(n.kind))
	w.Int(int64(n.round))
	w.Int(int64(n.highest))
	w.Uint(uint64(n.from))
	w.Uint(n.basis.timelines)
	w.Uint(n.basis.caps)
	w.Byte(byte(n.sites))
	w.Count(len(n.lines))
	for _, l := range n.lines {
		w.Fixed64(uint64(l.key))
		w.Uint(uint64(l.day))
		w.Uint(l.version)
		for _, amount := range [...]int64{l.top, l.yielded, l.least, l.need, l.wish, l.most, int64(l.asked)} {
			w.Int(amount)
		}
		w.Bool(l.waits)
		w.Uint(l.recall)
	}
	return string(w)
}

func decodeCapNote(encoded string) (capNote, error) {
	r := wire.NewReader([]byte(encoded))
	n := capNote{
		kind: capNoteKind(r.Below(uint64(capNoteKinds))), round: round(r.Int()), highest: round(r.Int()),
		from: Day(decodeAmount(r)), basis: basis{r.Uint(), r.Uint()}, sites: r.SiteSet(),
	}
	for range r.Count() {
		n.lines = append(n.lines, capLine{
			capDay: capDay{CapKey(r.Fixed64()), Day(decodeAmount(r))}, version: r.Uint(),
			top: r.Int(), yielded: r.Int(), least: r.Int(), need: r.Int(), wish: r.Int(), most: r.Int(), asked: mesh.Instant(r.Int()),
			waits: r.Bool(), recall: r.Uint(),
		})
	}
	return n, r.End()
}

type receivedNote struct {
	capNote
	sender Address
}

// IsAboutCaps reports whether the ask may bring waiting requests an answer without an op.
func (k Ask) IsAboutCaps() bool { return k.caps != "" }

// receiveCapNote keeps a note for the next Steer.
func (a *Account) receiveCapNote(ask Ask) {
	if note, err := decodeCapNote(ask.caps); err == nil && ask.To == a.self && len(a.capNotes) < maxPending {
		a.capNotes = append(a.capNotes, receivedNote{note, ask.From})
	}
}

func (a *Account) sendCapNote(t *cycle, to Address, note capNote) {
	t.asks = append(t.asks, Ask{From: a.self, To: to, caps: note.encode()})
}

// steerCaps follows weigh, which has found what the waiting requests need.
func (a *Account) steerCaps(t *cycle) {
	notes := a.capNotes
	a.capNotes = nil
	for _, note := range notes {
		switch note.kind {
		case noteRecount:
			a.join(t, note)
		case noteGrants:
			a.takeGrants(t, note)
		case noteRecalls:
			a.yield(t, note)
		default:
			a.granter.hear(a, t, note)
		}
	}
	a.reportFigures(t)
	a.askForAllowances(t)
	a.granter.work(a, t)
	a.awaitsCaps = a.capWait.longerThan(askLife, t.Now) || a.granter.wait.longerThan(askLife, t.Now)
}

func (a *Account) busyWithCaps() bool {
	return len(a.capNotes) > 0 || a.capWait.waits || a.granter.wait.waits || a.joined.owesFigures || len(a.joined.low) > 0
}

// A wait remembers since when something has been so.
type wait struct {
	waits bool
	since mesh.Instant
}

func (w *wait) update(now mesh.Instant, waits bool) {
	if waits != w.waits {
		*w = wait{waits, now}
	}
}

func (w wait) longerThan(d time.Duration, now mesh.Instant) bool {
	return w.waits && now.Sub(w.since) > d
}
