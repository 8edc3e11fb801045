package format11_test

import (
	"iter"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
)

type frozen struct {
	*text.Reader
	f *text.Frozen
	v mesh.Vector
}

func sheetAt(f *text.Frozen, v mesh.Vector) *sheet.Sheet {
	return sheet.Open(frozen{f.Reader(v), f, v})
}
func (f frozen) Runs(from, to int) iter.Seq[text.Run] { return f.f.Runs(f.v, from, to) }
func (f frozen) Pins(from, to int) iter.Seq[text.PlacedPin] {
	return f.f.Pins(f.v, from, to, text.KindsOf(sheet.PinKind))
}
func (f frozen) Heads(key string) []text.Head { return f.f.Heads(f.v, key) }
func (f frozen) Registers(prefix string) iter.Seq2[string, []text.Head] {
	return f.f.Registers(f.v, prefix)
}
