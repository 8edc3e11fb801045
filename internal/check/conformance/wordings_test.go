package conformance

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/lab"
)

// wordingsAt gives those of every conflict, sorted.
func wordingsAt(t *testing.T, n *lab.Node) (all []string) {
	var list struct {
		Conflicts []struct {
			Wordings []struct{ Author, Text string }
		}
	}
	must(t, json.Unmarshal([]byte(want(t, n, "GET /v1/docs/d/conflicts?fresh=true", "", "200").body), &list))
	for _, c := range list.Conflicts {
		for _, w := range c.Wordings {
			all = append(all, w.Author+": "+w.Text)
		}
	}
	return slices.Sorted(slices.Values(all))
}

func TestAConflictGivesEachSidesWholeWording(t *testing.T) {
	for _, second := range []string{"bob", "ann"} {
		t.Run("ann and "+second, func(t *testing.T) {
			_, a, b := start(t, lab.Config{Delays: &lab.Delays{}})
			base := createWithText(t, a, "Pay within 30 days.")
			for i, typing := range []struct {
				at           *lab.Node
				author, keys string
			}{{a, "ann", "45"}, {b, second, "60"}} {
				own := want(t, typing.at, edits, edit(fmt.Sprint(typing.author, ":", 2*i+1), base, 0, patchJSON(11, 2, typing.keys[:1])), "200").Version
				after := strings.Index(want(t, typing.at, "GET /v1/docs/d?at="+own, "", "200").Text, typing.keys[:1]) + 1
				want(t, typing.at, edits, edit(fmt.Sprint(typing.author, ":", 2*i+2), own, 0, patchJSON(after, 0, typing.keys[1:])), "200")
			}
			for _, n := range []*lab.Node{a, b} {
				if got := wordingsAt(t, n); !slices.Equal(got, []string{"ann: 45", second + ": 60"}) {
					t.Errorf("%s lists %q for %q", n, got, textAt(t, n))
				}
			}
		})
	}
}
