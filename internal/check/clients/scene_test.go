package clients

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

// A scene is one operation's document, and what a client is told about it.
type scene struct {
	labtest.Client
	facts
	route route
}

type facts struct {
	URLs        []string `json:"urls"`
	Token       string   `json:"credential"`
	Doc         string   `json:"doc"`
	First       string   `json:"first"` // the version that reads "Pay in 30 days."
	Base        string   `json:"base"`
	Listed      string   `json:"listed"` // the ID of its suggestion, conflict or share
	Reservation string   `json:"reservation"`
	File        string   `json:"file"` // a .docx that reads "Pay in 45 days."
}

func newScene(t *testing.T, c labtest.Client, r route, number int64) *scene {
	c.T = t
	return &scene{c, facts{Token: c.Admin, Doc: fmt.Sprint("deal", number), File: filepath.Join(t.TempDir(), "theirs.docx")}, r}
}

func (s *scene) must(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

func (s *scene) fill(words string) string {
	return strings.NewReplacer("$doc", "/v1/docs/"+s.Doc, "$name", s.Doc, "$first", s.First, "$base", s.Base,
		"$listed", s.Listed, "$reservation", s.Reservation, "$file", s.File).Replace(words)
}

// ask goes to the third site, which no client uses. A body that names an author is sent by that person.
func (s *scene) ask(request string) labtest.Reply {
	parts := append(strings.SplitN(s.fill(request), " ", 3), "")
	body, credential := parts[2], s.Admin
	var by struct{ Author string }
	if body == s.File {
		file, err := os.ReadFile(s.File)
		s.must(err)
		body = string(file)
	} else if json.Unmarshal([]byte(body), &by) == nil && by.Author != "" {
		credential = s.Credential(by.Author, auth.Editor)
	}
	return s.Do(s.Nodes[len(s.Nodes)-1], credential, parts[0]+" "+parts[1], body)
}

func (s *scene) perform(requests ...string) {
	for _, request := range requests {
		if strings.Contains(request, "$listed") {
			s.findListed()
		}
		if request == lift {
			s.liftLegalHold()
			continue
		}
		answer := s.ask(request)
		if answer.Status/100 != 2 {
			s.Fatalf("%s gets %v", request, answer)
		}
		s.Reservation, s.Base = answer.Reservation, s.ask("GET "+text).Version
		if request == turn {
			s.writeTheirFile("$doc/turns/root:turn/docx")
		}
	}
}

// lift needs the hold's ETag, which the Go client reads for itself.
const lift = "DELETE $doc/legal-hold"

func (s *scene) liftLegalHold() {
	c, err := client.New(client.Config{URLs: s.Nodes.URLs(), CA: s.CA, Credential: s.Admin})
	s.must(err)
	defer c.Close()
	s.must(c.LiftLegalHold(s.Context(), s.fill("$name")))
}

func (s *scene) prepare(w write) {
	s.perform("PUT $doc", `POST $doc/edits {"id":"root:0","base":"$base","patches":[{"at":0,"insert":"Pay in 30 days."}]}`)
	s.First = s.Base
	if s.perform(w.after...); w.after != nil {
		s.findListed()
	}
	if s.route.name == "importWord" {
		s.writeTheirFile("$doc/docx")
	}
}

func (s *scene) findListed() {
	var page struct{ Suggestions, Conflicts, Shares []struct{ ID string } }
	for _, list := range []string{suggested, "$doc/conflicts?fresh=true", shares} {
		s.must(json.Unmarshal([]byte(s.ask("GET "+list).Body), &page))
	}
	for _, item := range slices.Concat(page.Suggestions, page.Conflicts, page.Shares) {
		s.Listed = item.ID
	}
}

func (s *scene) writeTheirFile(ours string) {
	file := s.Want(200, s.ask("GET "+ours)).Body
	sent, err := zip.NewReader(strings.NewReader(file), int64(len(file)))
	s.must(err)
	var changed bytes.Buffer
	archive := zip.NewWriter(&changed)
	for _, part := range sent.File {
		content, err := fs.ReadFile(sent, part.Name)
		s.must(err)
		w, err := archive.Create(part.Name)
		s.must(err)
		_, err = w.Write(bytes.ReplaceAll(content, []byte("in 30 days"), []byte("in 45 days")))
		s.must(err)
	}
	s.must(archive.Close())
	s.must(os.WriteFile(s.File, changed.Bytes(), 0o600))
}
