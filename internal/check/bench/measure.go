package bench

import (
	"context"
	"math"
	"slices"
	"time"
)

// A window is a stretch of the run to report on. It counts the edits that were due within it.
type window struct {
	name     string
	from, to time.Duration
	away     *site              // left out, and no use to the others' floors
	keep     func(*record) bool // all edits if nil
	costs    []NodeCost
}

// hold keeps a pace for a while, and returns that stretch with what it cost each process.
func (r *run) hold(ctx context.Context, name string, p pace, d time.Duration) (window, error) {
	r.setPace(p)
	return r.during(ctx, name, func() error { return sleep(ctx, d) })
}

// during is the window in which f ran.
func (r *run) during(ctx context.Context, name string, f func() error) (window, error) {
	r.stage(name)
	before := r.readMeters(ctx)
	w := window{name: name, from: r.now()}
	err := f()
	w.to = r.now()
	w.costs = costs(before, r.readMeters(ctx))
	return w, err
}

// setPace also opens the connections that the pace will need.
func (r *run) setPace(p pace) {
	if old := r.pace.Load(); *old == p {
		return
	}
	for _, s := range r.homes {
		rate, _ := p.at(s.index)
		for _, l := range s.senders {
			l.warm(r.connectionsFor(s, rate))
		}
		if s.light != nil { // A typist is connected before an overload begins.
			s.light.sender.warm(8)
		}
	}
	for _, s := range r.sites {
		for _, l := range s.senders {
			go s.lookout.IsReady(l.url) // This opens the connection for questions, whose handshake would otherwise queue behind a rush.
		}
	}
	r.pace.Store(&p)
}

// only narrows a window to some of its edits.
func (w window) only(name string, keep func(*record) bool) window {
	w.name, w.keep, w.costs = name, keep, nil
	return w
}

func (r *run) measure(w window) Window {
	result := Window{Name: w.name, Seconds: round((w.to - w.from).Seconds()), Nodes: w.costs}
	for _, s := range r.homes {
		if s != w.away || len(r.homes) == 1 {
			result.Sites = append(result.Sites, r.measureSite(w, s))
		}
	}
	return result
}

func (r *run) measureSite(w window, s *site) SiteFigures {
	floor := r.floor(s, w.away)
	f := SiteFigures{Site: s.name, FloorMS: millis(floor)}
	var waits, sightings, lateness, answers []time.Duration
	apart, refusals := map[step][]time.Duration{}, map[step]int{}
	for rec := range s.records.between(w.from, w.to) {
		if w.keep != nil && !w.keep(rec) {
			continue
		}
		f.count(rec)
		if late, sent := rec.sent.get(); sent {
			lateness = append(lateness, late)
		}
		wait, _ := rec.answered.get()
		above, answered, refused := never, rec.ended() == acknowledged, int(rec.attempts.Load()) // A refused or shed edit is not a fast one.
		if answered {
			above, refused = wait-floor, refused-1
		}
		if rec.guarded { // Its further attempts may only ask for the decision.
			apart[deciding] = append(apart[deciding], above)
			continue
		}
		if waits = append(waits, above); answered {
			answers, sightings = append(answers, rec.due+wait), r.appendSightings(sightings, rec, s, w.away)
		}
		if name := kinds[rec.kind].step; rec.kind != wording {
			apart[name], refusals[name] = append(apart[name], above), refusals[name]+refused
		}
	}
	f.Rate, f.Steps = w.rate(s), map[step]StepFigures{}
	if w.keep == nil {
		f.Steps = s.timings.within(w, floor)
	}
	for name, waits := range apart {
		f.Steps[name] = StepFigures{spread(waits), len(waits), refusals[name]}
	}
	f.Ack, f.Visible, f.Late, f.LongestGapMS = spread(waits), spread(sightings), spread(lateness), millis(longestGap(answers))
	return f
}

// rate counts the acknowledgements that arrived within the window, whenever their edits were due.
// Counted by when they were due, a cluster that falls ever further behind would seem to keep up.
func (w window) rate(s *site) Number {
	acks := 0
	for rec := range s.records.between(w.from-giveUp, w.to) {
		wait, _ := rec.answered.get()
		if at := rec.due + wait; rec.ended() == acknowledged && w.from <= at && at < w.to && (w.keep == nil || w.keep(rec)) {
			acks++
		}
	}
	return Number(math.Round(float64(acks) / (w.to - w.from).Seconds()))
}

func (f *SiteFigures) count(rec *record) {
	f.Edits++
	if rec.attempts.Load() > 1 {
		f.Retried++
	}
	if rec.guarded {
		f.IfUnchanged++
	}
	if rec.outdated.Load() {
		f.Outdated++
	}
	switch rec.ended() {
	case acknowledged:
		f.Acknowledged++
	case refused, unknown:
		f.Refused++
	case shed:
		f.Shed++
	}
}

// appendSightings adds how long after the one-way delay the other sites' watchers saw an edit.
func (r *run) appendSightings(sightings []time.Duration, rec *record, home, away *site) []time.Duration {
	for _, s := range home.nearest[1:] {
		m := r.docs[rec.doc].mirrors[s.index]
		if m == nil || s == away {
			continue
		}
		floor := r.delay(home, s)
		if r.From != "" { // The watcher is here with us, so that one clock times both ends.
			floor *= 2
		}
		if after := m.sighting(rec); after != never {
			sightings = append(sightings, after-floor)
		} else if rec.inserts {
			sightings = append(sightings, never)
		}
	}
	return sightings
}

// spread sorts its argument.
func spread(samples []time.Duration) Spread {
	if len(samples) == 0 {
		return Spread{}
	}
	slices.Sort(samples)
	at := func(q float64) Number { return millis(samples[int(math.Ceil(q*float64(len(samples))))-1]) }
	return Spread{at(0.5), at(0.9), at(0.99), at(0.999), at(1)}
}

func longestGap(moments []time.Duration) (longest time.Duration) {
	slices.Sort(moments)
	for i := 1; i < len(moments); i++ {
		longest = max(longest, moments[i]-moments[i-1])
	}
	return longest
}
