// Package format11 reads structure that was stored as pins, before format 12, and converts it to a sheet's values.
//
// A document is converted by one edit, whose base must have all the edits of older formats. The edit changes no character, and its
// writes lose to any other. So an edit that was planned on the Sheet of an older version merges with it, and a second conversion does no harm.
package format11

import (
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/format11/pins"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// PinKinds are those that held structure.
const PinKinds text.PinKinds = 0xffff << 16

// convertedKey is that of the register in which a conversion says where it lies.
const convertedKey = "converted"

// Mark adds to a conversion the version that it converts, and the one that it makes of that.
func Mark(conversion *text.Edit, base, result mesh.Vector) {
	var w wire.Writer
	w.Vector(base)
	w.Vector(result)
	p := sheet.NewPlan(sheet.Empty(), "", 0)
	p.SetValue(convertedKey, string(w))
	values := p.Emit(text.Converting).Values
	if conversion.Values != nil {
		values.Paints, values.Writes = conversion.Values.Paints, append(conversion.Values.Writes, values.Writes...)
	}
	conversion.Values = values
}

// MarkOf undoes Mark, for a version that is read as a sheet directly. If it has one, any old pins that it has are no part of its sheet.
func MarkOf(s *sheet.Sheet) (base, result mesh.Vector, found bool) {
	r := wire.NewReader([]byte(s.Value(convertedKey)))
	return r.Vector(), r.Vector(), r.Err() == nil
}

// IsNeeded reports whether a version has structure of an older format. Any other is read as a sheet directly.
func IsNeeded(t pins.Text) bool {
	for range pins.AllPins(t) {
		return true
	}
	return false
}

// Sheet reads such a version. It goes through the whole document, and holds all of it in memory.
// What a file gave an ID has the same one in every version. Emit the plans that are made on it with Emit.
func Sheet(t pins.Text, pending Pending) *sheet.Sheet { return build(t, pending).Sheet }

// Convert returns the edit that gives such a version its Sheet as values, and removes its old pins. The key is the edit's.
func Convert(t pins.Text, pending Pending, key uint64) sheet.Difference {
	p := sheet.NewPlan(sheet.Words(t.Text(0, t.Len()), "").Open(), vocab.NoEdit, key)
	p.Restore(Sheet(t, pending), nil)
	d := p.Emit(text.Converting)
	stays := pins.ForMarkAccepted(t)
	for pin := range pins.AllPins(t) {
		if !stays[pin.ID] {
			d.Unpins = append(d.Unpins, text.Unpin{ID: pin.ID, At: pin.At})
		}
	}
	return d
}

// Emit is Plan.Emit for a plan whose base came from Sheet.
//
// The conversion may be of a later version, which had lost some of what this edit names. So the edit carries those contents
// and definitions itself. And it removes no pins, since its base does not really have any of a sheet's.
func Emit(p *sheet.Plan, strength text.Strength) sheet.Difference {
	d := p.Emit(strength)
	d.Unpins = nil
	if d.Values == nil {
		return d
	}
	// A plan on an empty sheet writes all that it is given, where p would leave out what its base has.
	named, carrier := sheet.Slice{Runs: slices.Clone(d.Values.Looks)}, sheet.NewPlan(sheet.Empty(), "", 0)
	for _, paint := range d.Values.Paints {
		named.Runs = append(named.Runs, text.Run{Look: text.Look("").With(paint.Key, paint.Value)})
	}
	for _, id := range p.Placed() {
		if p.State(id) != sheet.Gone {
			named.Objects = append(named.Objects, sheet.Object{ID: id})
		}
	}
	vocab.Carry(carrier, p.Sheet, named)
	if carried := carrier.Emit(strength).Values; carried != nil {
		writes := append(d.Values.Writes, carried.Writes...)
		slices.SortStableFunc(writes, func(a, b text.Write) int { return strings.Compare(a.Key, b.Key) })
		d.Values.Writes = slices.CompactFunc(writes, func(a, b text.Write) bool { return a.Key == b.Key })
	}
	return d
}
