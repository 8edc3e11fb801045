package document

import (
	"time"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/wire"
)

// The body of an edit is what it changes: its patches, the pins that it adds and removes, its values, and the conflict that it settles.

// Size is what can be told of an edit's cost without its document.
type Size struct {
	Patches  int
	Inserted int // bytes
	Deleted  int // code points
	Pins     int // added or removed, and one more for each run, paint and write, for its Before, and for a conflict that it settles
	PinBytes int // of their data, counting equal data once
}

// SizeOf measures an edit's body.
func SizeOf(e *text.Edit) Size {
	values, valueBytes := e.Values.Size()
	size := Size{Patches: len(e.Patches), Pins: len(e.Pins) + len(e.Unpins) + values, PinBytes: valueBytes + len(e.Before) + e.Proposal.Bytes()}
	if e.Settles != nil {
		size.Pins++
	}
	if e.Before != "" {
		size.Pins++
	}
	for _, p := range e.Patches {
		size.Inserted += len(p.Insert)
		size.Deleted += p.Delete
	}
	if len(e.Pins) == 0 {
		return size
	}
	counted := map[string]bool{}
	for _, p := range e.Pins {
		if !counted[p.Data] {
			counted[p.Data] = true
			size.PinBytes += len(p.Data)
		}
	}
	return size
}

// Bytes is about the length of the encoded body.
func (s Size) Bytes() int { return 12*(s.Patches+s.Pins) + s.Inserted + s.PinBytes }

// Weight is about how much memory the edit adds to its document.
func (s Size) Weight() int {
	return 50 + 100*s.Patches + 50*s.Pins + s.Inserted + s.PinBytes + s.quoted()
}

// quoted is the most that long deletions keep of their words, in case of a conflict.
// Words that were deleted already are quoted again, so a small request can add a whole document.
func (s Size) quoted() int {
	const usual = 1 << 10
	return min(utf8.UTFMax*max(s.Deleted-usual, 0), text.MaxQuotedDeletion*s.Patches)
}

// Time is about how long the edit takes to merge, unless it deletes much or its document is badly fragmented.
func (s Size) Time() time.Duration {
	const perEdit, perPatch, perPin = 8 * time.Microsecond, 8 * time.Microsecond, time.Microsecond
	return perEdit + time.Duration(s.Patches)*perPatch + time.Duration(s.Pins)*perPin + time.Duration(s.Inserted+s.PinBytes)*timePerByte
}

// worstTime also allows for a deletion of text in which every character is a fragment.
func (s Size) worstTime() time.Duration {
	return s.Time() + time.Duration(s.Deleted)*10*time.Nanosecond
}

// timePerByte is what it takes to insert a byte, and also to load a byte of a document's weight from an image.
const timePerByte = 6 * time.Nanosecond

// HasPins reports whether an edit adds or removes any pin, or has an optional part. Whoever encodes its body must record that for ReadBody.
func HasPins(e *text.Edit) bool { return len(e.Pins)+len(e.Unpins) > 0 || e.HasOptional() }

// WriteBody encodes an edit's body. One without pins is encoded as in version 0.1, since its key is a hash of these bytes.
func WriteBody(w *wire.Writer, e *text.Edit) {
	w.Count(len(e.Patches))
	for _, p := range e.Patches {
		w.Count(p.At)
		w.Count(p.Delete)
		w.Text(p.Insert)
	}
	if HasPins(e) {
		writePins(w, e)
	}
}

// ReadBody undoes WriteBody.
func ReadBody(r *wire.Reader, e *text.Edit, hasPins bool) {
	e.Patches = make([]text.Patch, r.Count())
	for i := range e.Patches {
		e.Patches[i] = text.Patch{At: readLength(r), Delete: readLength(r), Insert: r.Text()}
	}
	if hasPins {
		readPins(r, e)
	}
}

// readLoggedBody is ReadBody for an edit that has been admitted, and so must be well formed.
func readLoggedBody(r *wire.Reader, e *text.Edit, hasPins bool) {
	ReadBody(r, e, hasPins)
	end := 0
	for _, p := range e.Patches {
		if p.At < end || !utf8.ValidString(p.Insert) {
			r.Fail()
		}
		end = p.At + p.Delete
	}
}

// writePins numbers the distinct data from 0, and spells out each after its first use.
func writePins(w *wire.Writer, e *text.Edit) {
	numbers := map[string]int{}
	w.Count(len(e.Pins))
	for _, p := range e.Pins {
		w.Count(p.At)
		w.Byte(byte(p.Kind)<<1 | byte(p.Side))
		number, known := numbers[p.Data]
		if known {
			w.Count(number)
			continue
		}
		w.Count(len(numbers))
		w.Text(p.Data)
		numbers[p.Data] = len(numbers)
	}
	w.Count(len(e.Unpins))
	for _, u := range e.Unpins {
		w.Fixed64(uint64(u.ID))
		w.Count(u.At)
	}
	text.WriteOptional(w, e)
}

func readPins(r *wire.Reader, e *text.Edit) {
	var data []string
	for range r.Count() {
		at, kindAndSide := readLength(r), r.Below(64)
		number := int(r.Below(uint64(len(data)) + 1))
		if number == len(data) {
			data = append(data, r.Text())
		}
		e.Pins = append(e.Pins, text.Pin{At: at, Side: text.Side(kindAndSide & 1), Kind: text.PinKind(kindAndSide >> 1), Data: data[number]})
	}
	for range r.Count() {
		e.Unpins = append(e.Unpins, text.Unpin{ID: text.PinID(r.Fixed64()), At: readLength(r)})
	}
	text.ReadOptional(r, e)
}

func readLength(r *wire.Reader) int { return int(r.Below(1 << 40)) }
