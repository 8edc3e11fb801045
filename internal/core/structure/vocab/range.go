package vocab

import (
	"cmp"
	"iter"
	"slices"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/numbering"
	"quillmesh.dev/quillmesh/internal/core/text"
)

// RangePrefix and an ID make the key by which a look says that its character is in a link, a field or the like.
// So a range has no ends that could be parted from each other, and may cross paragraphs, or other ranges.
const RangePrefix = "@"

// RangeKey is the key of one range.
func RangeKey(id sheet.ID) string { return RangePrefix + string(id) }

// Tag is the value of a range's key. What it records of the words stays with them, so it comes back when they do.
type Tag struct {
	// Order nests ranges that have the same characters: the least is outermost. It also ranks the start among objects.
	Order int
	// Words is the Fingerprint of those that were imported, confirmed or brought up to date. Any others are a person's.
	// It is empty for a link or a comment, and for words that are long or cross paragraphs.
	Words string
	// Setting is the Fingerprint of the OtherWords at that time, for a reference to a number.
	Setting string
	// Checked is the Fingerprint of its target's label when it was last confirmed or brought up to date, if it has been.
	Checked string
}

// Encode gives the value as a look has it.
func (t Tag) Encode() string {
	return strings.TrimRight(strconv.Itoa(t.Order)+","+t.Words+","+t.Setting+","+t.Checked, ",")
}

// DecodeTag undoes Encode.
func DecodeTag(value string) (t Tag) {
	order, rest, _ := strings.Cut(value, ",")
	t.Order, _ = strconv.Atoi(order)
	t.Words, rest, _ = strings.Cut(rest, ",")
	t.Setting, t.Checked, _ = strings.Cut(rest, ",")
	return t
}

// LongestFingerprinted is the most characters of a range whose Tag has its Words.
const LongestFingerprinted = 1000

// Fingerprint stands for some words.
func Fingerprint(words string) string { return strconv.FormatUint(xxhash.Sum64String(words), 36) }

// RangesIn yields those that a look names, with their encoded tags.
func RangesIn(look text.Look) iter.Seq2[sheet.ID, string] {
	return func(yield func(sheet.ID, string) bool) {
		_, look = look.Split(RangePrefix)
		for key, value := range look.All() {
			if id, isRange := strings.CutPrefix(key, RangePrefix); !isRange || !yield(sheet.ID(id), value) {
				return
			}
		}
	}
}

// HasRanges reports whether a look names any.
func HasRanges(look text.Look) bool {
	for range RangesIn(look) {
		return true
	}
	return false
}

// Formatting is a look without its ranges, and without a paragraph's mark.
func Formatting(look text.Look) text.Look {
	_, formatting := look.Split(firstFormattingKey)
	return formatting
}

const firstFormattingKey = "A"

// IsFormatting reports whether a key of a look is in that part.
func IsFormatting(key string) bool { return key >= firstFormattingKey }

// Range is some neighbouring characters that have one range's key. Edits can leave several with one ID.
type Range struct {
	ID       sheet.ID
	From, To int
	Tag      // of its first character
}

// Ranges returns those that have characters in [from, to), cut to that. They are in the order in which they open, the outer first.
func Ranges(s *sheet.Sheet, from, to int) (ranges []Range) {
	latest := map[sheet.ID]int{}
	for span := range s.Spans(from, to) {
		for id, tag := range RangesIn(span.Look) {
			if i, found := latest[id]; found && ranges[i].To == span.From {
				ranges[i].To = span.To
			} else {
				latest[id], ranges = len(ranges), append(ranges, Range{id, span.From, span.To, DecodeTag(tag)})
			}
		}
	}
	slices.SortFunc(ranges, outerFirst)
	return ranges
}

func outerFirst(a, b Range) int {
	return cmp.Or(a.From-b.From, b.To-a.To, cmp.Compare(a.Order, b.Order), cmp.Compare(a.ID, b.ID))
}

// NoEdit is the By of a place that no edit is to blame for.
const NoEdit = "-"

// Hold records that the ranges of a slice, which has been put into the text, ought to have words.
//
// Such a range is Loose, as if it were an object. It is listed only while it has no words, however it lost them: concurrent edits
// may each take some. A plain edit that takes them sets it Loose again, to give its own ID. A person who does sets it Gone.
func Hold(p *sheet.Plan, slice sheet.Slice) {
	for _, run := range slice.Runs {
		for id := range RangesIn(run.Look) {
			if p.State(id) == sheet.Gone && IsListedRange(KindOf(p.Sheet, id)) {
				p.SetPlace(id, sheet.Place{State: sheet.Loose, By: NoEdit})
			}
		}
	}
}

// CodeOf is that of a field, or "" for any other content.
func CodeOf(content sheet.Props) string {
	if kind := content.Get(KindKey); kind != Field && kind != SimpleField {
		return ""
	}
	return content.Get(TargetKey)
}

// GivesNumber reports whether a field's code asks for the number of a clause or a note.
func GivesNumber(code string) bool {
	return numbering.RefersToNumber(code) || numbering.VerbOf(code) == "NOTEREF"
}

// IsComputed is false of the code of a field whose words are its own, so that changing them does it no harm.
func IsComputed(code string) bool {
	verb := numbering.VerbOf(code)
	return verb != "HYPERLINK" && verb != "FORMTEXT" && verb != "TOC"
}

// OtherWords is the text of a paragraph that begins at an offset, without the words of some ranges: its references to numbers.
// They must be in order.
func OtherWords(paragraph string, from int, references []Range) string {
	var other strings.Builder
	for _, r := range paragraph {
		for len(references) > 0 && references[0].To <= from {
			references = references[1:]
		}
		if len(references) == 0 || from < references[0].From {
			other.WriteRune(r)
		} else if from == references[0].From {
			other.WriteByte(0)
		}
		from++
	}
	return other.String()
}

// longestCode bounds a field's code and a link's address as they are shown. The markers keep them whole.
const longestCode = 4 << 10

// JoinCode adds a piece to a field's code, as far as there is room.
func JoinCode(code, piece string) string {
	return code + strings.ToValidUTF8(piece[:min(len(piece), longestCode-len(code))], "")
}
