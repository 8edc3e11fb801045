package review

import "quillmesh.dev/quillmesh/internal/core/text"

// oursKey is that of the amendment which says that an imported comment is our own.
const oursKey = "ours"

// WithholdImported gives the pins that make every comment internal which came in a file. Its replies then stay behind with it.
func (t Text) WithholdImported() (pins []text.Pin) {
	for _, c := range t.Comments(Whole()) {
		if c.IsFromFile() && c.External {
			pins = append(pins, Amendable{Remark: c.Remark, comment: c.ID}.Pin(Amendment{Key: oursKey, External: new(false)}))
		}
	}
	return pins
}

// A remark is held back if its file may have been another deal's. That is an amendment, so an earlier build keeps it back too.
const heldKey = "\x00held"

// HoldBack gives the pin for a remark of a thread.
func HoldBack(thread string, m Remark) text.Pin {
	return Amendable{Remark: m, comment: thread}.Pin(Amendment{Key: heldKey, External: new(false)})
}

// Release gives the pin that shares a remark, if that is held back and nobody has decided on it since.
func Release(thread string, m Remark) []text.Pin {
	if m.InDoubt && m.Revision == 1 {
		return []text.Pin{Amendable{Remark: m, comment: thread, earlier: amendments{{key: heldKey, effect: leavesInternal}}}.Pin(Amendment{Key: "\x00released", External: new(true)})}
	}
	return nil
}
