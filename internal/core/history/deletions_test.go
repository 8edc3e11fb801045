package history

import (
	"fmt"
	"slices"
	"sort"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// deletedLetter is one letter that an edit deleted.
type deletedLetter struct {
	author   string
	base     mesh.Vector
	at       int
	letter   byte
	replaces bool
	newWords string // of its patch
}

// writeLate makes edits of a short text, each by another author and on any earlier version. It gives each insert between the neighbours that it had, with a wall for the end of the text.
func (r *rig) writeLate() (written []string, deletions []deletedLetter, story string) {
	r.write("first", r.text.Version(), text.Patch{Insert: r.newLetters(8)})
	written = []string{r.textAt(r.text.Version()) + wall}
	for n := range 2 + r.rand.IntN(7) {
		base := r.versions[max(1, len(r.versions)-1-r.rand.IntN(2)*r.rand.IntN(len(r.versions)))]
		was := []byte(r.textAt(base))
		var patches []text.Patch
		for at := 0; len(patches) == 0 || at < len(was) && r.rand.IntN(4) == 0; {
			p := text.Patch{At: at + r.rand.IntN(len(was)-at+1)}
			p.Delete = min(r.rand.IntN(5), len(was)-p.At)
			p.Insert = r.newLetters(max(r.rand.IntN(3), 1-p.Delete))
			patches, at = append(patches, p), p.At+max(p.Delete, 1)
		}
		r.write(fmt.Sprint(n), base, patches...)
		result := slices.Clone(was)
		for i, p := range slices.Backward(patches) {
			result = slices.Replace(result, p.At, p.At+p.Delete, []byte(p.Insert)...)
			if p.Insert != "" {
				written = append(written, string(was[max(p.At-1, 0):p.At])+p.Insert+(string(was) + wall)[p.At+p.Delete:][:1])
			}
			for at := p.At; at < p.At+p.Delete; at++ {
				deletions = append(deletions, deletedLetter{fmt.Sprint(n), base, at, was[at], isInReplacement(patches, i), p.Insert})
			}
		}
		merged := r.textAt(r.text.Version())
		story += fmt.Sprintf("\n%d made %s into %s, which gave %s", n, string(was), string(result), merged)
	}
	return written, deletions, story
}

// isInReplacement counts patches that touch as one.
func isInReplacement(patches []text.Patch, i int) bool {
	for i > 0 && patches[i-1].At+patches[i-1].Delete == patches[i].At {
		i--
	}
	return slices.ContainsFunc(patches[i:], func(p text.Patch) bool { return p.Insert != "" && p.At <= keptAfter(patches[i:]) })
}

// beyond gives the letters that some texts show to lie on one side of a letter: -1 for before it, and 1 for after.
func beyond(texts []string, letter byte, side int) string {
	found := []byte{letter}
	for i := 0; i < len(found); i++ {
		for _, t := range texts {
			if at := strings.IndexByte(t, found[i]); at >= 0 && at+side >= 0 && at+side < len(t) && !slices.Contains(found, t[at+side]) {
				found = append(found, t[at+side])
			}
		}
	}
	return string(found[1:])
}

// makersOf gives the authors in the history of a range of the present text, newest first.
func (r *rig) makersOf(from, to int) (authors []string) {
	for _, e := range listAcross(Query{Within: r.text.Version(), Range: &review.Range{From: from, To: to}, Limit: 1 + r.rand.IntN(3)}, r) {
		authors = append(authors, e.Author.Name)
	}
	return authors
}

// allLetters gives every letter that was ever written, in the order that the text keeps them in.
func (r *rig) allLetters() string {
	var all []byte
	madeIn := map[byte]mesh.Vector{}
	for _, version := range r.versions {
		then := r.text.LookBack(version)
		for at, letter := range []byte(r.textAt(version)) {
			if slices.Contains(all, letter) {
				continue
			}
			i := sort.Search(len(all), func(i int) bool {
				return then.Locate(madeIn[all[i]], strings.IndexByte(r.textAt(madeIn[all[i]]), all[i])) > at
			})
			all, madeIn[letter] = slices.Insert(all, i, letter), version
		}
	}
	return string(all)
}

// However late the edits came, a range has a deletion of each letter that was inside it.
// It also has all that only deleted such a letter, or one that was written right beside it.
func TestARangeHasTheDeletionsInsideItAndAtItsEnds(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4000) {
		r := newRig(t, seed)
		r.letter = 'A'
		written, deletions, story := r.writeLate()
		present, all := r.textAt(r.text.Version()), r.allLetters()
		areNeighbours := func(pair ...byte) bool {
			return strings.Contains(all, string(pair)) && strings.Contains(strings.Join(written, " "), string(pair))
		}
		for _, d := range deletions {
			wantIn := func(first, last int) {
				makers := r.makersOf(first, last+1)
				if !slices.ContainsFunc(deletions, func(other deletedLetter) bool {
					return other.letter == d.letter && (other == d || d.replaces) && slices.Contains(makers, other.author)
				}) {
					t.Fatalf("seed %d: the history of %s lacks that %s deleted %c:%s", seed, present[first:last+1], d.author, d.letter, story)
				}
			}
			first, last := strings.LastIndexAny(present, beyond(written, d.letter, -1)), strings.IndexAny(present, beyond(written, d.letter, 1))
			if first >= 0 && last >= 0 {
				wantIn(first, last)
			}
			for at, letter := range []byte(present) {
				if !d.replaces && (areNeighbours(letter, d.letter) || areNeighbours(d.letter, letter)) {
					wantIn(at, at)
				}
			}
		}
	}
}

func TestAnInsertHasTheSameMakersWhetherItCameBeforeOrAfterARivalsReplacement(t *testing.T) {
	const was = "abcdefg"
	for seed := range uint64(8) { // The order of words at one place differs.
		for typedAt := range len(was) + 1 {
			edits, keys := []text.Edit{{Patches: []text.Patch{{At: typedAt, Insert: "+"}}}, {Patches: []text.Patch{{At: 2, Delete: 3, Insert: "NEW"}}}}, newRig(t, seed).rand
			for i, author := range []string{"typist", "bot"} {
				edits[i].ID, edits[i].Author.Name, edits[i].Site, edits[i].Key = author, author, mesh.Site(i+1), keys.Uint64()
			}
			var answers []string
			for first := range edits {
				r := newRig(t, 0)
				r.apply(document.Edit{UnixMS: 1, Edit: editOf(1, text.Patch{Insert: was})})
				base := r.text.Version()
				for i, e := range []text.Edit{edits[first], edits[1-first]} {
					e.Base, e.Seen = base, base
					r.apply(document.Edit{UnixMS: int64(2 + i), Edit: e})
				}
				present := r.textAt(r.text.Version())
				makers := r.makersOf(strings.Index(present, "+"), strings.Index(present, "+")+1)
				answers = append(answers, fmt.Sprint(present, slices.Sorted(slices.Values(makers))))
			}
			if answers[0] != answers[1] {
				t.Errorf("seed %d: typing at %d gives %q", seed, typedAt, answers)
			}
		}
	}
}

// accept logs an insert that was written on a base as an acceptance does, on the newest text.
func (r *rig) accept(author string, base mesh.Vector, p text.Patch) {
	r.pass(time.Second)
	now, proposal := r.text.Version(), &text.Proposal{Base: base, Patches: []text.ProposedPatch{{At: p.At}}}
	place, _, _ := between(r.text.LookBack(now), base, review.Range{From: p.At, To: p.At})
	p.At = place.From
	r.text.Align(proposal, []text.Patch{p})
	r.apply(document.Edit{UnixMS: r.clock.Wall.UnixMilli(), Edit: text.Edit{
		ID: author, Author: text.Author{Name: author}, Key: r.rand.Uint64(), Base: now, Seen: now, Patches: []text.Patch{p}, Proposal: proposal,
	}})
}

func TestAcceptedWordsHaveTheMakersThatAMergeInTheSamePlaceHas(t *testing.T) {
	t.Parallel()
	compared := 0
	for seed := range uint64(1500) {
		var letters, makers []string
		for _, accepts := range []bool{false, true} {
			r := newRig(t, seed)
			r.letter = 'A'
			r.writeLate()
			base := r.versions[1+r.rand.IntN(len(r.versions)-1)]
			if p := (text.Patch{At: r.rand.IntN(r.text.Len(base) + 1), Insert: "+"}); accepts {
				r.accept("typist", base, p)
			} else {
				r.write("typist", base, p)
			}
			at := strings.Index(r.textAt(r.text.Version()), "+")
			letters, makers = append(letters, r.allLetters()), append(makers, fmt.Sprint(r.makersOf(at, at+1)))
		}
		if letters[0] != letters[1] {
			continue
		}
		if compared++; makers[0] != makers[1] {
			t.Fatalf("seed %d: merged words were made by %s, and accepted ones by %s", seed, makers[0], makers[1])
		}
	}
	if compared < 750 {
		t.Errorf("only %d landed in the same place", compared)
	}
}

func TestARevertPutsBackAllOfAReplacementThatRivalsWroteInside(t *testing.T) {
	t.Parallel()
	for seed := range uint64(1500) {
		r := newRig(t, seed)
		r.letter = 'A'
		_, deletions, story := r.writeLate()
		present, undone := r.textAt(r.text.Version()), map[string]string{}
		for _, d := range deletions {
			isShared := slices.ContainsFunc(deletions, func(other deletedLetter) bool { return other.letter == d.letter && other != d })
			if isShared || !strings.ContainsAny(present, d.newWords) {
				continue
			}
			if _, isKnown := undone[d.author]; !isKnown {
				undone[d.author] = r.undone(d.author, 0)
			}
			if strings.IndexByte(undone[d.author], d.letter) < 0 {
				t.Fatalf("seed %d: undoing %s gives %s, which lacks %c:%s", seed, d.author, undone[d.author], d.letter, story)
			}
		}
	}
}

func TestARevertTreatsAReplacementAlikeWhetherItCameBeforeOrAfterTypingInsideIt(t *testing.T) {
	for deleted, want := range map[string]string{"+fg": "abcde", "NEW": "ab+fg"} {
		for _, order := range [][]string{{"bot", "typist"}, {"typist", "bot"}} {
			r := newRig(t, 0)
			r.write("ann", r.text.Version(), text.Patch{Insert: "abcdefg"})
			base, patches := r.text.Version(), map[string]text.Patch{"bot": {At: 2, Delete: 3, Insert: "NEW"}, "typist": {At: 3, Insert: "+"}}
			for _, author := range order {
				r.write(author, base, patches[author])
			}
			r.write("ann", r.text.Version(), text.Patch{At: strings.Index(r.textAt(r.text.Version()), deleted), Delete: len(deleted)})
			if got := r.undone("bot", 0); got != want {
				t.Errorf("in the order %v, and without %q, undoing gives %q", order, deleted, got)
			}
		}
	}
}
