package sim

import (
	"slices"
	"strings"
	"time"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/problem"
)

// watcher keeps a document's text from one replica's changes alone.
type watcher struct {
	reading
	adrift  bool          // after a snapshot, until the difference has been read
	freshAt time.Duration // the text has been held against the acknowledgements before this
}

// watching is what the replicas have announced of one document.
type watching struct {
	spellings map[string]string // the text of each version, as first read or rebuilt

	textGivenUp bool // by an override, so that a site may serve an earlier one
	news        []news
}

// news is all the edits that any site had applied by some time.
type news struct {
	edits mesh.Vector
	at    time.Duration
}

func (p *process) watch(h *hosted, ready *replica.Ready) {
	if p.site.givenUp && !h.status.Installed {
		return
	}
	w := p.w
	for _, doc := range w.setup.Docs {
		if d, applied := w.docs[doc], h.AppliedTo(doc); !d.newest().Includes(applied) {
			d.news = append(d.news, news{d.newest().Join(applied), w.now})
		}
		if ready.Jumped {
			p.setAdrift(h, doc)
		}
	}
	for _, change := range ready.Changes {
		if change.Skipped {
			p.setAdrift(h, change.Doc)
		}
		if watcher := h.watchers[change.Doc]; watcher != nil && !watcher.adrift {
			for _, e := range change.Edits {
				watcher.patch(e.Patches)
			}
			watcher.version, watcher.at = change.Version, change.At
			w.Watched++
			w.checkSpelling(change.Doc, &watcher.reading)
		}
	}
	for _, doc := range w.setup.Docs {
		freshAt := h.freshAt
		if i := slices.IndexFunc(ready.Lagging, func(lag replica.Lag) bool { return lag.Doc == doc }); i >= 0 {
			freshAt = p.started + time.Duration(ready.Lagging[i].FreshAt)
		}
		if watcher := h.watchers[doc]; watcher != nil && !watcher.adrift && freshAt > watcher.freshAt {
			w.checkFresh(p, doc, watcher, freshAt)
		}
	}
}

func (p *process) setAdrift(h *hosted, doc string) {
	if watcher := h.watchers[doc]; watcher != nil && !watcher.adrift {
		watcher.adrift = true
		p.after(0, func() { p.rejoin(h, doc, watcher) })
	}
}

// checkFresh holds every claim of freshness against the acknowledgements, whether or not a client reads just then.
func (w *World) checkFresh(p *process, doc string, watcher *watcher, freshAt time.Duration) {
	acks := w.docs[doc].acks
	for i := len(acks) - 1; i >= 0 && acks[i].at >= watcher.freshAt; i-- {
		if ack := acks[i]; ack.at < freshAt && !w.holds(&watcher.reading, ack.edit) {
			w.failf("stale: %s claims to be fresh as of %v, and lacks edit %s of %v", p.name(), freshAt, ack.edit.request.ID, ack.at)
		}
	}
	watcher.freshAt = freshAt
}

// rejoin carries a watcher over a snapshot. If it cannot, the next read starts a new one.
func (p *process) rejoin(h *hosted, doc string, watcher *watcher) {
	p.w.submit(p, doc, &pendingRequest{request: &replica.Read{Doc: doc, Since: watcher.version}, then: func(a replica.Answer) {
		if a.Err != nil {
			delete(h.watchers, doc)
			return
		}
		watcher.patch(a.Reading.Text.Diff(a.Reading.Since, a.Reading.At))
		watcher.version, watcher.at, watcher.adrift = a.Version, a.Reading.At, false
		p.w.Jumps++
		p.w.checkSpelling(doc, &watcher.reading)
	}})
}

func (r *reading) patch(patches []text.Patch) {
	for _, p := range slices.Backward(patches) {
		r.text = slices.Concat(r.text[:p.At], []rune(p.Insert), r.text[p.At+p.Delete:])
	}
}

func (d *watching) newest() mesh.Vector {
	if len(d.news) == 0 {
		return mesh.Vector{}
	}
	return d.news[len(d.news)-1].edits
}

// shownBefore is what a fresh read must include (rule 12). That is more than was acknowledged, and 404, 409 and 410 rest on it.
func (d *watching) shownBefore(at time.Duration) mesh.Vector {
	for _, n := range slices.Backward(d.news) {
		if n.at < at {
			return n.edits
		}
	}
	return mesh.Vector{}
}

// checkSpelling is the promise that one version means one text, to readers and watchers at every site.
func (w *World) checkSpelling(doc string, r *reading) {
	d, spelling := w.docs[doc], string(r.text)
	if first, seen := d.spellings[r.version]; !seen {
		d.spellings[r.version] = spelling
	} else if first != spelling {
		w.failf("dishonest: version %v of %s has two texts: %q and %q", r.at, doc, first, spelling)
	}
}

// checkTooOld is the window's promise, for a version that a site has just refused.
func (w *World) checkTooOld(doc string, r *reading, why *problem.Error) {
	if r.givenUp {
		return
	}
	if strings.Contains(why.Detail, "given up") {
		w.failf("dishonest: version %v of %s is said to have been given up", r.at, doc)
	}
	if age, behind, mayExpire := w.ageOf(doc, r.at); !mayExpire {
		w.failf("window: version %v of %s was refused %v after there was a newer one, and %d edits behind", r.at, doc, age, behind)
	}
}

// ageOf says for how long there has been a newer version, how many edits this one is behind, and whether it may therefore have left the window.
func (w *World) ageOf(doc string, version mesh.Vector) (age time.Duration, behind uint64, mayExpire bool) {
	d, tuning := w.docs[doc], &w.setup.Tuning
	if i := slices.IndexFunc(d.news, func(n news) bool { return !version.Includes(n.edits) }); i >= 0 {
		age = w.now - d.news[i].at
	}
	behind = d.newest().Sum() - version.Sum()
	return age, behind, age >= tuning.WindowTime && behind >= tuning.WindowEdits
}
