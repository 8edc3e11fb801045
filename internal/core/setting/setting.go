// Package setting names the values that are replaced as a whole, and keeps the version of each.
//
// A setting's changes are in one order, since only the deciding site logs them: see service.Set.
// To add a setting, add a Kind, list it in kindFeatures, and give it a route. Its Value is then kept here, and is read
// with Registers.Get.
package setting

import (
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/core/pb"
	"quillmesh.dev/quillmesh/internal/wire"
)

// Kind is stored, so add new ones at the end.
type Kind uint8

const (
	Title     Kind = iota // Text
	Budget                // Numbers: the document's cap and each agent's, or pool.NoLimit
	LegalHold             // Numbers[0]: 1 while the document is held
	Limit                 // Numbers[0]: the pool's tokens a day
	Retention             // see Lasting
	kinds
)

var names = [kinds]string{"title", "budget", "legal hold", "limit", "retention"}

// kindFeatures must list a new Kind before it can be logged, since an older build could not read that entry.
var kindFeatures = wire.Kinds{InBase: 5}

// Feature says which format has the kind.
func (k Kind) Feature() wire.Feature { return kindFeatures.Feature(int(k)) }

func (k Kind) String() string { return names[k] }

// Value is what a change sets. Only a title has Text, which its edit carries, so that erasing takes it off the disk.
type Value struct {
	Text    string
	Numbers [2]int64
}

// Flag is the Value of a setting that is on or off.
func Flag(on bool) (v Value) {
	if on {
		v.Numbers[0] = 1
	}
	return v
}

// On undoes Flag.
func (v Value) On() bool { return v.Numbers[0] != 0 }

// Lasting is the Value of a period of time.
func Lasting(period time.Duration) Value { return Value{Numbers: [2]int64{int64(period), 1}} }

// Period undoes Lasting. It is not set for the zero Value, which a setting has until its first change.
func (v Value) Period() (period time.Duration, isSet bool) {
	return time.Duration(v.Numbers[0]), v.Numbers[1] != 0
}

// Register is the last change of a setting.
type Register struct {
	Kind    Kind
	Tag     uint64 // names the change, and so the version that it made
	Numbers [2]int64
}

func (r Register) Value() Value { return Value{Numbers: r.Numbers} }

func (r Register) Write(w *wire.Writer) {
	w.Byte(byte(r.Kind))
	w.Fixed64(r.Tag)
	w.Int(r.Numbers[0])
	w.Int(r.Numbers[1])
}

func ReadRegister(r *wire.Reader) Register {
	return Register{Kind(r.Below(uint64(kinds))), r.Fixed64(), [2]int64{r.Int(), r.Int()}}
}

// Registers is the settings of one document, or of the cluster, that have ever been changed.
type Registers []Register

// Get is false for a setting that is still as it began, or as format 11 left it.
func (rs Registers) Get(kind Kind) (r Register, changed bool) {
	if i := slices.IndexFunc(rs, func(r Register) bool { return r.Kind == kind }); i >= 0 {
		return rs[i], true
	}
	return Register{Kind: kind}, false
}

// With returns a copy that has the change.
func (rs Registers) With(change Register) Registers {
	others := slices.DeleteFunc(slices.Clone(rs), func(r Register) bool { return r.Kind == change.Kind })
	return append(others, change)
}

func (rs Registers) Proto() (ms []*pb.Setting) {
	for _, r := range rs {
		ms = append(ms, &pb.Setting{Kind: uint32(r.Kind), Tag: r.Tag, First: r.Numbers[0], Second: r.Numbers[1]})
	}
	return ms
}

// RegistersFrom undoes Proto.
func RegistersFrom(ms []*pb.Setting) (rs Registers) {
	for _, m := range ms {
		rs = append(rs, Register{Kind(m.GetKind()), m.GetTag(), [2]int64{m.GetFirst(), m.GetSecond()}})
	}
	return rs
}
