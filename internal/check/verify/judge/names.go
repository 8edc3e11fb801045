package judge

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"

	"quillmesh.dev/quillmesh/internal/check/verify/record"
)

// names is what the record says of the names of documents and of versions.
type names struct {
	opened, created []string
	listings        []*record.Listing
	namings         []*record.Naming
	reads           []*record.Read // Of named versions, each after its naming was acknowledged.
}

func (t *trial) checkNames() {
	for _, l := range t.names.listings {
		t.checkListing(l)
	}
	namings, reads := map[string][]*record.Naming{}, map[string][]*record.Read{}
	for _, n := range t.names.namings {
		namings[n.Name] = append(namings[n.Name], n)
		if n.Status == http.StatusConflict && !n.Rival {
			t.report(wrongError, n.Done, "naming %s of %s got %s, and no other version was sent", n.Name, n.Doc, n.Code)
		}
	}
	for _, r := range t.names.reads {
		reads[r.Name] = append(reads[r.Name], r)
	}
	for name := range namings {
		t.checkName(namings[name], reads[name])
	}
}

// checkName holds the reads of one name to the one naming, or the two that raced, for it.
func (t *trial) checkName(namings []*record.Naming, reads []*record.Read) {
	settled := ""
	for _, r := range reads {
		what := fmt.Sprintf("%s gave %d %s%s for %s of %s", t.headers[0].Nodes[r.Node].Name, r.Status, r.Code, r.At, r.Name, r.Doc)
		if r.OK() {
			settled = cmp.Or(settled, r.At)
		}
		if len(r.Rivals) > 0 || r.OK() && r.At != settled {
			t.report(lostName, r.Done, "%s, and that name has another version too", what)
		}
		for _, n := range namings {
			switch {
			case n.OK() && (r.Refused() || r.OK() && r.At != n.Version):
				t.report(lostName, r.Done, "%s, which was acknowledged as %s at %.3fs", what, n.Version, n.Done.Seconds())
			case n.Refused() && r.OK() && r.At == n.Version:
				t.report(refusedTrace, r.Done, "%s, though naming %s so got %s", what, n.Version, n.Code)
			}
		}
	}
}

func (t *trial) checkListing(l *record.Listing) {
	node := t.headers[0].Nodes[l.Node].Name
	if !slices.IsSorted(l.Docs) || len(slices.Compact(slices.Clone(l.Docs))) != len(l.Docs) {
		t.report(wrongError, t.closing.Agreed, "the list of documents at %s is out of order, or has one twice", node)
		return
	}
	for _, name := range slices.Concat(t.names.opened, t.names.created) {
		if _, listed := slices.BinarySearch(l.Docs, name); !listed {
			t.report(lostDocument, t.closing.Agreed, "%s does not list %s", node, name)
		}
	}
}
