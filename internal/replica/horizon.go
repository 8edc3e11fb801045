package replica

import (
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/text"
	"quillmesh.dev/quillmesh/internal/wire"
)

// window is the versions of a document that are still usable. Each member of the
// roster promises, in its log, to admit no base older than some version. Below
// all of their promises lies the horizon, behind which the text is purged.
type window struct {
	promised [mesh.Sites]mesh.Vector // as applied
	logged   mesh.Vector             // by this site, as logged
	marks    []mark                  // candidates for this site's next promises, oldest first
	marked   mesh.Vector             // the shard's applied entries at the last mark, or later
}

// mark is a version, and a time by which it existed.
type mark struct {
	version mesh.Vector
	at      mesh.Instant
}

// admits honours every site's promise, so that a site that rejoins inherits the horizon.
func (w *window) admits(base mesh.Vector) bool {
	return base.Includes(w.logged.Join(w.promised[0]).Join(w.promised[1]).Join(w.promised[2]))
}

// promising means that a promise is logged and not applied, so that only memory knows of it.
func (w *window) promising() bool {
	return !w.promised[0].Join(w.promised[1]).Join(w.promised[2]).Includes(w.logged)
}

func (d *document) applyPromise(site mesh.Site, version mesh.Vector, roster mesh.Roster) {
	d.promised[site] = d.promised[site].Join(version)
	horizon := d.promised[site]
	for s := range roster.All() {
		horizon = horizon.Meet(d.promised[s])
	}
	d.text.Settle(horizon.Join(d.text.Horizon()))
}

// mark notes the newest version now and then. It waits until the last mark is stable:
// then every version that lacks any of that one, at any site, lies within this one.
func (r *Replica) mark(d *document) {
	v, tuning := d.text.Version(), &r.config.Tuning
	if n := len(d.marks); n > 0 {
		age, edits := r.clock.Now.Sub(d.marks[n-1].at), v.Sum()-d.marks[n-1].version.Sum()
		due := edits >= tuning.MarkEdits && age >= tuning.WindowTime/120 && r.state.stable().Includes(d.marked)
		if !due && age < tuning.WindowLimit/64 {
			return
		}
	}
	d.marks, d.marked = append(d.marks, mark{v, r.clock.Now}), r.state.applied
}

// expiredMark returns the newest mark that may be promised. It is the one before the
// newest that has left the window, which includes every version that the promise rules out.
func (d *document) expiredMark(now mesh.Instant, tuning *Tuning) (version mesh.Vector, ok bool) {
	for len(d.marks) > 1 {
		next := d.marks[1]
		age, behind := now.Sub(next.at), d.text.Version().Sum()-next.version.Sum()
		if age < tuning.WindowTime || behind < tuning.WindowEdits && age < tuning.WindowLimit {
			break
		}
		version, ok, d.marks = d.marks[0].version, true, d.marks[1:]
	}
	return version, ok
}

func (r *Replica) promiseHorizons() {
	if !r.writable() || r.since(r.horizonsChecked) < r.config.Tuning.WindowTime/120 {
		return
	}
	r.horizonsChecked = r.now()
	for _, d := range r.docs.loaded {
		version, ok := d.expiredMark(r.clock.Now, &r.config.Tuning)
		if ok && !d.promised[r.config.Site].Includes(version) {
			d.logged = d.logged.Join(version)
			r.append(&entry{kind: kindHorizon, doc: d.name, edit: text.Edit{Base: version}})
		}
	}
}

// write keeps the marks' ages. Time spent on a disk does not count, which errs towards a longer window.
func (w *window) write(out *wire.Writer, now mesh.Instant) {
	for _, promise := range w.promised {
		out.Vector(promise)
	}
	out.Count(len(w.marks))
	for _, m := range w.marks {
		out.Vector(m.version)
		out.Uint(uint64(now.Sub(m.at).Milliseconds()))
	}
}

func readWindow(r *wire.Reader, now mesh.Instant) (w window) {
	for s := range w.promised {
		w.promised[s] = r.Vector()
	}
	for range r.Count() {
		w.marks = append(w.marks, mark{r.Vector(), now.Add(-time.Duration(r.Below(1<<42)) * time.Millisecond)})
	}
	return w
}
