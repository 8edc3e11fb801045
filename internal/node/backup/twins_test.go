package backup

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// The law: no shard and no erasure of a copy that ships at one site gets into a restore. A person is asked just when the other two sites
// fall short or lack an erasure, and need only move the copy's folders.
func TestARestoreTakesNothingOfACopyThatShipsAtOneSite(t *testing.T) {
	for way := range 32 {
		beginsFirst, erases, outlasts, restarts, siteIsLost := way&1 != 0, way&2 != 0, way&4 != 0, way&8 != 0, way&16 != 0
		t.Run(fmt.Sprint(way), func(t *testing.T) {
			w := newWorld(t, 1000*time.Hour, 1<<20)
			real, twin := copyOf(w.sites), w.newCopy("", 1)
			twin[0].ahead.Store(rand.New(rand.NewPCG(uint64(way), 3)).Int64N(60_000))
			real.erases("really")
			real.says("past")
			if erases {
				twin.erases("in the drill")
			}
			if !beginsFirst {
				twin[0].set(Own, "text", "drill")
			}
			twin.says("drill")
			folders := []string{twin[0].cutter.name}
			if beginsFirst {
				real[0].cutter = nil
				real.says("past")
			}
			for range 3 {
				twin.says("drill")
				real.says("past")
			}
			if siteIsLost {
				real = real[:2]
			}
			real.says("real")
			if restarts {
				twin[0].cutter = nil
			}
			if outlasts {
				twin.says("drill")
				folders = append(folders, twin[0].cutter.name)
			}

			if erases || siteIsLost {
				w.wantRefusal(time.Time{}, folders[0], real[0].cutter.name)
				_, unfit := w.catalog().Summarize()
				if err := errors.Join(unfit, w.verify()); !errors.Is(err, ErrDiverged) {
					t.Errorf("verify gives %v", err)
				}
				w.moveOut(folders)
				w.wantText("real", time.Time{})
			} else {
				plan, disk, err := w.restore("a", time.Time{})
				if must(t, err); plan.Lacks != mesh.Shards || contentOf(t, disk, 0) != "" {
					t.Errorf("the site lacks only %d shards, and has %q", plan.Lacks, contentOf(t, disk, 0))
				}
			}
			must(t, w.verify())
			for _, s := range real {
				plan, disk, err := w.restore(s.name, time.Time{})
				if must(t, err); !isErased(disk, "really") && plan.Lacks == 0 || isErased(disk, "in the drill") {
					t.Errorf("site %s has the wrong erasures", s.name)
				}
				if text, own := contentOf(t, disk, 0), contentOf(t, disk, Own); text != "text=real " && plan.Lacks == 0 || own == "text=drill " {
					t.Errorf("site %s has %q and %q", s.name, text, own)
				}
			}
		})
	}
}

func (w *world) moveOut(folders []string) {
	for _, name := range w.store.names() {
		for _, folder := range folders {
			if strings.HasPrefix(name, folder+"/") {
				must(w, w.store.Delete(w.Context(), name))
			}
		}
	}
}

func TestAReplacedProcessThatLivesOnAloneCostsItsSiteNothing(t *testing.T) {
	w := newWorld(t, time.Hour, 1<<20)
	replaced := copyOf(w.sites[:1])
	copyOf(w.sites).says("past")
	replaced[0].cutOffAt = w.now.Load()
	real := append(w.newCopy("", 1), w.sites[1])
	real.erases("really")
	for range 4 {
		replaced.says("past")
		real.says("real")
	}
	w.wantText("real", time.Time{})
	must(t, w.verify())
}
