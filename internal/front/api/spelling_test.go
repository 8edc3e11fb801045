package api

import (
	"testing"

	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

func TestAShareFindsItsPersonInAnotherCaseAndNobodyElse(t *testing.T) {
	c := labtest.StartWithClient(t, lab.Config{Secure: true, Delays: &lab.Delays{}})
	node := c.Nodes[0]
	c.Do(node, c.Admin, "PUT /v1/docs/lease", "")
	reads := func(name string) labtest.Reply {
		return c.Do(node, c.Issue(auth.Grant{Name: name, Role: auth.Reader, Docs: []string{"other"}}), "GET /v1/docs/lease", "")
	}
	for _, name := range []string{"rex", "00uaB", "00uAb"} {
		c.Want(403, reads(name))
	}
	for id, name := range map[string]string{"one": "Rex", "two": "00uaB"} {
		for range 2 {
			c.Want(204, c.Do(node, c.Admin, "PUT /v1/docs/lease/shares/"+id, `{"role":"reader","name":"`+name+`"}`))
		}
	}
	for name, status := range map[string]int{"rex": 200, "00uaB": 200, "00uAb": 403} {
		c.Want(status, reads(name))
	}
}
