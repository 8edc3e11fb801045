package access

import (
	"testing"

	"quillmesh.dev/quillmesh/internal/identity/auth"
)

func TestARuleFindsItsPersonHoweverTheNameWasTyped(t *testing.T) {
	rex := &auth.Grant{Name: "rex", Groups: []string{"Z\u00fcrich, Tax"}}
	for _, c := range []struct {
		whom  Rule
		isHis bool
	}{
		{Rule{Names: []string{"Rex"}}, true},
		{Rule{Groups: []string{"Z\u00dcRICH, TAX"}}, true},
		{Rule{Groups: []string{"Zu\u0308rich, Tax"}}, true},
		{Rule{Groups: []string{" Z\u00fcrich,\u00a0Tax "}}, true},
		{Rule{Groups: []string{"Tax"}}, false},
		{Rule{Groups: []string{"rex"}}, false},
	} {
		var table Table
		wall, share := c.whom, c.whom
		wall.Docs, share.Doc, share.Role = []string{"acme"}, "lease", auth.Reader
		table.Apply(Change{Rule: wall})
		table.Apply(Change{Rule: share})
		if walled, shared := table.WalledOff(rex).Cover("acme"), table.SharedAs(rex, "lease") != ""; walled != c.isHis || shared != c.isHis {
			t.Errorf("%+q %+q: walled is %t, and shared %t", c.whom.Names, c.whom.Groups, walled, shared)
		}
	}
}
