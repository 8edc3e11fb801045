package api

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/url"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/formats/redline"
	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/ops/docs"
	"quillmesh.dev/quillmesh/internal/ops/reviews"
)

// The fake node only lets the routes be called. What they do is tested on real sites.

func (n *fakeNode) Propose(_ context.Context, p reviews.Proposal) (reviews.Proposed, error) {
	if p.Mode == review.Settle {
		return reviews.Proposed{State: reviews.Applied}, nil
	}
	if p.Mode == review.IfUnchanged {
		return reviews.Proposed{State: reviews.Outdated, Current: &reviews.Wording{Text: strings.Repeat("a", 64<<10)}}, nil
	}
	return reviews.Proposed{State: reviews.Pending}, nil
}
func (n *fakeNode) Decide(context.Context, reviews.Decision) (reviews.Decided, error) {
	return reviews.Decided{}, nil
}
func (n *fakeNode) Suggestions(context.Context, reviews.ReviewListing) (reviews.Suggestions, error) {
	return reviews.Suggestions{}, nil
}
func (n *fakeNode) Comment(context.Context, reviews.Comment) (docs.Ack, error) {
	return docs.Ack{}, nil
}
func (n *fakeNode) Amend(ctx context.Context, _ reviews.Amendment) (docs.Ack, error) {
	return n.Resolve(ctx, reviews.Resolution{})
}
func (n *fakeNode) Resolve(context.Context, reviews.Resolution) (docs.Ack, error) {
	return docs.Ack{}, nil
}
func (n *fakeNode) Conflicts(context.Context, reviews.ReviewListing) (reviews.Conflicts, error) {
	return reviews.Conflicts{}, nil
}

func (n *fakeNode) Comments(context.Context, reviews.ReviewListing) (reviews.Comments, error) {
	return reviews.Comments{}, nil
}

func TestTrimmingKeepsTheMeaningAndAlwaysChangesTheQuotedWords(t *testing.T) {
	words := []string{"the", " ", " ", "Buyer", "shall", "påy", "30", ".", "\n"}
	random := rand.New(rand.NewPCG(1, 2))
	phrase := func(least int) (s string) {
		for range least + random.IntN(5) {
			s += words[random.IntN(len(words))]
		}
		return s
	}
	for range 5000 {
		old := phrase(1)
		new := [...]string{phrase(0), old, old + phrase(1), phrase(1) + old, phrase(1) + old + phrase(1)}[random.IntN(5)]
		patches, text, inside := trimmed(old, new, redline.CompareInSteps(old, new, trimSteps)), []rune(old), false
		for _, p := range slices.Backward(patches) {
			inside = inside || p.Delete > 0 || 0 < p.At && p.At < utf8.RuneCountInString(old)
			text = slices.Replace(text, p.At, p.At+p.Delete, []rune(p.Insert)...)
		}
		if string(text) != new || !inside {
			t.Fatalf("from %q to %q by %+v gives %q", old, new, patches, string(text))
		}
	}
}

func TestACredentialThatMayOnlySuggest(t *testing.T) {
	r := newSecureRig(t)
	junior, _ := r.issue(r.authority, auth.Grant{Name: "jo", Role: auth.Editor, Docs: []string{"*"}, SuggestOnly: true}, 1e12)
	const bold = `{"id":"jo:2","base":"v1","mode":%q,"operations":[{"op":"format","to":1,"set":{"bold":true}}]}`
	for mode, status := range map[string]int{"": 403, "merge": 403, "if_unchanged": 403, "suggest": 202, "other": 400} {
		r.wantAs(junior, edits, fmt.Sprintf(`{"id":"jo:1","base":"v1","mode":%q,"patches":[{"at":0,"insert":"x"}]}`, mode), status)
		if status != 202 {
			r.wantAs(junior, "POST /v1/docs/contract/structure", fmt.Sprintf(bold, mode), status)
		}
	}
	r.wantAs(junior, "POST /v1/docs/contract/structure", fmt.Sprintf(bold, "suggest"), 200) // The fake node applies everything.
	r.wantAs(junior, "POST /v1/docs/contract/suggestions/jo:1/accept", "", 403)
	r.wantAs(junior, "PUT /v1/docs/contract/shares/friend", `{"name":"al","role":"editor"}`, 403)
}

func TestAnAnswerThatQuotesADocumentIsAnOpening(t *testing.T) {
	outdated := `{"doc":"contract","id":"ann:1","base":"v1","mode":"if_unchanged","patches":[{"at":0,"delete":1}]}`
	for request, body := range map[string]string{
		"POST /v1/docs/contract/replace": `{"id":"ann:1","base":"v1","old":"may","new":""}`,
		edits:                            outdated,
		"POST /v1/edits":                 `{"edits":[` + strings.Repeat(outdated+",", 99) + outdated + "]}",
	} {
		r := newSecureRig(t)
		if a := r.do(request, body, r.as("ann", auth.Editor, "contract")); len(a.body) > 2<<20 {
			t.Errorf("%s is answered with %d bytes", request, len(a.body))
		}
		lines, _ := r.node.audit.Lines("", 0)
		if last := lines[len(lines)-1]; last.Action != "open" || last.Doc != "contract" {
			t.Errorf("%s leaves %+v in the audit log", request, last.Record)
		}
	}
}

func TestRepliesCountTowardsAPageOfComments(t *testing.T) {
	var pins []text.Pin
	for i := range 3 {
		comment := review.Comment{Remark: review.Remark{ID: fmt.Sprint(i)}, Replies: []review.Remark{{Text: strings.Repeat("a", 600)}}}
		pins = append(pins, comment.Pins()...)
	}
	doc, page := text.New(), review.Page{Within: review.Everywhere, Limit: 10, MaxBytes: 1000}
	doc.Apply(&text.Edit{Patches: []text.Patch{{Insert: "a"}}, Pins: pins})
	if listed := review.TextOf(doc, doc.Version()).Comments(&page); len(listed) != 2 || !page.More {
		t.Errorf("a page of 1,000 bytes has %d threads of 600", len(listed))
	}
}

const terms = "The Buyer shall pay within 30 days. The Seller is not liable. Notice is given in writing."

// reviewed is a document of its own on some real sites.
type reviewed struct {
	sites
	path, base string
}

func (s sites) newReviewed(t *testing.T, name string) reviewed {
	d := reviewed{path: "/v1/docs/" + name}
	for _, r := range s {
		d.sites = append(d.sites, &rig{T: t, url: r.url})
	}
	empty := d.sites[0].want("PUT "+d.path, "", 201).version()
	d.base = d.sites[0].want("POST "+d.path+"/edits", fmt.Sprintf(`{"id":"ann:1","base":%q,"patches":[{"at":0,"insert":%q}]}`, empty, terms), 200).version()
	return d
}

func (d reviewed) replacement(id, mode, old, new string) string {
	return fmt.Sprintf(`{"id":%q,"base":%q,"mode":%q,"old":%q,"new":%q,"tokens":5,"reason":"policy"}`, id, d.base, mode, old, new)
}

func (d reviewed) wantText(text string) {
	for _, r := range d.sites {
		r.Helper()
		r.want("GET "+d.path+"?fresh=true", "", 200, fmt.Sprintf(`"text":%q`, text))
	}
}

func TestReviewAcrossRealSites(t *testing.T) {
	t.Parallel()
	s := startSites(t)
	for name, check := range map[string]func(*testing.T, reviewed){
		"rivals": checkRivals, "decisions": checkDecisions, "outdated": checkOutdated, "comments": checkComments, "pages": checkPages, "large": checkLargeSuggestion,
		"settling": checkSettling, "amendments": checkAmendments, "editions": checkEditions,
		"turns": checkTurns, "racing-replies": checkRacingReplies, "own-import": checkOwnImportIsInternal, "in-doubt": checkCommentsInDoubt,
		"conflicts": checkConflicts, "history": checkHistory, "revert": checkRevert, "withdrawn": checkWithdrawn,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			check(t, s.newReviewed(t, name))
		})
	}
}

func checkRivals(t *testing.T, d reviewed) {
	wordings := []string{"The Buyer shall pay within 45 days.", "The Buyer must pay within 30 days.", "The Buyer shall pay within 30 days. Promptly."}
	rewrite := func(site int) string {
		return d.replacement(fmt.Sprintf("bot%d:1", site), "if_unchanged", "The Buyer shall pay within 30 days.", wordings[site])
	}
	var answers []answer
	d.sites[0].eventually("three decisions", func() bool {
		answers = d.race("POST "+d.path+"/replace", rewrite)
		return !slices.ContainsFunc(answers, func(a answer) bool { return strings.Contains(a.body, `"pending"`) })
	})
	winner := slices.IndexFunc(answers, func(a answer) bool { return a.StatusCode == 200 })
	for site, a := range answers {
		wording := fmt.Sprintf(`"text":%q}`, wordings[winner])
		if site != winner && (a.StatusCode != 202 || !strings.Contains(a.body, `"state":"outdated"`) || !strings.Contains(a.body, wording)) {
			t.Errorf("site %d won, and site %d got %d %s", winner, site, a.StatusCode, a.body)
		}
	}
	d.wantText(strings.Replace(terms, "The Buyer shall pay within 30 days.", wordings[winner], 1))
	d.sites[(winner+1)%3].want("POST "+d.path+"/replace", rewrite(winner), 200, `"duplicate":true`, `"state":"applied"`)

	loser := fmt.Sprintf("bot%d:1", (winner+1)%3)
	d.sites[2].want("GET "+d.path+"/suggestions?fresh=true", "", 200, `"id":"`+loser+`"`, `"state":"outdated"`)
	d.sites[2].want("POST "+d.path+"/suggestions/"+loser+"/accept", "", 409, `"code":"outdated"`)
	d.sites[0].want("POST "+d.path+"/suggestions/"+loser+"/reject", "", 200, `"state":"rejected"`)
	d.sites[2].want("POST "+d.path+"/suggestions/"+loser+"/accept", "", 409, `"code":"already_decided"`)
}

func checkDecisions(t *testing.T, d reviewed) {
	const id = "bot/odd id?:1"
	path := d.path + "/suggestions/" + url.PathEscape(id)
	for _, a := range d.race("POST "+d.path+"/replace", func(int) string { return d.replacement(id, "suggest", "within 30 days", "within 45 days") }) {
		if a.StatusCode != 202 || !strings.Contains(a.body, `"state":"pending"`) {
			t.Errorf("a copy of a suggestion got %s", a.body)
		}
	}
	d.wantText(terms)
	d.sites[1].want("POST "+d.path+"/edits", fmt.Sprintf(`{"id":"ann:2","base":%q,"patches":[{"at":0,"insert":"1. "}]}`, d.base), 200)
	d.sites[2].want("GET "+d.path+"/suggestions?fresh=true", "", 200, `"reason":"policy","patches":[{"at":30,"old":"30","new":"45"}]}]`)
	d.sites[0].want("POST "+d.path+"/replace", d.replacement(id, "suggest", "within 30 days", "within 60 days"), 409, "id_reused")

	for _, a := range d.race("POST "+path+"/accept", func(int) string { return "" }) {
		if a.StatusCode != 200 || !strings.Contains(a.body, `"state":"accepted"`) {
			t.Errorf("an acceptance got %s", a.body)
		}
	}
	d.wantText("1. " + strings.Replace(terms, "30", "45", 1))
	d.sites[1].want("POST "+path+"/reject", "", 409, "already_decided")
	d.sites[1].want("GET "+d.path+"/suggestions", "", 200, `"suggestions":[]`)
	d.sites[1].want("POST "+d.path+"/suggestions/nobody:1/accept", "", 404)
}

func checkOutdated(t *testing.T, d reviewed) {
	r, at := d.sites[0], strings.Index(terms, "not")
	edit := func(id, mode, patch string) string {
		return fmt.Sprintf(`{"id":%q,"base":%q,"mode":%q,"patches":[%s]}`, id, d.base, mode, patch)
	}
	insert := func(words string) string { return fmt.Sprintf(`{"at":%d,"insert":%q}`, at, words) }
	r.want("POST "+d.path+"/edits", edit("a:1", "suggest", insert("hardly ")), 202, `"pending"`)
	r.want("POST "+d.path+"/edits", edit("b:1", "merge", insert("never ")), 200, `"applied"`)
	r.want("POST "+d.path+"/edits", edit("c:1", "if_unchanged", insert("ever ")), 202, `"outdated"`, `"text":" never n"`)
	r.want("POST "+d.path+"/edits", edit("d:1", "suggest", insert("at all ")), 202, `"outdated"`)
	r.want("POST "+d.path+"/suggestions/a:1/accept", "", 409, `"code":"outdated"`)
	r.want("POST "+d.path+"/edits", edit("e:1", "suggest", `{"at":999,"insert":"x"}`), 422)

	batch := `{"edits":[{"doc":"outdated",` + edit("f:1", "if_unchanged", `{"at":0,"insert":"1. "},{"at":4,"delete":5,"insert":"Purchaser"}`)[1:] +
		`,{"doc":"outdated",` + edit("g:1", "suggest", `{"at":10,"delete":5}`)[1:] + `]}`
	r.want("POST /v1/edits", batch, 200, `{"status":200,"id":"f:1"`, `{"status":202,"id":"g:1"`)
	d.wantText("1. " + strings.NewReplacer("Buyer", "Purchaser", "not ", "never not ").Replace(terms))
}

func checkSettling(t *testing.T, d reviewed) {
	r := d.sites[0]
	var list struct {
		Version   string
		Conflicts []struct{ ID string }
	}
	relist := func(fragments ...string) {
		t.Helper()
		json.Unmarshal([]byte(r.want("GET "+d.path+"/conflicts?fresh=true", "", 200, fragments...).body), &list)
	}
	settle := func(id, text string) (request, body string) {
		return "POST " + d.path + "/conflicts/" + list.Conflicts[0].ID + "/settle", fmt.Sprintf(`{"id":%q,"base":%q,"text":%q}`, id, list.Version, text)
	}
	r.want("POST "+d.path+"/replace", d.replacement("a:1", "if_unchanged", "30", "45"), 200)
	r.want("POST "+d.path+"/replace", d.replacement("b:1", "merge", "30", "60"), 200)
	relist(`"original":"30"`, `"id":"a:1"`, `"id":"b:1"`)

	request, _ := settle("", "")
	answers := d.race(request, func(site int) string {
		_, body := settle(fmt.Sprintf("p%d:1", site), fmt.Sprint(70+site))
		return body
	})
	winner := slices.IndexFunc(answers, func(a answer) bool { return a.StatusCode == 200 })
	for site, a := range answers {
		if site != winner && a.code != "already_decided" {
			t.Errorf("site %d won, and site %d got %s", winner, site, a.body)
		}
	}
	d.wantText(strings.Replace(terms, "30", fmt.Sprint(70+winner), 1))
	request, body := settle(fmt.Sprintf("p%d:1", winner), fmt.Sprint(70+winner))
	d.sites[2].want(request, body, 200, `"duplicate":true`)
	relist(`"conflicts":[]`)

	// A rival that the settler had not seen opens it again. Then all its words are deleted, and it is settled where none is left.
	r.want("POST "+d.path+"/replace", d.replacement("c:1", "merge", "30", "90"), 200)
	relist(`"id":"c:1"`)
	r.want("POST "+d.path+"/edits", fmt.Sprintf(`{"id":"d:1","base":%q,"patches":[{"at":27,"delete":4}]}`, list.Version), 200)
	relist(`"from":27,"to":27`)
	request, body = settle("e:1", "14")
	r.want(request, body, 200)
	relist(`"conflicts":[]`)
	d.wantText(strings.Replace(terms, "30", "14", 1))
}

func checkComments(t *testing.T, d reviewed) {
	comments := d.path + "/comments"
	comment := fmt.Sprintf(`{"id":"ann:2","base":%q,"from":27,"to":34,"text":"Too short?"}`, d.base)
	reply := `{"id":"bob:1","reply_to":"ann:2","text":"Agreed."}`
	for _, body := range []string{comment, reply} {
		for _, a := range d.race("POST "+comments, func(int) string { return body }) {
			if a.StatusCode != 200 {
				t.Errorf("%s got %s", body, a.body)
			}
		}
	}
	d.race("POST "+comments+"/ann:2/resolve", func(int) string { return "" })
	d.sites[0].want("POST "+comments, `{"id":"bob:2","reply_to":"nobody:1","text":"?"}`, 404)
	list := d.sites[1].want("GET "+comments+"?fresh=true", "", 200, `"text":"Too short?","external":false,"from_file":false,"revision":0,"from":27,"to":34,"quote":"30 days","resolved":true`)
	if strings.Count(list.body, `"author":"ann"`) != 1 || strings.Count(list.body, `"author":"bob"`) != 1 {
		t.Errorf("copies are listed: %s", list.body)
	}
	d.sites[2].want("POST "+d.path+"/edits", fmt.Sprintf(`{"id":"ann:3","base":%q,"patches":[{"at":19,"delete":15}]}`, d.base), 200)
	d.sites[0].want("GET "+comments+"?fresh=true", "", 200, `"from":19,"to":19,"quote":"30 days"`)
	for i, step := range [][2]string{
		{"reopen?key=a", `"resolved":false`},
		{"resolve?key=b&author=cy", `"resolved":true,"resolved_by":"cy"`},
		{"reopen?key=a", `"resolved":true,"resolved_by":"cy"`}, // a late retry
		{"reopen", `"resolved":false`},
		{"resolve?key=b&author=cy", `"resolved":false`},
	} {
		d.sites[i%3].want("POST "+comments+"/ann:2/"+step[0], "", 200)
		d.sites[0].want("GET "+comments+"?fresh=true", "", 200, step[1])
	}
}

func checkPages(t *testing.T, d reviewed) {
	r := d.sites[0]
	var batch, want, got []string
	for i := range 7 {
		want = append(want, fmt.Sprint("bot:", i))
		batch = append(batch, fmt.Sprintf(`{"doc":"pages","id":%q,"base":%q,"mode":"suggest","patches":[{"at":%d,"delete":2}]}`, want[i], d.base, 5*i))
	}
	r.want("POST /v1/edits", `{"edits":[`+strings.Join(batch, ",")+`]}`, 200)
	for query := "?limit=3"; query != ""; {
		var page struct {
			Next        string
			Suggestions []struct{ ID string }
		}
		json.Unmarshal([]byte(r.want("GET "+d.path+"/suggestions"+query, "", 200).body), &page)
		for _, s := range page.Suggestions {
			got = append(got, s.ID)
		}
		r.want("POST "+d.path+"/suggestions/"+got[len(got)-1]+"/reject", "", 200) // This must not shift the later pages.
		query = ""
		if page.Next != "" {
			query = "?limit=3&after=" + page.Next
		}
	}
	r.want("GET "+d.path+"/suggestions?limit=5000", "", 200)
	if !slices.Equal(got, want) {
		t.Errorf("the pages list %v", got)
	}
}

func checkLargeSuggestion(t *testing.T, d reviewed) {
	schedule := strings.Repeat("A long schedule. ", 30_000)
	d.sites[2].want("POST "+d.path+"/edits", fmt.Sprintf(`{"id":"bot:1","base":%q,"mode":"suggest","patches":[{"at":0,"insert":%q}]}`, d.base, schedule), 202)
	d.sites[1].eventually("an acceptance", func() bool { return d.sites[1].do("POST "+d.path+"/suggestions/bot:1/accept", "").StatusCode == 200 })
	d.wantText(schedule + terms)
}
