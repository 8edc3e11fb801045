//go:build long

package conformance

import (
	"net/url"
	"slices"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/check/known"
	"quillmesh.dev/quillmesh/internal/lab"
)

func TestARetryUnderAnotherRealNameIsKnownThoughItsBaseOutlivesItsHistory(t *testing.T) {
	retryRenamedOnceExpired(t, object{"at": 0, "insert": "Do "})
}

func TestBugARenamedRetryIsRefusedIfNeitherTheHistoryNorTheTextHasTheFormerName(t *testing.T) {
	known.Bug(t, "renamed-1", "the retry got 409.*id_reused")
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
	isInHistory := func() bool {
		return strings.Contains(string(want(t, n, "GET "+d.path+"/history?author="+url.QueryEscape("Ann Lee (ann)"), "", "200").body), "ann:1")
	}
	eventually(t, "the edit in the history", isInHistory)
	eventually(t, "the edit gone from the history", func() bool {
		for range 20 { // History expires only behind an image, and many small patches make one due.
			d.post("rogue", "/edits", object{"patches": slices.Repeat([]object{{"at": 0, "insert": "0123456789"}}, 500)}, "200")
		}
		return !isInHistory()
	})
	want(t, n, "GET "+d.path+"?to=0&at="+base, "", "200")
	if retry := ask(t, n, "POST "+d.path+"/edits", editBy("Ann Berg (ann)")); retry.status != 200 {
		t.Errorf("the retry got %d %s", retry.status, retry.body)
	}
	patch["at"] = 1
	want(t, n, "POST "+d.path+"/edits", editBy("Ann Berg (ann)"), "409 id_reused")
}
