package clients

import (
	"bytes"
	"context"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"time"

	"quillmesh.dev/quillmesh/internal/lab"
)

// A fault strikes the first attempt at a write.
type fault string

const (
	lostAnswer    fault = "lost answer"    // It is made, and its connection breaks.
	timeout       fault = "timeout"        // It is made, and its connection stays silent.
	lateDuplicate fault = "late duplicate" // Its connection breaks, and it arrives after its retry has been undone.
	siteBehind    fault = "site behind"    // It is answered, and its site is then lost. The next is as far behind as its readers allow.
)

// silence outlasts every client's patience, but that of TypeScript's with a file.
const silence = 7 * time.Second

// fronts stand between a client and a node of each of two sites.
type fronts struct {
	*scene
	fault  fault
	target *http.ServeMux

	mu          sync.Mutex
	deliverLate func() // nil until the fault has struck
	lost        int    // the site, or -1
	hasCaughtUp bool
}

func (s *scene) openFronts(with fault, at route) *fronts {
	f := &fronts{scene: s, fault: with, target: http.NewServeMux(), lost: -1}
	if f.target.Handle(at.pattern, http.NotFoundHandler()); at.name == "edit" {
		f.target.Handle("POST /v1/edits", http.NotFoundHandler())
	}
	for site, name := range lab.Sites[:2] {
		address, err := url.Parse(s.Site(name)[0].URL)
		s.must(err)
		node := &httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) { r.SetURL(address) }, Transport: s.HTTP.Transport, ErrorLog: log.New(io.Discard, "", 0)}
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { f.serve(site, node, w, r) }))
		s.Cleanup(server.Close)
		s.facts.URLs = append(s.facts.URLs, server.URL)
	}
	return f
}

func (f *fronts) serve(site int, node http.Handler, w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body)
	attempt := func(w http.ResponseWriter) {
		again := r.Clone(context.Background())
		again.Body = io.NopCloser(bytes.NewReader(body))
		node.ServeHTTP(w, again)
	}
	insist := func() (answer *httptest.ResponseRecorder) {
		for range 100 {
			answer = httptest.NewRecorder()
			if attempt(answer); answer.Code < 500 {
				break
			}
			time.Sleep(100 * time.Millisecond)
		}
		return answer
	}
	strikes, isLost := f.note(site, r, func() { insist() })
	switch {
	case isLost, strikes && f.fault == lateDuplicate:
	case f.fault == siteBehind && r.URL.Path == "/readyz": // At once, or on busy cores the client would leave before it has its answer.
		return
	case !strikes:
		attempt(w)
		return
	case f.fault == siteBehind:
		answer := insist()
		f.mu.Lock()
		f.lost = site
		f.mu.Unlock()
		w.Header().Set("Content-Type", answer.Header().Get("Content-Type"))
		w.WriteHeader(answer.Code)
		_, _ = w.Write(answer.Body.Bytes())
		return
	case f.fault == lostAnswer:
		insist()
	case f.fault == timeout:
		insist()
		select {
		case <-r.Context().Done():
		case <-time.After(silence):
		}
	}
	panic(http.ErrAbortHandler)
}

// note also plays the site that is behind: it has the scene's base, until a read makes it wait for more.
func (f *fronts) note(site int, r *http.Request, deliver func()) (strikes, isLost bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if _, pattern := f.target.Handler(r); pattern != "" && f.deliverLate == nil {
		f.deliverLate = deliver
		return true, false
	}
	if query := r.URL.Query(); f.lost >= 0 && site != f.lost && strings.HasPrefix(r.URL.Path, f.fill("$doc")) {
		f.hasCaughtUp = f.hasCaughtUp || query.Get("fresh") == "true" || query.Has("after") && query.Get("after") != f.Base
		if onlyWaits := query.Get("to") == "0"; !f.hasCaughtUp && !onlyWaits {
			f.Errorf("%s %s may lack its client's write", r.Method, r.URL)
		}
	}
	return false, site == f.lost
}

func (f *fronts) check() {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.deliverLate == nil || f.fault == siteBehind && !f.hasCaughtUp {
		f.Fatal("the client did not meet the fault")
	}
}
