package api

import (
	"net/http"
	"net/netip"
	"net/url"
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

// An idRoute is a route with an ID in its path, such as POST /v1/docs/{doc}/comments/{id}/resolve.
type idRoute struct{ method, list, action string }

// idRoutesOf gives their parts.
func idRoutesOf(routes []route) (found []idRoute) {
	for _, r := range routes {
		method, rest, isOfDoc := strings.Cut(r.pattern, " /v1/docs/{doc}/")
		if list, action, hasID := strings.Cut(strings.Replace(rest, "{reservation}", "{id}", 1), "{id}"); isOfDoc && hasID {
			found = append(found, idRoute{method, list, action})
		}
	}
	return found
}

// rejoinID is for a request that matches no route. A proxy that decodes paths, as nginx can, turns the %2F in an ID into a step
// of the path, and our own clients' IDs have one. If that explains the request, it puts the %2F back, and returns true.
// The method and the last step leave only one reading.
func (s *server) rejoinID(r *http.Request) bool {
	path, isOfDoc := strings.CutPrefix(r.URL.EscapedPath(), "/v1/docs/")
	doc, rest, _ := strings.Cut(path, "/")
	for _, route := range s.idRoutes {
		inList, hasList := strings.CutPrefix(rest, route.list)
		id, hasAction := strings.CutSuffix(inList, route.action)
		if isOfDoc && hasList && hasAction && r.Method == route.method && strings.Contains(id, "/") {
			r.URL.RawPath = "/v1/docs/" + doc + "/" + route.list + strings.ReplaceAll(id, "/", url.PathEscape("/")) + route.action
			return true
		}
	}
	return false
}
