package sim

import (
	"fmt"
	"io"
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// This file has the clients that propose, decide and comment, as a node does for them. verdicts.go judges what they are told.

// reviewSeeds is the first of the seeds from which the runs with reviewing draw their setups.
const reviewSeeds = 40_000_000_000

// verdictWait is how long a node waits for a decision.
const verdictWait = 3 * time.Second

// RunWithReviews is Run with clients that also propose, decide and comment. The seeds take turns at large edits, slow texts and reported exits.
func RunWithReviews(seed uint64, trace io.Writer) (ReviewCoverage, error) {
	setup := drawSetup(seed%2*payloadSeeds + reviewSeeds + seed)
	setup.Reviews, setup.SlowTexts, setup.Exits = true, seed%5 == 0, seed%3 == 0
	if setup.AllShards {
		setup.AllShards, setup.Limit = false, 300*mesh.Shards
	}
	if seed%7 < 3 {
		setup.Tuning.MaxOutdated = 3
	}
	w := NewWorld(seed, setup, trace)
	w.reviewShare = pick(w, 0.3, 0.6, 0.95)
	_, err := w.runSeed(seed)
	return w.Reviewed, err
}

// RunWithReusedIDs is RunWithReviews with clients that send a rewrite and a plain edit under one ID. The rewrite's decision may then be logged before it loses.
func RunWithReusedIDs(seed uint64, trace io.Writer) error {
	setup := drawSetup(reviewSeeds + reviewSeeds/100 + seed)
	setup.Reviews = true
	if setup.AllShards {
		setup.AllShards, setup.Limit = false, 300*mesh.Shards
	}
	w := NewWorld(seed, setup, trace)
	w.reviewShare, w.reusesIDs = 0.5, true
	_, err := w.runSeed(seed)
	return err
}

// actOnReview is one thing that some agent or reviewer does.
func (w *World) actOnReview(doc string) {
	d := w.docs[doc]
	switch n := w.rand.IntN(100); {
	case n < 30 && w.reusesIDs:
		p := w.composeProposal(doc, w.recentReading(doc), review.IfUnchanged)
		w.propose(w.anyProcess(), p)
		w.sendEdit(w.compose(doc, p.request.ID, p.request.Tokens))
	case n < 7:
		w.raceToSettle(doc)
	case n < 20:
		w.propose(w.anyProcess(), w.composeProposal(doc, w.recentReading(doc), review.IfUnchanged))
	case n < 35:
		w.sendRivals(doc)
	case n < 55:
		p := w.composeProposal(doc, w.recentReading(doc), review.Suggest)
		w.propose(w.anyProcess(), p)
		w.afterInChaos(w.upTo(time.Second), func() { w.raceToDecide(p) })
	case n < 65 && len(d.proposals) > 0:
		w.propose(w.anyProcess(), recent(w, d.proposals))
	case n < 85 && len(d.proposals) > 0:
		w.raceToDecide(recent(w, d.proposals))
	case n < 93 || len(d.comments) == 0:
		w.comment(doc)
	default:
		w.reply(doc, recent(w, d.comments))
	}
}

// composeProposal sometimes guards more than it changes, as a replace by quotation does.
func (w *World) composeProposal(doc string, base *reading, mode review.Mode) *proposal {
	at := w.rand.IntN(len(base.text) + 1)
	end := min(len(base.text), at+w.rand.IntN(3))
	quoted := review.Range{From: at, To: end}
	if at < end && w.chance(0.3) {
		quoted = review.Range{From: max(0, at-w.rand.IntN(3)), To: min(len(base.text), end+w.rand.IntN(3))}
	}
	return w.newProposal(doc, base, mode, review.Range{From: at, To: end}, quoted)
}

func (w *World) newProposal(doc string, base *reading, mode review.Mode, changed, quoted review.Range) *proposal {
	request := replica.Edit{Doc: doc, ID: w.newID(), Tokens: pick(w, 0, 1, 1+w.rand.Int64N(w.dearest))}
	p := &proposal{edit: w.newEdit(base, changed.From, changed.To, w.newRunes(), request), mode: mode, told: map[review.Act]bool{}}
	p.edit.proposal = p
	slice := func(from, to int) string { return string(base.text[from:to]) }
	patch := p.request.Patches[0]
	p.guard = review.GuardOf(text.Patch{At: quoted.From, Delete: quoted.To - quoted.From}, len(base.text), slice)
	patch.At -= p.guard.From
	p.guard.Patches = []text.Patch{patch}
	p.request.Patches, p.request.Digest = nil, fmt.Sprint(mode, base.version, p.guard)

	d := w.docs[doc]
	d.proposals = append(d.proposals, p)
	return p
}

// sendRivals has several agents rewrite the same words, within a moment and at any sites.
func (w *World) sendRivals(doc string) {
	first := w.composeProposal(doc, w.recentReading(doc), review.IfUnchanged)
	w.propose(w.anyProcess(), first)
	at := first.guard.From + first.guard.Patches[0].At
	words := review.Range{From: at, To: at + len(first.deletes)}
	for range 1 + w.rand.IntN(3) {
		rival := w.newProposal(doc, first.base, review.IfUnchanged, words, words)
		w.afterInChaos(w.spread(time.Second), func() { w.propose(w.anyProcess(), rival) })
	}
}

// propose records a suggestion, and asks the same process what has become of it. It may be sent again before the answer comes.
func (w *World) propose(at *process, p *proposal) {
	w.record(at, p, func() {
		wait := verdictWait
		if p.mode == review.Suggest {
			wait = 0
		}
		w.askVerdict(at, p, wait, review.Accepted, review.Outdated, review.Rejected)
	})
	if w.chance(0.15) {
		w.afterInChaos(w.spread(2*time.Second), func() { w.propose(w.anyProcess(), p) })
	}
}

func (w *World) record(at *process, p *proposal, then func()) {
	request := p.request
	suggestion := review.Suggestion{
		ID: request.ID, Author: request.Author, UnixMS: w.now.Milliseconds(), Mode: p.mode, Base: p.base.at, Guards: []review.Guard{p.guard},
		Conflict: p.conflict.ID,
	}
	request.Pins = suggestion.Pins()
	p.attempts++
	p.noteSiteText(at.watcherOf(request.Doc))
	sent := &pendingRequest{request: &request, edit: p.edit, apart: true}
	sent.then = func(a replica.Answer) {
		if w.judgeRecording(p, sent, a); a.Err == nil {
			w.after(0, then)
		}
	}
	w.submit(at, request.Doc, sent)
}

// watcherOf is nil unless the process has shown a document.
func (p *process) watcherOf(doc string) *watcher {
	shard := mesh.ShardOf(doc)
	if p = p.hostOf(shard); p == nil || p.host(shard) == nil {
		return nil
	}
	return p.host(shard).watchers[doc]
}

func (w *World) verdictRequest(p *proposal, wait time.Duration, awaited ...review.Act) *pendingRequest {
	return &pendingRequest{request: &replica.Verdict{Doc: p.request.Doc, ID: p.request.ID, Awaited: awaited, Wait: wait}, edit: p.edit}
}

func (w *World) askVerdict(at *process, p *proposal, wait time.Duration, awaited ...review.Act) {
	w.submit(at, p.request.Doc, w.verdictRequest(p, wait, awaited...))
}

// raceToDecide has up to three people accept or reject one suggestion.
func (w *World) raceToDecide(p *proposal) {
	for range 1 + w.rand.IntN(3) {
		verdict := pick(w, review.Accepted, review.Accepted, review.Rejected)
		w.afterInChaos(w.spread(500*time.Millisecond), func() { w.decide(w.anyProcess(), p, verdict) })
	}
}

func (w *World) decide(at *process, p *proposal, verdict review.Act) {
	w.onNewestText(at, p.request.Doc, func(t review.Text, version string) {
		s := t.Find(p.request.ID, review.Everywhere)
		if s == nil {
			w.askVerdict(at, p, 0)
			return
		}
		reviewer := text.Author{Name: "reviewer"}
		request := replica.Edit{
			Doc: p.request.Doc, ID: review.UniqueID(review.AskedToAccept, s.ID, w.rand.Uint64()), Base: version,
			Author: reviewer, Pins: s.RequestPins(verdict, reviewer),
		}
		p.wanted = append(p.wanted, verdict)
		timelines := w.timelines
		w.ifRecorded(at, request, func() {
			p.asked = append(p.asked, verdict)
			if p.lastAskedIn == nil {
				p.lastAskedIn = map[review.Act]int{}
			}
			p.lastAskedIn[verdict] = max(p.lastAskedIn[verdict], timelines)
			w.askVerdict(at, p, verdictWait, review.Accepted, review.Rejected, review.Outdated)
		})
	})
}

// onNewestText reads a document. What follows runs as an event of its own, outside the replica's cycle.
func (w *World) onNewestText(at *process, doc string, then func(t review.Text, version string)) {
	w.submit(at, doc, &pendingRequest{request: &replica.Read{Doc: doc}, then: func(a replica.Answer) {
		if a.Err == nil {
			w.after(0, func() { then(review.FrozenTextOf(a.Reading.Text, a.Reading.At), a.Version) })
		}
	}})
}

func (w *World) ifRecorded(at *process, request replica.Edit, then func()) {
	w.submit(at, request.Doc, &pendingRequest{request: &request, apart: true, then: func(a replica.Answer) {
		if a.Err == nil {
			w.after(0, then)
		}
	}})
}

// comment sends a new comment once or twice. Its copies differ in their times.
func (w *World) comment(doc string) {
	base := w.recentReading(doc)
	from := w.rand.IntN(len(base.text) + 1)
	words := review.Range{From: from, To: min(len(base.text), from+w.rand.IntN(4))}
	c := &comment{remark: remark{id: "comment-" + w.newID()}, words: base.text[words.From:words.To]}
	w.docs[doc].comments = append(w.docs[doc].comments, c)
	for range 1 + w.rand.IntN(2) {
		w.afterInChaos(w.spread(time.Second), func() {
			sent := review.Comment{Remark: review.Remark{ID: c.id, UnixMS: w.now.Milliseconds()}, Range: words, Quote: string(c.words)}
			w.sendRemark(w.anyProcess(), &c.remark, replica.Edit{Doc: doc, Base: base.version, Pins: pinsOfOldComment(sent)})
		})
	}
}

// pinsOfOldComment records one as format 11 did, with a sentinel on each character between its ends. That needs no reading of the document.
func pinsOfOldComment(c review.Comment) []text.Pin {
	pins := c.Pins()
	for at := c.From + 1; at < c.To-1; at++ {
		pins = append(pins, text.Pin{At: at, Side: text.Right, Kind: pins[1].Kind, Data: "w"})
	}
	return pins
}

// reply sends a new reply once or twice. Its copies differ in their bases too.
func (w *World) reply(doc string, c *comment) {
	reply := &remark{id: "reply-" + w.newID()}
	c.replies = append(c.replies, reply)
	send := func() {
		at := w.anyProcess()
		w.onNewestText(at, doc, func(t review.Text, version string) {
			if _, found := t.Thread(c.id); found {
				pin := review.ReplyPin(c.id, review.Remark{ID: reply.id, UnixMS: w.now.Milliseconds()})
				w.sendRemark(at, reply, replica.Edit{Doc: doc, Base: version, Pins: []text.Pin{pin}})
			}
		})
	}
	for range 1 + w.rand.IntN(2) {
		w.afterInChaos(w.spread(time.Second), send)
	}
}

func (w *World) sendRemark(at *process, r *remark, request replica.Edit) {
	request.ID, request.Digest = r.id, r.id
	w.ifRecorded(at, request, func() {
		if r.acked == 0 {
			r.acked = w.now
		}
	})
}

// proposeEverywhere leaves requests and decisions on their way, for a site to be lost among them.
func (w *World) proposeEverywhere() {
	doc := w.setup.Docs[0]
	for range 2 {
		for _, s := range w.sites {
			p := w.composeProposal(doc, w.recentReading(doc), review.IfUnchanged)
			p.request.Tokens = 0 // or it could be charged while expectToSpendAll works out what is left
			w.propose(s.process, p)
		}
		w.run(w.upTo(200 * time.Millisecond))
	}
}

// expectDecisions requires of sites that can talk that they decide all that waits, with no client's help, and then a new rewrite at once.
func (w *World) expectDecisions(sites mesh.SiteSet, doc string) {
	at := w.sites[pick(w, slices.Collect(sites.All())...)].process
	w.call(at, doc, &pendingRequest{request: &replica.Create{Doc: doc}})
	read := func() (*reading, []review.Request) {
		a := w.call(at, doc, &pendingRequest{request: &replica.Read{Doc: doc, Fresh: true}})
		if a.Err != nil {
			w.failf("stuck: %s does not read: %v%s", at.name(), a.Err, w.describe())
			return nil, nil
		}
		return w.docs[doc].texts[a.Version], review.FrozenTextOf(a.Reading.Text, a.Reading.At).Requests()
	}
	began := w.now
	base, requests := read()
	w.Reviewed.DecidedLate += len(requests)
	for len(requests) > 0 && w.failure == nil {
		if w.now-began > decidedWithin {
			w.failf("undecided: %d requests still wait at %s after %v:%s", len(requests), at.name(), decidedWithin, w.describe())
		}
		base, requests = read()
	}
	if w.failure != nil {
		return
	}

	p, recorded := w.composeProposal(doc, base, review.IfUnchanged), false
	p.request.Tokens = 0
	w.record(at, p, func() { recorded = true })
	if !w.runUntil(5*time.Second, func() bool { return recorded || p.refusals > 0 }) {
		w.failf("stuck: %s records no suggestion:%s", at.name(), w.describe())
	}
	if !recorded {
		return // Its base has left the window.
	}
	w.call(at, doc, w.verdictRequest(p, verdictWait, review.Accepted, review.Outdated))
	after, _ := read()
	if after != nil && !p.told[review.Accepted] && (!p.told[review.Outdated] || p.standsIn(after.text)) {
		w.failf("undecided: rewrite %s of unchanged words is told %v at %s:%s", p.request.ID, p.told, at.name(), w.describe())
	}
}

// decidedWithin is for a backlog in which each request may have to wait for the decision before it.
const decidedWithin = 5 * time.Second
