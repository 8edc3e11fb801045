package api

import (
	"errors"
	"net/http"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/identity/auth"
)

// A proxy that decodes paths also resolves the dots in "ann/../../../lease", so that to delete that comment would erase a document,
// and it merges slashes. A node cannot tell such a path from one that was meant. So no new ID may be like that: see review.CheckNewID.
// One that an earlier release stored is listed under an alias, which is safe in any path, and which every route takes for the ID.
// Our clients also make the alias of an ID with dots themselves.

// stepGuard stands in an alias before each step that a proxy would take out. It is in no ID. It is not NUL, which nginx refuses.
const stepGuard = "\x7f"

// aliasOf gives most IDs as they are.
func aliasOf(id string) string {
	if !review.IsPathlike(id) {
		return id
	}
	steps := strings.Split(id, "/")
	for i, step := range steps {
		if review.IsLostInPath(step) {
			steps[i] = stepGuard + step
		}
	}
	return strings.Join(steps, "/")
}

// idOfAlias leaves a guard that stands anywhere else, so that what has one is refused as no ID.
func idOfAlias(alias string) string {
	if !strings.Contains(alias, stepGuard) {
		return alias
	}
	steps := strings.Split(alias, "/")
	for i, step := range steps {
		if bare := strings.TrimPrefix(step, stepGuard); review.IsLostInPath(bare) {
			steps[i] = bare
		}
	}
	return strings.Join(steps, "/")
}

// needsAlias is for an ID that has one. Whoever chose an ID must find it as it was sent. So must whoever asks directly,
// since the API promises that a suggestion has its edit's ID.
func (s *server) needsAlias(c *call, id string) bool {
	if c.who.credential != nil && auth.OwnerOf(id) == c.who.name() {
		return false
	}
	return len(s.PublicURLs) > 0 || len(s.TrustedProxies) > 0 || showsProxy(c.r)
}

// showsProxy counts HTTP/1.0, which nginx speaks to a node by default.
func showsProxy(r *http.Request) bool {
	has := func(header string) bool { return r.Header[header] != nil }
	return r.Proto == "HTTP/1.0" || slices.ContainsFunc([]string{"X-Forwarded-For", "X-Forwarded-Proto", "X-Real-Ip", "Forwarded", "Via"}, has)
}

// aliases is for an answer whose strings called id or turn are all IDs that a program may put in a path.
func (s *server) aliases(c *call) *json.Marshalers {
	return json.MarshalToFunc(func(e *jsontext.Encoder, text string) error {
		const longestID = 256 // with what the product adds to a client's
		if len(text) > longestID {
			return errors.ErrUnsupported // It is encoded as usual.
		}
		alias := aliasOf(text)
		if alias == text {
			return errors.ErrUnsupported
		}
		kind, tokens := e.StackIndex(e.StackDepth())
		isValue, name := kind == '{' && tokens%2 == 1, e.StackPointer().LastToken()
		if !isValue || name != "id" && name != "turn" || !s.needsAlias(c, text) {
			return errors.ErrUnsupported
		}
		return e.WriteToken(jsontext.String(alias))
	})
}

// replyWithIDs is reply for such an answer.
func (s *server) replyWithIDs(c *call, answer any) error {
	return c.replyWithPage(answer, s.aliases(c))
}
