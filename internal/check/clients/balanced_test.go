package clients

import (
	"bufio"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

func checkHasBothEdits(text string) error {
	if !strings.Contains(text, "Pay now in 60 days.") {
		return fmt.Errorf("the client's own edits are missing from %q", text)
	}
	return nil
}

// balanceBadly is one address for all sites. It sends writes, and the reads that only wait for a version, to the first site,
// and every other read to the third, which hears of an edit long after that is acknowledged.
func (s *scene) balanceBadly() string {
	near, err := url.Parse(s.Nodes[0].URL)
	s.must(err)
	far, err := url.Parse(s.Nodes[2].URL)
	s.must(err)
	server := httptest.NewServer(&httputil.ReverseProxy{ErrorLog: log.New(io.Discard, "", 0), Rewrite: func(r *httputil.ProxyRequest) {
		if r.SetURL(near); r.In.Method == http.MethodGet && r.In.URL.Query().Get("to") != "0" && strings.HasPrefix(r.In.URL.Path, "/v1/docs/") {
			if query := r.In.URL.Query(); !query.Has("fresh") && !query.Has("after") { // The third site may have caught up by chance.
				s.Errorf("%s may lack its client's writes", r.In.URL)
			}
			r.Out.URL.Host = far.Host
		}
	}})
	s.Cleanup(server.Close)
	return server.URL
}

func TestAClientReadsItsOwnEditsBehindOneAddressForAllSites(t *testing.T) {
	delays := lab.Triangle(0, 150*time.Millisecond, 150*time.Millisecond)
	c := labtest.StartWithClient(t, lab.Config{Delays: &delays})
	var count int64
	begin := func(t *testing.T) *scene {
		count++
		s := newScene(t, c, route{}, count)
		s.prepare(write{})
		return s
	}
	for name, makeDriver := range map[string]func(*testing.T) driver{"Go": func(*testing.T) driver { return goClient() }, "TypeScript": typeScript, "Python": python} {
		for _, read := range []string{"readOwn", "watchOwn"} {
			t.Run(name+"/"+read, func(t *testing.T) {
				s := begin(t)
				s.facts.URLs = []string{s.balanceBadly()}
				s.must(makeDriver(t).run(s, "edit", "replace", read))
			})
		}
	}
	t.Run("a watch with after", func(t *testing.T) {
		s := begin(t)
		edit := s.fill(`{"id":"w:1","base":"$base","patches":[{"at":4,"delete":5,"insert":"now in 60"}]}`)
		version := s.Want(200, s.Do(s.Nodes[0], "", s.fill("POST $doc/edits"), edit)).Version
		stream, err := s.HTTP.Get(s.Nodes[2].URL + s.fill("$doc/watch?after=") + version)
		s.must(err)
		defer stream.Body.Close()
		lines := bufio.NewScanner(stream.Body)
		for lines.Scan() && !strings.Contains(lines.Text(), `"text"`) {
		}
		s.must(checkHasBothEdits(lines.Text()))
	})
	t.Run("MCP", func(t *testing.T) {
		s := begin(t)
		call := func(at *lab.Node, tool, arguments string) string {
			body := fmt.Sprintf(`{"jsonrpc":"2.0","id":1,"method":"tools/call","params":{"name":%q,"arguments":{"doc":"$name",%s}}}`, tool, arguments)
			request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, at.URL+"/mcp", strings.NewReader(s.fill(body)))
			s.must(err)
			request.Header = http.Header{"Content-Type": {"application/json"}, "Accept": {"application/json, text/event-stream"}}
			response, err := s.HTTP.Do(request)
			s.must(err)
			defer response.Body.Close()
			answer, err := io.ReadAll(response.Body)
			s.must(err)
			return string(answer)
		}
		call(s.Nodes[0], "replace", `"base":"$base","old":"in 30","new":"now in 60","tokens":7`)
		if read := call(s.Nodes[2], "read", `"from":0,"to":99`); !strings.Contains(read, `"stale":true`) {
			s.must(checkHasBothEdits(read))
		}
		s.Isolate(s.Site(lab.Northmoor), lab.Silent)
		s.Eventually("a site that is cut off to give what it has", func() bool {
			return strings.Contains(call(s.Nodes[2], "read", `"from":0,"to":99`), `"stale":true`)
		})
	})
}
