//go:build long

package conformance

import (
	"fmt"
	"net/url"
	"slices"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/lab"
)

func TestARetryUnderAnotherRealNameIsKnownThoughItsBaseOutlivesItsHistory(t *testing.T) {
	retryRenamedOnceExpired(t, object{"at": 0, "insert": "Do "})
}

func TestARenamedRetryIsKnownThoughItOnlyDeletedAndHasLeftTheHistory(t *testing.T) {
	retryRenamedOnceExpired(t, object{"at": 0, "delete": 1})
}

func retryRenamedOnceExpired(t *testing.T, patch object) {
	_, n, _ := start(t, lab.Config{Delays: &lab.Delays{}, Flags: []string{"--history", "1s"}})
	d := plainDoc(t, n, "pay.")
	base := d.version()
	editBy := func(author string) string {
		return toJSON(object{"id": "ann:1", "author": author, "base": base, "patches": []object{patch}})
	}
	want(t, n, "POST "+d.path+"/edits", editBy("Ann Lee (ann)"), "200")
	d.editUntilExpired("Ann Lee (ann)", "ann:1")
	want(t, n, "GET "+d.path+"?to=0&at="+base, "", "200")
	if retry := ask(t, n, "POST "+d.path+"/edits", editBy("Ann Berg (ann)")); retry.status != 200 {
		t.Errorf("the retry got %d %s", retry.status, retry.body)
	}
	patch["at"] = 1
	want(t, n, "POST "+d.path+"/edits", editBy("Ann Berg (ann)"), "409 id_reused")
}

// editUntilExpired goes on editing until an edit has left the history.
func (d *remoteDoc) editUntilExpired(author, id string) {
	t, n := d.t, d.node
	isInHistory := func() bool {
		return strings.Contains(string(want(t, n, "GET "+d.path+"/history?author="+url.QueryEscape(author), "", "200").body), id)
	}
	eventually(t, "the edit in the history", isInHistory)
	eventually(t, "the edit gone from the history", func() bool {
		for range 20 { // History expires only behind an image, and many small patches make one due.
			d.post("rogue", "/edits", object{"patches": slices.Repeat([]object{{"at": 0, "insert": "0123456789"}}, 500)}, "200")
		}
		return !isInHistory()
	})
}

func TestRenamedRetriesOfReviewsAreKnownOrNeverSentToANewID(t *testing.T) {
	_, n, _ := start(t, lab.Config{Delays: &lab.Delays{}, Flags: []string{"--history", "1s"}})
	d := plainDoc(t, n, "Pay in 30 days.")
	base := d.version()
	send := func(route, id, author string, terms object) answer {
		terms["id"], terms["author"], terms["base"] = id, author, base
		return ask(t, n, "POST "+d.path+route, toJSON(terms))
	}
	writes := []struct {
		route string
		terms object
	}{
		{"/edits", object{"mode": "suggest", "patches": []object{{"at": 7, "delete": 2, "insert": "60"}}}},
		{"/comments", object{"from": 0, "to": 3, "text": "Whom?"}},
		{"/edits", object{"patches": []object{{"at": 14, "delete": 1}}}},
	}
	for _, author := range []string{"Ann Lee (ann)", "Ann Berg (ann)"} {
		for i, w := range writes {
			if a := send(w.route, fmt.Sprint("ann:", i), author, w.terms); a.status/100 != 2 {
				t.Errorf("%s gets %d %s for %v", author, a.status, a.body, w.terms)
			}
		}
		if author == "Ann Lee (ann)" {
			d.editUntilExpired(author, "ann:2")
		}
	}
	want(t, n, "DELETE "+d.path, "", "204")
	a := send("/edits", "ann:2", "Ann Berg (ann)", writes[2].terms)
	if a.status != 409 || !strings.Contains(string(a.body), "may be this one") || strings.Contains(string(a.body), "new ID") {
		t.Errorf("after the erasure, the retry gets %d %s", a.status, a.body)
	}
}

// Release 0.1 matched a quotation exactly, logged the same as an edit with that patch, and kept no history.
func TestAReplaceThatHasBecomeAmbiguousIsKnownThoughItIsNotInTheHistory(t *testing.T) {
	_, n, _ := start(t, lab.Config{Delays: &lab.Delays{}, Flags: []string{"--history", "1s"}})
	d := plainDoc(t, n, "Buyer’s price. Buyer's term.\r\nEnd\rEnd")
	base := d.version()
	send := func(route, id, terms, outcome string) {
		t.Helper()
		want(t, n, "POST "+d.path+route, fmt.Sprintf(`{"id":%q,"base":%q,"tokens":100,%s}`, id, base, terms), outcome)
	}
	send("/edits", "bot:1", `"patches":[{"at":15,"delete":7,"insert":"Our"}]`, "200")
	send("/edits", "bot:2", `"patches":[{"at":29,"delete":4,"insert":"Our"}]`, "200")
	d.editUntilExpired("bot", "bot:2")
	for id, old := range map[string]string{"bot:1": `"Buyer's"`, "bot:2": `"\nEnd"`} {
		send("/replace", id, `"new":"Our","old":`+old, "200")
		send("/replace", id, `"new":"The","old":`+old, "409 id_reused")
	}
	send("/replace", "bot:1", `"new":"Our","old":"Buyer’s"`, "409 id_reused")
}
