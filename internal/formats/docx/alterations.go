package docx

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"sort"
	"strings"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/ooxml/story"
)

// An alteration is one tracked change, or the new text of a reference.
type alteration struct {
	from, to int // what it deletes of the agreed text
	vocab.Tracked
	by        *revision // nil for a reference
	withdrawn []withdrawal

	// For a reference:
	changes []*alteration // that are suggested of its old words

	// For one that was imported:
	isImported bool
	rank       int // of its suggestion
	twins      []sheet.ID

	// For any other:
	source  *sheet.Sheet // has the contents of what it inserts
	row     uint64       // the one that it deletes or inserts, if any
	restyle *restyle     // of a paragraph whose end stays
	paints  []text.Paint // of characters that stay
}

// at is where its new words are written. Those of a reference that a suggestion deletes come before whatever that inserts.
func (a *alteration) at() int {
	if len(a.changes) > 0 {
		return a.from
	}
	return a.to
}

// A withdrawal deletes some of what an alteration inserts.
type withdrawal struct {
	from, to int
	removed  []sheet.ID
	by       *revision
}

// A restyle is a tracked change of a paragraph's properties.
type restyle struct {
	end   int // the offset of the paragraph's end in the agreed text
	props sheet.Props
	by    *revision
}

// alterationsOf returns those that Word can show. It cannot show rivals, so a suggestion that is
// outdated, or that overlaps an older one, becomes a comment. So does one that would give a table other columns, and any reason.
func alterationsOf(ctx context.Context, doc *read.Document, fields []read.Field, suggestions []*review.Suggestion) (shown []*alteration, comments []*review.Comment) {
	suggestions = slices.DeleteFunc(slices.Clone(suggestions), func(s *review.Suggestion) bool { return s.Part() != nil })
	isNew := func(s *review.Suggestion) int64 { return s.UnixMS * int64(1-min(1, len(s.Extra))) }
	slices.SortStableFunc(suggestions, func(a, b *review.Suggestion) int {
		return cmp.Or(cmp.Compare(isNew(a), isNew(b)), oneIf(a.On != "")-oneIf(b.On != ""))
	})
	var taken []*alteration // in order, and none overlaps another
	imported, updates := map[string]*alteration{}, updatesOf(fields)
	hasRival := func(a *alteration) bool {
		isChanged := func(update *alteration) bool { return len(update.changes) > 0 }
		return len(overlapping(taken, a)) > 0 || slices.ContainsFunc(overlapping(updates, a), isChanged)
	}
	for _, s := range suggestions {
		if ctx.Err() != nil {
			break
		}
		if s.Outdated {
			comments = append(comments, asComment(s, "the words have changed since"))
			continue
		}
		if s.On != "" {
			if on, g := imported[s.On], s.Guards[0]; on != nil {
				on.withdrawn = append(on.withdrawn, withdrawal{s.Within, s.Within + utf8.RuneCountInString(g.Words), g.Tracked.Removed, revisionOf(s)})
			} else {
				comments = append(comments, asComment(s, "the words are only in another suggestion"))
			}
			continue
		}
		reach, parts, fits := ownAlterations(doc, s)
		switch {
		case !fits:
			comments = append(comments, asComment(s, "tracked changes cannot show what it does to the table"))
		case slices.ContainsFunc(reach, hasRival):
			comments = append(comments, asComment(s, "another suggestion changes the same words"))
		default:
			for _, a := range reach {
				taken = insertAlteration(taken, a)
			}
			tie := tieOf(s, parts, coverUpdates(updates, parts))
			for _, a := range parts {
				shown, imported[s.ID], a.by.tie = append(shown, a), a, tie
			}
			if s.Extra == "" && s.Reason != "" {
				comments = append(comments, commentOn(s, "Reason for this suggestion: "+s.Reason))
			}
		}
	}
	shown = append(shown, updates...)
	keepOutOfNewRows(doc, shown)
	slices.SortStableFunc(shown, func(a, b *alteration) int {
		return cmp.Or(a.at()-b.at(), a.from-b.from, cmp.Compare(a.Order, b.Order), cmp.Compare(cmp.Or(a.rank, math.MaxInt), cmp.Or(b.rank, math.MaxInt)))
	})
	return shown, comments
}

// updatesOf brings references up to date.
func updatesOf(fields []read.Field) (updates []*alteration) {
	for _, f := range fields {
		if f.Value != "" && (len(updates) == 0 || updates[len(updates)-1].to <= f.From) {
			a := &alteration{from: f.From, to: f.To}
			if f.From < f.To {
				a.Order = math.MinInt // Whatever lies at its end belongs behind it.
			}
			a.Inserted.Text = story.OneLine.Replace(f.Value) // A file's label may hold anything.
			updates = append(updates, a)
		}
	}
	return updates
}

// coverUpdates has a suggestion delete all the new words of each reference whose old ones it changes,
// so that either decision gives in Word what it gives here. It counts those of which it keeps some.
func coverUpdates(updates, parts []*alteration) (partial int) {
	for _, a := range parts {
		for _, u := range overlapping(updates, a) {
			u.changes, u.withdrawn = append(u.changes, a), []withdrawal{{to: u.Inserted.Len(), by: a.by}}
			u.Order = math.MaxInt // Whatever else lies at its start belongs before it.
			partial += oneIf(u.from < a.from || a.to < u.to)
		}
	}
	return partial
}

// keepOutOfNewRows puts new words behind the insertions at their offset that have another cell than the one there.
// They are of the paragraph below those, unless they go on with one that the insertion ends first.
func keepOutOfNewRows(doc *read.Document, all []*alteration) {
	lastOrders := map[int]int{}
	for _, a := range all {
		if !a.isImported || !strings.Contains(a.Inserted.Text, "\n") {
			continue
		}
		inserted, below := slices.Collect(a.Inserted.Open().Paragraphs(0, a.Inserted.Len())), doc.ParagraphAt(a.to)
		ended := inserted[:len(inserted)-1]
		isElsewhere := func(p sheet.Paragraph) bool { return p.Props().Get(vocab.PathKey) != below.Props().Get(vocab.PathKey) }
		endsElsewhere := strings.HasSuffix(a.Inserted.Text, "\n") && isElsewhere(ended[len(ended)-1])
		if endsElsewhere || below.From == a.to && slices.ContainsFunc(ended, isElsewhere) {
			lastOrders[a.to] = max(lastOrders[a.to], a.Order)
		}
	}
	for _, a := range all {
		if order, found := lastOrders[a.to]; found && !a.isImported && a.from == a.to {
			a.Order = max(a.Order, order+1)
		}
	}
}

// nameOf is that of a suggestion's author, as the file had it if it came from one.
func nameOf(s *review.Suggestion) string {
	if s.Extra == "" {
		return s.Author.Name
	}
	return strings.TrimSuffix(s.Author.Name, fromFile)
}

func revisionOf(s *review.Suggestion) *revision {
	return &revision{author: nameOf(s), unixMS: s.UnixMS, isLater: s.IsFromReply()}
}

// ownAlterations gives the ranges that a suggestion changes, what is written for it, and whether tracked changes can do what it does.
func ownAlterations(doc *read.Document, s *review.Suggestion) (reach, parts []*alteration, fits bool) {
	if s.Extra == "" || s.Guards[0].Effect != "" {
		return proposalOf(doc, s).alterations()
	}
	for _, g := range s.Guards {
		a := &alteration{from: g.From + g.Offset, to: g.From + g.Offset, by: revisionOf(s), isImported: true, rank: s.Rank}
		for _, p := range g.Patches {
			a.from, a.to = a.from+p.At, a.from+p.At+p.Delete
		}
		if g.Tracked != nil {
			a.Tracked, a.twins = *g.Tracked, append(decodeExtra(s.Extra).twins, replacedBookmarks(doc.Sheet, *g.Tracked)...)
		} else {
			a.completeOld(doc.Sheet, s)
		}
		parts = append(parts, a)
	}
	return parts, parts, true
}

func overlapping(sorted []*alteration, a *alteration) []*alteration {
	sorted = sorted[sort.Search(len(sorted), func(i int) bool { return sorted[i].to > a.from }):]
	return sorted[:sort.Search(len(sorted), func(i int) bool { return sorted[i].from >= a.to })]
}

func insertAlteration(sorted []*alteration, a *alteration) []*alteration {
	i := sort.Search(len(sorted), func(i int) bool { return cmp.Or(sorted[i].from-a.from, sorted[i].to-a.to) > 0 })
	return slices.Insert(sorted, i, a)
}

func asComment(s *review.Suggestion, why string) *review.Comment {
	lines := []string{"Suggested, but " + why + ":"}
	for _, c := range s.Changes() {
		lines = append(lines, fmt.Sprintf("replace “%s” with “%s”", c.Old, c.New))
	}
	if s.Reason != "" {
		lines = append(lines, s.Reason)
	}
	return commentOn(s, strings.Join(lines, "\n"))
}

func commentOn(s *review.Suggestion, words string) *review.Comment {
	author := s.Author
	author.Name = nameOf(s)
	return &review.Comment{Remark: review.Remark{ID: s.ID, Author: author, UnixMS: s.UnixMS, Text: words}, Range: s.Span()}
}
