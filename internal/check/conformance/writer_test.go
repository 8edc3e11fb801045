package conformance

import (
	"fmt"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

func TestWithoutSecurityTheAuthorIsWhatPrecedesAnIDsLastColon(t *testing.T) {
	t.Parallel()
	c := labtest.StartWithClient(t, lab.Config{Delays: &lab.Delays{}})
	here := c.Nodes[0]
	base := c.Do(here, "", "PUT /v1/docs/fee", "").Version
	c.Want(200, c.Do(here, "", "PUT /v1/docs/fee/budget", `{"agent_limit":10}`))
	spend := func(id string) labtest.Reply {
		return c.Do(here, "", "POST /v1/docs/fee/edits", fmt.Sprintf(`{"id":%q,"base":%q,"tokens":10,"patches":[{"at":0,"insert":"x"}]}`, id, base))
	}
	for _, writer := range []string{"ann", "urn:bob"} {
		c.Want(200, spend(writer+":3f9a"))
		c.Want(429, spend(writer+":1"))
		if history := c.Do(here, "", "GET /v1/docs/fee/history?author="+writer, ""); !strings.Contains(history.Body, writer+":3f9a") {
			t.Errorf("%s's history is %s", writer, history)
		}
	}
}
