package sim

import (
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/view"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/problem"
)

// oracle judges answers as they come. It knows no merge rule.
type oracle struct {
	coldReads int // of versions that a text had let go from memory

	docs      map[string]*history
	byRune    map[rune]*edit
	deleted   map[rune]bool     // some edit deletes it
	days      map[pool.Day]bool // that any process took for today
	ids       int
	dearest   int64   // the most that an edit costs
	conflicts float64 // the share of acts that send different contents under one ID
	reserves  bool    // clients hold tokens, and change the limit
	limits    []int64 // the founding one, and all that were asked for
	founded   bool

	reservations map[string]*reservation
	slowed       bool                      // a clock has been set back
	twoWereWrong bool                      // two clocks have been wrong at the same time
	fastest      [mesh.Sites]time.Duration // the most that each has been ahead
	rewinds      int64                     // the most that any process has counted

	committed     [mesh.Shards]mesh.Vector   // by anybody
	newest        [mesh.Shards]view.Ballot   // of the views that have opened
	timeline      [mesh.Shards]view.Timeline // of those
	timelines     int                        // that have begun, in all shards
	lineages      [mesh.Shards]lineage
	conflictsSeen ConflictCoverage
	expired       ExpiryCoverage
	Coverage
	spending
	reviewing
}

// history is what clients have sent to and seen of one document.
type history struct {
	edits    []*edit
	acks     []ack
	readings []*reading
	texts    map[string]*reading // by version
	created  time.Duration
	watching
	reviews
}

type ack struct {
	edit    *edit
	version string
	at      time.Duration
}

// Coverage counts what a run reached, so that a change cannot quietly make the simulator toothless.
type Coverage struct {
	Acks, Duplicates, Reused, TooOld, NoHeadroom, Reads, Views, Retirements, Snapshots, Purged int
	Watched, Jumps, Moves, SuccessorsInPairs, Holds, Limits, Emptied, Reclaimed, Rewinds       int
}

func (o *oracle) init(setup Setup) {
	o.byRune, o.limits = map[rune]*edit{}, []int64{setup.Limit}
	o.docs, o.deleted, o.dearest = map[string]*history{}, map[rune]bool{}, 1
	o.days, o.reservations = map[pool.Day]bool{}, map[string]*reservation{}
	o.lastDecisions = map[uint64]uint64{}
	o.calls, o.budgets = map[string]*modelCall{}, map[string][]*budgetChange{}
	for _, doc := range setup.Docs {
		o.docs[doc] = &history{texts: map[string]*reading{}, watching: watching{spellings: map[string]string{}}}
		o.docs[doc].lists = map[string]string{}
	}
}

// observe sees each status before anything that follows from it is sent.
func (w *World) observe(p *process, h *hosted, now *replica.Status) {
	was, s := &h.status, p.site
	if s.givenUp && !now.Installed {
		return
	}
	w.checkLastDecision(p, now)
	w.lineages[h.shard].observe(h, now)
	if now.State.Successor && !was.State.Successor {
		w.tracef("%s inherits shard %d, having voted for %v", p.name(), h.shard, now.Voted)
	} else if now.Active && !was.Active {
		if was.State.Successor && now.Members != mesh.Everyone {
			w.SuccessorsInPairs++
		}
		w.Views++
		w.tracef("%s installs view %d of shard %d with members %03b, from %v", siteName(s.id), now.View.Round%1e6, h.shard, now.Members, now.Voted)
		// Rule 8: a view starts with everything that was ever committed. Newer commits would be in a newer view.
		if w.newest[h.shard].Less(now.View) && !now.Held.Includes(w.committed[h.shard]) {
			w.failf("lost: %s starts a view from %v, but %v was committed", siteName(s.id), now.Held, w.committed[h.shard])
		}
	}
	if now.Open && w.newest[h.shard].Less(now.View) {
		w.newest[h.shard] = now.View
		if w.timeline[h.shard] != now.State.Timeline {
			w.timeline[h.shard] = now.State.Timeline
			w.timelines++
		}
	}
	w.committed[h.shard] = w.committed[h.shard].Join(now.Committed)
	if now.Retired && !was.Retired {
		w.Retirements++
	}
	if s.process == p && now.Sound && now.Active && !(was.Sound && was.Active) {
		h.status = *now
		s.bad = s.bad && !p.sound()
		w.founded = w.founded || w.allSound()
	}
	if s.zombie == p && now.State.Pledge != 0 && !p.dangerous {
		if p.dangerous = true; !w.mayBreak(s.id) {
			p.kill() // it would be a second bad disk
		}
	}
	if s.zombie == p && p.dangerous && now.State.Promised != was.State.Promised {
		s.bad = true // the registration is the zombie's again, so the site's own disk is an old one
	}
}

// opened checks the day gate: no day opens early unless two clocks have been fast, and none goes back unless two have been wrong together.
func (w *World) opened(day pool.Day) {
	if w.days[day] {
		return
	}
	w.days[day] = true
	if day.Date() > pool.DateAt(wallStart.Add(w.now+w.secondFastest()), w.setup.Period) {
		w.failf("early: date %d has opened before its time", day.Date())
	}
	if day.Rewinds() > w.rewinds {
		w.rewinds = day.Rewinds()
		w.Rewinds++
		if !w.twoWereWrong {
			w.failf("rewound: the day has gone back to date %d, though no two clocks were ever wrong together", day.Date())
		}
	}
}

// setClock puts a site's clock off by skew.
func (w *World) setClock(s *site, skew time.Duration) {
	s.skew = skew
	w.fastest[s.id] = max(w.fastest[s.id], skew)
	for _, other := range w.sites {
		if other != s && other.skew != 0 && skew != 0 {
			w.twoWereWrong = true
		}
	}
}

// secondFastest is the most by which two sites' clocks have both been ahead.
func (w *World) secondFastest() time.Duration {
	return slices.Sorted(slices.Values(w.fastest[:]))[mesh.Sites-2]
}

// dates returns a day for each date that has been open, in order.
func (w *World) dates() (days []pool.Day) {
	var newest pool.Day
	for day := range w.days {
		newest = max(newest, day)
	}
	for day := range w.days {
		days = append(days, newest.On(day.Date()))
	}
	slices.Sort(days)
	return slices.Compact(days)
}

func (w *World) allSound() bool {
	return w.sites[0].process.sound() && w.sites[1].process.sound() && w.sites[2].process.sound()
}

// answered judges one answer. freshAt is the moment up to which its site claims to have every acknowledged edit.
func (w *World) answered(p *process, h *hosted, answer replica.Answer, freshAt time.Duration) {
	e := answer.Tag.(*pendingRequest)
	if e.apart {
		e.then(answer)
		return
	}
	switch request := e.request.(type) {
	case *replica.Edit:
		w.edited(e, answer)
	case *replica.Verdict:
		w.judgeVerdict(e.edit.proposal, answer)
	case *replica.PoolRequest:
		if answer.Hold != nil && !answer.Hold.Owed {
			w.granted(request.Hold, *answer.Hold)
		} else if request.Kind == pool.Reserve && answer.Err == nil {
			w.failf("hold: reservation %s succeeds with nothing held", request.Hold)
		} else if request.Kind == pool.Release && answer.Err != nil && answer.Err.Code == problem.NoHeadroom {
			w.failf("hold: a release costs nothing, and is refused: %v", answer.Err)
		}
	case *replica.Create:
		if d := w.docs[request.Doc]; answer.Err == nil && d.created == 0 {
			d.created = w.now
		}
	case *replica.Read:
		if request.Fresh {
			freshAt = max(freshAt, e.sent)
		}
		if !e.forged {
			w.read(h, request, e.sent, answer, freshAt)
		} else if answer.Err == nil {
			w.failf("dishonest: %s accepts a forged version", p.name())
		}
	}
	if e.then != nil {
		e.then(answer)
	}
}

func (w *World) edited(sent *pendingRequest, answer replica.Answer) {
	e := sent.edit
	d := w.docs[e.request.Doc]
	if answer.Duplicate && !e.shown && w.rivalMayBeForgotten(e) {
		w.expired.Contents++
		return
	}
	if answer.Err == nil {
		if e.acked == 0 {
			e.acked = w.now
		} else if answer.Duplicate {
			w.Duplicates++
		}
		if !answer.Duplicate && answer.Tokens < e.request.Tokens {
			w.failf("edit %s is acknowledged as new, without its charge", e.request.ID)
		}
		if e.base.givenUp {
			w.failf("dishonest: edit %s is acknowledged on a base that was given up", e.request.ID)
		}
		w.Acks++
		d.acks = append(d.acks, ack{e, answer.Version, w.now})
		return
	}
	switch answer.Err.Code {
	case problem.IDReused:
		w.Reused++
	case problem.VersionTooOld:
		w.TooOld++
		w.checkTooOld(e.request.Doc, e.base, answer.Err)
	case problem.NoHeadroom:
		if w.covered(sent) {
			w.failf("hold: edit %s is refused after %v, though %s covers it: %v", e.request.ID, w.now-sent.sent, e.request.Hold, answer.Err)
		}
		if w.NoHeadroom++; (w.setup.AllShards || w.setup.Dry) && w.now-sent.sent < probeEvery {
			w.Emptied++ // refused at once, since all 192 accounts together have too little
		}
	case problem.CutOff, problem.Behind, problem.Recovering, problem.Overloaded:
		return
	default:
		w.failf("edit %s: %v", e.request.ID, answer.Err)
	}
	if e.refusals++; e.acked != 0 && e.acked < sent.sent {
		if w.mayBeForgotten(e, answer.Err) {
			w.expired.IDs++
			return
		}
		w.failf("retry of acknowledged edit %s refused: %v", e.request.ID, answer.Err)
	}
}

func (w *World) read(h *hosted, request *replica.Read, sent time.Duration, answer replica.Answer, freshAt time.Duration) {
	d := w.docs[request.Doc]
	if err := answer.Err; err != nil {
		if err.Code == problem.BadRequest || err.Code == problem.NoSuchDocument && d.created != 0 && d.created < sent {
			w.failf("read of %s: %v", request.Doc, err)
		}
		if old := d.texts[request.At]; old != nil && err.Code == problem.VersionTooOld {
			w.checkTooOld(request.Doc, old, err)
		} else if request.At+request.Since == "" && err.Code == problem.VersionTooOld && !d.gaveUp(request.After) {
			w.failf("window: a read of %s may be after a version of any age: %v", request.Doc, err)
		}
		return
	}
	if d.gaveUp(request.At) || d.gaveUp(request.After) {
		w.failf("dishonest: a version of %s was given up, and is still read", request.Doc)
	}
	w.Reads++
	view := answer.Reading
	r := &reading{version: answer.Version, at: view.At, text: []rune(view.Text.Text(view.At, 0, view.Text.Len(view.At)))}
	if view.Text.Decoding() != nil {
		w.coldReads++
	}
	if view.Text.Watermark() != (mesh.Vector{}) {
		w.Purged++
	}
	w.checkSpelling(request.Doc, r)
	if d.texts[r.version] == nil {
		d.texts[r.version], d.readings = r, append(d.readings, r)
		w.checkText(r)
	}
	if w.setup.Authors {
		w.checkConflicts(request.Doc, r, view.Text)
	}
	if w.setup.Reviews && request.At == "" {
		w.checkLists(request.Doc, r, view.Text, freshAt)
	} else if w.setup.Reviews {
		w.checkLists(request.Doc, r, view.Text, 0)
	}
	if request.At != "" {
		return
	}
	if h.watchers[request.Doc] == nil {
		h.watchers[request.Doc] = &watcher{reading: *r}
	}
	if !r.at.Includes(h.shown[request.Doc]) {
		w.failf("%s went back from %v to %v", request.Doc, h.shown[request.Doc], r.at)
	}
	h.shown[request.Doc] = r.at
	// Other nodes of its site may have acknowledged or shown those edits, and they now pass their reads to this one.
	if before := d.shownBefore(h.process.started); !r.at.Includes(before) && !d.textGivenUp {
		w.failf("stale: %s reads %s at %v, though %v had been applied before it started", h.process.name(), request.Doc, r.at, before)
	}
	if shown := d.shownBefore(sent); request.Fresh && !r.at.Includes(shown) {
		w.failf("stale: a fresh read of %s gives %v, though %v had been shown", request.Doc, r.at, shown)
	}
	for _, ack := range d.acks {
		if (ack.at < freshAt || ack.version == request.After) && !w.holds(r, ack.edit) {
			w.failf("stale: %s at %v claims to be fresh as of %v, and lacks edit %s of %v", request.Doc, r.at, freshAt, ack.edit.request.ID, ack.at)
		}
	}
}

func (d *history) gaveUp(version string) bool {
	return d.texts[version] != nil && d.texts[version].givenUp
}

// holds reports whether a text may include an edit: what it deleted is gone, and what it inserted is there unless some edit deletes that.
func (w *World) holds(r *reading, e *edit) bool {
	present := func(c rune) bool { return slices.Contains(r.text, c) }
	return !slices.ContainsFunc(e.deletes, present) &&
		!slices.ContainsFunc(e.inserts, func(c rune) bool { return !w.deleted[c] && !present(c) })
}

func (w *World) checkText(r *reading) {
	place := make(map[rune]int, len(r.text))
	for i, c := range r.text {
		if _, twice := place[c]; twice {
			w.failf("edit %s was applied twice", w.byRune[c].request.ID)
		}
		place[c] = i
	}
	for i, c := range r.text {
		e := w.byRune[c]
		if !e.shown {
			e.shown, e.shownIn = true, w.Reads
		}
		left, hasLeft := place[e.left]
		right, hasRight := place[e.right]
		if hasLeft && left > i || hasRight && right < i {
			w.failf("edit %s left its neighbours", e.request.ID)
		}
		if !r.at.Includes(e.base.at) || !w.holds(r, e) {
			w.failf("not causal: %v shows edit %s in part, or without its base", r.at, e.request.ID)
		}
	}
}
