package client

import (
	"bytes"
	"errors"
	"net/http"
	"regexp"
	"strings"
)

// A node of release 0.3 ignores what it does not know, and would answer as if there were no such filter, or drop a comment's mentions.
// So a request that depends on something newer goes by a path which such a node does not have. It then does nothing, and another is asked.
const sinceThisRelease = "/v1/since-0.4/"

// newParameter matches "name=value". The TypeScript and Python clients have the same, and internal/check/clients holds all three to it.
var newParameter = regexp.MustCompile(`^(matter|month|needs|replies|check_structure)=.|^order=(title|changed)$|^by=.*(matter|for)|^from=seen$`)

// guardedID matches a path with an ID that idInPath has guarded.
var guardedID = regexp.MustCompile(`/(suggestions|comments|turns|reservations)/.*%7F`)

// pathToSend is given the request's encoded body.
func (r request) pathToSend(body []byte) string {
	isNew := strings.Contains(r.path, "%7F") && guardedID.MatchString(r.path) ||
		strings.HasSuffix(r.path, "/comments") && bytes.Contains(body, []byte(`"mentions":["`))
	for name := range r.query {
		isNew = isNew || newParameter.MatchString(name+"="+r.query.Get(name))
	}
	if isNew {
		return strings.Replace(r.path, "/v1/", sinceThisRelease, 1)
	}
	return r.path
}

// explainIfTooOld is for the refusal of a request that was sent to a path.
func (e *Error) explainIfTooOld(path string) *Error {
	if e.Code != "not_found" || !strings.HasPrefix(e.Detail, "no such path") || !strings.Contains(path, sinceThisRelease) {
		return e
	}
	return &Error{Status: http.StatusConflict, Code: FormatOff, isTooOld: true,
		Detail: "this request needs a node of release 0.4, and no such node has answered: finish the upgrade"}
}

func isTooOld(err error) bool {
	e, isRefusal := errors.AsType[*Error](err)
	return isRefusal && e.isTooOld
}

// atNewerNode makes an attempt at each node but one that is too old, until one has a clear answer. If none has, that one's refusal stands.
// unclear is the last failure that may yet take effect.
func (c *Client) atNewerNode(old string, refusal error, attempt func(node string) error) (unclear, err error) {
	for _, node := range c.urls() {
		if node == old {
			continue
		}
		switch err := attempt(node); {
		case isTooOld(err):
		case err == nil || final(err) != nil:
			return unclear, err
		default:
			unclear = err
		}
	}
	return unclear, refusal
}
