// Package web serves the browser's side of Quillmesh: the document list, the editor and
// the cluster page. They are static files that speak only the public API.
//
// The files in dist are built from src by "make web" and committed, so that building
// the binary needs only Go.
package web

import (
	"net/http"
	"net/url"
	"regexp"
	"strings"
)

// Patterns are the routes that Handler answers, for mounting on another ServeMux.
// None needs a credential: the pages hold no data, and sign in by themselves.
var Patterns = []string{"GET /{$}", "GET /d/{doc}", "GET /cluster", "GET /offline.js", "GET /assets/{file}"}

// Handler serves the pages. origins, which may be nil, gives the URLs beyond this node's
// own that a page may call: the other nodes, for when this one fails.
func Handler(origins func() []string) http.Handler {
	files := embedded()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		h := w.Header()
		h.Set("X-Content-Type-Options", "nosniff")
		h.Set("Referrer-Policy", "no-referrer")
		h.Set("Cross-Origin-Opener-Policy", "same-origin")
		h.Set("Cross-Origin-Resource-Policy", "same-origin")

		name, immutable := locate(r.URL.Path)
		f, ok := files[name]
		if !ok {
			http.NotFound(w, r)
			return
		}
		if immutable {
			h.Set("Cache-Control", "public, max-age=31536000, immutable")
		} else {
			h.Set("Cache-Control", "no-cache")
			h.Set("Content-Security-Policy", policy(origins))
		}
		f.serve(w, r)
	})
}

var editorPath = regexp.MustCompile(`^/d/[a-z0-9][a-z0-9._-]{0,127}$`)

// locate names the file behind a path. Assets carry a hash of their content in their names.
func locate(path string) (name string, immutable bool) {
	switch {
	case path == "/", path == "/cluster", editorPath.MatchString(path):
		return "index.html", false
	case path == "/offline.js":
		return "offline.js", false
	case strings.HasPrefix(path, "/assets/"):
		return path[1:], true
	}
	return "", false
}

var plainHost = regexp.MustCompile(`^[A-Za-z0-9.-]+(:[0-9]+)?$`)

// policy allows nothing inline, and no string to become markup or script.
func policy(origins func() []string) string {
	connect := "'self'"
	if origins != nil {
		for _, origin := range origins() {
			u, err := url.Parse(origin)
			if err == nil && (u.Scheme == "http" || u.Scheme == "https") && plainHost.MatchString(u.Host) {
				connect += " " + u.Scheme + "://" + u.Host
			}
		}
	}
	return "default-src 'none'; script-src 'self'; style-src 'self'; font-src 'self'; img-src 'self' data:; " +
		"connect-src " + connect + "; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; " +
		"require-trusted-types-for 'script'; trusted-types offline"
}
