package api

import (
	"net/http"
	"net/http/httptest"
	"net/netip"
	"net/url"
	"regexp"
	"strings"
	"testing"
)

func TestOnlyTrustedProxiesAreBelieved(t *testing.T) {
	s := &server{Options: Options{TrustedProxies: []netip.Prefix{netip.MustParsePrefix("10.0.0.0/24")}}}
	for _, c := range []struct{ remote, lines, want string }{
		{"192.0.2.1:5", "192.0.2.7", "192.0.2.1:5"},
		{"10.0.0.2:5", "", "10.0.0.2:5"},
		{"10.0.0.2:5", "192.0.2.7", "192.0.2.7"},
		{"[::ffff:10.0.0.2]:5", "192.0.2.7:443", "192.0.2.7"},
		{"10.0.0.2:5", "192.0.2.9, 192.0.2.7, 10.0.0.3", "192.0.2.7"},
		{"10.0.0.2:5", "192.0.2.9\n192.0.2.7", "192.0.2.7"},
		{"10.0.0.2:5", "10.0.0.4,10.0.0.3", "10.0.0.4"},
		{"10.0.0.2:5", "192.0.2.9, unknown, 10.0.0.3", "10.0.0.3"},
		{"10.0.0.2:5", "192.0.2.9,", "10.0.0.2:5"},
		{"10.0.0.2:5", "2001:db8::1%any words", "2001:db8::1"},
	} {
		r := &http.Request{RemoteAddr: c.remote, Header: http.Header{"X-Forwarded-For": strings.Split(c.lines, "\n")}}
		if s.seeThroughProxies(r); r.RemoteAddr != c.want {
			t.Errorf("%q from %s is taken to be from %s, not %s", c.lines, c.remote, r.RemoteAddr, c.want)
		}
	}
}

// The law: a request whose ID has been decoded reaches the same route, with the same ID.
func TestADecodedIDReachesItsRoute(t *testing.T) {
	s, mux := &server{}, http.NewServeMux()
	s.idRoutes = idRoutesOf(s.routes())
	var reached string
	for _, route := range s.routes() {
		mux.HandleFunc(route.pattern, func(_ http.ResponseWriter, r *http.Request) {
			reached = r.Pattern + r.PathValue("id") + r.PathValue("reservation")
		})
	}
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		if s.rejoinID(r) {
			mux.ServeHTTP(w, r)
		}
	})
	hasID, checked := regexp.MustCompile(`^(\w+) /v1/docs/\{doc\}/(.*)\{(?:id|reservation)\}(.*)$`), 0
	for _, route := range s.routes() {
		parts := hasID.FindStringSubmatch(route.pattern)
		if parts == nil {
			continue
		}
		for _, id := range []string{"ann/tab:1", "ann/a b?%2F/c", "ann/accept", "ann/resolve", "ann/reply", "ann/docx", "ann/comments/x"} {
			decoded := url.URL{Path: "/v1/docs/deal/" + parts[2] + id + parts[3]}
			reached, checked = "", checked+1
			if mux.ServeHTTP(nil, httptest.NewRequest(parts[1], decoded.String(), nil)); reached != route.pattern+id {
				t.Errorf("%s %s reaches %q", parts[1], &decoded, reached)
			}
		}
	}
	if checked == 0 {
		t.Fatal("no route has an ID")
	}
}

func TestAPageBehindAProxyIsTheClustersOwn(t *testing.T) {
	r := newRig(t, Options{PublicURLs: map[string]string{"elsewhere/e1": "https://firm.example.com"}})
	for _, c := range []struct {
		headers []string
		status  int
	}{
		{[]string{"Origin: https://firm.example.com"}, 200},
		{[]string{"Origin: https://firm.example.com", "Host: firm.example.com"}, 200},
		{[]string{"Origin: http://firm.example.com"}, 403},
		{[]string{"Origin: https://unlisted.example.com", "Sec-Fetch-Site: same-origin"}, 200},
		{[]string{"Origin: https://unlisted.example.com", "Sec-Fetch-Site: same-site"}, 403},
		{[]string{"Origin: https://unlisted.example.com", "Sec-Fetch-Site: same-origin", "Host: unlisted.example.com"}, 403},
	} {
		if got := r.do("PUT /v1/docs/contract", "", c.headers...); got.StatusCode != c.status {
			t.Errorf("%q gets %d, not %d", c.headers, got.StatusCode, c.status)
		}
	}
}
