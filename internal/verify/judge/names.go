package judge

import (
	"net/http"
	"slices"

	"quillmesh.dev/quillmesh/internal/verify/record"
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
	reads := map[string][]*record.Read{}
	for _, r := range t.names.reads {
		reads[r.Name] = append(reads[r.Name], r)
	}
	for _, n := range t.names.namings {
		if n.Status == http.StatusConflict && !n.Rival {
			t.report(wrongError, n.Done, "naming %s of %s got %s, and no other version was sent", n.Name, n.Doc, n.Code)
		}
		for _, r := range reads[n.Name] {
			node := t.headers[0].Nodes[r.Node].Name
			switch {
			case n.OK() && (r.Refused() || r.OK() && r.At != n.Version):
				t.report(lostName, r.Done, "%s of %s was acknowledged as %s at %.3fs, and %s then gave %d %s%s", n.Name, n.Doc, n.Version, n.Done.Seconds(), node, r.Status, r.Code, r.At)
			case n.Refused() && r.OK() && r.At == n.Version:
				t.report(refusedTrace, r.Done, "naming %s of %s got %s, and %s then gave its version", n.Name, n.Doc, n.Code, node)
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
