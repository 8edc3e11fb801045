package review

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/text"
)

// A site has some of a thread's pins, by their numbers, and always all that each one's maker had.
type siteWithThread map[int]text.Pin

func (s siteWithThread) thread() Thread {
	thread := Thread{Comment: "c"}
	for _, pin := range s {
		thread.resolutions = append(thread.resolutions, resolutionOf(text.PlacedPin{Pin: pin}))
	}
	return thread
}

func (s siteWithThread) isResolved() bool { return !s.thread().resolutions.last().Reopens }

func TestAThreadIsResolvedOnlyBySomeoneWhoHadEveryReply(t *testing.T) {
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		sites, all := []siteWithThread{{}, {}, {}}, siteWithThread{}
		var replies []int
		var resolvers []siteWithThread
		for n := range 2 + random.IntN(10) {
			site := sites[random.IntN(3)]
			for number, pin := range sites[random.IntN(3)] {
				site[number] = pin
			}
			switch by := string(rune('a' + random.IntN(3))); random.IntN(4) {
			case 0:
				site[n] = site.thread().Pin(Resolution{By: by, Reopens: true})
			case 1:
				site[n] = site.thread().Pin(Resolution{By: by})
				resolvers = append(resolvers, maps.Clone(site))
				if !site.isResolved() {
					t.Fatalf("seed %d: step %d did not resolve the thread at its own site", seed, n)
				}
			default:
				site[n], replies = site.thread().ReopeningPin(by), append(replies, n)
			}
			all[n] = site[n]
		}
		hadEveryReply := func(s siteWithThread) bool {
			return !slices.ContainsFunc(replies, func(n int) bool { return s[n].Data == "" })
		}
		if all.isResolved() && !slices.ContainsFunc(resolvers, hadEveryReply) {
			t.Fatalf("seed %d: the thread is resolved, though a reply is unseen", seed)
		}
	}
}
