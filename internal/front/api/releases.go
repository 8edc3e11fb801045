package api

import (
	"net/url"
	"strings"
)

// sinceThisRelease may begin any path in place of "/v1/". A node of release 0.3 ignores the parameters and fields that it does not know,
// but it has no such path, and so does nothing. Our clients use it for a request that would be answered wrongly there. Asking
// a node for its release beforehand would not do: behind a balancer, the next request may reach another.
const sinceThisRelease = "/v1/since-0.4/"

func dropRelease(u *url.URL) {
	rest, isMarked := strings.CutPrefix(u.Path, sinceThisRelease)
	if !isMarked {
		return
	}
	u.Path = "/v1/" + rest
	if rest, isMarked := strings.CutPrefix(u.RawPath, sinceThisRelease); isMarked {
		u.RawPath = "/v1/" + rest
	}
}
