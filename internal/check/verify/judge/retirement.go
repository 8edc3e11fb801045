package judge

import (
	"cmp"
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/check/verify/record"
)

// rejoining is how long all three sites must be up together before one that was away counts as taken back.
const rejoining = time.Second

// retirements returns, as faults of their own, the spells for which a clean stop may have left a site retired.
//
// A node that is told to stop retires any site that is away before it exits. Only all three sites together can undo that,
// so the loss of another one meanwhile is a listed double fault: "one is retired and another is lost".
func retirements(faults []*record.Fault) (spells []*record.Fault) {
	faults = slices.SortedFunc(slices.Values(faults), func(a, b *record.Fault) int { return cmp.Compare(a.From, b.From) })
	for _, stop := range faults {
		for _, away := range faults {
			if stop.Kind != "stop" || away.From > max(stop.From, stop.Exited) || away.Over+rejoining <= stop.From || !elsewhere(away, stop) {
				continue
			}
			spell := &record.Fault{Sites: away.Sites, From: stop.From, Over: max(stop.Over, away.Over)}
			for _, f := range faults {
				if mayGoUnheard(away) && f.From < spell.Over+rejoining && losesSite(f) && elsewhere(f, away) {
					spell.Over = max(spell.Over, f.Over)
				}
			}
			spells = append(spells, spell)
		}
	}
	return spells
}

// elsewhere says that f troubles a site which the other fault does not.
func elsewhere(f, other *record.Fault) bool {
	return slices.ContainsFunc(f.Sites, func(site string) bool { return !slices.Contains(other.Sites, site) })
}

// losesSite is false for the faults in which a site goes on taking part.
func losesSite(f *record.Fault) bool {
	return !slices.Contains([]string{"slow-link", "slow-disk", "drain", "rot"}, f.Kind)
}

// mayGoUnheard is what it takes for a site to be retired.
func mayGoUnheard(f *record.Fault) bool { return losesSite(f) || f.Kind == "slow-link" }
