package vocab

import (
	"slices"
	"strconv"
	"strings"
	"unicode"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/text"
)

// The slice of a note or a header has all the words that its file had, also those of tracked changes, whose looks name their suggestions.
// An acceptance only sets a register. So changes can be decided in any order, at once, and taken back, and none moves another.
const (
	InsertedKey = "inserted_by"
	DeletedKey  = "deleted_by"

	acceptedPrefix = "accepted:" // and a suggestion's ID
)

// MarkOfKey is in the look of a character, within a note, that stands for the label of another. It has that one's ID.
const MarkOfKey = "mark_of"

// MostNoteReferences bounds those within notes that a document follows, since every export resolves them all. A note's count for each of its marks.
const MostNoteReferences = 20_000

// PartChange is a tracked change within a note, a header or a footer.
type PartChange struct {
	Holder     sheet.ID
	Suggestion string
	// On inserts the words that this one deletes, and WithMark inserts its note. Each is a suggestion's ID, or empty.
	On, WithMark string
}

// SetAccepted records a verdict. An import records false, so that restoring its version takes an acceptance back.
func (c PartChange) SetAccepted(p *sheet.Plan, isAccepted bool) {
	p.SetValue(acceptedPrefix+c.Suggestion, strconv.FormatBool(isAccepted))
}

// CitedPrefix begins the registers that say which clauses typed references mean. Only that of a confirmation has a "/".
const CitedPrefix = "cited:"

// RemovedPrefix and an ID make the register which says that a person has taken that object or range off its words.
const RemovedPrefix = "removed:"

// ForgetVerdicts takes back the acceptances, the removals and the confirmations of which an earlier version knew nothing.
// Any other register that it lacks is a definition or a record, and shows nothing by itself.
func ForgetVerdicts(p *sheet.Plan, then *sheet.Sheet) {
	for prefix, unset := range map[string]string{acceptedPrefix: "false", CitedPrefix: "", RemovedPrefix: ""} {
		for key, value := range p.Base().Values(prefix) {
			if isVerdict := prefix != CitedPrefix || strings.Contains(key, "/"); isVerdict && value != unset && then.Value(key) == "" {
				p.SetValue(key, unset)
			}
		}
	}
}

// IsAccepted is for the suggestion of a PartChange.
func IsAccepted(s *sheet.Sheet, suggestion string) bool {
	return s.Value(acceptedPrefix+suggestion) == "true"
}

// PartChanges has the ID of the suggestion of each that a document has had, decided or not.
func PartChanges(s *sheet.Sheet) map[string]bool {
	ids := map[string]bool{}
	for key := range s.Values(acceptedPrefix) {
		ids[key[len(acceptedPrefix):]] = true
	}
	return ids
}

// IsThere reports whether words with a look are in their part, if the suggestions that are named count as accepted too.
func IsThere(s *sheet.Sheet, look text.Look, alsoAccepted ...string) bool {
	isAccepted := func(id string) bool { return slices.Contains(alsoAccepted, id) || IsAccepted(s, id) }
	inserted, deleted := look.Get(InsertedKey), look.Get(DeletedKey)
	return (inserted == "" || isAccepted(inserted)) && (deleted == "" || !isAccepted(deleted))
}

// Agreed is SliceOf with only the words that a reader is to see.
func Agreed(s *sheet.Sheet, content sheet.Props) sheet.Slice { return thereIn(s, SliceOf(content)) }

func thereIn(s *sheet.Sheet, all sheet.Slice, alsoAccepted ...string) sheet.Slice {
	return withOnly(all, func(look text.Look) bool { return IsThere(s, look, alsoAccepted...) })
}

// WithoutChanges gives the words of a holder's slice as if none of its tracked changes had been accepted.
func WithoutChanges(all sheet.Slice) sheet.Slice {
	return withOnly(all, func(look text.Look) bool { return look.Get(InsertedKey) == "" })
}

func withOnly(all sheet.Slice, keeps func(text.Look) bool) sheet.Slice {
	agreed, rest := sheet.Slice{Objects: all.Objects}, all.Text
	var kept strings.Builder
	for _, run := range all.Runs {
		var words string
		if words, rest = sheet.CutRunes(rest, run.Length); keeps(run.Look) {
			kept.WriteString(words)
			agreed.Runs = append(agreed.Runs, run)
		}
	}
	agreed.Text = kept.String() + rest
	return agreed
}

// IsHeld is false of one that a reply brought, if an earlier build has restored its holder to a version from before that.
func (c PartChange) IsHeld(s *sheet.Sheet) bool {
	return slices.ContainsFunc(SliceOf(s.Content(c.Holder)).Runs, c.isOwn)
}

func (c PartChange) isOwn(run text.Run) bool {
	return run.Look.Get(InsertedKey) == c.Suggestion || run.Look.Get(DeletedKey) == c.Suggestion
}

// Quotation is what accepting a PartChange would do: put New in the place of Old, between the rest of its part's words.
type Quotation struct{ Before, Old, New, After string }

// Quote is given the SliceOf its holder. It takes the change that this one is On to be accepted.
func (c PartChange) Quote(s *sheet.Sheet, all sheet.Slice) Quotation {
	first, last := slices.IndexFunc(all.Runs, c.isOwn), len(all.Runs)-1
	for last >= 0 && !c.isOwn(all.Runs[last]) {
		last--
	}
	var before, old, new, after strings.Builder
	rest := all.Text
	for i, run := range all.Runs {
		var words string
		words, rest = sheet.CutRunes(rest, run.Length)
		if first <= i && i <= last && IsThere(s, run.Look, c.On, c.Suggestion) {
			new.WriteString(words)
		}
		switch {
		case !IsThere(s, run.Look, c.On):
		case i < first:
			before.WriteString(words)
		case i > last:
			after.WriteString(words)
		default:
			old.WriteString(words)
		}
	}
	return Quotation{strings.TrimLeftFunc(before.String(), unicode.IsSpace), old.String(), new.String(), strings.TrimRightFunc(after.String()+rest, unicode.IsSpace)}
}

// Retag gives the words of a range within a note another tag, or with "" takes them out of it.
func Retag(p *sheet.Plan, note, id sheet.ID, tag string) {
	SetNote(p, note, Retagged(p.Content(note), id, tag))
}

// Retagged is the content that Retag leaves.
func Retagged(content sheet.Props, id sheet.ID, tag string) sheet.Props {
	slice := SliceOf(content)
	for i, run := range slice.Runs {
		if run.Look.Get(RangeKey(id)) != "" {
			slice.Runs[i].Look = run.Look.With(RangeKey(id), tag)
		}
	}
	return WithSlice(content, slice)
}
