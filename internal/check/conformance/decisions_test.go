package conformance

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

// rivalRequest changes racedText under the ID bot:1.
type rivalRequest struct{ mode, patch, result string }

const racedText = "Pay 100 within 30 days."

func raisesTheSum(mode string) rivalRequest {
	return rivalRequest{mode, patchJSON(4, 3, "200"), "Pay 200 within 30 days."}
}

func extendsTheTerm(mode string) rivalRequest {
	return rivalRequest{mode, patchJSON(15, 2, "60"), "Pay 100 within 60 days."}
}

// raceAcrossRestart has two sites log a request each, and reboots them before the conflict is resolved. It returns the answers to their retries.
// The third site reboots too, or else is left out by an override. Then nobody can tell which it may have shown, and both are kept.
func raceAcrossRestart(t *testing.T, losesThird bool, rivals ...rivalRequest) (a *lab.Node, answers [2]answer) {
	const roundTrip = 700 * time.Millisecond
	c, a, _ := start(t, lab.Config{})
	base := createWithText(t, a, racedText)
	awaitWholeCluster(t, c)
	want(t, c.Nodes[1], "GET /v1/docs/d?after="+base, "", "200")
	c.Nodes[2].Pause()
	c.Slow(c.Nodes[:1], c.Nodes[1:2], roundTrip/2-40*time.Millisecond)
	var sending sync.WaitGroup
	for i, r := range rivals {
		sending.Go(func() { tryAsk(c.Nodes[i], edits, proposalJSON("bot:1", base, r.mode, r.patch)) })
	}
	time.Sleep(roundTrip / 2)
	must(t, c.Nodes.PowerOff())
	sending.Wait()
	c.Heal()
	if !losesThird {
		must(t, c.Nodes[2].Start())
	}
	must(t, c.Nodes[:2].Start())
	eventually(t, "both sites be ready", func() bool {
		if losesThird {
			tryAsk(a, "POST /v1/admin/override", fmt.Sprintf(`{"site":%q}`, c.Nodes[2].Site))
		}
		return a.Ready(t.Context()) && c.Nodes[1].Ready(t.Context())
	})
	for i, r := range rivals {
		eventually(t, "an answer", func() bool {
			answers[i] = ask(t, c.Nodes[i], edits, proposalJSON("bot:1", base, r.mode, r.patch))
			return answers[i].status != 503 && (stateOf(answers[i]) != "pending" || r.mode == "suggest")
		})
	}
	return a, answers
}

func keepBoth(t *testing.T, rivals ...rivalRequest) (a *lab.Node, answers [2]answer) {
	labtest.Stage(t, "both requests were logged, and kept", func() bool {
		a, answers = raceAcrossRestart(t, true, rivals...)
		return answers[0].status != 409 && answers[1].status != 409
	})
	return a, answers
}

func TestOfTwoProposalsUnderOneIDJustOneOutlivesARebootOfAllSites(t *testing.T) {
	for _, modes := range [][2]string{{"if_unchanged", "if_unchanged"}, {"suggest", "suggest"}, {"if_unchanged", "suggest"}} {
		t.Run(modes[0]+" and "+modes[1], func(t *testing.T) {
			rivals := []rivalRequest{raisesTheSum(modes[0]), extendsTheTerm(modes[1])}
			a, answers := raceAcrossRestart(t, false, rivals...)
			kept := 0
			if answers[0].status == 409 {
				kept = 1
			}
			state := map[string]string{"if_unchanged": "applied", "suggest": "pending"}[modes[kept]]
			if stateOf(answers[kept]) != state || answers[1-kept].outcome() != "409 id_reused" {
				t.Fatalf("the retries got %s and %s", answers[0].body, answers[1].body)
			}
			if modes[kept] == "suggest" {
				want(t, a, "POST /v1/docs/d/suggestions/bot:1/accept", "", "200")
			}
			wantNothingListedIn(t, a, rivals[kept].result)
		})
	}
}

func wantNothingListedIn(t *testing.T, n *lab.Node, wanted string) {
	t.Helper()
	if text, left := textAt(t, n), listAt(t, n, "suggestions").Suggestions; text != wanted || len(left) > 0 {
		t.Errorf("the text is %q, and should be %q. Still listed: %+v", text, wanted, left)
	}
}

// "Only `applied` is a 200, and an acknowledged edit in the sense of promise 1."
func TestOfTwoRewritesUnderOneIDOnlyTheOneThatIsAppliedIsAcknowledged(t *testing.T) {
	rivals := []rivalRequest{extendsTheTerm("if_unchanged"), {"if_unchanged", patchJSON(15, 2, "45"), "Pay 100 within 45 days."}}
	a, answers := keepBoth(t, rivals...)
	text := textAt(t, a)
	if text != rivals[0].result && text != rivals[1].result {
		t.Errorf("the text is %q", text)
	}
	for i, got := range answers {
		if got.status == 200 != (text == rivals[i].result) {
			t.Errorf("the rewrite to %q got %d %s, and the text is %q", rivals[i].result, got.status, got.body, text)
		}
	}
}

// An accept names only the ID, so it could apply the one that the reviewer has not read.
func TestTwoSuggestionsUnderOneIDCanOnlyBeRejected(t *testing.T) {
	a, answers := keepBoth(t, raisesTheSum("suggest"), extendsTheTerm("suggest"))
	if answers[0].status != 202 || answers[1].status != 202 {
		t.Fatalf("the retries got %s and %s", answers[0].body, answers[1].body)
	}
	want(t, a, "POST /v1/docs/d/suggestions/bot:1/accept", "", "409 outdated")
	want(t, a, "POST /v1/docs/d/suggestions/bot:1/reject", "", "200")
	wantNothingListedIn(t, a, racedText)
}

// A rewrite is decided by itself. The suggestion that was kept beside it must not take its verdict, nor stay listed for ever.
func TestASuggestionWhoseIDHasBeenDecidedCanOnlyBeRejected(t *testing.T) {
	rewrite := raisesTheSum("if_unchanged")
	a, answers := keepBoth(t, rewrite, extendsTheTerm("suggest"))
	if answers[0].status != 200 || answers[1].status != 202 {
		t.Fatalf("the retries got %s and %s", answers[0].body, answers[1].body)
	}
	want(t, a, "POST /v1/docs/d/suggestions/bot:1/accept", "", "409 outdated")
	want(t, a, "POST /v1/docs/d/suggestions/bot:1/reject", "", "200")
	wantNothingListedIn(t, a, rewrite.result)
}

// A revert names its suggestions ID~1, ID~2 and so on.
func TestARewriteDoesNotTakeTheVerdictOfARevertsSuggestion(t *testing.T) {
	_, a, _ := start(t, lab.Config{Delays: &lab.Delays{}})
	base := createWithText(t, a, "Pay 100 within 30 days.")
	want(t, a, edits, edit("bot:1", base, 0, patchJSON(15, 2, "90")), "200")
	want(t, a, "POST /v1/docs/d/revert", `{"id":"ann:1","author":"bot","since":"2001-01-01T00:00:00Z"}`, "200")
	want(t, a, "POST /v1/docs/d/suggestions/ann:1~1/accept", "", "200")

	base = want(t, a, "GET /v1/docs/d?fresh=true", "", "200").Version
	base = want(t, a, edits, edit("cat:1", base, 0, patchJSON(4, 3, "150")), "200").Version
	want(t, a, edits, edit("cat:2", base, 0, patchJSON(4, 3, "175")), "200")
	got := ask(t, a, edits, proposalJSON("ann:1~1", base, "if_unchanged", patchJSON(4, 3, "200")))
	if text := textAt(t, a); got.status == 200 && !strings.Contains(text, "200") {
		t.Errorf("the rewrite to 200 got %d %s, but the text is %q", got.status, got.body, text)
	}
}

func TestTheIDsOfAnImportsSuggestionsAndCommentsAreTaken(t *testing.T) {
	d := importedDoc(t, nearCluster(t).Nodes[0], wordFileOf(wordParagraph(wordRun("Pay "), wordInsertion(1, "now")), ""))
	want(t, d.node, "POST "+d.path+"/edits", proposalJSON("word-change:1", d.version(), "suggest", patchJSON(0, 3, "Owe")), "409 id_reused")
	want(t, d.node, "POST "+d.path+"/comments", toJSON(object{"id": "word-comment:1", "base": d.version(), "from": 0, "to": 3, "text": "Why?"}), "409 id_reused")
}

// A revert and its retry reach two sites at once. Those sites applied two rival deletions in different orders.
func TestARevertSentToTwoSitesMakesOneSetOfSuggestions(t *testing.T) {
	c, a, _ := start(t, lab.Config{})
	b := c.Nodes[1]
	for range 5 {
		d := plainDoc(t, a, "one two three four five six")
		there := &remoteDoc{t, b, d.path}
		base := there.version()
		var both sync.WaitGroup
		both.Go(func() {
			d.post("rogue", "/edits", object{"base": base, "patches": []object{{"at": 4, "delete": 4}, {"at": 19, "delete": 4, "insert": "FIVE"}}}, "200")
		})
		both.Go(func() {
			there.post("bob", "/edits", object{"base": base, "patches": []object{{"at": 4, "delete": 4}}}, "200")
		})
		both.Wait()
		d.text()
		there.text()
		request := toJSON(object{"id": "ann:0", "author": "rogue", "since": "2020-01-01T00:00:00Z"})
		for _, n := range []*lab.Node{a, b} {
			both.Go(func() { want(t, n, "POST "+d.path+"/revert", request, "200") })
		}
		both.Wait()
		listed := d.get("/suggestions").body
		for _, s := range d.list("suggestions") {
			if s.State == "pending" {
				d.decide(s.ID, "accept")
			}
		}
		for _, s := range d.list("suggestions") {
			d.decide(s.ID, "reject")
		}
		if left := d.list("suggestions"); len(left) > 0 || strings.Count(listed, `"ann:0~1"`) > 1 {
			t.Fatalf("the revert proposed %s\nEach was then accepted or rejected. The text is %q, and %+v are still listed: accepting gives %s, and rejecting %s",
				listed, d.text(), left, d.decide("ann:0~1", "accept").outcome(), d.decide("ann:0~1", "reject").outcome())
		}
	}
}

// A person's edit has been acknowledged before the agent's request is even sent. The links are of 120, 120 and 40 ms.
func TestIfUnchangedSeesEveryAcknowledgedChange(t *testing.T) {
	delays := lab.Triangle(120*time.Millisecond, 120*time.Millisecond, 40*time.Millisecond)
	c, _, _ := start(t, lab.Config{Delays: &delays})
	wrong, tries, example := 0, 0, ""
	for _, person := range c.Nodes {
		for _, agent := range c.Except(lab.Group{person}) {
			for range 3 {
				d := plainDoc(t, person, "within 30 days")
				there := &remoteDoc{t, agent, d.path}
				base := there.version()
				d.post("ann", "/edits", object{"base": base, "patches": []object{{"at": 7, "delete": 2, "insert": "45"}}}, "200")
				a := ask(t, agent, "POST "+d.path+"/replace", toJSON(object{"id": "agent:1", "base": base, "mode": "if_unchanged", "old": "30 days", "new": "60 days"}))
				if tries++; a.status == 200 {
					wrong, example = wrong+1, d.text()
				}
			}
		}
	}
	if wrong > 0 {
		t.Errorf("%d of %d were applied although their words had changed, which gives %q", wrong, tries, example)
	}
}

// docs/review.md: a replace in the last two modes "changes only those [words] that differ".
func TestALongReplaceChangesOnlyTheWordsThatDiffer(t *testing.T) {
	_, a, _ := start(t, lab.Config{Delays: &lab.Delays{}})
	words := strings.Repeat(differentWords(1000), 230)
	old, middle := "First "+words+"last", len(words)/2+6
	base := createWithText(t, a, old)
	base = want(t, a, "POST /v1/docs/d/comments", fmt.Sprintf(`{"id":"ann:1","base":%q,"from":%d,"to":%d,"text":"Why?"}`, base, middle, middle+7), "200").Version
	want(t, a, "POST /v1/docs/d/replace", fmt.Sprintf(`{"id":"bot:1","base":%q,"mode":"if_unchanged","old":%q,"new":%q}`, base, old, "FIRST "+words+"LAST"), "200")
	byAgent := 0
	for _, p := range listAt(t, a, "passages").Passages {
		if p.Author == "bot" {
			byAgent += p.To - p.From
		}
	}
	if byAgent > 100 {
		t.Errorf("the agent changed two words, and is now the author of %d characters", byAgent)
	}
	if comment := listAt(t, a, "comments").Comments[0]; comment.From != middle || comment.To != middle+7 {
		t.Errorf("a comment on a word that did not change was at %d-%d, and is now at %d-%d", middle, middle+7, comment.From, comment.To)
	}
}

// A site that has a suggestion, but not its acceptance, must not take back the 200 that a retry has had elsewhere.
func TestRetryOfAnAcceptedSuggestionIsNeverPending(t *testing.T) {
	t.Parallel()
	c, v, _, n := startFallible(t, lab.Config{})
	suggestion := proposalJSON("bot:1", createWithText(t, v, "Pay within 30 days."), "suggest", patchJSON(11, 2, "60"))
	want(t, n, edits, suggestion, "202")
	want(t, n, edits, suggestion, "202")
	c.Isolate(lab.Group{n}, lab.Reset)
	want(t, v, "POST /v1/docs/d/suggestions/bot:1/accept", "", "200")
	want(t, v, edits, suggestion, "200")
	if got := ask(t, n, edits, suggestion); got.status != 503 {
		t.Errorf("the site that missed the acceptance answers %d %s", got.status, got.body)
	}
	c.Heal()
	want(t, n, edits, suggestion, "200")
}

// Outdated is not final either: a person may have rejected it since.
func TestRetryOfARejectedRewriteIsNeverOutdated(t *testing.T) {
	t.Parallel()
	c, v, _, n := startFallible(t, lab.Config{})
	base := createWithText(t, v, "Pay within 30 days.")
	want(t, v, edits, edit("cat:1", base, 0, patchJSON(11, 2, "45")), "200")
	rewrite := proposalJSON("bot:1", base, "if_unchanged", patchJSON(11, 2, "60"))
	eventually(t, "the verdict", func() bool { return stateOf(ask(t, n, edits, rewrite)) == "outdated" })
	c.Isolate(lab.Group{n}, lab.Reset)
	want(t, v, "POST /v1/docs/d/suggestions/bot:1/reject", "", "200")
	if got := ask(t, n, edits, rewrite); got.status != 503 {
		t.Errorf("the site that missed the rejection answers %d %s", got.status, got.body)
	}
	c.Heal()
	if got := want(t, n, edits, rewrite, "202"); stateOf(got) != "rejected" {
		t.Errorf("after the heal it answers %s", got.body)
	}
}

// A site that is coming back, and has yet to hear of a suggestion at all, takes its retry for a first attempt.
func TestRetryAtASiteThatMissedAnAcceptedSuggestionIsNeverPending(t *testing.T) {
	t.Parallel()
	c, v, _, n := startFallible(t, lab.Config{Delays: &lab.Standard})
	base := createWithText(t, v, "Pay within 30 days.")
	for round := range 4 {
		id := fmt.Sprint("bot:", round)
		suggestion := proposalJSON(id, base, "suggest", patchJSON(4*round+1, 1, "60"))
		awaitWholeCluster(t, c)
		c.Isolate(lab.Group{n}, lab.Reset)
		want(t, v, edits, suggestion, "202")
		want(t, v, "POST /v1/docs/d/suggestions/"+id+"/accept", "", "200")
		c.Heal()
		var sending sync.WaitGroup
		for range 50 {
			sending.Go(func() {
				if got := ask(t, n, edits, suggestion); got.status == 202 {
					t.Errorf("the site that missed the acceptance answers %s", got.body)
				}
			})
			time.Sleep(10 * time.Millisecond)
		}
		if sending.Wait(); t.Failed() {
			return
		}
	}
}
