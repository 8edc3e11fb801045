package document

import (
	"slices"

	"quillmesh.dev/quillmesh/internal/core/pb"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// Timeline names a stretch of a shard's history. When history is wound back, by an override or by restoring old disks,
// edit numbers are used again while clients still hold versions made of the old ones. A new timeline begins there.
type Timeline uint32

// Version is what a client's version string stands for.
type Version struct {
	mesh.Vector
	Timeline Timeline // of its newest edit
}

// forks say where each timeline in which a document was edited began, oldest first.
type forks []fork

type fork struct {
	timeline Timeline
	after    mesh.Vector // the document's version before
}

// versionOf names a state that the document has been through.
func (fs forks) versionOf(v mesh.Vector) Version {
	for _, f := range slices.Backward(fs) {
		if !f.after.Includes(v) {
			return Version{v, f.timeline}
		}
	}
	return Version{Vector: v}
}

// enter is called before each edit, with the document's version so far.
func (fs *forks) enter(timeline Timeline, version mesh.Vector) {
	if n := len(*fs); n == 0 || (*fs)[n-1].timeline != timeline {
		*fs = append(*fs, fork{timeline, version})
	}
}

func (f fork) proto() *pb.Document_Fork {
	return &pb.Document_Fork{Timeline: uint32(f.timeline), After: pb.Numbers(f.after)}
}

func forkFrom(m *pb.Document_Fork) fork {
	return fork{Timeline(m.GetTimeline()), pb.Vector(m.GetAfter())}
}

// VersionAt adds the timeline to a state that the document has been through.
func (d *Document) VersionAt(v mesh.Vector) Version { return d.forks.versionOf(v) }

// Inherited is the version that the document had when the shard's present timeline began.
func (d *Document) Inherited(now Timeline) mesh.Vector {
	if n := len(d.forks); n > 0 && d.forks[n-1].timeline == now {
		return d.forks[n-1].after
	}
	return d.version
}

// Before is the version that the document had before its first edit on any of some timelines.
func (d *Document) Before(chosen func(Timeline) bool) mesh.Vector {
	for _, f := range d.forks {
		if chosen(f.timeline) {
			return f.after
		}
	}
	return d.version
}

// OnAnotherTimeline reports whether a version is from another history than the one applied here, which is now on the given timeline.
// That is final only once this site is sure that it has everything: it may merely have missed a timeline.
func (d *Document) OnAnotherTimeline(v Version, now Timeline) bool {
	if d.version.Includes(v.Vector) {
		return v != d.forks.versionOf(v.Vector)
	}
	return v.Timeline != now
}
