package sheet

import (
	"iter"

	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// Live reads a version of a document, which must not be edited or tidied meanwhile.
func Live(d *text.Doc, version mesh.Vector) *Sheet {
	return Open(live{stored{d, version}, d, d.Len(version)})
}

// At reads a version of a frozen document.
func At(f *text.Frozen, version mesh.Vector) *Sheet {
	return Open(frozen{stored{f, version}, f.Reader(version), f})
}

// AsOf is At, but its characters have only the paints of another version, which must be usable too.
func AsOf(f *text.Frozen, version, painted mesh.Vector) *Sheet {
	return Open(repainted{frozen{stored{f, version}, f.Reader(version), f}, painted})
}

type repainted struct {
	frozen
	painted mesh.Vector
}

func (r repainted) Runs(from, to int) iter.Seq[text.Run] {
	return r.text.RunsAsOf(r.version, r.painted, from, to)
}

// store is what a text.Doc and a text.Frozen have in common.
type store interface {
	Runs(at mesh.Vector, from, to int) iter.Seq[text.Run]
	Pins(at mesh.Vector, from, to int, kinds text.PinKinds) iter.Seq[text.PlacedPin]
	Heads(at mesh.Vector, key string) []text.Head
	Registers(at mesh.Vector, prefix string) iter.Seq2[string, []text.Head]
	LineMemo(at mesh.Vector, ignored string) text.LineMemo
}

type stored struct {
	store   store
	version mesh.Vector
}

func (s stored) Runs(from, to int) iter.Seq[text.Run] { return s.store.Runs(s.version, from, to) }
func (s stored) Heads(key string) []text.Head         { return s.store.Heads(s.version, key) }

func (s stored) Pins(from, to int) iter.Seq[text.PlacedPin] {
	return s.store.Pins(s.version, from, to, text.KindsOf(PinKind))
}

func (s stored) Registers(prefix string) iter.Seq2[string, []text.Head] {
	return s.store.Registers(s.version, prefix)
}

type live struct {
	stored
	doc    *text.Doc
	length int
}

func (l live) Len() int                 { return l.length }
func (l live) Text(from, to int) string { return l.doc.Slice(l.version, from, to) }

type frozen struct {
	stored
	*text.Reader
	text *text.Frozen
}
