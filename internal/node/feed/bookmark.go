package feed

import (
	"fmt"
	"math"
)

// Bookmark is where a range lay at a version. As an event's ID, it lets a client resume whose URL still has the offsets that it began with.
type Bookmark struct {
	Version string
	Range
}

// No version has a space.
const bookmarkFormat = "%s %d %d"

func (b Bookmark) appendID(event []byte) []byte {
	return fmt.Appendf(event, "id: "+bookmarkFormat+"\n", b.Version, b.From, b.To)
}

// ResumeAfter moves the watch to an event's ID, which is a Bookmark or else a version.
func (w *RangeWatch) ResumeAfter(id string) {
	var b Bookmark
	if _, err := fmt.Sscanf(id, bookmarkFormat+"\n", &b.Version, &b.From, &b.To); err != nil || b.From < 0 || b.To < b.From || b.To > math.MaxInt32 {
		b = Bookmark{id, w.Range}
	}
	w.At, w.Range = b.Version, b.Range
}
