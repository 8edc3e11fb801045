package text

import (
	"slices"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// A conflict's wordings are read from its characters: who inserted each, and who deleted it (wording.go).
// A sweep forgets both. So where a conflict is open, it first copies them to the leaf's scene (scene_sweep.go).
//
// A rival's span is all that lies between its neighbours. An edit takes part at a character if an open rival's span
// has that character, and the edit is that rival or had seen it. So it does with a closed rival that an open one recalls (scene_closed.go).
// Nothing else is kept, and nothing else counts.

// sceneLimits bound what is kept for one conflict. Beyond any of them it is crowded, and has only its rivals' excerpts. All sites must agree on them.
type sceneLimits struct {
	writers int // of its rivals: see countWriters
	edits   int // its rivals' patches, and also the edits that inserted in it
	bytes   int // of all that those inserted and deleted
}

// actor is what a scene knows of an edit. It never changes.
type actor struct {
	edit   ConflictID // of its first patch
	author string
	base   mesh.Vector
	copies firsts
	closed closedSpans
}

func (a *actor) isIn(v mesh.Vector) bool { return a.copies.anyIn(v) }

func (a *actor) hasCopies() bool {
	return a != nil && mesh.Vector(a.copies).Sum() != slices.Max(a.copies[:])
}

// scene is what a leaf keeps of its settled edits.
type scene struct {
	inserters runList[*actor]
	traces    []trace // in the order of the text, even at one slot
	bytes     int     // that the traces point to
}

// trace is an end of a span, or characters that have been purged.
type trace struct {
	slot  slot
	depth int8       // 1 where a span opens, -1 where it closes, and 0 for characters
	span  ConflictID // of its patch
	// by inserted the characters, or made the span. An end without it is that of a footprint, and is here only to keep its place among purged characters.
	by     *actor
	purged *purgedWords
}

type purgedWords struct {
	text     string
	deleters []*actor // nil stands for one that every rival here had seen
	sites    deletingSites
}

func newScene(inserters runList[*actor], traces []trace) *scene {
	if len(inserters)+len(traces) == 0 {
		return nil
	}
	const bytesPerActor, bytesPerWords = 96, 64
	s := &scene{inserters: inserters, traces: shrinkToFit(traces), bytes: len(inserters) * bytesPerActor / 2}
	for _, t := range traces {
		if t.purged != nil {
			s.bytes += bytesPerWords + len(t.purged.text)
		} else if t.by != nil {
			s.bytes += bytesPerActor / 2
		}
	}
	return s
}

func (s *scene) weight() int {
	if s == nil {
		return 0
	}
	return capacity(s.inserters) + capacity(s.traces) + s.bytes
}

// orEmpty is for reading.
func (s *scene) orEmpty() *scene {
	if s == nil {
		return &emptyScene
	}
	return s
}

var emptyScene scene

func (s *scene) clone() *scene {
	if s == nil {
		return nil
	}
	return &scene{slices.Clone(s.inserters), slices.Clone(s.traces), s.bytes}
}

func (s *scene) makeRoom(at, distance slot) {
	if s == nil {
		return
	}
	s.inserters.makeRoom(at.char(), distance.char())
	for i := len(s.traces) - 1; i >= 0 && s.traces[i].slot >= at; i-- {
		s.traces[i].slot += distance
	}
}

// share returns the scene of the slots [from, to), for a leaf that has only those.
func (s *scene) share(from, to slot) *scene {
	if s == nil {
		return nil
	}
	start := max(from, 0)
	return newScene(s.inserters.cut(start.char(), to.char()), s.appendTraces(nil, from, to, -start))
}

// joined adds the scene of the next leaf, whose first slot becomes start.
func (s *scene) joined(start slot, next *scene) *scene {
	if s == nil && next == nil {
		return nil
	}
	s, next = s.orEmpty(), next.orEmpty()
	return newScene(s.inserters.joined(start.char(), next.inserters), next.appendTraces(slices.Clone(s.traces), startSlot, endSlot, start))
}

func (s *scene) appendTraces(traces []trace, from, to, distance slot) []trace {
	for _, t := range s.traces {
		if from <= t.slot && t.slot < to {
			t.slot += distance
			traces = append(traces, t)
		}
	}
	return traces
}

// hasWordsAt reports whether purged characters are kept at a slot. Two leaves cannot be joined there:
// nothing would say on which side of those the other leaf's footprints end.
func (s *scene) hasWordsAt(at slot) bool {
	return slices.ContainsFunc(s.orEmpty().traces, func(t trace) bool { return t.slot == at && t.purged != nil })
}

func (s *scene) closeUp(runs purgedRuns) {
	if s == nil {
		return
	}
	s.inserters.closeUp(runs)
	for i := range s.traces {
		s.traces[i].slot = runs.after(s.traces[i].slot)
	}
}
