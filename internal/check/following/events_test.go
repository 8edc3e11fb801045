package following

import (
	"fmt"
	"net/http"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

// summary lists each kind of each document once, in order.
func summary(events []event) string {
	var all []string
	for _, e := range events {
		all = append(all, e.String())
	}
	slices.Sort(all)
	return strings.Join(slices.Compact(all), ", ")
}

func (r *rig) expect(what string, events []event, want string) {
	r.Helper()
	if got := summary(events); got != want {
		r.Errorf("%s gives %q, and should give %q", what, got, want)
	}
}

func (r *rig) await(s *stream, want string) {
	r.Helper()
	r.Eventually("the stream has "+want, func() bool {
		events, _ := s.told()
		return len(summary(events)) >= len(want)
	})
	events, _ := s.told()
	r.expect("the stream", events, want)
}

func TestEachChangeGivesItsKindsAtAnyNode(t *testing.T) {
	t.Parallel()
	r := start(t, lab.Config{})
	a, b, c := r.Nodes[0], r.Nodes[1], r.Nodes[2]
	r.create(a, "earlier")
	cursor := r.page(b, "", "").Next
	first, live := cursor, r.follow(c, "", "matter=acme&kinds=created,turn,erased", "")
	step := func(what, want string) {
		t.Helper()
		events := r.drain(r.Nodes[r.ids%3], "", &cursor, "limit=1")
		r.expect(what, events, want)
		for _, e := range events {
			if e.Matter != "acme" || (e.Kind == "erased") != (e.Version == "") {
				t.Errorf("%s gives %#v", what, e)
			} else if e.Kind != "erased" {
				r.ok(c, "", "GET /v1/docs/"+e.Doc+"?after="+e.Version, "")
			}
		}
	}
	const doc, path = "acme.lease", " /v1/docs/acme.lease"
	step("nothing", "")
	r.ok(a, "", "PUT"+path, "")
	step("creating", "created acme.lease")
	r.write(b, doc, "/edits", someWords)
	step("an edit", "changed acme.lease")
	r.write(b, doc, "/edits", `"patches":[{"at":0,"insert":"`+strings.Repeat("long ", 100_000)+`"}]`)
	step("a large edit", "changed acme.lease")
	comment, _ := r.write(c, doc, "/comments", `"from":0,"to":4,"text":"Why?"`)
	step("a comment", "changed acme.lease, comment acme.lease")
	r.ok(a, "", "POST"+path+"/comments/"+comment+"/resolve", "")
	step("resolving", "changed acme.lease, comment acme.lease")
	for _, words := range []string{"short", strings.Repeat("long ", 100_000)} {
		suggestion, _ := r.write(a, doc, "/edits", `"mode":"suggest","patches":[{"at":0,"delete":4,"insert":"`+words+`"}]`)
		step("a suggestion", "changed acme.lease, suggestion acme.lease")
		r.ok(b, "", "POST"+path+"/suggestions/"+suggestion+"/accept", "")
		step("accepting", "changed acme.lease, decision acme.lease")
	}
	r.ok(a, "", "PUT"+path+"/versions/signed", fmt.Sprintf(`{"version":%q}`, r.ok(a, "", "GET"+path+"?to=0", "").Version))
	r.ok(a, "", "PUT"+path+"/budget", `{"limit":5}`)
	step("a named version and a budget", "")
	r.ok(a, "", "DELETE"+path, "")
	step("erasing", "erased acme.lease")

	r.create(a, "acme.sale")
	step("creating and editing", "changed acme.sale, created acme.sale")
	r.ok(c, "", "POST /v1/docs/acme.sale/turns", `{"id":"turn:1","as":"Us","against":"none"}`)
	step("a turn", "changed acme.sale, turn acme.sale")
	r.ok(c, "", "PUT /v1/docs/acme.copy/docx", r.ok(c, "", "GET /v1/docs/acme.sale/docx", "").Body)
	step("an import", "changed acme.copy, created acme.copy")

	r.await(live, "created acme.copy, created acme.lease, created acme.sale, erased acme.lease, turn acme.sale")
	r.expect("the first cursor", r.drain(a, "", &first, "kinds=created,erased"), "created acme.copy, created acme.sale, erased acme.lease")

	altered := []byte(cursor)
	altered[len(altered)/2] ^= 'a' ^ 'b'
	for _, query := range []string{
		"after=nonsense", "after=" + string(altered), "after=" + cursor[1:], "after=" + cursor + "A", "kinds=edited", "kinds=", "matter=A.B", "limit=0",
		"to=ann&author=ann", "to=me", "team=me",
	} {
		if reply := r.Once(a, "", "GET /v1/events?"+query, ""); reply.Status != http.StatusBadRequest || reply.Code != "bad_request" {
			t.Errorf("%.30s gets %v", query, reply)
		}
	}
}

func TestAFollowerIsToldOfItsMentionsAndOfNothingBehindAWall(t *testing.T) {
	t.Parallel()
	r := start(t, lab.Config{Secure: true})
	a, b := r.Nodes[0], r.Nodes[1]
	ann := r.Issue(auth.Grant{Name: "ann", Role: auth.Reader, Docs: []string{"acme.*", "bolt.*"}})
	r.create(a, "acme.lease", "bolt.sale", "cole.loan")
	cursor := r.page(b, ann, "").Next
	mine, all := r.follow(b, ann, "to=me", ""), r.follow(b, ann, "", "")
	r.ok(a, r.Admin, "PUT /v1/admin/walls/bolt", `{"docs":["bolt.*"],"names":["ann"]}`)
	for _, doc := range []string{"bolt.sale", "cole.loan"} {
		r.write(a, doc, "/comments", `"from":0,"to":4,"text":"Secret?","mentions":["ann"]`)
	}
	r.ok(b, r.Admin, "GET /v1/docs?fresh=true", "")
	if p := r.page(b, ann, "limit=1&after="+cursor); len(p.Events) > 0 || p.More || len(p.Next) != len(cursor) {
		t.Errorf("what is hidden shows: %+v", p)
	}
	if once := r.page(b, ann, "after="+cursor).Next; once == r.page(b, ann, "after="+cursor).Next {
		t.Error("a cursor stays the same while nothing happens, so one that differs would tell of hidden changes")
	}

	comment, _ := r.write(a, "acme.lease", "/comments", `"from":0,"to":4,"text":"Why?","mentions":["bob"]`)
	r.expect("a mention of another", r.drain(b, ann, &cursor, "to=me"), "")
	r.write(a, "acme.lease", "/comments", fmt.Sprintf(`"reply_to":%q,"text":"Ask her.","mentions":["Ann","cy"]`, comment))
	r.write(a, "acme.lease", "/comments", `"from":0,"to":4,"text":"And this."`)
	r.expect("a mention that a later comment follows", r.drain(b, ann, &cursor, "to=me"), "comment acme.lease")
	r.await(mine, "comment acme.lease")
	r.await(all, "changed acme.lease, comment acme.lease")
	if listed := r.ok(b, ann, "GET /v1/docs/acme.lease/comments", "").Body; !strings.Contains(listed, `"mentions":["bob"]`) || !strings.Contains(listed, `"mentions":["Ann","cy"]`) {
		t.Errorf("the comments are %s", listed)
	}

	r.ok(a, r.Admin, "DELETE /v1/admin/walls/bolt", "")
	r.Eventually("the wall is down", func() bool { return r.Once(b, ann, "GET /v1/docs/bolt.sale", "").Status == http.StatusOK })
	r.expect("gaining a right", r.drain(b, ann, &cursor, ""), "")
	r.ok(a, r.Admin, "POST /v1/admin/revocations", `{"name":"ann"}`)
	<-all.ended
}

func TestTeamsFollowTheirMattersAndARefilingIsAnEvent(t *testing.T) {
	t.Parallel()
	r := start(t, lab.Config{Secure: true})
	a, b := r.Nodes[0], r.Nodes[1]
	ann := r.Issue(auth.Grant{Name: "ann", Role: auth.Reader, Docs: []string{"*"}, Groups: []string{"tax"}})
	bob := r.Credential("bob", auth.Reader)
	r.create(a, "acme.lease", "bolt.sale", "cole.loan", "letter")
	anns, bobs := r.page(b, ann, "").Next, r.page(b, bob, "").Next
	live := r.follow(b, ann, "team=me&to=me", "") // She joins the teams while it is open.
	r.ok(a, r.Admin, "PUT /v1/matters/acme", `{"title":"Acme","team":[{"name":"ann","role":"reader"},{"group":"tax","role":"reader"}]}`)
	r.ok(a, r.Admin, "PUT /v1/matters/deal", `{"title":"Deal","restricted":true,"team":[{"group":"tax","role":"reader"}]}`)
	r.write(a, "acme.lease", "/edits", someWords)
	r.write(a, "bolt.sale", "/edits", someWords)
	r.write(a, "cole.loan", "/comments", `"from":0,"to":4,"text":"Why?","mentions":["ann"]`)
	r.ok(a, r.Admin, "PUT /v1/docs/letter/matter", `{"matter":"deal"}`)

	const hers = "changed acme.lease, changed letter, comment cole.loan"
	r.await(live, hers)
	r.expect("her teams and her mentions", r.drain(b, ann, new(anns), "team=me&to=me"), hers)
	if events := r.drain(b, ann, &anns, "matter=deal"); len(events) != 1 || events[0].Doc != "letter" || events[0].Matter != "deal" {
		t.Errorf("the refiling gives %#v", events)
	}
	r.expect("an outsider's cursor", r.drain(b, bob, &bobs, "kinds=changed"), "changed acme.lease, changed bolt.sale, changed cole.loan")
	if own, others := r.listed(b, ann, "matter=deal"), r.listed(b, bob, "matter=deal"); own != "deal/letter*" || others != "" {
		t.Errorf("the team lists %q, and an outsider %q", own, others)
	}
}

func TestARestoreResetsOlderCursors(t *testing.T) {
	t.Parallel()
	r := start(t, lab.Config{})
	a, b := r.Nodes[0], r.Nodes[1]
	command := func(n *lab.Node, args ...string) {
		if output, err := exec.CommandContext(t.Context(), n.Binary, args...).CombinedOutput(); err != nil {
			t.Fatalf("%v: %v\n%s", args, err, output)
		}
	}
	early, dir := r.page(a, "", "").Next, t.TempDir()
	r.create(a, "kept")
	for _, n := range r.Nodes {
		r.ok(n, "", "GET /v1/docs?fresh=true", "")
		command(n, "disk", "save", filepath.Join(dir, n.Name), "--url", n.URL, "--timeout", "1m")
	}
	for range 20 {
		r.write(a, "kept", "/edits", someWords)
	}
	late := r.page(a, "", "").Next // It has passed places in the log that will be used again.
	r.Nodes.Kill()
	for _, n := range r.Nodes {
		if err := n.Wipe(); err != nil {
			t.Fatal(err)
		}
		command(n, "disk", "restore", filepath.Join(dir, n.Name), n.Data)
	}
	if err := r.Nodes.Start(); err != nil {
		t.Fatal(err)
	}
	labtest.WaitReady(t, r.Nodes)
	r.write(a, "kept", "/edits", someWords)

	r.await(r.follow(b, "", "", late), "changed kept, reset")
	r.expect("a cursor from after the backup", r.drain(b, "", &late, ""), "changed kept, reset")
	r.expect("the same cursor, later", r.drain(a, "", &late, ""), "")
	r.expect("a cursor from before the backup", r.drain(b, "", &early, "kinds=created"), "created kept, reset")
}
