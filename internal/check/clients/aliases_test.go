//go:build long

package clients

import (
	"encoding/json"
	"net/url"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

// traceable decodes paths, and speaks HTTP/1.0, which shows a proxy. Not every release of nginx does that by default.
var traceable = setup{"traceable", "http", func(c labtest.Client, listen string, nodes lab.Group) string {
	return "proxy_http_version 1.0; " + compressing.settings(c, listen, nodes)
}}

// listed gives the IDs of a list as a plain program would put them in a path.
func (s proxied) listed(path string) (ids []string) {
	var page struct{ Suggestions, Comments, Turns, Holds []struct{ ID string } }
	s.must(json.Unmarshal([]byte(s.send("GET "+path).Body), &page))
	for _, list := range [][]struct{ ID string }{page.Suggestions, page.Comments, page.Turns, page.Holds} {
		for _, item := range list {
			ids = append(ids, url.PathEscape(item.ID))
		}
	}
	return ids
}

func TestAPlainProgramBehindNginxActsOnTheStoredIDsThatItListed(t *testing.T) {
	t.Run("with security", func(t *testing.T) { actOnListed(t, true) })
	t.Run("without", func(t *testing.T) { actOnListed(t, false) })
}

// actOnListed has the last release make the IDs, since this one takes none like them.
func actOnListed(t *testing.T, secure bool) {
	c := labtest.StartWithClient(t, lab.Config{Secure: secure, Binary: labtest.Released(t), Delays: &lab.Delays{}})
	s := proxied{newScene(t, c, route{}, 1), startNginx(c, traceable, c.Nodes)}
	s.prepare(write{})
	s.Want(201, s.ask("PUT /v1/docs/other"))

	// Each is a way to the suggestion ann/1, which stays undecided.
	s.Want(202, s.ask(`POST $doc/edits {"id":"ann/1","author":"ann","base":"$base","mode":"suggest","patches":[{"at":0,"insert":"Never "}]}`))
	hostile := []string{"ann/../ann/1", "ann/./1", "ann//1", "ann/1/", "ann/../../../" + s.Doc + "/suggestions/ann/1"}
	var made []string
	for _, id := range hostile {
		made = append(made, `POST $doc/edits {"id":"`+id+`","author":"ann","base":"$base","mode":"suggest","patches":[{"at":4,"insert":"not "}]}`)
	}
	made = append(made, `POST $doc/turns {"id":"ann/../../../other","author":"ann","as":"Us","against":"none"}`)
	if !secure { // With security, only release 0.3 made such comments and holds.
		made = append(made, `POST $doc/reservations {"id":"ann/x/../../../../other","tokens":7,"ttl_ms":600000}`,
			`POST $doc/comments {"id":"ann/../../../other","base":"$base","from":0,"to":3,"text":"Why?"}`,
			`POST $doc/comments {"id":"root/../../../$name","base":"$base","from":0,"to":3,"text":"How?"}`)
	}
	sendAll := func() {
		for _, request := range made {
			if answer := s.ask(request); answer.Status/100 != 2 {
				t.Fatalf("%s gets %v", request, answer)
			}
		}
	}
	sendAll()
	for _, node := range c.Nodes {
		s.must(node.Stop())
		node.Binary = labtest.Binary(t)
		s.must(node.Start())
		s.Eventually("the upgraded node", func() bool { return node.Ready(t.Context()) })
	}
	sendAll() // Each is a retry.

	if direct := s.ask("GET " + suggested); strings.Contains(direct.Body, "\x7f") || !strings.Contains(direct.Body, `"id":"ann//1"`) {
		t.Errorf("with no proxy the IDs are listed as %s", direct.Body)
	}
	if own := s.Do(s.front, c.Credential("ann", auth.Editor), s.fill("GET "+suggested), ""); secure && !strings.Contains(own.Body, `"id":"ann/../ann/1"`) {
		t.Errorf("her own IDs are listed to her as %s", own.Body)
	}
	s.must(failure(s.client().Reject(s.context(), s.Doc, hostile[len(hostile)-1]))) // Our clients make an alias themselves.
	for _, id := range s.listed(suggested) {
		if id != "ann%2F1" {
			s.Do(s.front, s.Admin, s.fill("POST $doc/suggestions/"+id+"/reject"), "")
		}
	}
	if left := s.listed(suggested); len(left) != 1 || left[0] != "ann%2F1" {
		t.Fatalf("the suggestions left are %q", left)
	}

	turnFile := "GET $doc/turns/" + s.listed("$doc/turns?fresh=true")[0] + "/docx"
	if direct := s.Want(200, s.ask(turnFile)); s.send(turnFile).Body != direct.Body {
		t.Error("the proxy has given another file than the turn's")
	}
	if secure {
		return
	}
	s.must(s.client().DeleteComment(s.context(), s.Doc, "root/../../../"+s.Doc))
	comment := s.listed(comments)[0]
	alias, _ := url.PathUnescape(comment)
	s.send(`POST $doc/comments {"id":"ann:9","reply_to":"` + alias + `","text":"So."}`)
	s.send("DELETE $doc/comments/" + comment)
	s.send("DELETE $doc/reservations/" + s.listed("/v1/pool/holds?fresh=true")[0])
	s.send("GET /v1/docs/other?fresh=true")
	if left := append(s.listed(comments), s.listed("/v1/pool/holds?fresh=true")...); len(left) > 0 {
		t.Errorf("%q are left", left)
	}
}
