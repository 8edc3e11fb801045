package replica

import (
	"quillmesh.dev/quillmesh/internal/core/view"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/problem"
	"quillmesh.dev/quillmesh/internal/wire"
)

// When a shard's history is wound back, its dots are used again, for other edits, while clients
// still hold versions made of the old ones. So a version also names the branch of its newest edit.

// version is what a client's string stands for.
type version struct {
	mesh.Vector
	branch view.Timeline
}

// forks say where each branch that a document was edited in began, oldest first.
type forks []fork

type fork struct {
	branch view.Timeline
	after  mesh.Vector // the document's version before
}

var errGivenUp = problem.New(problem.VersionTooOld, "that version holds edits that were given up, by an override or by restoring older disks: "+
	"read again, and redo the edit on the text that is left")

// versionOf names a state that the document has been through.
func (fs forks) versionOf(v mesh.Vector) version {
	for i := len(fs) - 1; i >= 0; i-- {
		if !fs[i].after.Includes(v) {
			return version{v, fs[i].branch}
		}
	}
	return version{Vector: v}
}

// editIn is called before each edit is merged.
func (d *document) editIn(branch view.Timeline) {
	if n := len(d.forks); n == 0 || d.forks[n-1].branch != branch {
		d.forks = append(d.forks, fork{branch, d.text.Version()})
	}
}

// astray reports whether a version is from another history than the one applied here.
// That is final only once this site is sure that it has all: it may merely have missed a branch.
func (r *Replica) astray(d *document, v version) bool {
	if d.text.Version().Includes(v.Vector) {
		return v != d.forks.versionOf(v.Vector)
	}
	return v.branch != r.state.branch
}

func (fs forks) write(w *wire.Writer) {
	w.Count(len(fs))
	for _, f := range fs {
		f.branch.Write(w)
		w.Vector(f.after)
	}
}

func readForks(r *wire.Reader) (fs forks) {
	for range r.Count() {
		fs = append(fs, fork{view.ReadTimeline(r), r.Vector()})
	}
	return fs
}
