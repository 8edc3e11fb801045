package api

import (
	"context"
	"encoding/json"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/ops/docs"
	"quillmesh.dev/quillmesh/internal/ops/past"
)

func (*fakeNode) IsReused(context.Context, past.OldReplace) (bool, error) { return false, nil }

func (*fakeNode) History(context.Context, past.HistoryQuery) (past.HistoryPage, error) {
	return past.HistoryPage{}, nil
}
func (*fakeNode) ReadPast(context.Context, past.PastRead) (docs.Text, error)  { return docs.Text{}, nil }
func (*fakeNode) Restore(context.Context, past.Restoration) (docs.Ack, error) { return docs.Ack{}, nil }
func (*fakeNode) Revert(context.Context, past.Reversion) (past.Reverted, error) {
	return past.Reverted{}, nil
}

// history follows a list to its end, a page of one at a time, and each page at another site.
func (d reviewed) history(query string) (entries []past.HistoryEntry) {
	for site, after := 0, ""; ; site++ {
		var page struct {
			Next    string
			Entries []past.HistoryEntry
		}
		json.Unmarshal([]byte(d.sites[site%3].want("GET "+d.path+"/history?fresh=true&limit=1"+after+query, "", 200).body), &page)
		entries, after = append(entries, page.Entries...), "&after="+page.Next
		if page.Next == "" {
			return entries
		}
	}
}

func (d reviewed) wantHistory(query string, want ...string) {
	d.sites[0].Helper()
	var got []string
	for _, e := range d.history(query) {
		got = append(got, strings.TrimSpace(fmt.Sprintln(e.ID, e.Author, e.Tokens, e.State, e.Patches, e.DecidedBy)))
	}
	if !slices.Equal(got, want) {
		d.sites[0].Errorf("the history for %q is\n%s\nand not\n%s", query, strings.Join(got, "\n"), strings.Join(want, "\n"))
	}
}

// change makes a plain edit of the newest text.
func (d *reviewed) change(site int, id, old, new string) {
	d.base = d.sites[site].want("GET "+d.path+"?fresh=true", "", 200).version()
	d.base = d.sites[site].want("POST "+d.path+"/replace", d.replacement(id, "merge", old, new), 200).version()
}

func checkHistory(t *testing.T, d reviewed) {
	for _, a := range d.race("POST "+d.path+"/replace", func(int) string { return d.replacement("bot:1", "merge", "shall ", "") }) {
		if a.StatusCode != 200 {
			t.Errorf("a copy of an edit got %s", a.body)
		}
	}
	d.sites[1].want("POST "+d.path+"/replace", d.replacement("eve:1", "suggest", "30 days", "45 days"), 202)
	d.sites[1].want("POST "+d.path+"/replace", d.replacement("eve:2", "suggest", "The Buyer", "The Tenant"), 202)
	d.sites[2].want("POST "+d.path+"/suggestions/eve:1/accept?author=Pat", "", 200)
	d.sites[0].want("POST "+d.path+"/suggestions/eve:2/reject?author=Sam", "", 200)

	first, deletion, accepted := "ann:1 ann 0 applied [{ "+terms+"}]", "bot:1 bot 5 applied [{shall  }]", "eve:1 eve 5 accepted [{30 45}] Pat"
	d.wantHistory("", accepted, deletion, first)
	d.wantHistory("&author=bot", deletion)
	d.wantHistory("&author=nobody")
	d.wantHistory("&author=eve&suggestions=true", "eve:2 eve 5 rejected [{Buyer Tenant}] Sam", accepted)
	d.wantHistory("&from=4&to=13", deletion, first)
	d.wantHistory("&from=14&to=28", accepted, first)
	d.sites[0].want("GET "+d.path+"/history?after=x.y", "", 400)
	d.sites[0].want("GET /v1/docs/none/history", "", 404)

	oldest := d.history("&author=ann")[0]
	d.sites[1].want("GET "+d.path+"/history/text?version="+oldest.Version, "", 200, fmt.Sprintf(`"text":%q`, terms))
	d.sites[2].want("GET "+d.path+"/history/text?time=2000-01-01T00:00:00Z", "", 200, `"text":""`)
	now := d.sites[2].want("GET "+d.path+"/history/text?time="+url.QueryEscape(time.Now().Add(time.Hour).Format(time.RFC3339)), "", 200, "Buyer pay within 45").version()
	for _, a := range d.race("POST "+d.path+"/restore", func(int) string { return fmt.Sprintf(`{"id":"pat:1","base":%q,"version":%q}`, now, oldest.Version) }) {
		if a.StatusCode != 200 {
			t.Errorf("a copy of a restoration got %s", a.body)
		}
	}
	d.wantText(terms)
	d.wantHistory("&author=pat", "pat:1 pat 0 applied [{ shall } {45 30}]")
}

func checkRevert(t *testing.T, d reviewed) {
	d.change(0, "bot:1", "shall ", "")
	d.change(1, "bot:2", "30 days", "two whole years")
	d.change(2, "ann:2", "whole", "calendar")
	d.change(0, "ann:3", "The Buyer", "The Tenant")
	const request = `{"id":"pat:1","author":"bot","since":"2000-01-01T00:00:00Z"}`
	var answers []answer
	d.sites[0].eventually("three answers", func() bool {
		answers = d.race("POST "+d.path+"/revert", func(int) string { return request })
		return !slices.ContainsFunc(answers, func(a answer) bool { return a.StatusCode >= 500 })
	})
	for _, a := range answers {
		if a.StatusCode != 200 || !strings.Contains(a.body, `"suggestions":["pat:1~1","pat:1~2","pat:1~3"]`) {
			t.Errorf("a copy of a revert got %s", a.body)
		}
	}
	d.sites[1].want("POST "+d.path+"/revert", strings.Replace(request, "bot", "ann", 1), 409, "id_reused")
	for n := range 3 {
		d.sites[n].want(fmt.Sprintf("POST %s/suggestions/pat:1~%d/accept", d.path, n+1), "", 200)
	}
	d.sites[2].want("POST "+d.path+"/revert", request, 200, `"duplicate":true`, `"suggestions":[]`)
	d.wantText(strings.NewReplacer("The Buyer", "The Tenant", "30 days", "30 dayscalendar").Replace(terms))
}
