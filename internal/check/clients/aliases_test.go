package clients

import (
	"encoding/json"
	"net/url"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/check/known"
	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

// traceless decodes paths, and leaves nothing in a request that shows a proxy.
var traceless = setup{"traceless", "http", func(c labtest.Client, listen string, nodes lab.Group) string {
	return `proxy_http_version 1.1; proxy_set_header Connection ""; ` + compressing.settings(c, listen, nodes)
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

func TestAPlainProgramBehindNginxActsOnWhatItListed(t *testing.T) {
	t.Run("with security", func(t *testing.T) { actOnListed(t, true, compressing) })
	t.Run("without", func(t *testing.T) { actOnListed(t, false, compressing) })
}

// Whoever asks directly is owed each ID as it was sent, and this proxy's requests look just the same.
func TestUnfixableATracelessProxyMisleadsAPlainProgram(t *testing.T) {
	known.Limit(t, "proxy-dots-2", "the suggestions left are")
	actOnListed(t, false, traceless)
}

func actOnListed(t *testing.T, secure bool, proxy setup) {
	c := labtest.StartWithClient(t, lab.Config{Secure: secure, Delays: &lab.Delays{}})
	s := proxied{newScene(t, c, route{}, 1), startNginx(c, proxy, c.Nodes)}
	s.prepare(write{})
	s.Want(201, s.ask("PUT /v1/docs/other"))

	// Each is a way to the suggestion ann/1, which stays undecided.
	s.Want(202, s.ask(`POST $doc/edits {"id":"ann/1","author":"ann","base":"$base","mode":"suggest","patches":[{"at":0,"insert":"Never "}]}`))
	hostile := []string{"ann/../ann/1", "ann/./1", "ann//1", "ann/1/", "ann/../../../" + s.Doc + "/suggestions/ann/1"}
	for _, id := range hostile {
		s.Want(202, s.ask(`POST $doc/edits {"id":"`+id+`","author":"ann","base":"$base","mode":"suggest","patches":[{"at":4,"insert":"not "}]}`))
	}
	if direct := s.ask("GET " + suggested); strings.Contains(direct.Body, "\x7f") || !strings.Contains(direct.Body, `"id":"ann//1"`) {
		t.Errorf("with no proxy the IDs are listed as %s", direct.Body)
	}
	if own := s.Do(s.front, c.Credential("ann", auth.Editor), s.fill("GET "+suggested), ""); secure && !strings.Contains(own.Body, `"id":"ann/../ann/1"`) {
		t.Errorf("her own IDs are listed to her as %s", own.Body)
	}
	for _, id := range s.listed(suggested) {
		if id != "ann%2F1" {
			s.Do(s.front, s.Admin, s.fill("POST $doc/suggestions/"+id+"/reject"), "")
		}
	}
	if left := s.listed(suggested); len(left) != 1 || left[0] != "ann%2F1" {
		t.Fatalf("the suggestions left are %q", left)
	}

	s.Want(201, s.ask(`POST $doc/turns {"id":"ann/../../../other","author":"ann","as":"Us","against":"none"}`))
	turnFile := "GET $doc/turns/" + s.listed("$doc/turns?fresh=true")[0] + "/docx"
	if direct := s.Want(200, s.ask(turnFile)); s.send(turnFile).Body != direct.Body {
		t.Error("the proxy has given another file than the turn's")
	}
	if secure { // Only an older release made such comments and holds.
		return
	}
	s.send(`POST $doc/comments {"id":"ann/../../../other","base":"$base","from":0,"to":3,"text":"Why?"}`)
	s.send(`POST $doc/reservations {"id":"ann/x/../../../../other","tokens":7,"ttl_ms":600000}`)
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
