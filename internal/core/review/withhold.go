package review

import "quillmesh.dev/quillmesh/internal/core/text"

// WithholdImported gives the pins that make every comment internal which came in a file. Its replies then stay behind with it.
func (t Text) WithholdImported() (pins []text.Pin) {
	for _, c := range t.Comments(Whole()) {
		if c.IsFromFile() && c.External {
			pins = append(pins, c.WithholdingPin())
		}
	}
	return pins
}

// WithholdingPin makes internal one that came in a file.
func (c *Comment) WithholdingPin() text.Pin {
	return Amendable{Remark: c.Remark, comment: c.ID}.Pin(Amendment{Key: "ours", External: new(false)})
}
