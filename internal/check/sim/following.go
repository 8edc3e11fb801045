package sim

import (
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	changes "quillmesh.dev/quillmesh/internal/core/change"
	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// The law: once a follower has read to the end at a fresh replica, it has had an event for every change that was sent
// after its first place was given, and acknowledged before that replica was fresh. It may have read anywhere in between.

// following is some followers of one shard, and the documents that change for them. Each of those changes seldom,
// so that no later event can hide a miss.
type following struct {
	followers []*follower
	followed  []*followedDoc
	owed      []owedEvent
	Followed  FollowingCoverage
}

// FollowingCoverage counts what the runs with followers reached.
type FollowingCoverage struct{ Pages, CutShort, Resets, Checked, Mentions, Erasures int }

type follower struct {
	since    time.Duration
	place    changes.Place
	askedAt  time.Duration
	question int                     // the one whose answer it still wants
	told     map[eventOf]mesh.Vector // all that the events' versions have
}

type eventOf struct {
	doc, mentions string
	kind          changes.Kind
}

type followedDoc struct {
	name, base string
	erasing    bool
}

// owedEvent is an acknowledged change.
type owedEvent struct {
	eventOf
	doc         *followedDoc
	least       mesh.Vector // that the version must have
	sent, acked time.Duration
}

// RunWithFollowers is Run with clients that also follow the changes of the first shard.
func RunWithFollowers(seed uint64, trace io.Writer) (FollowingCoverage, error) {
	setup := drawSetup(seed%2*payloadSeeds + seed)
	setup.Follows, setup.AllShards = true, false
	w := NewWorld(seed, setup, trace)
	_, err := w.runSeed(seed)
	return w.Followed, err
}

func (w *World) askToFollow(p *process, request replica.Request, then func(replica.Answer)) {
	w.submit(p, w.setup.Docs[0], &pendingRequest{request: request, apart: true, then: func(a replica.Answer) {
		if a.Err == nil {
			w.after(0, func() { then(a) })
		}
	}})
}

// changeFollowed is one thing that some client does to a followed document.
func (w *World) changeFollowed() {
	if len(w.followed) == 0 || w.chance(0.25) {
		w.followed = append(w.followed, &followedDoc{name: w.nameInShard(fmt.Sprint("followed-", len(w.followed)))})
	}
	d, p, sent := recent(w, w.followed), w.anyProcess(), w.now
	if p == nil {
		return
	}
	owe := func(kind changes.Kind, mentions string, least mesh.Vector) {
		w.owed = append(w.owed, owedEvent{eventOf{d.name, mentions, kind}, d, least, sent, w.now})
	}
	edit := &replica.Edit{Doc: d.name, ID: w.newID(), Base: d.base}
	switch n := w.rand.IntN(100); {
	case d.base == "":
		w.askToFollow(p, &replica.Create{Doc: d.name}, func(a replica.Answer) {
			if d.base = a.Version; !a.Duplicate {
				owe(changes.Created, "", mesh.Vector{})
			}
		})
		return
	case n < 5:
		w.askToFollow(p, &replica.Announce{Doc: d.name}, func(replica.Answer) { owe(changes.Changed, "", mesh.Vector{}) })
		return
	case n < 12 && !d.erasing:
		w.eraseFollowed(p, d)
		return
	case n < 40:
		edit.Mentions, edit.Digest = []string{pick(w, "ann", "bob", "cy")}, edit.ID
		edit.Pins = (&review.Comment{Remark: review.Remark{ID: edit.ID, Text: "Why?", Mentions: edit.Mentions}}).Pins()
	default:
		edit.Patches = []text.Patch{{Insert: "word "}}
	}
	w.askToFollow(p, edit, func(a replica.Answer) {
		var least mesh.Vector // The edit is among its own site's.
		if !a.Duplicate {
			least[p.site.id] = vectorOf(a.Version)[p.site.id]
		}
		owe(changes.Changed, "", least)
		for _, name := range edit.Mentions {
			owe(changes.Comment, name, least)
			w.Followed.Mentions++
		}
	})
}

func (w *World) eraseFollowed(p *process, d *followedDoc) {
	sent := w.now
	d.erasing = true
	w.readAndErase(p, d.name, d.name, func(a replica.Answer) {
		if a.Err == nil {
			w.owed = append(w.owed, owedEvent{eventOf{d.name, "", changes.Erased}, d, mesh.Vector{}, sent, w.now})
			w.Followed.Erasures++
		}
	})
}

func vectorOf(version string) mesh.Vector {
	data, _ := base64.RawURLEncoding.DecodeString(version)
	return wire.NewReader(data).Vector()
}

// follow has one follower take a step. The earlier ones do so more often, so that some places grow old.
func (w *World) follow() {
	p := w.anyProcess()
	if len(w.followers) < 2 || w.chance(0.02) {
		w.addFollower(p)
		return
	}
	switch f := w.followers[w.rand.IntN(1+w.rand.IntN(min(len(w.followers), 4)))]; {
	case w.now-f.askedAt < 300*time.Millisecond && w.chance(0.9):
	case w.chance(0.3):
		w.catchUp(f, p, func() {})
	default:
		w.readPage(f, p, func(changes.Page) {})
	}
}

func (w *World) addFollower(p *process) {
	w.askToFollow(p, &replica.Changes{ChangeQuery: document.ChangeQuery{Limit: 1}, Now: true}, func(a replica.Answer) {
		page, _ := a.ChangePage.Read()
		w.followers = append(w.followers, &follower{since: w.now, place: page.Through, told: map[eventOf]mesh.Vector{}})
	})
}

// readPage reads the disk a while after the replica has answered, so that checkpoints, snapshots and handoffs come between.
func (w *World) readPage(f *follower, p *process, then func(changes.Page)) {
	f.question, f.askedAt = f.question+1, w.now
	question, query := f.question, document.ChangeQuery{After: f.place, Kinds: changes.Told, Limit: pick(w, 1, 3, 50), First: w.anySite()}
	w.askToFollow(p, &replica.Changes{ChangeQuery: query}, func(a replica.Answer) {
		w.after(w.spread(100*time.Millisecond), func() {
			page, err := a.ChangePage.Read()
			if err != nil && !errors.Is(err, document.ErrMoved) {
				w.failf("events: %s cannot read its changes: %v", p.name(), err)
			}
			if err == nil && question == f.question {
				w.takePage(f, page, query.Limit)
				then(page)
			}
		})
	})
}

// takePage notes what a follower has been told.
func (w *World) takePage(f *follower, page changes.Page, limit int) {
	if w.Followed.Pages++; len(page.Changes) > limit {
		w.failf("events: a page has %d changes, and its limit is %d", len(page.Changes), limit)
	}
	if page.Reset {
		w.Followed.Resets++ // Nothing is given up in these runs, so it excuses no miss.
	}
	if page.More {
		w.Followed.CutShort++
	}
	for _, c := range page.Changes {
		for _, name := range append(c.Mentions, "") {
			event := eventOf{c.Doc, name, c.Kind}
			f.told[event] = f.told[event].Join(vectorOf(c.Version))
		}
	}
	f.place = page.Through
}

// catchUp reads to the end at one process, once that is fresh, and then holds the follower to the law.
func (w *World) catchUp(f *follower, p *process, done func()) {
	began := w.now
	var readOn func(changes.Page)
	readOn = func(page changes.Page) {
		if page.More {
			w.readPage(f, p, readOn)
			return
		}
		w.expectTold(f, began)
		done()
	}
	w.askToFollow(p, &replica.Staleness{Fresh: true}, func(replica.Answer) { w.readPage(f, p, readOn) })
}

func (w *World) expectTold(f *follower, ackedBefore time.Duration) {
	for _, owed := range w.owed {
		if owed.sent <= f.since || owed.acked >= ackedBefore || owed.doc.erasing && owed.kind != changes.Erased {
			continue
		}
		w.Followed.Checked++
		if told, isTold := f.told[owed.eventOf]; !isTold || !told.Includes(owed.least) {
			w.failf("missed: a follower since %v has %v of %+v, and %v was acknowledged at %v", f.since, told, owed.eventOf, owed.least, owed.acked)
		}
	}
}

// auditFollowers has every follower catch up, however long it has been away.
func (w *World) auditFollowers() {
	for _, f := range slices.Clone(w.followers) {
		w.awaitCatchUp(f, w.sites[w.anySite()].process)
	}
}

func (w *World) awaitCatchUp(f *follower, p *process) {
	done := false
	w.catchUp(f, p, func() { done = true })
	if !w.runUntil(time.Minute, func() bool { return done }) {
		w.failf("stuck: a follower does not catch up:%s", w.describe())
	}
}
