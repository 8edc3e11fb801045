package policy

import (
	"io"
	"log"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/identity/access"
	"quillmesh.dev/quillmesh/internal/identity/auth"
)

func (n *network) wantGivenUp(want GivenUp, names []string) {
	n.Helper()
	time.Sleep(2 * compareEvery)
	for _, name := range names {
		if got := n.lists[name].GivenUp(); got != want {
			n.Fatalf("%s tells of %+v given up, and not %+v", name, got, want)
		}
	}
}

// Two sites get copies from before an earlier restore. The third's is from after it, and has one more share and lift.
func TestEveryNodeTellsWhatMixedBackupsGaveUpUntilTheClusterIsReopened(t *testing.T) {
	defer log.SetOutput(log.Writer())
	for _, names := range [][]string{three, six} {
		var logged strings.Builder
		log.SetOutput(&logged)
		run(t, names, func(n *network) {
			random := rand.New(rand.NewPCG(1, 0))
			for _, walled := range []string{"ann", "bob"} {
				n.offer("a1", Request{Change: new(wallAround(walled))}, nil)
			}
			common := n.letIn(random, "guest-1", "ann")
			early := n.disks["a1"].backup()
			n.restoreAll(names, early, false)
			n.wantGivenUp(GivenUp{}, names)
			n.offer("a1", Request{ConfirmsRestores: n.lists["a1"].UnconfirmedRestores()}, nil)
			later := n.letIn(random, "guest-2", "bob")
			late := n.disks["a1"].backup()

			n.stop(names...)
			for _, name := range names {
				n.putBack(name, map[bool]map[string][]byte{false: early, true: late}[name[0] == 'c'])
			}
			for range 2 {
				n.startInAnyOrder(random, names)
				n.watch(names, common, later)
				n.wantGivenUp(GivenUp{Shares: 1, Lifts: 1}, names)
				n.stop(names...)
			}

			n.start(names...)
			n.wantClosed(true, names)
			n.offer("a1", Request{ConfirmsRestores: n.lists["a1"].UnconfirmedRestores()}, nil)
			n.wantGivenUp(GivenUp{}, names)
			n.restoreAll(names, n.disks["c1"].backup(), false)
			n.wantGivenUp(GivenUp{}, names)
		})
		log.SetOutput(io.Discard)
		for named, want := range map[string]bool{"a share.*guest-2": true, "the lifting.*bob": true, ".*guest-1": false, ".*ann": false} {
			if regexp.MustCompile("given up after a restore: "+named).MatchString(logged.String()) != want {
				t.Errorf("the logs name %s: %v", named, !want)
			}
		}
	}
}

// One site is on the cluster's disks, one on a drill's, and one is blank. Each of the two had a share and a lift of its own.
func TestEveryNodeTellsWhatAMergeGaveUp(t *testing.T) {
	eachDrill(t, 8, func(n *network, random *rand.Rand, names []string, d drill) {
		for _, name := range names {
			if name[0] == 'b' {
				n.putBack(name, nil)
			} else if name[0] == 'c' {
				n.with(func() { n.disks[name] = d.disks[name] })
			}
		}
		n.startInAnyOrder(random, names)
		n.wantClosed(true, names)
		n.wantGivenUp(GivenUp{Shares: 2, Lifts: 2}, names)
		n.offer("a1", Request{ConfirmsRestores: n.lists["a1"].UnconfirmedRestores()}, nil)
		n.wantGivenUp(GivenUp{}, names)
	})
}

// Two sites get copies from before an earlier restore. The third's text, which wins, was written under a restriction that only its copy has.
func TestMixedBackupsKeepEveryCopysRestrictions(t *testing.T) {
	for seed := range uint64(4) {
		run(t, six, func(n *network) {
			n.mustSetAcme("a1", access.Matter{Team: teamOf(auth.Editor, "ann", "eve")}, Fence{})
			early := n.disks["a1"].backup()
			n.restoreAll(six, early, true)
			n.mustSetAcme("a1", access.Matter{Restricted: true, Team: teamOf(auth.Editor, "ann", "bob")}, Fence{})
			filing := &access.Setting{Key: access.Key{Kind: access.OfFiling, Name: "letter"}, FiledIn: "acme"}
			if _, err := n.lists["a1"].Offer(access.WithCaller(n.Context(), administrator), Request{Setting: filing}); err != nil {
				t.Fatal(err)
			}
			late := n.disks["a1"].backup()

			n.stop(six...)
			for _, name := range six {
				n.putBack(name, map[bool]map[string][]byte{false: early, true: late}[name[0] == 'c'])
			}
			for range 2 {
				n.startInAnyOrder(rand.New(rand.NewPCG(seed, 0)), six)
				n.wantComplete(true, six...)
				n.wantGivenUp(GivenUp{Settings: 2}, six)
				n.wantAcme(access.Matter{Restricted: true, Team: teamOf(auth.Editor, "ann")}, true, six...)
				if matters := n.lists["a1"].Access().MattersOf("letter"); !slices.Contains(matters, "acme") {
					t.Errorf("the document is filed in %q", matters)
				}
				n.stop(six...)
			}
		})
	}
}
