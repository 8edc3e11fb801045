package sim

import (
	"bytes"
	"io"
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/core/entry"
	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/wire"
)

// upgrade has the newest format turned on in the middle of a run, by the rules in internal/node/formats.go.
// Each process writes it from the moment that it has heard, and loses it again with an old or empty disk.
type upgrade struct {
	Formats FormatCoverage
	// asked are the processes that answered the operator's roll call. Any other learns only from an answer to its probe.
	asked map[*process]bool
	// These break a rule, to show that a run notices.
	writesEarly, ignoresLabels bool
}

// FormatCoverage counts what runs with an upgrade have reached.
type FormatCoverage struct {
	OldEntries, NewEntries, NewOps int
	OldBesideNew                   int // entries that were logged in the old format while the new one was on elsewhere
	Relearned                      int // by a process that started in the old format afterwards
	Dropped                        int // messages whose label did not count yet
}

// RunWithUpgrade is Run with a format that is turned on during the faults. In odd seeds agents also call models.
func RunWithUpgrade(seed uint64, trace io.Writer) (FormatCoverage, error) {
	w := newUpgradingWorld(seed, trace)
	_, err := w.runSeed(seed)
	return w.Formats, err
}

func newUpgradingWorld(seed uint64, trace io.Writer) *World {
	setup := drawSetup(seed%2*callSeeds + seed)
	setup.Upgrades, setup.AllShards = true, false
	w := NewWorld(seed, setup, trace)
	w.after(2*time.Second+w.upTo(7*time.Second), w.finishUpgrade)
	return w
}

// finishUpgrade turns the format on at one process. The faults may have struck any other since the roll call.
func (w *World) finishUpgrade() {
	first := w.sites[w.anySite()].process
	if first == nil || first.paused {
		w.after(100*time.Millisecond, w.finishUpgrade)
		return
	}
	w.asked = map[*process]bool{}
	for _, p := range w.processes {
		w.asked[p] = true
	}
	if first.shared.Format.On() < wire.NewestFormat {
		first.turnOn(wire.NewestFormat)
	}
	// The command fails unless all have heard, and that one disk may yet be lost. The operator then gives it again.
	w.after(3*time.Second, func() {
		if !slices.ContainsFunc(w.sites[:], func(s *site) bool { return s != first.site && s.writesNewest() }) {
			w.finishUpgrade()
		}
	})
}

func (s *site) writesNewest() bool {
	return s.process != nil && s.process.shared.Format.On() == wire.NewestFormat
}

// stampKey stands for the name of a store's stamp, so that it is copied and lost with the disk.
var stampKey = []byte("n/format")

// laterField is field 1000 of a protobuf message, which no build knows.
const laterField = "\xc2\x3e\x0d~laterformat~"

// readStamp is how a process starts.
func (p *process) readStamp() {
	if p.w.setup.Follows || p.w.setup.Returns {
		p.shared.Format.TurnOn(wire.Events.Format())
	}
	if p.w.setup.Caps {
		p.shared.Format.TurnOn(wire.Caps.Format())
	}
	if p.w.setup.Branches {
		p.shared.Format.TurnOn(wire.Branches.Format())
	}
	if stamp, _ := p.disk.Get(stampKey); stamp != nil {
		p.shared.Format.TurnOn(wire.Format(stamp[0]))
	}
}

func (p *process) turnOn(format wire.Format) {
	w := p.w
	w.tracef("%s turns format %d on", p.name(), format)
	_ = p.disk.Scan(nil, []byte{0xff}, func(key, value []byte) bool {
		if bytes.Contains(value, []byte(laterField)) {
			w.failf("format: %s has the new form under %q, and a stamp that lets an older build in", p.name(), key)
		}
		return true
	})
	var stamp kv.Batch
	stamp.Set(stampKey, []byte{byte(format)})
	_ = p.disk.Commit(stamp)
	p.shared.Format.TurnOn(format)
	if !w.asked[p] {
		w.Formats.Relearned++
	}
}

// hearFormatOf is for a learner that is given its predecessor's state. Between nodes that is a message, with a label.
func (p *process) hearFormatOf(predecessor *process) {
	if predecessor != nil && predecessor.shared.Format.On() > p.shared.Format.On() {
		p.turnOn(predecessor.shared.Format.On())
	}
}

// labelled gives a message its sender's format, which the receiver turns on before it reads the message.
func (w *World) labelled(m message) (arrive func(*process)) {
	label := m.from.shared.Format.On()
	return func(to *process) {
		switch {
		case label <= to.shared.Format.On(), m.kind == "probe", w.ignoresLabels:
		case m.kind == "status", w.asked[to]:
			to.turnOn(label)
		default:
			w.Formats.Dropped++
			return
		}
		m.arrive(to)
	}
}

// extend is what a later build does to the entries that it logs.
func (p *process) extend(e *entry.Entry) {
	w := p.w
	switch {
	case !w.setup.Upgrades:
	case p.shared.Format.On().Has(wire.Extensions) || w.writesEarly:
		e.Extension = laterField
		w.Formats.NewEntries++
		if e.Op != (pool.Op{}) {
			e.Op.Extension = laterField
			w.Formats.NewOps++
		}
	case w.asked != nil:
		w.Formats.OldBesideNew++
	default:
		w.Formats.OldEntries++
	}
}

// auditFormats wants the format on everywhere, and no entry to have come before its format.
func (w *World) auditFormats() {
	for _, s := range w.sites {
		if !s.writesNewest() {
			w.failf("format: %s still writes the old one", siteName(s.id))
		}
	}
	for _, p := range w.processes {
		for _, h := range p.hosted {
			if from := h.Condition().Unreadable; from != 0 {
				w.failf("format: %s could not read an entry of the sites %03b", p.name(), from)
			}
		}
	}
}
