package history

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/text"
)

// listFromLog reads every page with no index, and returns the entries oldest first.
func (r *rig) listFromLog(q Query) (entries []*Entry, err error) {
	reader, err := Open(r.docs.Past(r.doc))
	r.must(err)
	defer reader.Close()
	q.Limit, q.MaxBytes, q.Tired = 1+r.rand.IntN(20), 1<<20, func() bool { return r.rand.IntN(3) == 0 }
	for page := (Page{More: true, Next: q.Within}); page.More && err == nil; entries = append(entries, page.Entries...) {
		q.Within = page.Next
		page, err = reader.ListFromLog(q)
	}
	slices.Reverse(entries)
	return entries, err
}

func TestAnAuthorsHistoryNeedsNoIndex(t *testing.T) {
	r := newRig(t, 0)
	r.setLoad(document.Busy)
	r.editMany(20 * r.keeper.config.Tuning.JobEdits)
	if has, _ := r.keeper.Has(r.doc, r.doc.Version()); has || !r.keeper.IsFarFrom("contract", r.doc.Version()) {
		t.Fatal("the index is not far behind")
	}
	got, err := r.listFromLog(Query{Author: "author1", Within: r.doc.Version()})
	r.must(err)
	r.wantEntries(got, slices.DeleteFunc(r.made, func(e *Entry) bool { return e.Author.Name != "author1" }))
}

// The sites' clocks differ, they cut their segments in different places, and they log copies.
func TestTheLogAndTheIndexGiveOneListForEachVersion(t *testing.T) {
	for seed := range uint64(6) {
		_, sites := writeApart(t, seed)
		for i, r := range sites {
			for _, q := range []Query{{Within: r.text.Version()}, {Author: "1", Within: sites[(i+1)%len(sites)].versions[70]}} {
				got, err := r.listFromLog(q)
				r.must(err)
				slices.Reverse(got)
				q.Limit = 1000
				r.wantEntries(got, listAcross(q, r))
			}
		}
	}
}

func TestTheLogGivesAnAcceptedSuggestionItsCostAndItsReviewer(t *testing.T) {
	r := newRig(t, 0)
	r.write("ann", r.text.Version(), text.Patch{Insert: "Pay now."})
	bot := text.Edit{ID: "bot:1", Key: 7, Base: r.text.Version(), Seen: r.text.Version(), Author: text.Author{Name: "bot"}}
	r.apply(document.Edit{Edit: bot, Tokens: 80, UnixMS: r.clock.Wall.UnixMilli()})
	r.editMany(100)
	accepted := document.Edit{Edit: bot, UnixMS: r.clock.Wall.UnixMilli() + 5}
	accepted.ID, accepted.Base, accepted.Seen = review.VerdictID(review.Accepted, bot.ID), r.text.Version(), r.text.Version()
	accepted.Key, accepted.Patches = 8, []text.Patch{{Insert: "Do "}}
	accepted.SetReviewer("eve")
	r.apply(accepted)
	got, err := r.listFromLog(Query{Author: "bot", Within: r.doc.Version()})
	if r.must(err); len(got) != 1 || got[0].ID != bot.ID || got[0].Tokens != 80 || got[0].State != Accepted || got[0].DecidedBy != "eve" {
		t.Errorf("the entries are %+v", got)
	}
}

func TestTheLogListsUpToAnEditWhoseWordsItLacks(t *testing.T) {
	r := newRig(t, 0)
	r.write("ann", r.text.Version(), text.Patch{Insert: strings.Repeat("x", 2*document.MaxQuotedChars)})
	r.write("bob", r.text.Version(), text.Patch{Delete: document.MaxQuotedChars + 1})
	r.write("bob", r.text.Version(), text.Patch{Delete: 1})
	if got, err := r.listFromLog(Query{Author: "bob", Within: r.doc.Version()}); len(got) != 1 || !errors.Is(err, ErrNeedsIndex) {
		t.Errorf("bob has %d entries, and then %v", len(got), err)
	}
	if got, err := r.listFromLog(Query{Author: "ann", Within: r.doc.Version()}); len(got) != 1 || err != nil {
		t.Errorf("ann has %d entries, and then %v", len(got), err)
	}
}
