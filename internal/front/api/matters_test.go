package api

import (
	"archive/zip"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
	"quillmesh.dev/quillmesh/internal/standin"
)

// keptByAdministrators are the routes about a document in a restricted matter that show and write none of its text.
var keptByAdministrators = []string{"/budget", "/spend", "/matter", "/legal-hold", "/reservations/{reservation}"}

// namesAllToAdministrators are the ledger, spend, the audit log, backups and the matters' settings.
var namesAllToAdministrators = []string{"/v1/pool/", "/v1/admin/", "/v1/matters", "/debug/"}

// Every name and word of the matter has "zz" in it, and no question that is not about one of its documents does.
func TestARestrictedMatterReachesNoOutsiderByAnyRoute(t *testing.T) {
	t.Parallel()
	provider, err := standin.Start(nil)
	if err != nil {
		t.Fatal(err)
	}
	defer provider.Close()
	f := startPlainFirm(t, lab.Config{Sizes: [3]int{2, 1, 1}, Delays: &lab.Delays{}, Flags: provider.Flags(), Env: provider.Env()})
	n, hidden := f.Nodes[0], []string{"zzq.lease", "zzletter"}
	bot := f.as("bot", auth.Agent, "*")
	outsiders := map[string]string{
		"reader": f.as("reader", auth.Reader, "*"), "editor": f.as("editor", auth.Editor, "*"), "bot": bot, "root": f.admin,
		"guest": f.as("guest", auth.Editor, "open"), "named": f.as("named", auth.Editor, "zzq.*", "zzletter"),
	}
	f.write(n, "open", "Anyone may read this.")
	f.definitely(n, f.admin, "PUT /v1/matters/zzq", `{"title":"zztitle"}`, 200)
	since := eventCursor.FindString(f.definitely(n, f.admin, "GET /v1/events", "", 200).body)
	watched, versions := map[string]*atomic.Bool{}, map[string]string{}
	for _, doc := range hidden {
		path, version := "/v1/docs/"+doc, f.write(n, doc, "zzwords")
		f.definitely(n, f.admin, "PUT "+path+"/title", `{"title":"zztitle"}`, 200)
		f.definitely(n, f.admin, "PUT "+path+"/versions/contract", fmt.Sprintf(`{"version":%q}`, version), 200)
		f.definitely(n, f.admin, "PUT "+path+"/shares/s", `{"name":"guest","role":"editor"}`, 204)
		f.definitely(n, bot, "POST "+path+"/edits", fmt.Sprintf(`{"id":"bot:1","base":%q,"tokens":5,"patches":[{"at":0,"insert":"zz"}]}`, version), 200)
		f.definitely(n, bot, "POST "+path+"/reservations", `{"id":"bot:2","tokens":5,"ttl_ms":600000}`, 200)
		for name, who := range outsiders {
			f.definitely(f.Nodes[3], who, "GET "+path+"?after="+version, "", 200)
			watched[name+" "+doc], versions[doc] = f.watchFor(f.Nodes[3], who, path+"/watch"), version
		}
	}
	f.definitely(n, f.admin, "PUT /v1/matters/zzq", `{"title":"zztitle","client":"zzclient","restricted":true,"team":[{"name":"ann","role":"editor"}]}`, 200)
	f.definitely(n, f.admin, "PUT /v1/docs/zzletter/matter", `{"matter":"zzq"}`, 200)
	f.definitely(n, f.admin, "PUT /v1/pool/caps/matter:zzq", `{"limit":1000}`, 200)
	ann := f.as("ann", auth.Editor, "none")
	for _, doc := range hidden {
		seen := f.watchFor(f.Nodes[3], ann, "/v1/docs/"+doc+"/watch")
		f.definitely(n, ann, "POST /v1/docs/"+doc+"/edits", editBy("ann", versions[doc], 0, 0, secret), 200)
		f.eventually("the team's watch has the words", seen.Load)
	}
	for _, request := range []string{"GET /v1/docs", "GET /v1/matters", "GET /v1/pool/spend?matter=zzq&by=doc,matter", "GET /v1/events?after=" + since} {
		if a := f.definitely(n, ann, request, "", 200); strings.Count(f.withoutCursors(a.body), "zz") < 2 {
			t.Errorf("the team gets %s for %s", a.body, request)
		}
	}

	var asking sync.WaitGroup
	for name, who := range outsiders {
		asking.Go(func() { f.askEveryRoute(name, who, hidden, since) })
	}
	asking.Wait()
	for watch, delivered := range watched {
		if delivered.Load() {
			t.Errorf("the watch of %s delivered words from after the restriction", watch)
		}
	}
	if len(provider.Bill()) > 0 {
		t.Errorf("the provider heard %+v", provider.Bill())
	}
	f.checkBackupHasMatter(n)
	for _, at := range f.Nodes[:2] { // One of them passes each on to the other.
		f.definitely(at, f.admin, "PUT /v1/docs/zzletter/budget", `{"limit":9}`, 200)
		f.definitely(at, f.admin, "PUT /v1/docs/zzletter/legal-hold", "", 200)
		f.definitely(at, f.admin, "DELETE /v1/docs/zzq.lease", "", 204)
	}
}

// markedValue finds one in JSON, in CSV, or in a cap's ID.
var markedValue = regexp.MustCompile(`("|,|matter:)zz`)

// askEveryRoute is given a cursor from before the matter had documents.
func (f *firm) askEveryRoute(name, who string, hidden []string, since string) {
	ask := func(request, body string) (a answer) {
		f.eventually("an answer to "+request, func() bool {
			a = f.once(f.Nodes[len(request)%len(f.Nodes)], who, request, body)
			return a.StatusCode != 0 && a.StatusCode != 503
		})
		if strings.HasPrefix(request, "GET /v1/events") {
			a.body = f.withoutCursors(a.body)
		}
		return a
	}
	has := func(pattern string, parts []string) bool {
		return name == "root" && slices.ContainsFunc(parts, func(part string) bool { return strings.Contains(pattern, part) })
	}
	cost := map[bool]string{true: "1", false: "0"}[name == "bot"]
	bill := "by=doc,matter&month=" + time.Now().UTC().Format("2006-01")
	for _, e := range endpoints { // Another test holds these to the router's table.
		request, body := fill(e.pattern, e.body, name, cost)
		request += e.queryOf(name)
		switch isRead := strings.HasPrefix(request, "GET "); {
		case strings.Contains(e.pattern, "{doc}"):
			kept := has(e.pattern, keptByAdministrators)
			if name == "root" && !isRead && (kept || strings.HasPrefix(request, "DELETE ") && e.may == "m") {
				continue // It would succeed.
			}
			for _, doc := range hidden {
				a := ask(strings.Replace(request, "/contract", "/"+doc, 1), body)
				if (a.StatusCode == 403) == kept || !kept && strings.Contains(strings.ReplaceAll(a.body, doc, ""), "zz") || strings.Contains(a.body, "zzwords") {
					f.Errorf("%s of %s, by %s: %d %.200s", e.pattern, doc, name, a.StatusCode, a.body)
				}
			}
		case e.pattern == "GET /v1/me" && name == "named": // It repeats the credential.
		case isRead && !has(e.pattern, namesAllToAdministrators):
			for _, query := range []string{"", "limit=1", "by=matter", "by=doc,for&format=csv", "q=title", "client=zzclient", "matter=zzq", "prefix=matter:", bill} {
				if query != "" && strings.Contains(request, "?") {
					break
				}
				if a := ask(strings.TrimSuffix(request+"?"+query, "?"), ""); markedValue.MatchString(a.body) || strings.Contains(cursorIn(a.body), "zz") {
					f.Errorf("%s?%s, by %s: %.300s", e.pattern, query, name, a.body)
				}
			}
		}
	}
	batch := ask("POST /v1/edits", fmt.Sprintf(`{"edits":[{"doc":"zzletter","id":"%s:9","base":"v","tokens":%s,"patches":[{"at":0}]}]}`, name, cost))
	if matter := ask("GET /v1/matters/zzq", ""); !strings.Contains(batch.body, `"status":403`) || (matter.StatusCode == 200) != (name == "root") {
		f.Errorf("%s gets %s for a batch, and %s for the matter", name, batch.body, matter.body)
	}
	for _, query := range []string{"", "&matter=zzq", "&to=me&team=me"} {
		if a := ask("GET /v1/events?fresh=true&after="+since+query, ""); a.StatusCode != 200 || strings.Contains(a.body, "zz") {
			f.Errorf("the events%s of %s: %d %.300s", query, name, a.StatusCode, a.body)
		}
	}
	f.askEveryTool(name, who, since)
}

func (f *firm) askEveryTool(name, who, since string) {
	call := func(body string) string {
		request := f.get(f.Nodes[0], who, "/mcp")
		request.Method, request.Body = "POST", io.NopCloser(strings.NewReader(body))
		for _, header := range mcpHeaders {
			field, value, _ := strings.Cut(header, ": ")
			request.Header.Set(field, value)
		}
		response, err := f.client.Do(request)
		if err != nil {
			f.Error(err)
			return ""
		}
		defer response.Body.Close()
		answer, _ := io.ReadAll(response.Body)
		if strings.Contains(body, `"name":"events"`) {
			return f.withoutCursors(string(answer))
		}
		return string(answer)
	}
	tools, refusals := toolNames.FindAllStringSubmatch(call(`{"jsonrpc":"2.0","id":1,"method":"tools/list"}`), -1), 0
	for _, tool := range tools {
		for _, arguments := range []string{`{}`, `{"doc":"zzq.lease"}`, `{"doc":"zzq.lease","query":"words"}`, `{"doc":"zzq.lease","around":0}`} {
			answer := call(fmt.Sprintf(`{"jsonrpc":"2.0","id":1,"method":"tools/call","params":{"name":%q,"arguments":%s}}`, tool[1], arguments))
			if arguments != `{}` {
				answer = strings.ReplaceAll(answer, "zzq.lease", "")
			}
			if refusals += strings.Count(answer, "forbidden"); strings.Contains(answer, "zz") || strings.Contains(answer, secret) {
				f.Errorf("the tool %s, by %s: %.300s", tool[1], name, answer)
			}
		}
	}
	if answer := call(toolCall("events", fmt.Sprintf(`{"after":%q}`, since))); strings.Contains(answer, "zz") || !strings.Contains(answer, `"events":[]`) {
		f.Errorf("the tool events, by %s: %.300s", name, answer)
	}
	if refusals == 0 {
		f.Errorf("none of %d tools refused %s, so they were hardly tried", len(tools), name)
	}
}

var eventCursor = regexp.MustCompile(`A[\w-]{1000}[\w-]{931}`)

// withoutCursors searches those of events for whole names, since they are so long that they often have any two letters by chance.
func (f *firm) withoutCursors(body string) string {
	return eventCursor.ReplaceAllStringFunc(body, func(cursor string) string {
		decoded, _ := base64.RawURLEncoding.DecodeString(cursor)
		for _, name := range []string{"zzq.lease", "zzletter", "zztitle", "zzclient", "zzwords"} {
			if strings.Contains(cursor+string(decoded), name) {
				f.Errorf("a cursor has %s", name)
			}
		}
		return ""
	})
}

// cursorIn decodes a page's next.
func cursorIn(body string) string {
	var page struct{ Next string }
	json.Unmarshal([]byte(body), &page)
	decoded, _ := base64.RawURLEncoding.DecodeString(page.Next)
	return string(decoded)
}

var toolNames = regexp.MustCompile(`"name":"(\w+)"`)

func (f *firm) checkBackupHasMatter(n *lab.Node) {
	body := f.definitely(n, f.admin, "GET /v1/admin/backup", "", 200).body
	archive, err := zip.NewReader(strings.NewReader(body), int64(len(body)))
	f.must(err)
	for name, want := range map[string]string{"docs/zzletter": secret, "matters.ndjson": `"restricted":true`, "manifest.json": `"filings":{"zzletter":["zzq"]}`} {
		file, err := archive.Open(name)
		f.must(err)
		if content, _ := io.ReadAll(file); !strings.Contains(string(content), want) {
			f.Errorf("the backup's %s lacks %s: %s", name, want, content)
		}
	}
}

func TestATeamsRolesSharesAndRefiling(t *testing.T) {
	t.Parallel()
	f := startPlainFirm(t, lab.Config{Sizes: [3]int{2, 1, 1}, Delays: &lab.Delays{}})
	n, other := f.Nodes[0], f.Nodes[2]
	for _, bad := range []string{
		`[]`, `{"Title":"x"}`, `{"providers":["nobody"]}`, `{"team":[{"role":"editor"}]}`, `{"team":[{"name":"a","role":"agent"}]}`,
		`{"team":[{"name":"a","group":"g","role":"editor"}]}`, `{"team":[{"name":"a","role":"editor"},{"name":"a","role":"reader"}]}`,
	} {
		f.definitely(n, f.admin, "PUT /v1/matters/acme", bad, 400)
	}
	f.definitely(n, f.admin, "PUT /v1/matters/a.b", `{"title":"x"}`, 400)
	f.definitely(other, f.admin, "GET /v1/matters/acme", "", 404)
	const team = `"team":[{"name":"ed","role":"editor"},{"name":"sue","role":"suggester"},{"name":"ray","role":"reader"}]`
	made := f.definitely(n, f.admin, "PUT /v1/matters/acme", `{"title":"Sale","client":"Acme",`+team+`}`, 200)
	read := f.definitely(other, f.admin, "GET /v1/matters/acme", "", 200)
	if made.body != `{"waiting":[]}`+"\n" || !strings.Contains(read.body, team) || read.Header.Get("ETag") != made.Header.Get("ETag") {
		t.Errorf("it was made with %s, and is read as %s", made.body, read.body)
	}
	as := func(name string) string { return f.as(name, auth.Editor, "none") }
	f.definitely(other, as("ed"), "PUT /v1/docs/acme.new", "", 201)
	base, path := f.write(n, "letter", "Dear Sir"), "/v1/docs/letter"
	wantLevels := func(levels map[string][3]int) {
		t.Helper()
		for name, want := range levels {
			for _, at := range f.Nodes[:2] {
				suggestion := strings.Replace(editBy(name, base, 0, 0, "x"), "{", `{"mode":"suggest",`, 1)
				f.definitely(at, as(name), "GET "+path, "", want[0])
				f.definitely(at, as(name), "POST "+path+"/edits", suggestion, want[1])
				f.definitely(at, as(name), "POST "+path+"/edits", editBy(name, base, 0, 0, "x"), want[2])
				batched := strings.Replace(editBy(name, base, 0, 0, "x"), "{", `{"doc":"letter","mode":"suggest",`, 1)
				if a := f.definitely(at, as(name), "POST /v1/edits", `{"edits":[`+batched+`]}`, 200); !strings.Contains(a.body, fmt.Sprint(`"status":`, want[1])) {
					t.Errorf("%s's batch: %s", name, a.body)
				}
			}
		}
	}
	none := [3]int{403, 403, 403}
	f.definitely(n, f.admin, "PUT "+path+"/shares/s", `{"name":"guest","role":"suggester"}`, 204)
	wantLevels(map[string][3]int{"ed": none, "guest": {200, 202, 403}})

	if a := f.definitely(other, f.admin, "PUT "+path+"/matter", `{"matter":"bolt"}`, 404); !strings.Contains(a.body, "no_such_matter") {
		t.Error(a.body)
	}
	f.definitely(other, f.admin, "PUT /v1/docs/missing/matter", `{"matter":"acme"}`, 404)
	f.definitely(other, f.admin, "PUT "+path+"/matter", `{"matter":"acme"}`, 200)
	wantLevels(map[string][3]int{"ed": {200, 202, 200}, "sue": {200, 202, 403}, "ray": {200, 403, 403}, "guest": none})
	for request, want := range map[string]string{
		"GET " + path + "/shares": `"shares":[]`, "GET " + path + "/matter": `"matter":"acme"`, "GET /v1/docs": `"letter"`,
		"GET /v1/me?doc=letter": `"suggest_only":true`, "GET /v1/matters?client=Acme": `"id":"acme"`, "GET /v1/matters?client=Bolt": `"matters":[]`,
	} {
		if a := f.definitely(n, as("sue"), request, "", 200); !strings.Contains(a.body, want) {
			t.Errorf("%s: %s", request, a.body)
		}
	}
	f.definitely(n, f.admin, "PUT "+path+"/shares/again", `{"name":"guest","role":"reader"}`, 204)
	f.definitely(n, f.admin, "PUT /v1/admin/walls/w", `{"docs":["acme.*"],"names":["ed"]}`, 200)
	wantLevels(map[string][3]int{"ed": none, "guest": {200, 403, 403}})
}

func TestTheLargestTeamFitsAndSlipsAreRefused(t *testing.T) {
	t.Parallel()
	f := startPlainFirm(t, lab.Config{Delays: &lab.Delays{}})
	var members []string
	for i := range 1000 {
		members = append(members, fmt.Sprintf(`{"group":"%0256d","role":"suggester"}`, i))
	}
	team := `"team":[` + strings.Join(members, ",") + `],"restricted":true`
	f.definitely(f.Nodes[0], f.admin, "PUT /v1/matters/acme", "{"+team+"}", 200)
	f.definitely(f.Nodes[0], f.admin, "PUT /v1/matters/acme", "null", 400)
	for _, n := range f.Nodes {
		if read := f.definitely(n, f.admin, "GET /v1/matters/acme?fresh=true", "", 200); !strings.Contains(read.body, team) {
			t.Errorf("%s has %.200s", n, read.body)
		}
	}
	for _, query := range []string{"matter=", "matter=Acme", "month=2027-13"} {
		f.definitely(f.Nodes[0], f.admin, "GET /v1/pool/spend?"+query, "", 400)
	}
}

// An editor types at a far site while being made a suggester, and that site is cut off.
func TestNothingIsAcknowledgedUnderATeamsOldRights(t *testing.T) {
	t.Parallel()
	f := startPlainFirm(t, lab.Config{Delays: &lab.Standard})
	near, far, ed := f.Nodes[0], f.Nodes[2], f.as("ed", auth.Editor, "none")
	base := f.write(near, "acme.lease", "Rent")
	for _, cutOff := range []bool{false, true} {
		f.definitely(near, f.admin, "PUT /v1/matters/acme", `{"team":[{"name":"ed","role":"editor"}]}`, 200)
		f.definitely(far, ed, "POST /v1/docs/acme.lease/edits", editBy("ed", base, 0, 0, "x"), 200)
		var typing sync.WaitGroup
		typing.Go(func() {
			staggered(150, 10*time.Millisecond, func() { f.once(far, ed, "POST /v1/docs/acme.lease/edits", editBy("ed", base, 0, 0, "x")) })
		})
		if time.Sleep(300 * time.Millisecond); cutOff {
			f.Isolate(f.Site(lab.Northmoor), lab.Silent)
		}
		f.definitely(near, f.admin, "PUT /v1/matters/acme", `{"team":[{"name":"ed","role":"suggester"}]}`, 200)
		confirmed := f.freshText(near, "acme.lease")
		f.Heal()
		typing.Wait()
		if later := f.freshText(far, "acme.lease"); later != confirmed {
			t.Errorf("cut off: %t. The text had %d characters when the change was answered, and then %d", cutOff, len(confirmed), len(later))
		}
	}
}

// Without security there is no caller, and so no other change waits for the list.
func TestMattersKeepTheirOrderWithoutSecurity(t *testing.T) {
	t.Parallel()
	c := labtest.StartWithClient(t, lab.Config{Delays: &lab.Standard})
	c.Want(201, c.Do(c.Nodes[0], "", "PUT /v1/docs/letter", ""))
	race := func(path string, bodies ...string) {
		var racers sync.WaitGroup
		for i, body := range bodies {
			racers.Go(func() { c.Do(c.Nodes[2*i], "", "PUT "+path, body) })
		}
		racers.Wait()
	}
	wantEverywhere := func(nodes lab.Group, path, want string) {
		t.Helper()
		for _, n := range nodes {
			if got := c.Do(n, "", "GET "+path, "").Body; !strings.Contains(got, want) {
				t.Errorf("%s has %s, and should have %s", n, got, want)
			}
		}
	}
	labtest.Stage(t, "two changes that race", func() bool {
		race("/v1/matters/acme", `{"restricted":true,"providers":["openai"]}`, `{"restricted":false,"providers":[]}`)
		return strings.Contains(c.Do(c.Nodes[1], "", "GET /v1/matters/acme", "").Body, `"conflict":true`)
	})
	wantEverywhere(c.Nodes, "/v1/matters/acme", `"restricted":true,"providers":[],"conflict":true`)
	c.Want(200, c.Do(c.Nodes[1], "", "PUT /v1/docs/letter/matter", `{"matter":"acme"}`))
	c.Want(200, c.Do(c.Nodes[2], "", "GET /v1/docs/letter", ""))

	c.Isolate(c.Site(lab.Northmoor), lab.Silent)
	const open = `"restricted":false,"providers":["openai"]`
	if answer := c.Want(200, c.Do(c.Nodes[0], "", "PUT /v1/matters/acme", `{"title":"Sale",`+open+"}")); !strings.Contains(answer.Body, `"waiting":["northmoor"]`) {
		t.Error(answer)
	}
	c.Want(503, c.Once(c.Nodes[2], "", "PUT /v1/matters/acme", `{"title":"Lost",`+open+"}"))
	c.Heal()
	wantEverywhere(c.Nodes, "/v1/matters/acme?fresh=true", `"title":"Sale","client":"","team":[],`+open+`,"stale"`)
	c.Nodes[2].Kill()
	if err := errors.Join(c.Nodes[2].Wipe(), c.Nodes[2].Start()); err != nil {
		t.Fatal(err)
	}
	labtest.WaitReady(t, c.Nodes)
	wantEverywhere(c.Nodes, "/v1/docs/letter/matter", `"matter":"acme"`)
}
