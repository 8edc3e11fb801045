package conformance

import (
	"encoding/json"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/lab"
)

// item has the fields that these tests read from the lists of suggestions, conflicts, comments and history.
type item struct {
	ID, Author, State, Original string
	From, To                    int
	Resolved                    bool
}

// list reads every page of a list of the document, each at the next node.
func list(t *testing.T, c *lab.Cluster, name string) (items []item) {
	t.Helper()
	after := ""
	for i := 0; ; i++ {
		var page struct {
			Suggestions, Conflicts, Comments, Entries []item
			Next                                      string
		}
		request := "GET /v1/docs/d/" + name + "?fresh=true&limit=2&after=" + url.QueryEscape(after)
		must(t, json.Unmarshal([]byte(want(t, c.Nodes[i%len(c.Nodes)], request, "", "200").body), &page))
		items = slices.Concat(items, page.Suggestions, page.Conflicts, page.Comments, page.Entries)
		if after = page.Next; after == "" {
			return items
		}
	}
}

func idsOf(items []item) (ids []string) {
	for _, i := range items {
		ids = append(ids, i.ID)
	}
	return ids
}

// Each step goes to another site than the one before it, without waiting for that site to catch up.
func TestReviewingUnderAwkwardIDsAtAnySite(t *testing.T) {
	c, a, b := start(t, lab.Config{Sizes: [3]int{2, 1, 1}, Delays: &lab.Delays{}})
	ids := []string{"a/b:1", "a b?c#d", "%41%2F", "a+b&c=d", "x/accept", "x/.../.y", `"\~{}|`, strings.Repeat("z", 127)}
	text := strings.Repeat("old ", len(ids))
	base := want(t, a, edits, edit("w:1", create(t, a, "d"), 0, fmt.Sprintf(`{"at":0,"insert":%q}`, text)), "200").Version

	for i, id := range ids {
		suggestion := fmt.Sprintf(`{"id":%q,"base":%q,"mode":"suggest","patches":[{"at":%d,"delete":3,"insert":"new"}]}`, id, base, 4*i)
		want(t, a, edits, suggestion, "202")
		want(t, b, edits, suggestion, "202")
		want(t, a, "POST /v1/docs/d/comments", fmt.Sprintf(`{"id":%q,"base":%q,"from":%d,"to":%d,"text":"Why?"}`, id+"c", base, 4*i, 4*i+3), "200")
		want(t, b, "POST /v1/docs/d/comments/"+url.PathEscape(id+"c")+"/resolve", "", "200")
	}
	if listed := idsOf(list(t, c, "suggestions")); !slices.Equal(listed, ids) {
		t.Errorf("the suggestions are %q", listed)
	}
	for _, id := range ids {
		path := "POST /v1/docs/d/suggestions/" + url.PathEscape(id)
		want(t, b, path+"/accept", "", "200")
		want(t, a, path+"/accept", "", "200")
		want(t, a, path+"/reject", "", "409 already_decided")
	}
	if got := want(t, b, "GET /v1/docs/d?fresh=true", "", "200").Text; got != strings.ReplaceAll(text, "old", "new") {
		t.Errorf("the text is %q", got)
	}
	comments := list(t, c, "comments")
	if len(comments) != len(ids) || slices.ContainsFunc(comments, func(i item) bool { return !i.Resolved || i.From != i.To }) {
		t.Errorf("every comment is resolved and has lost its words, but they are %+v", comments)
	}
	history := idsOf(list(t, c, "history"))
	if slices.Reverse(history); !slices.Equal(history, append([]string{"w:1"}, ids...)) {
		t.Errorf("the history, oldest first, is %q", history)
	}
}

func TestConflictsThatTouchAreOneAndAnUnseenRivalOpensIt(t *testing.T) {
	c, a, b := start(t, lab.Config{Delays: &lab.Delays{}})
	base := want(t, a, edits, edit("w:1", create(t, a, "d"), 0, `{"at":0,"insert":"aaa bbb ccc ddd"}`), "200").Version
	rewrite := func(n *lab.Node, author string, at, length int) {
		want(t, n, edits, edit(author+":1", base, 0, fmt.Sprintf(`{"at":%d,"delete":%d,"insert":%q}`, at, length, author)), "200")
	}
	rewrite(a, "A", 0, 3)
	rewrite(b, "B", 0, 3)
	rewrite(a, "C", 8, 3)
	rewrite(b, "D", 8, 3)
	apart := list(t, c, "conflicts")
	rewrite(b, "E", 3, 5)
	joined := list(t, c, "conflicts")
	if len(apart) != 2 || len(joined) != 1 || joined[0].Original != "aaa bbb ccc" {
		t.Fatalf("the conflicts were %+v, and then %+v", apart, joined)
	}

	seen := want(t, a, "GET /v1/docs/d?fresh=true", "", "200").Version
	settle := "POST /v1/docs/d/conflicts/" + url.PathEscape(apart[1].ID) + "/settle"
	for _, n := range c.Nodes {
		want(t, n, settle, fmt.Sprintf(`{"id":"p:1","base":%q,"text":"agreed"}`, seen), "200")
	}
	want(t, b, settle, fmt.Sprintf(`{"id":"q:1","base":%q,"text":"too late"}`, seen), "409 already_decided")
	text := want(t, b, "GET /v1/docs/d?fresh=true", "", "200").Text
	if left := list(t, c, "conflicts"); text != "agreed ddd" || len(left) != 0 {
		t.Errorf("after settling, the text is %q, with the conflicts %+v", text, left)
	}
	rewrite(b, "F", 4, 3)
	if reopened := list(t, c, "conflicts"); len(reopened) != 1 {
		t.Errorf("after a rival that the settler had not seen, the conflicts are %+v", reopened)
	}
}

// A retry is the way to learn what became of a suggestion.
func TestTheRetryOfARejectedRewriteSaysSo(t *testing.T) {
	_, a, _ := start(t, lab.Config{Delays: &lab.Delays{}})
	base := createWithText(t, a, "Pay within 30 days.")
	want(t, a, edits, edit("ann:1", base, 0, patchJSON(11, 2, "45")), "200")
	rewrite := proposalJSON("bot:1", base, "if_unchanged", patchJSON(11, 2, "60"))
	want(t, a, edits, rewrite, "202")
	want(t, a, "POST /v1/docs/d/suggestions/bot:1/reject", "", "200")
	if state := stateOf(want(t, a, edits, rewrite, "202")); state != "rejected" {
		t.Errorf("it has been rejected and is no longer listed, but its retry says %q", state)
	}
}

// "An edit ID is 1 to 128 printable ASCII characters", and "an ID in a path is percent-encoded".
func TestIDsThatLookLikePathsCanBeNamedAndLongOnesUsed(t *testing.T) {
	_, a, _ := start(t, lab.Config{Delays: &lab.Delays{}})
	base := createWithText(t, a, "aaa bbb ccc")
	for i, id := range []string{"/", ".", ".."} {
		want(t, a, edits, proposalJSON(id, base, "suggest", patchJSON(4*i, 3, "new")), "400 bad_request")
		// An earlier release may have stored such an ID, so a path must still be able to name it.
		want(t, a, "POST /v1/docs/d/suggestions/"+url.PathEscape(id)+"/accept", "", "404 not_found")
		want(t, a, "POST /v1/docs/d/suggestions/%00"+url.PathEscape(id)+"/reject", "", "404 not_found") // as a browser must spell it
	}
	want(t, a, "POST /v1/docs/d/revert", fmt.Sprintf(`{"id":%q,"author":"w","since":"2001-01-01T00:00:00Z"}`, strings.Repeat("r", 128)), "200")
}

// "One whose words are gone has `from` equal to `to`."
func TestACommentWhoseWordsAreGoneHasNoRange(t *testing.T) {
	_, a, b := start(t, lab.Config{Delays: &lab.Delays{}})
	base := createWithText(t, a, "Pay within thirty days of the invoice.")
	base = want(t, a, "POST /v1/docs/d/comments", fmt.Sprintf(`{"id":"ann:1","base":%q,"from":11,"to":22,"text":"Too long."}`, base), "200").Version
	want(t, a, edits, edit("bob:1", base, 0, patchJSON(18, 0, "working ")), "200")
	want(t, b, edits, edit("cat:1", base, 0, patchJSON(11, 11, "")), "200")
	if comment, text := listAt(t, a, "comments").Comments[0], textAt(t, a); comment.From != comment.To {
		t.Errorf("all of %q is gone, and the comment is on %q", comment.Quote, text[comment.From:comment.To])
	}
}

func TestTheSuggestionsOfARevertWithTheLongestIDCanBeDecided(t *testing.T) {
	_, a, _ := start(t, lab.Config{Delays: &lab.Delays{}})
	createWithText(t, a, "Pay within 30 days.")
	id := strings.Repeat("r", 128)
	want(t, a, "POST /v1/docs/d/revert", fmt.Sprintf(`{"id":%q,"author":"w","since":"2001-01-01T00:00:00Z"}`, id), "200")
	want(t, a, "POST /v1/docs/d/suggestions/"+id+"~1/accept", "", "200")
	want(t, a, "POST /v1/docs/d/suggestions/"+id+"r/accept", "", "400 bad_request")
	if text := textAt(t, a); text != "" {
		t.Errorf("the text is %q", text)
	}
}

func TestAReplyFollowsThoseBeforeItWhateverTheClocksSay(t *testing.T) {
	c, a, b := start(t, lab.Config{Prepare: func(n *lab.Node) error {
		if n.Site == lab.Sites[2] {
			n.ClockOffset = -90 * time.Second
		}
		return nil
	}})
	d := plainDoc(t, a, "Pay in 30 days.")
	want(t, a, "POST "+d.path+"/comments", fmt.Sprintf(`{"id":"c","base":%q,"from":7,"to":9,"text":"Or 60?"}`, d.version()), "200")
	(&remoteDoc{t, b, d.path}).get("/comments")
	for i, n := range []*lab.Node{a, b, a, b} {
		want(t, n, "POST "+d.path+"/comments", fmt.Sprintf(`{"id":"r%d","reply_to":"c","text":"So be it."}`, i), "200")
	}
	for _, n := range c.Nodes {
		var page struct {
			Comments []struct{ Replies []struct{ ID string } }
		}
		must(t, json.Unmarshal([]byte((&remoteDoc{t, n, d.path}).get("/comments").body), &page))
		if got := fmt.Sprint(page.Comments); got != "[{[{r0} {r1} {r2} {r3}]}]" {
			t.Errorf("%s lists %s", n, got)
		}
	}
}

func TestARewriteThatLosesAtAnySiteIsInTheHistory(t *testing.T) {
	c := nearCluster(t)
	d := plainDoc(t, c.Nodes[0], "Pay in 30 days.")
	base := d.version()
	d.replace("ann", "30", "45")
	for _, n := range c.Nodes { // One of them decides, and does so as it logs the request.
		there := &remoteDoc{t, n, d.path}
		there.version()
		there.post("bot", "/edits", object{"base": base, "mode": "if_unchanged", "tokens": 11, "patches": []object{{"at": 7, "delete": 2, "insert": "60"}}}, "202")
	}
	const entry = "{outdated 11 [{30 60}]}"
	var page struct {
		Entries []struct {
			State   string
			Tokens  int
			Patches []struct{ Deleted, Inserted string }
		}
	}
	eventually(t, "three outdated suggestions", func() bool { return strings.Count(d.get("/suggestions").body, `"outdated"`) >= 3 })
	must(t, json.Unmarshal([]byte(d.get("/history?suggestions=true&author=bot").body), &page))
	if got := fmt.Sprint(page.Entries); strings.Count(got, entry) != 3 {
		t.Errorf("the history is %s", got)
	}
}

func TestCatchingUpKnowsTheCallersOwnRewrite(t *testing.T) {
	n := nearCluster(t).Nodes[0]
	d := plainDoc(t, n, "Pay in 30 days.")
	rewrite := object{"base": d.version(), "mode": "if_unchanged", "patches": []object{{"at": 7, "delete": 2, "insert": "60"}}}
	d.post("bot", "/edits", rewrite, "200")
	var got struct{ Others, Own []struct{ Insert string } }
	question := object{"since": rewrite["base"], "after": d.version(), "own": []object{rewrite}}
	must(t, json.Unmarshal([]byte(want(t, n, "POST "+d.path+"/catch-up", toJSON(question), "200").body), &got))
	if fmt.Sprint(got) != "{[{}] [{60}]}" {
		t.Errorf("others' words and its own are %v", got)
	}
}
