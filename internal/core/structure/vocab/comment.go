package vocab

import (
	"slices"
	"strconv"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/text"
)

// A comment is a range like a link, but it is about just the characters that its author chose.
// So only a slice of those brings it to new words, and no edit takes it from one that stays.

// NewCover names the range of a new comment, which has an ID.
func NewCover(p *sheet.Plan, comment string) sheet.ID {
	id := p.NewID()
	p.SetContent(id, sheet.Props("").With(KindKey, Comment).With(TargetKey, comment))
	return id
}

// Cover puts some characters in such a range.
func Cover(p *sheet.Plan, from, to int, cover sheet.ID) {
	p.Paint(from, to, RangeKey(cover), Tag{}.Encode())
}

// PinPrefix begins the key by which a slice says that a suggestion's pin stays with a character. Such a range has no content, and is never stored.
const PinPrefix = RangePrefix + pinIDPrefix

const pinIDPrefix = "PIN"

// PinKey is the key of one pin.
func PinKey(id text.PinID) string { return PinPrefix + strconv.FormatUint(uint64(id), 36) }

// WithoutComments returns a function that takes them out of a sheet's looks, and suggestions too.
func WithoutComments(s *sheet.Sheet) func(text.Look) text.Look {
	return func(look text.Look) text.Look {
		for id := range RangesIn(look) {
			if kind := KindOf(s, id); kind == Comment || kind == Suggestion {
				look = look.With(RangeKey(id), "")
			}
		}
		return look
	}
}

// SpareComments drops the paints that would take a comment from its characters, as restoring a version from before it would.
func SpareComments(s *sheet.Sheet, values *text.Values) {
	if values == nil {
		return
	}
	values.Paints = slices.DeleteFunc(values.Paints, func(paint text.Paint) bool {
		id, isRange := strings.CutPrefix(paint.Key, RangePrefix)
		return isRange && paint.Value == "" && KindOf(s, sheet.ID(id)) == Comment
	})
}
