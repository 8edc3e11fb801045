package access

import (
	"testing"

	"quillmesh.dev/quillmesh/internal/identity/auth"
)

func TestAWallFindsItsPersonHoweverTheNameWasTyped(t *testing.T) {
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
		c.whom.Docs = []string{"acme"}
		table.Apply(Change{Rule: c.whom})
		if walled := table.WalledOff(rex).Cover("acme"); walled != c.isHis {
			t.Errorf("%+q %+q: walled is %t", c.whom.Names, c.whom.Groups, walled)
		}
	}
}
