package writing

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
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/markup"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/reading"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/wordfile"
	"quillmesh.dev/quillmesh/internal/ooxml/story"
)

// An Alteration is one tracked change, or the new text of a reference.
type Alteration struct {
	From, To int // what it deletes of the agreed text
	vocab.Tracked
	by        *wordfile.Revision // nil for a reference
	Withdrawn []Withdrawal

	// For a reference:
	changes []*Alteration // that are suggested of its old words

	// For one that was imported:
	isImported bool
	rank       int // of its suggestion
	twins      []sheet.ID

	// For any other:
	source  *sheet.Sheet      // has the contents of what it inserts
	row     uint64            // the one that it deletes or inserts, if any
	restyle *wordfile.Restyle // of a paragraph whose end stays
	paints  []text.Paint      // of characters that stay
}

// at is where its new words are written. Those of a reference that a suggestion deletes come before whatever that inserts.
func (a *Alteration) at() int {
	if len(a.changes) > 0 {
		return a.From
	}
	return a.To
}

// A Withdrawal deletes some of what an alteration inserts.
type Withdrawal struct {
	From, To int
	Removed  []sheet.ID
	by       *wordfile.Revision
}

// AlterationsOf returns those that Word can show. It cannot show rivals, so a suggestion that is
// outdated, or that overlaps an older one, becomes a comment. So does one that would give a table other columns, and any reason.
func AlterationsOf(ctx context.Context, doc *read.Document, fields []read.Field, suggestions []*review.Suggestion) (shown []*Alteration, comments []*review.Comment) {
	suggestions = slices.DeleteFunc(slices.Clone(suggestions), func(s *review.Suggestion) bool { return s.Part() != nil })
	isNew := func(s *review.Suggestion) int64 { return s.UnixMS * int64(1-min(1, len(s.Extra))) }
	slices.SortStableFunc(suggestions, func(a, b *review.Suggestion) int {
		return cmp.Or(cmp.Compare(isNew(a), isNew(b)), markup.OneIf(a.On != "")-markup.OneIf(b.On != ""))
	})
	var taken []*Alteration // in order, and none overlaps another
	imported, updates := map[string]*Alteration{}, updatesOf(fields)
	hasRival := func(a *Alteration) bool {
		isChanged := func(update *Alteration) bool { return len(update.changes) > 0 }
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
				on.Withdrawn = append(on.Withdrawn, Withdrawal{s.Within, s.Within + utf8.RuneCountInString(g.Words), g.Tracked.Removed, revisionOf(s)})
			} else {
				comments = append(comments, asComment(s, "the words are only in another suggestion"))
			}
			continue
		}
		reach, parts, fits := OwnAlterations(doc, s)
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
				shown, imported[s.ID], a.by.Tie = append(shown, a), a, tie
			}
			if s.Extra == "" && s.Reason != "" {
				comments = append(comments, commentOn(s, "Reason for this suggestion: "+s.Reason))
			}
		}
	}
	shown = append(shown, updates...)
	keepOutOfNewRows(doc, shown)
	slices.SortStableFunc(shown, func(a, b *Alteration) int {
		return cmp.Or(a.at()-b.at(), a.From-b.From, cmp.Compare(a.Order, b.Order), cmp.Compare(cmp.Or(a.rank, math.MaxInt), cmp.Or(b.rank, math.MaxInt)))
	})
	return shown, comments
}

// updatesOf brings references up to date.
func updatesOf(fields []read.Field) (updates []*Alteration) {
	for _, f := range fields {
		if f.Value != "" && (len(updates) == 0 || updates[len(updates)-1].To <= f.From) {
			a := &Alteration{From: f.From, To: f.To}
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
func coverUpdates(updates, parts []*Alteration) (partial int) {
	for _, a := range parts {
		for _, u := range overlapping(updates, a) {
			u.changes, u.Withdrawn = append(u.changes, a), []Withdrawal{{To: u.Inserted.Len(), by: a.by}}
			u.Order = math.MaxInt // Whatever else lies at its start belongs before it.
			partial += markup.OneIf(u.From < a.From || a.To < u.To)
		}
	}
	return partial
}

// keepOutOfNewRows puts new words behind the insertions at their offset that have another cell than the one there.
// They are of the paragraph below those, unless they go on with one that the insertion ends first.
func keepOutOfNewRows(doc *read.Document, all []*Alteration) {
	lastOrders := map[int]int{}
	for _, a := range all {
		if !a.isImported || !strings.Contains(a.Inserted.Text, "\n") {
			continue
		}
		inserted, below := slices.Collect(a.Inserted.Open().Paragraphs(0, a.Inserted.Len())), doc.ParagraphAt(a.To)
		ended := inserted[:len(inserted)-1]
		isElsewhere := func(p sheet.Paragraph) bool { return p.Props().Get(vocab.PathKey) != below.Props().Get(vocab.PathKey) }
		endsElsewhere := strings.HasSuffix(a.Inserted.Text, "\n") && isElsewhere(ended[len(ended)-1])
		if endsElsewhere || below.From == a.To && slices.ContainsFunc(ended, isElsewhere) {
			lastOrders[a.To] = max(lastOrders[a.To], a.Order)
		}
	}
	for _, a := range all {
		if order, found := lastOrders[a.To]; found && !a.isImported && a.From == a.To {
			a.Order = max(a.Order, order+1)
		}
	}
}

// NameOf is that of a suggestion's author, as the file had it if it came from one.
func NameOf(s *review.Suggestion) string {
	if s.Extra == "" {
		return s.Author.Name
	}
	return strings.TrimSuffix(s.Author.Name, reading.FromFile)
}

func revisionOf(s *review.Suggestion) *wordfile.Revision {
	return &wordfile.Revision{Author: NameOf(s), UnixMS: s.UnixMS, IsLater: s.IsFromReply()}
}

// OwnAlterations gives the ranges that a suggestion changes, what is written for it, and whether tracked changes can do what it does.
func OwnAlterations(doc *read.Document, s *review.Suggestion) (reach, parts []*Alteration, fits bool) {
	if s.Extra == "" || s.Guards[0].Effect != "" {
		return proposalOf(doc, s).alterations()
	}
	for _, g := range s.Guards {
		a := &Alteration{From: g.From + g.Offset, To: g.From + g.Offset, by: revisionOf(s), isImported: true, rank: s.Rank}
		for _, p := range g.Patches {
			a.From, a.To = a.From+p.At, a.From+p.At+p.Delete
		}
		if g.Tracked != nil {
			a.Tracked, a.twins = *g.Tracked, append(reading.DecodeExtra(s.Extra).Twins, replacedBookmarks(doc.Sheet, *g.Tracked)...)
		} else {
			a.completeOld(doc.Sheet, s)
		}
		parts = append(parts, a)
	}
	return parts, parts, true
}

func overlapping(sorted []*Alteration, a *Alteration) []*Alteration {
	sorted = sorted[sort.Search(len(sorted), func(i int) bool { return sorted[i].To > a.From }):]
	return sorted[:sort.Search(len(sorted), func(i int) bool { return sorted[i].From >= a.To })]
}

func insertAlteration(sorted []*Alteration, a *Alteration) []*Alteration {
	i := sort.Search(len(sorted), func(i int) bool { return cmp.Or(sorted[i].From-a.From, sorted[i].To-a.To) > 0 })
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
	author.Name = NameOf(s)
	return &review.Comment{Remark: review.Remark{ID: s.ID, Author: author, UnixMS: s.UnixMS, Text: words}, Range: s.Span()}
}

// replacedBookmarks are those that a change removes, and brings again elsewhere. A file may have each name only once.
func replacedBookmarks(s *sheet.Sheet, t vocab.Tracked) (replaced []sheet.ID) {
	for _, o := range t.Inserted.Objects {
		if content := s.Content(o.ID); content.Get(vocab.KindKey) == vocab.Bookmark {
			replaced = append(replaced, slices.DeleteFunc(s.Named(content.Get(sheet.NameKey)), func(id sheet.ID) bool { return !slices.Contains(t.Removed, id) })...)
		}
	}
	return replaced
}
