package bench

import (
	"context"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"quillmesh.dev/quillmesh/client"
)

const (
	oldestBase   = time.Minute
	newestEvery  = 5 * time.Millisecond  // how often a mirror makes a view for the keystrokes
	historyEvery = 50 * time.Millisecond // and how often it keeps one for the agents
	silence      = 1500 * time.Millisecond
)

// A view is what a writer needs to know about one version: where the clauses are.
type view struct {
	version string
	at      time.Duration
	length  int
	clauses []span
	roster  *roster // nil in a plain contract
}

// A mirror is the watcher that reads what it is sent. It follows one document at one site,
// notes when each edit shows there, keeps the text for the final check, and supplies bases.
type mirror struct {
	run  *run
	doc  *document
	site *site

	newest  atomic.Pointer[view]
	history atomic.Pointer[[]*view] // the last minute's, oldest first
	heard   atomic.Int64            // when the site last sent anything while not stale

	mu      sync.Mutex
	text    *rope
	roster  *roster // nil in a plain contract
	version string
	cameAt  time.Duration // of that version. A status may repeat it after an outage, when it is no new base
	stale   bool
	skips   []time.Duration // when the site sent a reset or a catch-up, which name no edits
}

func (m *mirror) follow(ctx context.Context, c *client.Client) {
	for event, err := range c.Watch(ctx, m.doc.name, "") {
		if err == nil {
			m.take(event, m.run.now())
		} else if ctx.Err() == nil {
			m.run.fail("watching", "%s at %s: %v", m.doc.name, m.site.name, err)
		}
	}
}

func (m *mirror) take(event client.Event, now time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	switch {
	case event.Kind == client.Reset:
		if m.text = newRope(event.Text); m.doc != nil && m.doc.formatted {
			m.roster = newRoster(m.text)
		}
		m.skips = append(m.skips, now)
	case m.text == nil:
		m.run.fail("watching", "%s at %s began with a %s", m.doc.name, m.site.name, event.Kind)
		return
	case event.Kind == client.Status:
		m.stale = event.Stale
	}
	for _, edit := range event.Edits {
		if m.run.workday != nil {
			m.run.workday.checkReplace(m, edit)
		}
		if !m.text.apply(edit.Patches) {
			m.run.fail("watching", "%s at %s: %q does not fit the text", m.doc.name, m.site.name, edit.ID)
		}
		m.note(edit, now)
	}
	if m.version != event.Version {
		m.version, m.cameAt = event.Version, now
	}
	m.publish(m.cameAt, event.Kind != client.Change)
	if !m.stale { // Only now, or a site that has just returned would seem to vouch for its old views.
		m.heard.Store(int64(now))
	}
}

func (m *mirror) note(edit client.Applied, now time.Duration) {
	switch rec, ours := m.run.lookup(edit.ID); {
	case edit.ID == "" && len(edit.Patches) == 0 && (edit.Subject != "" || edit.Act != ""): // It records or decides a suggestion.
	case edit.ID == "":
		m.skips = append(m.skips, now)
	case !ours:
		m.run.reviewers.saw(m.site, edit)
	case rec == nil || int(rec.doc) != m.doc.index:
		m.run.fail("invented edit", "%s shows %q in %s", m.site.name, edit.ID, m.doc.name)
	case rec.guarded && edit.Act == "" && len(edit.Patches) == 0: // a second copy of the suggestion
	case !rec.seen[m.site.index].set(now-rec.due) && len(edit.Patches) > 0:
		m.run.fail("applied twice", "%q at %s", edit.ID, m.site.name)
	}
}

func (m *mirror) publish(now time.Duration, force bool) {
	last := m.newest.Load()
	if last == nil {
		last = &view{}
	} else if last.version == m.version || now-last.at < newestEvery && !force {
		return
	}
	v := &view{version: m.version, at: now, length: m.text.length, roster: m.roster}
	if m.roster != nil {
		v.clauses = m.roster.clauses(m.text)
	} else {
		v.clauses = m.text.numberedLines(len(last.clauses))
	}
	if len(v.clauses) == 0 {
		return // This site does not have the first draft yet.
	}
	m.newest.Store(v)
	var history []*view
	if old := m.history.Load(); old != nil {
		history = *old
	}
	if len(history) == 0 || now-history[len(history)-1].at >= historyEvery {
		history = append(history[firstSince(history, now-oldestBase):], v)
		m.history.Store(&history)
	}
}

// since returns the oldest view made since a moment, or else the newest of all.
func (m *mirror) since(moment time.Duration) *view {
	if history := m.history.Load(); history != nil {
		if i := firstSince(*history, moment); i < len(*history) {
			return (*history)[i]
		}
	}
	return m.newest.Load()
}

func firstSince(views []*view, moment time.Duration) int {
	return sort.Search(len(views), func(i int) bool { return views[i].at >= moment })
}

// sighting returns how long after its intended send this watcher had an edit. If it was never told
// of it by name, that is at the next skip, and the final check of the text vouches for it.
func (m *mirror) sighting(rec *record) time.Duration {
	if after, seen := rec.seen[m.site.index].get(); seen {
		return after
	}
	return m.nextSkip(rec.due)
}

// nextSkip returns how long after a moment the site next sent a reset or a catch-up.
func (m *mirror) nextSkip(moment time.Duration) time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	if i, _ := slices.BinarySearch(m.skips, moment); i < len(m.skips) {
		return m.skips[i] - moment
	}
	return never
}

func (m *mirror) lastVersion() string {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.version
}

// lively is how a client knows that its site is well: the watch speaks, and not of being stale.
func (m *mirror) lively(now time.Duration) bool {
	return now-time.Duration(m.heard.Load()) < silence
}
