package text

// Values are what an edit says besides its patches and pins.
//
// Each key of each character's look is a register, and so is each key of the document. A write to a register replaces
// those that its base had. The writes that no other has replaced are its heads, and the first of those is its value:
// the strongest, then that with the greatest sum of its base, then that with the greatest Key.
// The look with which a character was inserted gives way to any write.
//
// Copies of an edit make one write. Where they differ, a version has the greatest of the looks that its copies
// gave a character, and of what they wrote to a register, the strongest and then the greatest.
type Values struct {
	// Looks are those of all the patches' inserts, end to end. Characters beyond the last run have none.
	Looks  []Run
	Paints []Paint
	Writes []Write
	// Strength is that of all the paints and writes.
	Strength Strength
}

// IsEmpty reports whether v, which may be nil, says nothing.
func (v *Values) IsEmpty() bool { return v == nil || len(v.Looks) == 0 && !v.setsRegisters() }

func (v *Values) setsRegisters() bool { return v != nil && len(v.Paints)+len(v.Writes) > 0 }

// Run is some characters with one look.
type Run struct {
	Length int
	Look   Look
}

// Paint sets a key in the looks of the characters [From, To) of the text at an edit's base. An empty Value removes the key.
// One edit's paints of one key do not overlap.
type Paint struct {
	From, To   int
	Key, Value string
	// Reaches makes it hold for concurrent inserts strictly inside the range too.
	Reaches bool
}

// Write sets one of the document's registers. An empty Value removes it. An edit writes a key once at most.
type Write struct {
	Key, Value string
}

// Strength decides first among concurrent writes.
type Strength int8

const (
	// Converting is for the edit that writes a document of an older format as values.
	Converting Strength = iota - 2
	// Undoing is for an undo or a revert, which must spare what others have set.
	Undoing
	// Editing is for everything else.
	Editing
)

// Head is a write to a register that no other has replaced.
type Head struct {
	Value    string
	Strength Strength
}
