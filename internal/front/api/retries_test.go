package api

import (
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/lab"
)

// A write is one request under the ID root:first, about a document of its own.
type write struct{ request, body string }

// staged is a document in which a write is being made ready.
type staged struct {
	*firm
	doc, path, base string
}

func (d *staged) post(route, fields string) write {
	return write{"POST " + d.path + route, fmt.Sprintf(`{"id":"root:first","base":%q,%s}`, d.base, fields)}
}

// inEveryMode gives an edit that costs tokens.
func (d *staged) inEveryMode(route string, fields ...string) (writes []write) {
	for _, mode := range []string{"merge", "suggest", "if_unchanged"} {
		for _, f := range fields {
			writes = append(writes, d.post(route, fmt.Sprintf(`"tokens":100,"mode":%q,%s`, mode, f)))
		}
	}
	return writes
}

// firstListed gives the ID of a suggestion or a conflict, and makes the version that lists it the base.
func (d *staged) firstListed(list string) string {
	var page struct {
		Version                string
		Suggestions, Conflicts []struct{ ID string }
	}
	d.must(json.Unmarshal([]byte(d.definitely(d.Nodes[0], d.admin, "GET "+d.path+list+"?fresh=true", "", 200).body), &page))
	d.base = page.Version
	return append(page.Suggestions, page.Conflicts...)[0].ID
}

// theirFile sends a turn, and gives a reply to it.
func (d *staged) theirFile() string {
	d.definitely(d.Nodes[0], d.admin, "GET "+d.path+"?fresh=true", "", 200)
	d.succeed(d.Nodes[0], write{"POST " + d.path + "/turns", `{"id":"root:turn","as":"Us","against":"none"}`})
	return edited(d.T, d.definitely(d.Nodes[0], d.admin, "GET "+d.path+"/turns/root:turn/docx", "", 200).body, "days", "Buyer’s weeks")
}

func (f *firm) succeed(n *lab.Node, w write) (a answer) {
	f.Helper()
	f.eventually("an answer to "+w.request, func() bool {
		a = f.once(n, f.admin, w.request, w.body)
		return a.StatusCode != 0 && a.StatusCode < 500 && !strings.Contains(a.body, `"status":5`)
	})
	if a.StatusCode >= 400 || strings.Contains(a.body, `"status":4`) {
		f.Errorf("%s %.200q gets %s", w.request, w.body, a.body)
	}
	return a
}

// writesByRoute has every route that takes an ID, by its name in OpenAPI.
var writesByRoute = map[string]func(d *staged) []write{
	"edit": func(d *staged) []write {
		return d.inEveryMode("/edits", `"patches":[{"at":0,"insert":"x"}]`, fmt.Sprintf(`"patches":[{"at":7,"copy":{"version":%q,"from":0,"to":4}}]`, d.base))
	},
	"editBatch": func(d *staged) []write {
		writes := d.inEveryMode("", fmt.Sprintf(`"doc":%q,"patches":[{"at":7,"copy":{"version":%q,"from":0,"to":4}}]`, d.doc, d.base))
		for i, w := range writes {
			writes[i] = write{"POST /v1/edits", `{"edits":[` + w.body + `]}`}
		}
		return writes
	},
	"replace": func(d *staged) []write { return d.inEveryMode("/replace", `"old":"30","new":"60"`) },
	"editStructure": func(d *staged) []write {
		return d.inEveryMode("/structure", `"operations":[{"op":"format","from":0,"to":3,"set":{"bold":true}}]`)
	},
	"comment":        func(d *staged) []write { return []write{d.post("/comments", `"from":0,"to":3,"text":"Why?"`)} },
	"restoreEarlier": func(d *staged) []write { return []write{d.post("/restore", fmt.Sprintf(`"version":%q`, d.base))} },
	"revert": func(d *staged) []write {
		return []write{d.post("/revert", `"author":"root","since":"2001-01-01T00:00:00Z"`)}
	},
	"reserve": func(d *staged) []write {
		return []write{{"POST " + d.path + "/reservations", `{"id":"root:first","tokens":5}`}}
	},
	"sendTurn": func(d *staged) []write { return []write{d.post("/turns", `"as":"Us","against":"none"`)} },
	"restoreEdit": func(d *staged) []write {
		return []write{{"POST /v1/admin/restore/" + d.doc + "/edits", d.post("", `"author":"ann","patches":[{"at":0,"insert":"x"}]`).body}}
	},
	"receiveReply": func(d *staged) []write {
		return []write{{"POST " + d.path + "/turns/root:turn/reply?id=root:first", d.theirFile()}}
	},
	"counter": func(d *staged) []write {
		d.succeed(d.Nodes[0], write{"POST " + d.path + "/turns/root:turn/reply?id=root:reply", d.theirFile()})
		route := "/suggestions/" + d.firstListed("/suggestions") + "/counter"
		return []write{d.post(route, `"old":"Buyer's","text":"Seller's"`)} // The file's apostrophe is curly.
	},
	"settle": func(d *staged) []write {
		for _, name := range []string{"ann", "bob"} {
			d.definitely(d.Nodes[0], d.as(name, auth.Editor, "*"), "POST "+d.path+"/edits", editBy(name, d.base, 7, 2, name), 200)
		}
		route := "/conflicts/" + d.firstListed("/conflicts") + "/settle"
		return []write{d.post(route, `"text":"45"`)}
	},

	"amendComment": nil, // Its ID counts only within a comment, which only its author can change.
	"showCursor":   nil, // It writes nothing.
	"revoke":       nil, // Its ID is a credential's.
}

func (r route) takesID() bool {
	if strings.HasPrefix(r.pattern, "GET ") {
		return false
	}
	body := reflect.TypeOf(r.request)
	return body != nil && body.Kind() == reflect.Struct && fieldsOf(body).types["id"] != nil ||
		slices.ContainsFunc(r.query, func(p parameter) bool { return p.name == "id" })
}

func TestEveryWriteKeepsItsIDFromColleaguesAndKnowsItsRetry(t *testing.T) {
	t.Parallel()
	f := startPlainFirm(t, lab.Config{Delays: &lab.Delays{}})
	v, k, colleague := f.Nodes[0], f.Nodes[1], f.as("bob", auth.Administrator, "*")
	var charged []write
	var erasures []string
	for _, route := range newServer(t.Context(), newFakeNode(), Options{}).routes() {
		stage, listed := writesByRoute[route.id]
		if !listed && route.takesID() {
			t.Errorf("%s takes an ID: add it to writesByRoute", route.pattern)
		}
		if stage == nil {
			continue
		}
		doc := strings.ToLower(route.id)
		for i, w := range stage(&staged{f, doc, "/v1/docs/" + doc, f.write(v, doc, "Pay in 30 days.\n")}) {
			ownID := strings.NewReplacer("root:first", fmt.Sprint("root:first-", i))
			w = write{ownID.Replace(w.request), ownID.Replace(w.body)}
			f.eventually("a colleague's refusal", func() bool {
				a := f.once(v, colleague, w.request, w.body)
				if a.StatusCode < 500 && !strings.Contains(a.body, "IDs must begin with") {
					t.Errorf("%s, under a colleague's ID, gets %d %s", w.request, a.StatusCode, a.body)
				}
				return a.StatusCode < 500
			})
			f.succeed(v, w)
			f.succeed(k, w)
			if strings.Contains(w.body, `"tokens":100`) {
				charged, erasures = append(charged, w), append(erasures, "DELETE /v1/docs/"+doc)
			}
		}
	}
	for _, erasure := range slices.Compact(erasures) {
		f.definitely(v, f.admin, erasure, "", 204)
	}
	for _, w := range charged {
		if a := f.succeed(k, w); !strings.Contains(a.body, `"duplicate":true`) {
			t.Errorf("after the erasure, %s is no duplicate", w)
		}
	}
}

// Release 0.2 matched a quotation exactly, and logged the same as an edit with that patch.
func TestAReplaceThatAnEarlierBuildMatchedOtherwiseKnowsItsRetry(t *testing.T) {
	t.Parallel()
	f := startPlainFirm(t, lab.Config{Delays: &lab.Delays{}})
	v, k := f.Nodes[0], f.Nodes[1]
	d := &staged{f, "deal", "/v1/docs/deal", f.write(v, "deal", "Buyer's price. Buyer’s term.\r\nEnd")}
	for i, c := range []struct{ patch, replace string }{
		{`{"at":0,"delete":7,"insert":"Our"}`, `"old":"Buyer's","new":"Our"`},
		{`{"at":29,"delete":4,"insert":"\nOur"}`, `"old":"\nEnd","new":"\nOur"`},
	} {
		send := func(n *lab.Node, w write, status int) {
			t.Helper()
			f.definitely(n, f.admin, w.request, strings.Replace(w.body, "first", fmt.Sprint("first-", i), 1), status)
		}
		send(v, d.post("/edits", `"tokens":100,"patches":[`+c.patch+`]`), 200)
		send(k, d.post("/replace", `"tokens":100,`+c.replace), 200)
		send(k, d.post("/replace", `"tokens":100,`+strings.Replace(c.replace, "Our", "The", 1)), 409)
		send(k, d.post("/replace", `"tokens":100,`+strings.NewReplacer("Buyer", "Payer", "End", "And").Replace(c.replace)), 409)
	}
	unused := d.post("/replace", `"old":"Buyer's","new":"Our"`)
	f.definitely(k, f.admin, unused.request, unused.body, 422)
}

func TestAnotherReplaceUnderAUsedIDIsNoRetry(t *testing.T) {
	t.Parallel()
	f := startPlainFirm(t, lab.Config{Delays: &lab.Delays{}})
	n := f.Nodes[0]
	d := &staged{f, "deal", "/v1/docs/deal", f.write(n, "deal", "The Tenant’s rent. SCHEDULE")}
	for i, requests := range [][]string{
		{`"old":"SCHEDULE","new":"` + strings.Repeat("x", 300_000) + `"`, `"old":"Tenant's","new":"Our"`, `"old":"not here","new":"Our"`},
		{`"old":"Tenant's","new":"\"Our\"","tokens":10`, `"old":"Tenant's","new":"\"Our\"","tokens":90`, `"old":"Tenant's","new":"“Our”","tokens":10`},
	} {
		for k, fields := range requests {
			w := d.post("/replace", fields)
			f.definitely(n, f.admin, w.request, strings.Replace(w.body, "first", fmt.Sprint("first-", i), 1), []int{200, 409, 409}[k])
		}
	}
}

func TestACutOffSiteGivesALegalHoldMarkedStaleAndOurClientAsksElsewhere(t *testing.T) {
	t.Parallel()
	f := startPlainFirm(t, lab.Config{Delays: &lab.Delays{}})
	n, hold := f.Nodes[0], "/v1/docs/deal/legal-hold"
	f.write(n, "deal", "Terms.")
	f.Isolate(f.Nodes[:1], lab.Reset)
	f.definitely(f.Nodes[1], f.admin, "PUT "+hold, "", 200)
	f.eventually("a stale hold", func() bool {
		return strings.Contains(f.once(n, f.admin, "GET "+hold, "").body, `"held":false,"stale":true`)
	})
	if a := f.once(n, f.admin, "GET "+hold+"?fresh=true", ""); a.StatusCode != 503 {
		t.Errorf("a fresh read gets %d", a.StatusCode)
	}
	c, err := client.New(client.Config{URLs: f.Nodes.URLs(), CA: f.CA, Credential: f.Credential("admin", auth.Administrator)})
	if err != nil {
		t.Fatal(err)
	}
	if held, err := c.OnLegalHold(t.Context(), "deal"); !held {
		t.Errorf("the client calls a held document not held: %v", err)
	}
}

func TestTheRetryOfAResolutionThatChangedNothingUndoesNothing(t *testing.T) {
	t.Parallel()
	f := startPlainFirm(t, lab.Config{Delays: &lab.Delays{}})
	n, comment := f.Nodes[0], "POST /v1/docs/deal/comments/root:first/"
	d := &staged{f, "deal", "/v1/docs/deal", f.write(n, "deal", "Terms.")}
	f.succeed(n, d.post("/comments", `"from":0,"to":3,"text":"Why?"`))
	for _, step := range []struct {
		request  string
		resolved bool
	}{
		{"reopen?key=a", false}, {"resolve?key=b", true}, {"reopen?key=a", true},
		{"resolve?key=c", true}, {"reopen?key=d", false}, {"resolve?key=c", false},
		{"resolve?key=d", true}, {"reopen?key=c", false},
	} {
		f.definitely(n, f.admin, comment+step.request, "", 200)
		if listed := f.definitely(n, f.admin, "GET /v1/docs/deal/comments", "", 200).body; strings.Contains(listed, `"resolved":true`) != step.resolved {
			t.Fatalf("after %s, the comments are %s", step.request, listed)
		}
	}
}
