package text

import (
	"slices"
	"strings"
)

// A typist is a writer whose edits are one person's keys, in order. When that person has not read another's change,
// the editor sends what they replace on the version before it. That version can lack the person's own latest keys,
// and there may be none that has those and lacks the other's. So the bases cannot say that these edits are one side,
// and their IDs do.

// typistPrefix comes before the part of an ID that names a typist, as in "ada/~typist/7f3k/9d2x:12". A page that takes
// up the draft of an earlier one changes only the last part. The tilde keeps other programs from using it by chance.
const typistPrefix = "/~typist/"

// typists has an entry for each rival of a conflict, which is empty unless it is a typist's.
type typists map[ConflictID]string

func typistsOf(rivals []rival) typists {
	names := typists{}
	for _, r := range rivals {
		_, rest, _ := strings.Cut(r.excerpt().editID, typistPrefix)
		names[r.edit()], _, _ = strings.Cut(rest, "/")
	}
	return names
}

// join reports whether a side is a typist's, and one of its author's edits may be too. Only a rival's ID is kept.
func (t typists) join(s side, a *actor) bool {
	name, isRival := t[a.edit]
	return slices.ContainsFunc(s, func(b *actor) bool { return t[b.edit] != "" && (!isRival || t[b.edit] == name) })
}

// mayLackWords reports whether a typist's wording could be without some of their own words. Those that they typed before
// their changes met another's are in no side, though they stand in the conflict's range.
func (t typists) mayLackWords(lines script) bool {
	_, disturbed := lines.withoutStrays()
	return slices.ContainsFunc(disturbed, func(a *actor) bool { return t[a.edit] != "" })
}
