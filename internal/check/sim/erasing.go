package sim

import (
	"bytes"
	"fmt"
	"strings"
	"time"

	"github.com/klauspost/compress/zstd"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/service"
	"quillmesh.dev/quillmesh/internal/core/setting"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/problem"
)

// erasing is what clients do to the documents that may be erased. Those share a shard with the ones that the oracle follows.
type erasing struct {
	matters []*matter
	charges map[charge]*sentCharge
	Erased  ErasingCoverage
}

// ErasingCoverage counts what a run with erasures reached.
type ErasingCoverage struct {
	Erasures, VersionsDeleted, LegalHolds, RefusedByHold, BeatenHolds, LateEdits, FoundBefore int
}

// matter is a document and one companion.
type matter struct {
	doc, companion *erasable
	heldAt         time.Duration // when a legal hold was first acknowledged
	lifted         bool          // somebody has asked to lift it
}

type erasable struct {
	name     string
	matter   *matter
	base     string
	texts    map[string]string // by version
	erasedAt time.Duration     // when an erasure was first acknowledged, or a site first said that it is erased
}

// sentCharge is what the client of a matter's edit was told.
type sentCharge struct {
	tokens             int64
	attempts, refusals int
	acked              bool
}

func (d *erasable) secret() string { return "<secret of " + d.name + ">" }

// erasedBefore reports whether the document, or the one that it belongs to, was known to be erased by then.
func (d *erasable) erasedBefore(at time.Duration) bool {
	before := func(d *erasable) bool { return d.erasedAt != 0 && d.erasedAt < at }
	return before(d) || before(d.matter.doc)
}

func (w *World) newMatter() *matter {
	name := w.nameInShard(fmt.Sprint("matter-", len(w.matters)))
	m := new(matter)
	m.doc = &erasable{name: name, matter: m, texts: map[string]string{}}
	m.companion = &erasable{name: name + "~v", matter: m, texts: map[string]string{}}
	w.matters = append(w.matters, m)
	return m
}

// askApart sends a request that the oracle does not judge.
func (w *World) askApart(p *process, d *erasable, request replica.Request, then func(replica.Answer)) {
	w.submit(p, d.name, &pendingRequest{request: request, apart: true, then: func(a replica.Answer) {
		w.noteIfErased(d, a)
		then(a)
	}})
}

func (w *World) noteIfErased(d *erasable, a replica.Answer) {
	if a.Err != nil && strings.Contains(a.Err.Detail, "has been erased") {
		w.noteErased(d)
	}
}

func holdChange(doc string, held bool) *replica.Set {
	return &replica.Set{Doc: doc, Kind: setting.LegalHold, Value: setting.Flag(held)}
}

// readAndErase names the legal hold's version, as a node does for a request that names none. It goes on even if the read finds nothing.
func (w *World) readAndErase(p *process, owner, doc string, then func(replica.Answer)) {
	hold := subject{owner, setting.LegalHold}
	w.askAbout(p, hold, &replica.Get{Doc: owner, Kind: hold.kind, Fresh: true}, func(read replica.Answer) {
		if read.Err != nil && read.Err.Code != problem.NoSuchDocument {
			then(read)
			return
		}
		w.askAbout(p, hold, &replica.Erase{Doc: doc, Fence: service.Fence{IfMatch: []string{read.ETag}}}, then)
	})
}

// noteErased checks the rule for legal holds: once one is acknowledged, no erasure takes effect, however early it was sent.
func (w *World) noteErased(d *erasable) {
	if d.erasedAt == 0 {
		d.erasedAt = w.now
	}
	if m := d.matter; d == m.doc && m.heldAt != 0 && !m.lifted {
		w.failf("erased: %s is erased, though a legal hold was acknowledged at %v", d.name, m.heldAt)
	}
}

// actOnMatter is one thing that some client does to one of the latest matters.
func (w *World) actOnMatter() {
	if len(w.matters) == 0 || w.chance(0.02) {
		w.newMatter()
	}
	m := pick(w, w.matters[max(0, len(w.matters)-3):]...)
	d, p := pick(w, m.doc, m.doc, m.companion), w.anyProcess()
	switch n := w.rand.IntN(100); {
	case d.base == "" || n < 5:
		w.createErasable(p, d)
	case n < 75:
		w.editErasable(p, d)
	case n < 93:
		w.readErasable(p, d)
	case n < 96:
		w.erase(p, d)
	case n < 97:
		w.placeLegalHold(p, m)
	case n < 99: // a race
		w.after(w.spread(300*time.Millisecond), func() { w.erase(w.anyProcess(), m.doc) })
		w.after(w.spread(300*time.Millisecond), func() { w.placeLegalHold(w.anyProcess(), m) })
	default:
		m.lifted = true
		w.readAndSet(p, holdChange(m.doc.name, false), func(replica.Answer) {})
	}
}

func (w *World) createErasable(p *process, d *erasable) {
	w.askApart(p, d, &replica.Create{Doc: d.name}, func(a replica.Answer) {
		if a.Err == nil {
			d.base = a.Version
		}
	})
}

func (w *World) editErasable(p *process, d *erasable) {
	request := replica.Edit{Doc: d.name, ID: w.newID(), Base: d.base, Tokens: w.rand.Int64N(2)}
	request.Patches = []text.Patch{{Insert: d.secret()}}
	told := &sentCharge{tokens: request.Tokens}
	w.charges[charge{d.name, request.ID}] = told
	send := func(p *process) {
		told.attempts++
		wasAcked := told.acked
		w.askApart(p, d, new(request), func(a replica.Answer) {
			switch {
			case a.Err == nil && d.erasedBefore(w.now):
				told.acked = true
				w.Erased.LateEdits++
			case a.Err == nil:
				told.acked, d.base = true, a.Version
			case a.Err.Code == problem.NoSuchDocument && wasAcked:
				w.failf("retry of acknowledged edit %s refused: %v", request.ID, a.Err)
			case a.Err.Code == problem.NoSuchDocument:
				told.refusals++
			}
		})
	}
	send(p)
	if w.chance(0.2) {
		w.afterInChaos(w.spread(2*time.Second), func() { send(w.anyProcess()) })
	}
}

// readErasable would find a text from which a redacted edit was left out.
func (w *World) readErasable(p *process, d *erasable) {
	sent, fresh := w.now, w.chance(0.5)
	w.askApart(p, d, &replica.Read{Doc: d.name, Fresh: fresh}, func(a replica.Answer) {
		if a.Err != nil {
			return
		}
		if fresh && d.erasedBefore(sent) {
			w.failf("erased: a fresh read gives %s", d.name)
		}
		view := a.Reading
		got := view.Text.Text(view.At, 0, view.Text.Len(view.At))
		if first, seen := d.texts[a.Version]; seen && first != got {
			w.failf("dishonest: version %v of %s has two texts", view.At, d.name)
		}
		d.texts[a.Version] = got
	})
}

func (w *World) erase(p *process, d *erasable) {
	m := d.matter
	mustFail := m.heldAt != 0 && !d.erasedBefore(w.now) && d == m.doc
	if p != nil && w.traceOf(p.disk, d) != "" {
		w.Erased.FoundBefore++
	}
	w.tracef("erase %s", d.name)
	w.readAndErase(p, m.doc.name, d.name, func(a replica.Answer) {
		switch {
		case a.Err != nil && a.Err.Code == problem.LegalHold:
			w.Erased.RefusedByHold++
		case a.Err != nil:
		case mustFail && !m.lifted:
			w.failf("erased: %s is erased under a legal hold", d.name)
		case d == m.doc:
			w.Erased.Erasures++
			w.noteErased(d)
		default:
			w.Erased.VersionsDeleted++
			w.noteErased(d)
		}
	})
}

func (w *World) placeLegalHold(p *process, m *matter) {
	wasErased := m.doc.erasedAt != 0
	w.readAndSet(p, holdChange(m.doc.name, true), func(a replica.Answer) {
		w.noteIfErased(m.doc, a)
		switch {
		case a.Err == nil && m.doc.erasedAt != 0 && !m.lifted:
			w.failf("erased: a legal hold on %s is acknowledged after its erasure", m.doc.name)
		case a.Err == nil && m.heldAt == 0:
			m.heldAt = w.now
			w.Erased.LegalHolds++
		case a.Err != nil && m.doc.erasedAt != 0 && !wasErased:
			w.Erased.BeatenHolds++
		}
	})
}

var zstdDecoder, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(0))

// traceOf describes a row that holds some of a document's words, or that is kept under its name and is neither a tombstone nor an ID.
func (w *World) traceOf(disk *disk, d *erasable) (trace string) {
	const tableAt = 3
	disk.Scan([]byte("s"), []byte("t"), func(key, value []byte) bool {
		table, rest := key[tableAt], string(key[tableAt+1:])
		named := rest == d.name || strings.HasPrefix(rest, d.name+"\x00")
		unpacked, _ := zstdDecoder.DecodeAll(value, nil)
		// Tombstones, IDs and the list of payloads that may be unused hold only names and hashes.
		if named && !strings.ContainsRune("xyip", rune(table)) || bytes.Contains(value, []byte(d.secret())) || bytes.Contains(unpacked, []byte(d.secret())) {
			trace = fmt.Sprintf("%q", key)
		}
		return trace == ""
	})
	return trace
}

// checkCleanedDisks holds each disk to its own word: once it has finished with an erasure, nothing of the document may come back.
func (w *World) checkCleanedDisks() {
	for _, m := range w.matters[max(0, len(w.matters)-3):] {
		for _, s := range w.sites {
			tables := replica.Documents(s.disk, mesh.ShardOf(m.doc.name))
			tombstone, _ := s.disk.Get(tables.Tombstones.Named(m.doc.name))
			unfinished, _ := s.disk.Get(tables.Erasing.Named(m.doc.name))
			if tombstone != nil && unfinished == nil {
				w.expectClean(s, m.doc)
			}
		}
	}
}

// cleaningTakes is several times what a checkpoint and the jobs before it can take.
const cleaningTakes = 3 * time.Second

// eraseAlone erases a document while one site is away, and then parts the other two as well. Each must clean its disk by itself.
func (w *World) eraseAlone() {
	d, away := w.newMatter().doc, w.anySite()
	a, b := w.sites[(away+1)%mesh.Sites], w.sites[(away+2)%mesh.Sites]
	w.createErasable(a.process, d)
	w.runUntil(5*time.Second, func() bool { return d.base != "" })
	w.editErasable(a.process, d)
	w.run(time.Second)
	w.block(mesh.SiteSetOf(away), mesh.Everyone, 1)
	w.block(mesh.Everyone, mesh.SiteSetOf(away), 1)
	w.editErasable(b.process, d)
	w.erase(a.process, d)
	if !w.runUntil(5*time.Second, func() bool { return d.erasedAt != 0 }) {
		w.failf("stuck: two sites do not erase %s:%s", d.name, w.describe())
	}
	w.call(b.process, d.name, &pendingRequest{request: &replica.Read{Doc: d.name, Fresh: true}, apart: true})
	w.block(mesh.Everyone, mesh.Everyone, 1)
	w.run(cleaningTakes)
	w.expectClean(a, d)
	w.expectClean(b, d)
	w.cuts = network{}.cuts
}

func (w *World) expectClean(s *site, d *erasable) {
	if trace := w.traceOf(s.disk, d); trace != "" {
		w.failf("erased: %s still has %s in row %s", siteName(s.id), d.name, trace)
	}
}

// auditErasures checks that the sites agree on what is erased, and keep nothing of that.
func (w *World) auditErasures() {
	w.run(cleaningTakes)
	for _, m := range w.matters {
		for _, d := range []*erasable{m.doc, m.companion} {
			var found mesh.SiteSet
			for _, s := range w.sites {
				answered := false
				w.askApart(s.process, d, &replica.Read{Doc: d.name, Fresh: true}, func(a replica.Answer) {
					answered = true
					if a.Err == nil {
						found = found.With(s.id)
					} else if a.Err.Code != problem.NoSuchDocument {
						w.failf("read of %s: %v", d.name, a.Err)
					}
				})
				w.runUntil(5*time.Second, func() bool { return answered })
			}
			erased := d.erasedBefore(w.now + 1)
			if found != 0 && (erased || found != mesh.Everyone) || found == 0 && !erased && d.base != "" {
				w.failf("erased: sites %03b have %s, which was erased at %v", found, d.name, d.erasedAt)
			}
			for _, s := range w.sites {
				if erased {
					w.expectClean(s, d)
				}
			}
		}
	}
}

// owedByMatters adds the charges of the matters' edits. Where a client was never told, the given ledger decides.
func (w *World) owedByMatters(owed, ledger map[charge]int64) {
	for key, told := range w.charges {
		unknown := told.refusals < told.attempts && ledger[key] != 0
		if told.tokens > 0 && (told.acked || unknown) {
			owed[key] = told.tokens
		}
	}
}
