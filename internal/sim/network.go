package sim

import (
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// standardDelay is one way, between each pair of sites.
var standardDelay = [mesh.Sites][mesh.Sites]time.Duration{
	{0, 40 * time.Millisecond, 120 * time.Millisecond},
	{40 * time.Millisecond, 0, 80 * time.Millisecond},
	{120 * time.Millisecond, 80 * time.Millisecond, 0},
}

// network is harsher than real links: it has no relays, and it loses, repeats and reorders single messages.
type network struct {
	cuts    [mesh.Sites][mesh.Sites]int // how many faults block what one site sends another
	loss    float64
	repeats float64
	strays  float64 // the share of messages that are held up for seconds
	jitter  time.Duration
}

// transmit has a process of the given site call arrive, unless the message is lost.
// With a zombie about, it is whichever process the sender takes for that site.
func (w *World) transmit(from *process, site mesh.Site, arrive func(*process)) {
	if w.cuts[from.site.id][site] > 0 || from.blind.Has(site) || w.chance(w.loss) {
		return
	}
	delay := standardDelay[from.site.id][site] + w.upTo(w.jitter)
	if w.chance(w.strays) {
		delay += w.spread(8 * time.Second)
	}
	w.after(delay, func() {
		to := w.sites[site].process
		if zombie := w.sites[site].zombie; zombie != nil && zombie.deceives.Has(from.site.id) {
			to = zombie
		}
		if to != nil && !to.blind.Has(from.site.id) {
			to.handle(func() { arrive(to) })
		}
	})
	if w.chance(w.repeats) {
		w.transmit(from, site, arrive)
	}
}
