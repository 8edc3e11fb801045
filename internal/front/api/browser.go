package api

import (
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/problem"
)

// admitBrowser keeps other people's web pages out, with or without credentials, and lets the
// cluster's own pages call any node. If it returns false, it has answered the request.
func (s *server) admitBrowser(w http.ResponseWriter, r *http.Request) bool {
	origin, site := first(r.Header["Origin"]), first(r.Header["Sec-Fetch-Site"])
	if origin == "" && site == "" && !mayBeBrowser(r) {
		return true
	}
	h := w.Header()
	h.Set("X-Content-Type-Options", "nosniff")
	h.Add("Vary", "Origin")

	refusePage := func(err error) {
		s.recordRefusal(&call{r: r}, err)
		refuse(w, err)
	}
	switch {
	case s.Verifier == nil && !s.isOurHost(r.Host):
		refusePage(problem.New(problem.Forbidden, "without credentials a browser must call this node by its IP address, as localhost, by its advertised name, or at its public_url"))
	case origin == "" && (site == "cross-site" || site == "same-site") && !isVisit(r):
		refusePage(errOtherPage)
	case origin == "" || origin == "http://"+r.Host && r.TLS == nil || origin == "https://"+r.Host:
		return true
	case site == "same-origin": // A proxy has changed the Host. No page can set this header.
		return true
	case r.Method == http.MethodGet && strings.HasPrefix(r.URL.Path, "/assets/"):
		return true // They hold no data, and without its script a page could not show why it is refused.
	case !s.isOurOrigin(origin):
		refusePage(errOtherPage)
	case r.Method == http.MethodOptions:
		h.Set("Access-Control-Allow-Origin", origin)
		h.Set("Access-Control-Allow-Methods", "GET, PUT, POST, PATCH, DELETE")
		h.Set("Access-Control-Allow-Headers", "Authorization, Content-Type, Cache-Control, Last-Event-ID, If-Match, Idempotency-Key")
		h.Set("Access-Control-Max-Age", "7200")
		w.WriteHeader(http.StatusNoContent)
	default:
		h.Set("Access-Control-Allow-Origin", origin)
		h.Set("Access-Control-Expose-Headers", "Retry-After, ETag, "+staleHeader+", "+endMarkHeader)
		return true
	}
	return false
}

// mayBeBrowser is for a request with neither Origin nor Sec-Fetch-Site, such as a page's GET to its own origin
// over plain HTTP. Programs may call a node by any name, so it is browsers that must be recognised.
// A page can change its User-Agent and its Accept-Language, but cannot remove the latter. Node.js sends
// that header too, but with Sec-Fetch-Mode, which a page cannot set and a browser never sends alone.
func mayBeBrowser(r *http.Request) bool {
	if strings.HasPrefix(first(r.Header["User-Agent"]), "Mozilla/") {
		return true
	}
	return r.Header["Accept-Language"] != nil && r.Header["Sec-Fetch-Mode"] == nil
}

var httpsForAYear = []string{"max-age=31536000"}

// insistOnTLS tells a browser never to use plain HTTP with this host. That covers all of the host's
// ports, so localhost is left out: it would lock the browser out of "quillmesh dev" and much else.
func insistOnTLS(w http.ResponseWriter, r *http.Request) {
	if r.TLS != nil && r.Method != http.MethodPost && (&url.URL{Host: r.Host}).Hostname() != "localhost" {
		w.Header()["Strict-Transport-Security"] = httpsForAYear
	}
}

var errOtherPage = problem.New(problem.Forbidden, "only the cluster's own pages may call it from a browser: behind a proxy, give the nodes its address as public_url")

func first(values []string) string {
	if len(values) == 0 {
		return ""
	}
	return values[0]
}

// isVisit reports whether a person followed a link to one of the pages, which hold no data.
func isVisit(r *http.Request) bool {
	path := r.URL.Path
	return r.Method == http.MethodGet && r.Header.Get("Sec-Fetch-Mode") == "navigate" &&
		!strings.HasPrefix(path, "/v1/") && !strings.HasPrefix(path, "/debug/")
}

// isOurHost refuses the names that an attacker's DNS could point at this node: public ones that are not ours.
func (s *server) isOurHost(hostPort string) bool {
	host := (&url.URL{Host: hostPort}).Hostname()
	if _, err := netip.ParseAddr(host); err == nil || !strings.Contains(host, ".") || strings.HasSuffix(host, ".localhost") {
		return true
	}
	return slices.ContainsFunc(s.origins(), func(origin string) bool {
		u, err := url.Parse(origin)
		return err == nil && strings.EqualFold(u.Hostname(), host)
	})
}

// isOurOrigin takes localhost and 127.0.0.1 as one, since people type the one and nodes advertise the other.
func (s *server) isOurOrigin(origin string) bool {
	loopback := strings.Replace(origin, "://localhost:", "://127.0.0.1:", 1)
	return slices.ContainsFunc(s.origins(), func(ours string) bool { return ours == origin || ours == loopback })
}
