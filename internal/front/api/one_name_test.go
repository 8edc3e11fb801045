package api

import (
	"fmt"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

func TestALoginInAnyCaseAndASignatureAreOnePerson(t *testing.T) {
	t.Parallel()
	c := labtest.StartWithClient(t, lab.Config{Secure: true, Delays: &lab.Delays{}})
	for i, spelt := range []string{"ann0", "ANN1", "Ann Berg (Ann2)"} {
		login, matter := fmt.Sprint("Ann", i), fmt.Sprint("m", i)
		ann := c.Issue(auth.Grant{Name: login, RealName: "Ann Berg", Role: auth.Editor, Docs: []string{"none"}})
		doc, shared := "/v1/docs/"+matter+".lease", fmt.Sprint("/v1/docs/shared", i)
		ask := func(status int, who, request, body string) labtest.Reply {
			t.Helper()
			return c.Want(status, c.Do(c.Nodes[0], who, request, strings.NewReplacer("$ann", spelt, "$id", login).Replace(body)))
		}
		shows := func(who, path, part string, want bool) {
			t.Helper()
			c.Eventually(fmt.Sprint(path, " for ", spelt), func() bool {
				answer := ask(200, who, "GET "+path+"&fresh=true", "").Body
				return !strings.Contains(answer, `"partial":true`) && strings.Contains(answer, part) == want
			})
		}
		base := ask(201, c.Admin, "PUT "+doc, "").Version
		ask(201, c.Admin, "PUT "+shared, "")
		ask(200, c.Admin, "PUT /v1/matters/"+matter, `{"team":[{"name":"$ann","role":"suggester"}]}`)
		ask(204, c.Admin, "PUT "+shared+"/shares/s", `{"name":"$ann","role":"reader"}`)
		ask(200, ann, "GET "+shared, "")
		namesake := c.Issue(auth.Grant{Name: login + "b", RealName: "Ann Berg", Role: auth.Editor, Docs: []string{"none"}})
		ask(403, namesake, "GET "+shared, "")
		ask(403, namesake, "GET "+doc, "")

		since := eventCursor.FindString(ask(200, ann, "GET /v1/events", "").Body)
		ask(200, c.Admin, "POST "+doc+"/comments", fmt.Sprintf(`{"id":"root:1","base":%q,"from":0,"to":0,"text":"Why?","mentions":["$ann"]}`, base))
		shows(ann, "/v1/events?to=me&after="+since, matter+".lease", true)
		shows(ann, "/v1/docs?needs=me", matter+".lease", true)
		ask(200, ann, "POST "+doc+"/comments", `{"id":"$id:1","reply_to":"root:1","text":"So."}`)
		shows(ann, "/v1/docs?needs=me", matter+".lease", false)

		ask(202, ann, "POST "+doc+"/edits", fmt.Sprintf(`{"id":"$id:2","base":%q,"mode":"suggest","patches":[{"at":0,"insert":"x"}]}`, base))
		escaped := strings.ReplaceAll(spelt, " ", "%20")
		shows(c.Admin, doc+"/suggestions?author="+escaped, login+":2", true)

		ask(200, c.Admin, "PUT /v1/admin/walls/"+matter, `{"docs":["shared*"],"names":["$ann"]}`)
		ask(403, ann, "GET "+shared, "")

		// Here the name is an agent's, whose cap counts what it has spent before.
		agent := c.Credential(login, auth.Agent)
		paid := fmt.Sprintf(`{"id":"$id:%%d","base":%q,"tokens":60,"patches":[{"at":0,"insert":"x"}]}`, base)
		ask(200, agent, "POST "+doc+"/edits", fmt.Sprintf(paid, 3))
		ask(200, c.Admin, "PUT /v1/pool/caps/agent:"+escaped, `{"limit":100}`)
		ask(429, agent, "POST "+doc+"/edits", fmt.Sprintf(paid, 4))
		ask(429, agent, "POST "+doc+"/reservations", `{"id":"$id:5","tokens":60}`)
		shows(c.Admin, "/v1/pool/spend?agent="+escaped, `"tokens":60`, true)
	}
}
