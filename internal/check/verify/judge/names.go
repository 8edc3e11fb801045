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
	first, last := namings[0], namings[len(namings)-1]
	// Both may be kept if a site is lost during the race. Once the sites have converged, each must then give both.
	both := first != last && !t.noSiteLost(min(first.Sent, last.Sent), max(first.Done, last.Done))
	settled := ""
	for _, r := range reads {
		converged, given := r.Sent >= t.closing.Agreed, []string{r.At}
		for _, rival := range r.Rivals {
			given = append(given, rival.Version)
		}
		what := fmt.Sprintf("%s gave %d %s%v for %s of %s", t.headers[0].Nodes[r.Node].Name, r.Status, r.Code, given, r.Name, r.Doc)
		if converged && r.OK() {
			settled = cmp.Or(settled, r.At)
		}
		if len(given) > 1 && !both || converged && r.OK() && r.At != settled {
			t.report(lostName, r.Done, "%s: two versions with no site lost, or not the one that another site gave", what)
		}
		for _, n := range namings {
			has := slices.Contains(given, n.Version)
			lagging := both && !converged && (r.At == first.Version || r.At == last.Version)
			switch {
			case n.OK() && (r.Refused() || r.OK() && !has && !lagging):
				t.report(lostName, r.Done, "%s, which was acknowledged as %s at %.3fs", what, n.Version, n.Done.Seconds())
			case n.Refused() && has:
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
