package api

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

var farApart = lab.Triangle(100*time.Millisecond, 100*time.Millisecond, 200*time.Millisecond)

func TestFormattingThatTwoSitesRacedForIsListed(t *testing.T) {
	t.Parallel()
	raceWithFormatting(t, labtest.Start(t, lab.Config{Delays: &farApart}))
}

// raceWithFormatting has the first and the third site take their edits at once, and then cuts the first off.
func raceWithFormatting(t *testing.T, cluster *lab.Cluster) {
	var all sites
	for _, n := range cluster.Nodes {
		all = append(all, &rig{T: t, url: n.URL})
	}
	const style = `"operations":[{"op":"paragraph","from":0,"to":0,"set":{"style":"Heading1"}}]`
	move := fmt.Sprintf(`"patches":[{"at":0,"delete":%d},{"at":%d,"insert":"The cap is 106 euros, due in 45 days.\n"}]`,
		len(capClause), len(capClause+"Signed.\n"))
	races := map[string]struct{ formatting, patches, ifKept string }{
		"rewrite": {raiseSix, rewriteCap, "super"},
		"move":    {raiseSix, move, "super"},
		"style":   {style, move, "Heading1"},
		"figure":  {`"operations":[{"op":"format","from":29,"to":31,"set":{"bold":true}}]`, rewriteCap, "bold"},
		"typing":  {raiseSix, `"patches":[{"at":29,"delete":2,"insert":"45"}]`, "super"},
	}
	var racing sync.WaitGroup
	for name, race := range races {
		racing.Go(func() {
			here := all[0].newPlainCap(name)
			there := noted{rig: all[2], path: here.path}
			there.want("GET "+here.path+"?after="+here.base, "", 200)
			racing.Go(func() { here.send("/structure", "ann:2", here.base, race.formatting, 200) })
			there.send("/edits", "bot:1", here.base, race.patches, 200)
		})
	}
	racing.Wait()

	lost := 0
	wantLists := func(r *rig) {
		for name, race := range races {
			var first answer
			path := "GET /v1/docs/" + name
			r.eventually("a list", func() bool { first = r.do(path+"/to-check?fresh=true", ""); return first.StatusCode == 200 })
			isKept := strings.Contains(r.want(path+"/structure?at="+first.version(), "", 200).body, race.ifKept)
			if isKept == strings.Contains(first.body, `"reason":"unseen"`) {
				t.Errorf("%s: whether it is kept is %v, and the first list is %s", name, isKept, first.body)
			}
			if !isKept {
				r.want(path+"/docx?clean=true", "", 409)
				lost++
			}
		}
	}
	cluster.Isolate(cluster.Nodes[:1], lab.Silent)
	wantLists(all[1])
	wantLists(all[2])
	cluster.Heal()
	wantLists(all[0])
	if lost == 0 {
		t.Error("no edits raced")
	}
}
