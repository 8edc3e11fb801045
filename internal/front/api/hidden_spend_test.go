package api

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

// Each secret document is charged for by an agent with "zz" in its name, and by the agent that works in the open too.
// Only secret charges have 1,000 tokens or more, so no named figure that an outsider gets may reach that.
func TestWhatACallerMayNotSeeIsInOneRowWithNoNames(t *testing.T) {
	t.Parallel()
	c := labtest.StartWithClient(t, lab.Config{Secure: true, Sizes: [3]int{2, 1, 1}, Delays: &lab.Delays{}})
	ask := func(who, request, body string) labtest.Reply { return c.Do(c.Nodes[0], who, request, body) }
	set := func(path, body string) { c.Want(200, ask(c.Admin, "PUT "+path, body)) }
	for _, matter := range []string{"zzbid", "zzold", "open"} {
		set("/v1/matters/"+matter, "{}")
	}
	set("/v1/matters/acme", `{"team":[{"name":"tom","role":"reader"}]}`)
	charge := func(doc string, tokens int, agents ...string) {
		base := ask(c.Admin, "PUT /v1/docs/"+doc, "").Version
		for _, agent := range agents {
			edit := fmt.Sprintf(`{"id":"%s:%d","base":%q,"tokens":%d,"patches":[{"at":0,"insert":"x"}]}`, agent, tokens, base, tokens)
			c.Want(200, ask(c.Credential(agent, auth.Agent), "POST /v1/docs/"+doc+"/edits", edit))
		}
	}
	charge("acme.lease", 1, "bot")
	charge("acme.nda", 2, "bot")
	charge("acme.zzprice", 1000, "bot", "zzbot")
	c.Want(201, ask(c.Admin, "PUT /v1/docs/letter", ""))
	set("/v1/docs/letter/matter", `{"matter":"zzold"}`)
	charge("letter", 2000, "bot", "zzbot")
	set("/v1/docs/letter/matter", `{"matter":"open"}`)
	charge("letter", 4, "bot")
	charge("zzbid.offer", 4000, "bot", "zzbot")
	for _, id := range []string{"agent:bot", "agent:*", "matter:acme"} {
		set("/v1/pool/caps/"+id, `{"limit":900}`)
	}
	tom, accounts := c.Credential("tom", auth.Reader), c.Credential("accounts", auth.Reader)
	set("/v1/admin/walls/w", `{"docs":["acme.zzprice","zzold.*"],"names":["tom"]}`)

	// sumOf follows a report a row at a time.
	sumOf := func(who, path string) (total, hidden int) {
		for after := ""; ; {
			answer := c.Want(200, ask(who, "GET "+path+"&limit=1&fresh=true&after="+after, ""))
			var page struct {
				Rows []struct {
					Doc, Agent, Matter string
					Tokens, Hidden     int
				}
				Next string
			}
			if err := json.Unmarshal([]byte(answer.Body), &page); err != nil {
				t.Fatal(err)
			}
			for _, row := range page.Rows {
				names := row.Doc + row.Agent + row.Matter
				if total, hidden = total+row.Tokens, hidden+row.Hidden; names != "" && (row.Tokens >= 1000 || strings.Contains(names, "zz")) {
					t.Errorf("%s shows %+v", path, row)
				}
			}
			if after = page.Next; after == "" {
				return total, hidden
			}
		}
	}
	wantWhole := func(who, path string, total, hidden int) {
		today := c.Want(200, ask(c.Admin, "GET /v1/pool", "")).Day.UTC()
		month := "&month=" + today.Format("2006-01")
		for _, by := range []string{"day", "doc", "agent", "matter", "agent,model,for", "doc,agent,matter", "agent" + month, "doc" + month} {
			if got, gotHidden := sumOf(who, path+"by="+by); got != total || gotHidden != hidden {
				t.Errorf("%sby=%s adds up to %d with %d hidden, and not to %d with %d", path, by, got, gotHidden, total, hidden)
			}
		}
		for _, agent := range []string{"bot", "nobody"} { // A refusal tells nothing of the agent.
			c.Want(403, ask(who, "GET "+path+"agent="+agent, ""))
		}
		for _, doc := range []string{"a", "zzz"} { // Nor does a refusal tell whether a hidden name comes after a cursor.
			cursor := base64.RawURLEncoding.EncodeToString(fmt.Appendf(nil, `{"day":%q,"doc":%q}`, today.Format(time.RFC3339), doc))
			c.Want(403, ask(who, "GET "+path+"by=doc&model=any&after="+cursor, ""))
		}
	}
	wantWhole(tom, "/v1/pool/spend?matter=acme&", 2003, 2000)
	wantWhole(tom, "/v1/docs/letter/spend?", 4004, 4000)
	if got := ask(tom, "GET /v1/pool/caps/matter:acme", "").Body; !strings.Contains(got, `"used":3,"partial":true`) {
		t.Errorf("the walled member is shown the cap %s", got)
	}

	set("/v1/matters/zzbid", `{"restricted":true}`)
	set("/v1/matters/zzold", `{"restricted":true}`)
	set("/v1/docs/acme.zzprice/matter", `{"matter":"zzbid"}`)
	wantWhole(accounts, "/v1/pool/spend?", 14007, 14000)
	ledger := ask(accounts, "GET /v1/pool/charges?fresh=true", "").Body
	if strings.Contains(ledger, "zz") || !strings.HasSuffix(ledger, `{"doc":"","id":"","tokens":14000,"hidden":true}`+"\n") {
		t.Errorf("the ledger is %s", ledger)
	}
	for path, want := range map[string]string{
		"/v1/pool/usage":          `"agents":\[\{"name":"","spent":14000\},\{"name":"bot","spent":7\}\]`,
		"/metrics":                `agent_spent_tokens\{agent=""\} 14000\n.*\{agent="bot"\} 7\n`,
		"/v1/pool/caps":           `"agent:\*"[^}]*"used":0,.*"agent:bot"[^}]*"used":7,`,
		"/v1/pool/caps/agent:bot": `"used":7,"partial":true`,
	} {
		c.Eventually(path, func() bool { // Some are added up only now and then.
			shown := ask(accounts, "GET "+path, "").Body
			if strings.Contains(shown, "zz") {
				t.Fatalf("%s shows %s", path, shown)
			}
			return regexp.MustCompile(want).MatchString(shown)
		})
	}
	if all := ask(c.Admin, "GET /v1/pool/usage", "").Body; !strings.Contains(all, `{"name":"zzbot","spent":7000}`) {
		t.Errorf("an administrator is shown %s", all)
	}
}
