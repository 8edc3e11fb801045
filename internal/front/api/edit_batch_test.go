package api

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/ops/reviews"
)

// batch returns each result as an object.
func (r *rig) batch(header string, edits ...string) []map[string]any {
	r.Helper()
	a := r.do("POST /v1/edits", `{"edits": [ `+strings.Join(edits, " ,\n")+` ]}`, header)
	var answer struct{ Results []map[string]any }
	if err := json.Unmarshal([]byte(a.body), &answer); err != nil || a.StatusCode != 200 || len(answer.Results) != len(edits) {
		r.Fatalf("%d edits got %d %.300s: %v", len(edits), a.StatusCode, a.body, err)
	}
	return answer.Results
}

// Two nodes get the same edits, one singly and one in a batch.
func TestABatchAnswersEachEditAsIfItHadComeAlone(t *testing.T) {
	edit := func(doc, id, rest string) [2]string {
		return [2]string{doc, fmt.Sprintf(`{"doc":%q,"id":%q,%s}`, doc, id, rest)}
	}
	const good = `"base":"v1","tokens":5,"patches":[{"at":0,"insert":"é"}]`
	edits := [][2]string{
		edit("contract", "bot:1", good),
		edit("contract", "bot:1", good),
		edit("contract", "bot:1", `"base":"v1","tokens":6,"patches":[{"at":0}]`),
		edit("contract", "rival:1", good),
		edit("secret", "bot:2", good),
		edit("contract-2", "bot:2", good),
		edit("contract~labels", "bot:2", good),
		edit("contract", "bot:2", `"base":"v1","patches":[{"at":0}]`),
		edit("contract", "bot:2", good+`,"author":"rival"`),
		edit("contract", "bot:2", good+`,"tokens":5`),
		edit("contract", "bot:2", `"base":"v1","tokens":"5","patches":[{"at":0}]`),
		edit("contract", "bot:2", `"base":"v1","tokens":5,"patches":[{"at":0,"insert":"\ud800"}]`),
		edit("contract", "bot:2", `"base":"v1","tokens":5,"patches":[{"at":0,"insert":"`+"\xff"+`"}]`),
		edit("contract", "bot:2", `"base":"v1","tokens":5,"patches":[{"at":3},{"at":1}]`),
		edit("contract", "bot:2", `"base":"v1","tokens":5,"patches":[{"at":9999}]`),
		edit("contract", "bot:2", `"base":"v99","tokens":5,"patches":[{"at":0}]`),
		edit("contract", "bot:2", `"base":"v1","tokens":5000000,"patches":[{"at":0}]`),
		{"contract", `null`}, {"contract", `[7]`},
		edit("contract", "bot:2", good),
	}
	single, batched := newSecureRig(t), newSecureRig(t)
	single.put("secret", "x")
	batched.put("secret", "x")
	var bodies []string
	for _, e := range edits {
		bodies = append(bodies, e[1])
	}
	results := batched.batch(batched.as("bot", auth.Agent, "contract*"), bodies...)
	header := single.as("bot", auth.Agent, "contract*")
	var statuses []int
	for i, e := range edits {
		a := single.do("POST /v1/docs/"+e[0]+"/edits", e[1], header)
		want := map[string]any{"status": float64(a.StatusCode)}
		json.Unmarshal([]byte(a.body), &want)
		if a.Header.Get("Retry-After") != "" {
			want["retry_after"] = 1.0
		}
		if e[1] == "null" { // It is refused in other words.
			want["detail"] = results[i]["detail"]
		}
		if fmt.Sprint(results[i]) != fmt.Sprint(want) {
			t.Errorf("%s:\n got %v\nwant %v", e[1], results[i], want)
		}
		statuses = append(statuses, a.StatusCode)
	}
	slices.Sort(statuses)
	if statuses = slices.Compact(statuses); !slices.Equal(statuses, []int{200, 400, 403, 404, 409, 422, 429, 503}) {
		t.Errorf("the edits covered only %v", statuses)
	}
}

func TestABatchIsRefusedWholeOnlyForItsStructure(t *testing.T) {
	r := newRig(t, Options{})
	good := `{"doc":"contract","id":"a:1","base":"v1","patches":[{"at":0}]}`
	for _, body := range []string{``, `{}`, `[]`, `{"edits":{}}`, `{"edits":[` + good, `{"edits":[` + good + `]}x`, `{"edits":[],"edits":[` + good + `]}`} {
		r.want("POST /v1/edits", body, 400)
	}
	r.want("POST /v1/edits", `{"edits":[`+strings.Repeat(good+",", maxBatch)+good+`]}`, 413)
	if len(r.node.edits) != 1 {
		t.Errorf("a refused batch made %d edits", len(r.node.edits)-1)
	}
	r.want("POST /v1/edits", `{"edits":[],"other":1}`, 200, `{"results":[]}`)
	r.batch("", slices.Repeat([]string{good}, maxBatch)...)
}

func TestEachEditOfABatchCountsAgainstTheRate(t *testing.T) {
	r := newSecureRig(t)
	const rate = 3
	header, _ := r.issue(r.authority, auth.Grant{Name: "ada", Role: auth.Editor, Docs: []string{"*"}, Rate: rate}, time.Hour)
	var edits []string
	for i := range 500 {
		edits = append(edits, fmt.Sprintf(`{"doc":"contract","id":"ada:%d","base":"v1","patches":[{"at":0}]}`, i))
	}
	began := time.Now()
	results := r.batch(header, edits...)
	most := rate + int(rate*time.Since(began).Seconds())
	taken := slices.IndexFunc(results, func(result map[string]any) bool { return result["code"] == "overloaded" })
	if taken < rate || taken > most || len(r.node.edits)-1 != taken {
		t.Errorf("%d were acknowledged and %d made, at a rate of %d", taken, len(r.node.edits)-1, rate)
	}
}

type panickingNode struct{ *fakeNode }

func (panickingNode) Propose(context.Context, reviews.Proposal) (reviews.Proposed, error) {
	panic("a bug")
}

func TestPanicFailsOnlyItsEditOfABatch(t *testing.T) {
	r := newRig(t, Options{})
	const edit = `{"doc":"contract","id":"a:%d","base":"v1","mode":%q,"patches":[{"at":0,"insert":"x"}]}`
	body := fmt.Sprintf(`{"edits":[`+edit+","+edit+"]}", 1, "suggest", 2, "merge")
	got := serveDirectly(newServer(t.Context(), panickingNode{r.node}, Options{}), "", "POST /v1/edits", strings.NewReader(body)).Body.String()
	if !strings.Contains(got, `"status":500`) || !strings.Contains(got, `"status":200,"id":"a:2"`) {
		t.Error(got)
	}
}
