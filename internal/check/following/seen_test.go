package following

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

// listed gives each document as its matter and name, with a star if it is unseen.
func (r *rig) listed(n *lab.Node, credential, query string) string {
	r.Helper()
	var rows []string
	for after := ""; ; {
		var list struct {
			Docs []struct {
				Name, Matter string
				Unseen       bool
			}
			Next string
		}
		if err := json.Unmarshal([]byte(r.ok(n, credential, "GET /v1/docs?fresh=true&limit=1&after="+after+"&"+query, "").Body), &list); err != nil {
			r.Fatal(err)
		}
		for _, doc := range list.Docs {
			rows = append(rows, doc.Matter+"/"+doc.Name+map[bool]string{true: "*"}[doc.Unseen])
		}
		if after = list.Next; after == "" {
			return strings.Join(rows, " ")
		}
	}
}

func TestAReadersPlaceNeverGoesBackAndOutlastsItsVersion(t *testing.T) {
	t.Parallel()
	forgetful := labtest.Plant(t, "core/replica/tuning.go",
		"WindowTime: 2 * time.Minute, WindowLimit: 7 * 24 * time.Hour, WindowEdits: 250_000, CandidateEdits: 1000",
		"WindowTime: time.Second, WindowLimit: 7 * 24 * time.Hour, WindowEdits: 2, CandidateEdits: 1")
	r := start(t, lab.Config{Secure: true, Binary: forgetful(t)})
	a, b, c := r.Nodes[0], r.Nodes[1], r.Nodes[2]
	ann, bob := r.Credential("ann", auth.Reader), r.Credential("bob", auth.Reader)
	const path = " /v1/docs/acme.lease"
	mark := func(n *lab.Node, version string) labtest.Reply {
		return r.Do(n, ann, "PUT"+path+"/seen", fmt.Sprintf(`{"version":%q}`, version))
	}
	expectList := func(n *lab.Node, who, query, want string) {
		t.Helper()
		if got := r.listed(n, who, query); got != want {
			t.Errorf("the list is %q, and should be %q", got, want)
		}
	}
	r.create(a, "acme.lease", "acme.sale", "acmeish.loan")
	r.Want(http.StatusNotFound, r.Do(a, ann, "GET"+path+"/redline?from=seen", ""))
	first := r.ok(a, ann, "GET"+path, "").Version
	_, second := r.write(b, "acme.lease", "/edits", `"patches":[{"at":0,"insert":"The cap is one million. "}]`)
	cursor := r.page(c, ann, "").Next
	r.Want(http.StatusBadRequest, mark(a, "forged"))
	r.Want(http.StatusBadRequest, mark(a, r.ok(a, ann, "GET /v1/docs/acme.sale", "").Version))
	r.Want(http.StatusOK, mark(c, second.Version))
	r.Want(http.StatusOK, mark(a, first))
	if place := r.ok(b, ann, "GET"+path+"/seen?fresh=true", "").Version; place != second.Version {
		t.Errorf("the place is %s, and should be %s", place, second.Version)
	}
	r.expect("a place that moves", r.drain(b, ann, &cursor, ""), "")
	expectList(a, ann, "matter=acme", "acme/acme.lease acme/acme.sale*")
	expectList(a, bob, "", "acme/acme.lease* acme/acme.sale* acmeish/acmeish.loan*")

	r.write(a, "acme.lease", "/edits", `"patches":[{"at":11,"delete":3,"insert":"three"}]`)
	r.Eventually("the place is too old to read", func() bool {
		r.write(a, "acme.lease", "/comments", `"from":0,"to":0,"text":"Noted."`)
		return r.Once(a, ann, "GET"+path+"?at="+second.Version, "").Status == http.StatusGone
	})
	r.bringBack(lab.Group{c}, c.Wipe())
	expectList(c, ann, "matter=acme", "acme/acme.lease* acme/acme.sale*")
	for _, n := range r.Nodes {
		if redline := r.ok(n, ann, "GET"+path+"/redline?from=seen&fresh=true", "").Body; !strings.Contains(redline, `"one"`) || !strings.Contains(redline, `"three"`) {
			t.Errorf("the redline is %s", redline)
		}
	}
}

func TestPlacesThatWereSetOnRivalVersionsAreJoined(t *testing.T) {
	t.Parallel()
	r := &rig{Client: labtest.StartWithClient(t, lab.Config{})}
	r.awaitFormat()
	a, c := r.Nodes[0], r.Nodes[2]
	const path = " /v1/docs/lease"
	var versions [2]string
	labtest.Stage(t, "two sites acknowledge edits that the other has not applied", func() bool {
		r.ok(a, "", "PUT"+path, "")
		base, done := r.ok(c, "", "GET"+path+"?fresh=true", "").Version, make(chan bool)
		for i, n := range []*lab.Node{a, c} {
			r.ids++
			body := fmt.Sprintf(`{"id":"w:%d","base":%q,%s}`, r.ids, base, someWords)
			go func() {
				versions[i] = r.Do(n, "", "POST"+path+"/edits", body).Version
				done <- true
			}()
		}
		<-done
		<-done
		return versions[0] != versions[1]
	})
	r.Want(http.StatusBadRequest, r.Do(a, "", "PUT"+path+"/seen", fmt.Sprintf(`{"version":%q}`, versions[0])))
	for i, n := range []*lab.Node{c, a} {
		r.ok(n, "", "PUT"+path+"/seen?author=ann", fmt.Sprintf(`{"version":%q}`, versions[i]))
	}
	if place, newest := r.ok(c, "", "GET"+path+"/seen?author=Ann&fresh=true", "").Version, r.ok(c, "", "GET"+path+"?fresh=true", "").Version; place != newest {
		t.Errorf("the place is %s, and the two edits make %s", place, newest)
	}
}

func TestTheGoClientKeepsAPlaceThroughTheLossOfItsNode(t *testing.T) {
	t.Parallel()
	r := start(t, lab.Config{})
	r.create(r.Nodes[0], "lease")
	first := r.ok(r.Nodes[0], "", "GET /v1/docs/lease", "").Version
	_, second := r.write(r.Nodes[0], "lease", "/edits", someWords)
	c, err := client.New(client.Config{URLs: r.Nodes.URLs()})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	expect := func(version, author, want string) {
		t.Helper()
		if place, err := c.MarkSeen(t.Context(), "lease", version, author); cmp.Or(client.Code(err), place) != want {
			t.Errorf("%q by %q gives %q and %v, and should give %q", version, author, place, err, want)
		}
	}
	expect("", "ann", "")
	expect(first, "", "bad_request")
	expect("forged", "ann", "bad_request")
	expect(second.Version, "ann", second.Version)
	r.Nodes[0].Kill()
	expect("", "ann", second.Version)
	expect(first, "ann", second.Version)
	expect(first, "bob", first)
}
