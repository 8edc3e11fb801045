package policy

import (
	"context"
	"slices"
	"strings"
	"time"

	"quillmesh.dev/quillmesh/internal/problem"
)

const (
	// currentFor is how old a list may be, for a change to be allowed by it. A confirmation may wait as long.
	currentFor = 1500 * time.Millisecond
	// awaitCurrentFor leaves the change itself time to be answered within the contract's five seconds.
	awaitCurrentFor = 700 * time.Millisecond
)

var (
	errAlone = problem.New(problem.CutOff, "this node hears no other site, so it cannot tell whether you still have the right to this: "+
		"send the same request again, to another site")
	errOld = problem.New(problem.Behind, "this node is still finding out from the other sites whether you have the right to this: "+
		"send the same request again, to any site")
)

// answer is a peer's last answer to a comparison.
type answer struct {
	asked              time.Duration // since the list was opened
	standing           Standing
	started            time.Time // its process, at the latest
	origin             origin
	lineage            *lineage // nil from an earlier build
	isPartial, hasPage bool     // see setting_pages.go
	isHeld             bool     // it is of another lineage, so only what shuts out was taken
}

// Complete reports whether the list has every record that was confirmed before this node started.
// Until then the node must not honour credentials. Once true, it stays so.
func (l *List) Complete() bool { return l.asOf.Load() != 0 }

// AsOf is a time before which every confirmed record is in the list. Until the list is complete, it is when the node started.
func (l *List) AsOf() time.Time { return l.opened.Add(time.Duration(l.asOf.Load())) }

// Current reports whether the list is recent enough to allow a change.
func (l *List) Current() bool { return l.currentAt(time.Now()) }

func (l *List) currentAt(t time.Time) bool { return l.Complete() && t.Sub(l.AsOf()) < currentFor }

// DoubtfulUntil is for a list that is not current, since a site is missing. A revocation that the list lacks can only have been
// confirmed by that site and another, which would have passed it on unless it has restarted since. So it was confirmed before this time.
// With no other site to ask, there is no such time.
func (l *List) DoubtfulUntil() (time.Time, error) {
	peers := l.cluster().Peers
	l.mu.Lock()
	defer l.mu.Unlock()
	until, err := l.AsOf(), error(errAlone)
	for _, peer := range peers {
		a, answered := l.answers[peer.Name]
		if !answered || time.Since(l.opened.Add(a.asked)) >= currentFor {
			continue
		}
		if a.started.After(until) {
			until = a.started
		}
		if peer.Site != l.config.Site {
			err = nil
		}
	}
	return until, err
}

// AwaitCurrent waits briefly, for a list that would have been current when it was called.
func (l *List) AwaitCurrent(ctx context.Context) error {
	return l.awaitAsOf(ctx, time.Now().Add(-currentFor), awaitCurrentFor)
}

// AwaitFresh waits briefly, for a list with every record that was confirmed before it was called.
func (l *List) AwaitFresh(ctx context.Context) error {
	return l.awaitAsOf(ctx, time.Now(), awaitCurrentFor)
}

func (l *List) awaitAsOf(ctx context.Context, t time.Time, patience time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	signal(l.toCompare)
	for {
		l.mu.Lock()
		changed := l.changed
		l.mu.Unlock()
		switch {
		case l.Complete() && !l.AsOf().Before(t):
			return nil
		case !l.hearsAnotherSite():
			return errAlone
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return errOld
		}
	}
}

func (l *List) hearsAnotherSite() bool {
	for _, peer := range l.cluster().Peers {
		if peer.Answering && peer.Site != l.config.Site {
			return true
		}
	}
	return false
}

// compare asks the other nodes for whatever this list lacks.
// In a hurry it also asks those that do not answer yet, which saves a round trip.
func (l *List) compare(hurried bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	asked := round{l.run, max(time.Since(l.opened), 1)}
	peers := l.cluster().Peers
	slices.SortFunc(peers, func(a, b Peer) int { return strings.Compare(a.Name, b.Name) })
	for place, peer := range peers {
		if !peer.Answering && !hurried {
			continue
		}
		known, covered := l.records.summary, l.gate.lastCovered(peer.Name)
		if l.wanted != nil {
			known, covered = summary{}, 0 // As if the list were empty, which has the whole of theirs sent.
		} else if l.answers[peer.Name].isHeld {
			covered = 0 // What was held back must be sent again.
		}
		l.config.Send(peer.Name, compareMessage(asked, known, l.settingsQueryFor(peer.Name, place, len(peers)), covered))
	}
}

// round names one comparison.
type round struct {
	run   uint64
	asked time.Duration
}

func (l *List) hearCompare(from string, asked round, theirs summary, settings settingsQuery, covered Stamp) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.readingFor[from] {
		return
	}
	records, page, isPartial := l.lacking(theirs, settings, covered)
	if len(records)+len(page) > longAnswer {
		if time.Since(l.answeredAtLength[from]) < compareEvery {
			return // The last is still on its way, and more would only slow it.
		}
		l.answeredAtLength[from] = time.Now()
	}
	l.answered[from] = time.Now()
	answer := difference(asked, time.Since(l.opened), l.cluster().Standing, l.Stamp(), l.origin, l.lineage(), records)
	if answer.Partial = isPartial; len(page) == 0 {
		l.config.Send(from, differenceMessage(answer))
		return
	}
	l.readingFor[from] = true
	go l.sendWithSettings(from, answer, page)
}

// longAnswer is the records from which an answer to a comparison takes a link some time.
const longAnswer = 1000

// lacking returns every record that a peer may lack, and few others if it has been keeping up.
// Settings that must be read from the disk come as a page of checksums, which may be partial. The caller holds the lock.
func (l *List) lacking(theirs summary, settings settingsQuery, covered Stamp) (records []record, page []uint64, isPartial bool) {
	differing := l.records.countDifferingFrom(theirs)
	if settings.sum != l.records.settings.sum {
		differing += l.records.settings.count
	}
	for _, had := range []Stamp{theirs.stamp(settings.sum), covered} {
		if added, known := l.growth.since(had); known && len(added) <= differing {
			return added, nil, false
		}
	}
	page, isPartial = l.records.settings.differingFrom(settings)
	return l.records.differingFrom(theirs), page, isPartial
}

// vouchedFor names the peers whose lists may be current because of an answer from this node. The caller holds the lock.
func (l *List) vouchedFor() (peers []string) {
	for peer, at := range l.answered {
		if time.Since(at) < currentFor {
			peers = append(peers, peer)
		}
	}
	return peers
}

func (l *List) hearDifference(from string, run uint64, a answer, theirs Stamp, records []record) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if run != l.run {
		a.asked = 0 // The records are only what an earlier process lacked.
	}
	if a.isHeld = l.takeFrom(a, records); run != l.run || a.asked <= l.adoptedAt {
		return
	}
	if a.isPartial && !a.isHeld {
		l.notePartial(from, a)
		signal(l.toCompare)
		return
	}
	delete(l.partsMoved, from)
	l.gate.learn(from, theirs)
	if a.asked > l.answers[from].asked {
		l.answers[from] = a
		l.advanceTo(a.asked)
	}
}

// advanceTo moves AsOf to when a comparison was sent, if enough nodes have answered that or a later one.
func (l *List) advanceTo(asked time.Duration) {
	answered := func(peer string) (Standing, bool) {
		if a := l.answers[peer]; !a.isHeld {
			return a.standing, a.asked >= asked
		}
		return Standing{}, l.answers[peer].asked >= asked
	}
	if int64(asked) > l.asOf.Load() && l.prevails(asked) && newQuorum(l.config.Site, l.cluster(), answered).vouches() {
		l.wanted = nil
		l.settleOrigin()
		l.asOf.Store(int64(asked))
		if l.awaitsImported() {
			signal(l.toSave)
		}
		l.decide()
		l.gate.setWhole(l.AsOf())
		l.wake()
	}
}

// maxNews is the most records that a node passes on unasked. More come only to one that is catching up, and the others have those.
const maxNews = 64

// announce gives the list its new stamp. It first tells the other nodes what has made the difference,
// so that they need not hold up the messages that follow. The caller holds the lock.
func (l *List) announce(added []record) {
	before, after := l.Stamp(), l.records.stamp()
	if len(added) <= maxNews && !l.mayBeGivenUp { // News is taken without a look at its sender's lineage.
		message := newsMessage(before, after, added)
		for _, peer := range l.cluster().Peers {
			l.config.Send(peer.Name, message)
		}
	}
	l.growth.note(after, added)
	l.gate.setOwn(after)
}

func (l *List) hearNews(from string, before, after Stamp, records []record) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.add(records...)
	if l.gate.covers(from, before) {
		l.gate.learn(from, after)
	}
}
