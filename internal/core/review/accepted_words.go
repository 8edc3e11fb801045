package review

import "quillmesh.dev/quillmesh/internal/core/text"

// A file's comment may be about words that are only suggested, and so not in the text yet. If it was imported in format 11 or earlier, their acceptance adds
// a pin at either end of them, which has the kind of a comment's start and names the comment.

// coverID is no comment's, since clients may not use that prefix and an import adds a number to it.
const coverID = ImportedCommentPrefix

func marksAcceptedWords(start text.PlacedPin) bool { return commentOf(start) == coverID }

// addAcceptedWords stretches the ranges of some comments over what is left between such pins.
func (t Text) addAcceptedWords(comments map[string]*Comment) {
	starts := map[text.PinID]int{}
	for pin := range t.pinsFrom(0, commentStart) {
		if !marksAcceptedWords(pin) {
			continue
		}
		_, id := cutShort(pin.Data)
		from, hasStarted := starts[pin.ID-1]
		switch c := comments[id]; {
		case c == nil:
		case pin.Side == text.Right:
			starts[pin.ID] = pin.At
		case !hasStarted || from == pin.At:
		case c.From == c.To:
			c.Range = Range{from, pin.At}
		default:
			c.Range = Range{min(c.From, from), max(c.To, pin.At)}
		}
	}
}
