package api

import (
	"net/http"
	"net/netip"
	"regexp"
	"slices"
	"strings"
)

// This file undoes what a proxy does to a request.

// seeThroughProxies gives a request that a trusted proxy passed on the address of its sender. Each proxy adds to
// X-Forwarded-For the address that it heard from, so the list is believed from its end, and as far as the first stranger.
func (s *server) seeThroughProxies(r *http.Request) {
	if len(s.TrustedProxies) == 0 {
		return
	}
	hops := strings.Join(r.Header["X-Forwarded-For"], ",")
	for sender := addressIn(r.RemoteAddr); hops != "" && s.isTrustedProxy(sender); r.RemoteAddr = sender.String() {
		comma := strings.LastIndexByte(hops, ',')
		if sender, hops = addressIn(hops[comma+1:]), hops[:max(comma, 0)]; !sender.IsValid() {
			return
		}
	}
}

func (s *server) isTrustedProxy(address netip.Addr) bool {
	return slices.ContainsFunc(s.TrustedProxies, func(p netip.Prefix) bool { return p.Contains(address) })
}

// addressIn reads an address with or without a port. It drops a zone, which could be any words.
func addressIn(hop string) netip.Addr {
	hop = strings.TrimSpace(hop)
	withPort, err := netip.ParseAddrPort(hop)
	address := withPort.Addr()
	if err != nil {
		address, _ = netip.ParseAddr(hop)
	}
	return address.Unmap().WithZone("")
}

// An idRoute has an ID in its path, which unlike a name may have a slash: POST /v1/docs/{doc}/comments/{id}/resolve.
type idRoute struct {
	method   string
	before   []string // the steps
	wildcard string
	after    string
}

var idPattern = regexp.MustCompile(`^(\w+) (/v1/docs/\{doc\}/\w+|/v1/pool/prices)/\{(id|reservation|model)\}(.*)$`)

func idRouteOf(pattern string) (_ idRoute, hasID bool) {
	parts := idPattern.FindStringSubmatch(pattern)
	if parts == nil {
		return idRoute{}, false
	}
	return idRoute{parts[1], strings.Split(parts[2], "/"), parts[3], parts[4]}, true
}

func idRoutesOf(routes []route) (found []idRoute) {
	for _, r := range routes {
		if route, hasID := idRouteOf(r.pattern); hasID {
			found = append(found, route)
		}
	}
	return found
}

// rejoinID is for a request that matches no route. A proxy that decodes paths, as nginx can, turns the %2F in an ID into a step
// of the path, and our own clients' IDs have one. If that explains the request, it puts the %2F back, and returns true.
// The method and the last step leave only one reading.
func (s *server) rejoinID(r *http.Request) bool {
	fits := func(step, pattern string) bool { return step == pattern || pattern == "{doc}" }
	for _, route := range s.idRoutes {
		steps := strings.SplitN(r.URL.EscapedPath(), "/", len(route.before)+1)
		before, rest := steps[:len(steps)-1], steps[len(steps)-1]
		id, hasEnd := strings.CutSuffix(rest, route.after)
		if r.Method == route.method && hasEnd && strings.Contains(id, "/") && slices.EqualFunc(before, route.before, fits) {
			r.URL.RawPath = strings.Join(before, "/") + "/" + strings.ReplaceAll(id, "/", "%2F") + route.after
			return true
		}
	}
	return false
}
