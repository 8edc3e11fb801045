// Package web serves the browser's side of Quillmesh: the document list, the editor and
// the cluster page. They are static files that speak only the public API.
//
// The files in dist are built from src by "make web" and committed, so that building
// the binary needs only Go.
package web

import (
	"html"
	"net/http"
	"net/url"
	"os"
	"regexp"
	"strings"
)

// Patterns are the routes that Handler answers, for mounting on another ServeMux.
// None needs a credential: the pages hold no data, and sign in by themselves.
var Patterns = []string{"GET /{$}", "GET /d/{doc}", "GET /cluster", "GET /access", "GET /matters", "GET /spend", "GET /offline.js", "GET /assets/{file}"}

// Handler serves the pages. origins, which may be nil, gives the URLs beyond this node's
// own that a page may call: the other nodes, for when this one fails.
func Handler(origins func() []string) http.Handler {
	// "quillmesh dev" tells its nodes where the cluster page can cut and heal sites.
	devControl := os.Getenv("QUILLMESH_DEV_CONTROL")
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		h := w.Header()
		h.Set("X-Content-Type-Options", "nosniff")
		h.Set("Referrer-Policy", "no-referrer")
		h.Set("Cross-Origin-Opener-Policy", "same-origin")
		h.Set("Cross-Origin-Resource-Policy", "same-origin")

		switch f := embedded()[r.URL.Path]; {
		case len(r.URL.Path) <= len("/d/")+128 && pagePath.MatchString(r.URL.Path):
			reachable := []string{devControl}
			if origins != nil {
				reachable = append(reachable, origins()...)
			}
			servePage(w, reachable, devControl)
		case f != nil && r.URL.Path == "/offline.js":
			h.Set("Cache-Control", "no-cache")
			h.Set("Content-Security-Policy", "default-src 'none'; connect-src 'self'")
			f.serve(w, r)
		case f != nil && strings.HasPrefix(r.URL.Path, "/assets/"):
			h.Set("Cache-Control", "public, max-age=31536000, immutable") // The name has a hash of the content.
			f.serve(w, r)
		default:
			http.NotFound(w, r)
		}
	})
}

var (
	pagePath  = regexp.MustCompile(`^/(|cluster|access|matters|spend|d/[a-z0-9][a-z0-9._-]*)$`)
	plainHost = regexp.MustCompile(`^[A-Za-z0-9.-]+(:[0-9]+)?$`)
)

// servePage sends the one HTML file, whose script tells the pages apart by their paths.
// It cannot be cached, because its policy lists the nodes that are known now.
func servePage(w http.ResponseWriter, origins []string, devControl string) {
	w.Header().Set("Content-Type", "text/html; charset=utf-8")
	w.Header().Set("Cache-Control", "no-store")
	w.Header().Set("Content-Security-Policy", policy(origins))
	fill := strings.NewReplacer("{{.DevControl}}", html.EscapeString(devControl))
	fill.WriteString(w, string(embedded()["/index.html"].plain))
}

// policy allows no inline script, and no string to become markup or script.
func policy(origins []string) string {
	connect := "'self'"
	for _, origin := range origins {
		u, err := url.Parse(origin)
		if err == nil && (u.Scheme == "http" || u.Scheme == "https") && plainHost.MatchString(u.Host) {
			connect += " " + u.Scheme + "://" + u.Host
		}
	}
	return "default-src 'none'; script-src 'self'; style-src 'self'; font-src 'self'; " +
		"img-src 'self' data:; connect-src " + connect + "; base-uri 'none'; form-action 'none'; " +
		"frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types offline clipboard"
}
