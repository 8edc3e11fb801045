package sim

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// drawDelays puts any site in the middle, or none.
func (w *World) drawDelays() {
	triangles := [][3]time.Duration{{40, 80, 120}, {120, 40, 80}, {80, 120, 40}, {60, 60, 60}, {30, 40, 50}, {1, 100, 100}, {1, 1, 1}}
	links := pick(w, triangles...)
	w.setDelays(links[0], links[1], links[2])
}

// setDelays gives the links these delays, one way, in ms.
func (w *World) setDelays(ab, bc, ac time.Duration) {
	for from := range mesh.Everyone.All() {
		for to := range mesh.Everyone.Without(from).All() {
			w.detours[from][to] = [...]time.Duration{bc, ac, ab}[mesh.Third(from, to)]*time.Millisecond - standardDelay[from][to]
		}
	}
}

func (s *scenario) do(format string, args ...any) {
	c := parse(fmt.Sprintf(format, args...))
	commands[c.verb](s, c)
}

// expectOneTrip makes a lone edit at each of some sites, and times it at the others.
func (s *scenario) expectOneTrip(sites mesh.SiteSet) {
	margin := 3*s.setup.Tuning.Beat + 3*time.Millisecond // for the push, the syncs and the vote
	for from := range sites.All() {
		s.run(time.Second + s.upTo(time.Second))
		before, sentAt := s.sites[from].process.hosted[0].AppliedTo(scenarioDoc)[from], s.now
		s.do("send %s %c", siteName(from), 'a'+len(s.edits))
		waiting := sites.Without(from)
		s.runUntil(time.Second, func() bool {
			for to := range waiting.All() {
				trip := standardDelay[from][to] + s.detours[from][to]
				if s.sites[to].process.hosted[0].AppliedTo(scenarioDoc)[from] > before {
					waiting = waiting.Without(to)
				} else if s.now-sentAt > trip+margin {
					s.failf("%s has not shown an edit of %s's, %v away, after %v", siteName(to), siteName(from), trip, s.now-sentAt)
				}
			}
			return waiting == 0
		})
	}
}

func TestAnEditIsShownAfterOneTripOnAnyLinks(t *testing.T) {
	t.Parallel()
	eachSeed(t, max(*seeds/10, 1), func(seed uint64, trace io.Writer) error {
		s := &scenario{World: NewWorld(seed, scenarioSetup(command{}), trace), edits: map[string]*edit{}}
		s.found()
		for range 6 {
			site := siteName(s.anySite())
			s.drawDelays()
			s.do("skew A by=%v", s.upTo(time.Minute)-30*time.Second)
			switch s.rand.IntN(3) {
			case 0:
				s.do("crash %s", site)
				s.do("start %s", site)
			case 1:
				s.do("learn %s", site)
				s.do("until new%s has copied", site)
				s.do("promote new%s", site)
			}
			s.run(5 * time.Second)
			s.expectOneTrip(mesh.Everyone)
		}
		return s.failure
	})
}

func (s *scenario) watchAndStream(sites mesh.SiteSet) {
	for site := range sites.All() {
		p := s.sites[site].process
		p.hosted[0].watchers[scenarioDoc] = &watcher{reading: *s.newestAt(p)}
	}
	for site := range sites.All() {
		s.stream(siteName(site))
	}
}

func TestWatchersSoonStopWaitingForASiteThatHasFailed(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"crash", "pause", "isolate"} {
		for victim := range mesh.Everyone.All() {
			s, play := script(t)
			play("begin\nwait 1s")
			others := mesh.Everyone.Without(victim)
			s.watchAndStream(others)
			play(fault + " " + siteName(victim) + "\nwait 1500ms")
			clear(s.waits)
			if s.expectOneTrip(others); s.failure != nil {
				t.Errorf("%s %s: %v", fault, siteName(victim), s.failure)
			}
		}
	}
}

// delayByLateSite holds back all that goes to a site for a time. It returns the most that an edit at the other two then waited, beyond their own round trip.
func (s *scenario) delayByLateSite(victim mesh.Site, late time.Duration) (delay time.Duration) {
	others := mesh.Everyone.Without(victim)
	s.watchAndStream(others)
	s.do("hold >%s", siteName(victim))
	s.run(late)
	s.do("release")
	s.run(1200 * time.Millisecond)
	for site := range others.All() {
		delay = max(delay, s.waits[siteName(site)]-2*standardDelay[site][mesh.Third(site, victim)])
	}
	return delay
}

// A site's line fills for a moment as it begins to copy texts, which is just after it has rejoined.
func TestASiteThatIsLateAfterItsReturnDelaysNoEditAtTheOthers(t *testing.T) {
	t.Parallel()
	for _, outage := range []string{"3s", "11s", "20s"} {
		for late := 200 * time.Millisecond; late <= 700*time.Millisecond; late += 50 * time.Millisecond {
			s, play := script(t)
			play("begin pool=1000000\ncrash B\nwait " + outage + "\nstart B disk=empty\nuntil B active in ABC\nwait 400ms")
			if delay := s.delayByLateSite(1, late); delay > 20*time.Millisecond || s.failure != nil {
				t.Errorf("B was away for %s, then late for %v, and delayed an edit by %v: %v", outage, late, delay, s.failure)
			}
		}
	}
}

func TestAReturnAmidItsDropDelaysNoEditAtTheOthers(t *testing.T) {
	t.Parallel()
	for late := 1200 * time.Millisecond; late <= 1700*time.Millisecond; late += 50 * time.Millisecond {
		s, play := script(t)
		play("begin pool=1000000\nwait 1s")
		if delay := s.delayByLateSite(1, late); delay > 20*time.Millisecond || s.failure != nil {
			t.Errorf("B was silent for %v, and delayed an edit by %v: %v", late, delay, s.failure)
		}
	}
}

// The other random runs seldom lose a site just after it has shown one of two rivals.
func TestRivalsRaceWhileASiteFails(t *testing.T) {
	t.Parallel()
	eachSeed(t, *seeds, func(seed uint64, trace io.Writer) error {
		s := &scenario{World: NewWorld(seed, scenarioSetup(parse("begin sealed")), trace), edits: map[string]*edit{}, versions: map[string]*reading{}}
		s.intercept = s.applyRules
		s.drawDelays()
		s.found()
		victim := siteName(s.anySite())
		s.do("learn %s", victim)
		s.do("until new%s has copied", victim)
		s.do("read A as=first")
		s.drawDelays()
		s.run(s.upTo(3 * time.Second))

		s.do("%s %s>", pick(s.World, "drop", "hold"), victim)
		for range 8 {
			from, letter := s.anySite(), s.rand.IntN(6)
			if s.chance(0.5) {
				s.do("hold %s>%s %s", siteName(from), siteName(s.anySite()), pick(s.World, "update", "update", "bounds", ""))
			}
			s.do("send %s %c base=first id=k:%d", siteName(from), 'a'+letter, letter/2)
			s.run(s.spread(400 * time.Millisecond))
			s.do("read %s", victim)
		}

		fault := pick(s.World, "pause ?", "promote new?", "promote new? votes-only", "crash ?,start ?", "crash ?,reboot ?,start ?", "crash ?,start ? disk=empty")
		for step := range strings.SplitSeq(fault+",release,heal,wait 4s,resume ?,audit", ",") {
			s.do("%s", strings.ReplaceAll(step, "?", victim))
		}
		return s.failure
	})
}
