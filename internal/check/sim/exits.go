package sim

import (
	"io"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// reportEnded is a neighbour telling the other sites that a site's process has ended.
func (w *World) reportEnded(ended mesh.Site) {
	w.tracef("%s is reported to have ended", siteName(ended))
	for s := range mesh.Everyone.Without(ended).All() {
		p := w.sites[s].process
		if p == nil {
			continue
		}
		p.after(standardDelay[ended][s]+w.upTo(10*time.Millisecond), func() {
			for _, h := range p.hosted {
				h.ProcessEnded(ended)
				p.step(h)
			}
		})
	}
}

// exitFaults join the faults of the seeds from exitSeeds on. A report may be false: safety must not depend on it.
var exitFaults = []func(*World){
	func(w *World) { w.reportEnded(w.anySite()) },
	func(w *World) {
		s := w.anySite()
		w.crashSite(s)
		w.reportEnded(s)
	},
}

// LivenessOverExits is a liveness check in which one site's process ends again and again, and is retired at once each time.
func LivenessOverExits(seed uint64, trace io.Writer) error {
	w := beginLiveness(seed, trace)
	victim := w.anySite()
	healthy := mesh.Everyone.Without(victim)
	var again func()
	again = func() {
		w.stop(victim)
		w.reportEnded(victim)
		outage := w.lasting(victim, "crashes", func() { w.revive(victim) })
		w.afterInChaos(outage+w.upTo(2*time.Second), again)
	}
	w.afterInChaos(w.upTo(time.Second), again)
	return w.endLiveness(seed, &healthy)
}
