package following

import (
	"cmp"
	"errors"
	"net/http"
	"testing"

	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/lab"
)

// Each follower loses its right in another way, while its site hears nothing and its stream is open.
func TestRightsThatEndWhileASiteIsSilentEndItsFollowersEvents(t *testing.T) {
	t.Parallel()
	r := start(t, lab.Config{Secure: true})
	a, c := r.Nodes[0], r.Nodes[2]
	reader := func(name string, docs ...string) string {
		return r.Issue(auth.Grant{Name: name, Role: auth.Reader, Docs: append(docs, "last")})
	}
	r.create(a, "acme.lease", "acme.sale", "bolt.loan", "last")
	const deal = `{"title":"Deal","restricted":true,"team":[{"name":"root","role":"editor"},{"name":"partner","role":"reader"}]}`
	r.ok(a, r.Admin, "PUT /v1/matters/deal", deal)
	r.ok(a, r.Admin, "PUT /v1/matters/bolt", `{"title":"Bolt","team":[{"name":"leaver","role":"reader"}]}`)
	r.ok(a, r.Admin, "PUT /v1/docs/acme.lease/shares/s", `{"name":"guest","role":"reader"}`)
	followers := []struct {
		name, credential, want string
		cursor                 string
		live                   *stream
	}{
		{name: "by scope", credential: reader("clerk", "acme.*")},
		{name: "by a share", credential: reader("guest")},
		{name: "by a team", credential: reader("leaver")},
		{name: "behind a wall", credential: reader("walled", "bolt.*")},
		{name: "on the new team", credential: reader("partner"), want: "changed acme.lease, changed last, comment acme.lease, erased acme.sale"},
	}
	for i := range followers {
		f := &followers[i]
		f.cursor = r.page(c, f.credential, "").Next
		f.live = r.follow(c, f.credential, "", f.cursor)
	}
	ofMatter := r.follow(c, followers[4].credential, "matter=deal", "")

	r.Isolate(lab.Group{c}, lab.Silent)
	r.ok(a, r.Admin, "PUT /v1/docs/acme.lease/matter", `{"matter":"deal"}`)
	r.ok(a, r.Admin, "PUT /v1/docs/acme.sale/matter", `{"matter":"deal"}`)
	r.ok(a, r.Admin, "PUT /v1/matters/bolt", `{"title":"Bolt"}`)
	r.ok(a, r.Admin, "PUT /v1/admin/walls/bolt", `{"docs":["bolt.*"],"names":["walled"]}`)
	for _, doc := range []string{"acme.lease", "bolt.loan"} {
		r.write(a, doc, "/comments", `"from":0,"to":4,"text":"Secret?","mentions":["clerk","guest","leaver","walled"]`)
	}
	r.ok(a, r.Admin, "DELETE /v1/docs/acme.sale", "")
	r.Heal()
	r.await(ofMatter, "changed acme.lease, comment acme.lease, erased acme.sale")
	r.ok(c, r.Admin, "GET /v1/docs?fresh=true", "")
	r.write(a, "last", "/edits", someWords)
	for _, f := range followers {
		want := cmp.Or(f.want, "changed last")
		r.await(f.live, want)
		r.expect("the cursor of a follower "+f.name, r.drain(c, f.credential, &f.cursor, ""), want)
	}
}

func TestAGuestIsToldThatItsDocumentIsErased(t *testing.T) {
	t.Parallel()
	r := start(t, lab.Config{Secure: true})
	a, guest := r.Nodes[0], r.Issue(auth.Grant{Name: "guest", Role: auth.Reader, Docs: []string{"none"}})
	r.create(a, "lease")
	r.ok(a, r.Admin, "PUT /v1/docs/lease/shares/s", `{"name":"guest","role":"reader"}`)
	cursor := r.page(a, guest, "").Next
	r.ok(a, r.Admin, "DELETE /v1/docs/lease", "")
	r.expect("the guest's cursor", r.drain(a, guest, &cursor, ""), "erased lease")
}

func TestAFreshPageHasAllThatWasAcknowledgedAnywhere(t *testing.T) {
	t.Parallel()
	r := start(t, lab.Config{})
	a, c := r.Nodes[0], r.Nodes[2]
	cursor := r.page(c, "", "").Next
	r.Isolate(lab.Group{c}, lab.Silent)
	r.ok(a, "", "PUT /v1/docs/lease", "")
	r.Want(http.StatusServiceUnavailable, r.Once(c, "", "GET /v1/events?fresh=true&after="+cursor, ""))
	r.Heal()
	r.expect("a fresh page", r.page(c, "", "fresh=true&after="+cursor).Events, "created lease")
}

// A client gives up on a 4xx.
func TestABlankNodeThatHearsNobodyDoesNotSayThatTheFormatIsOff(t *testing.T) {
	t.Parallel()
	r := start(t, lab.Config{})
	c := r.Nodes[2]
	version := r.ok(c, "", "PUT /v1/docs/lease", "").Version
	r.Isolate(lab.Group{c}, lab.Silent)
	if err := errors.Join(c.Wipe(), c.Start()); err != nil {
		t.Fatal(err)
	}
	r.Eventually("its disk is open", func() bool { return r.Once(c, "", "GET /v1/me", "").Status == http.StatusOK })
	for request, body := range map[string]string{
		"GET /v1/events":                     "",
		"PUT /v1/docs/lease/seen?author=ann": `{"version":"` + version + `"}`,
		"POST /v1/docs/lease/comments":       `{"id":"w:1","base":"` + version + `","from":0,"to":0,"text":"Why?","mentions":["ann"]}`,
		"PUT /v1/matters/acme":               `{"title":"Acme"}`,
	} {
		if reply := r.Once(c, "", request, body); reply.Status != http.StatusServiceUnavailable {
			t.Errorf("%s gets %v", request, reply)
		}
	}
}
