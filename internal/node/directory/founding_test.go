package directory

import (
	"slices"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/node/cluster"
	"quillmesh.dev/quillmesh/internal/node/placement"
)

func TestFoundingNeedsTwoWholeSitesAndMostOfTheThird(t *testing.T) {
	var nodes []cluster.Node
	for _, site := range []string{"k", "n", "v"} {
		for _, name := range []string{"1", "2", "3"} {
			nodes = append(nodes, cluster.Node{Site: site, Name: name})
		}
	}
	for silent, mayFound := range map[string]bool{"": true, "n/1": true, "n/1 n/2": false, "n/1 v/1": false, "k/2 n/1 v/1": false} {
		d := New(Config{Cluster: cluster.Cluster{Nodes: nodes}, Self: nodes[0], Run: 1, Table: &placement.Table{}}, nil)
		for _, p := range d.Peers() {
			if !slices.Contains(strings.Fields(silent), p.ID) {
				p.detector.Heard(1)
			}
		}
		if unmet := d.Unmet(); (len(unmet) == 0) != mayFound {
			t.Errorf("with %q silent, it waits for %v", silent, unmet)
		}
	}
}
