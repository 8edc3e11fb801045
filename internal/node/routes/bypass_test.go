package routes

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

type routeKeeper struct {
	dialCounter
	route *Conn
}

func (k *routeKeeper) Route(route *Conn, _ time.Duration) { k.route = route }

// Otherwise a link that is merely slow would do more harm than one that is cut.
func TestALinkThatLagsIsRoutedRoundWhileThatIsQuicker(t *testing.T) {
	const quick, slow = 80 * time.Millisecond, 3 * time.Second
	now, toC := time.Hour, new(routeKeeper)
	r := New("a/1", rand.NewPCG(1, 1))
	b, c := r.Add("b/1", new(dialCounter), now), r.Add("c/1", toC, now)
	for _, l := range r.links {
		conn := NewConn(quietSocket{}, true, 1, now)
		conn.Greet(1, now)
		l.Attach(conn, now)
	}
	for _, step := range []struct {
		name          string
		ab, ac, lasts time.Duration
		bSays         []string
		want          *Link
	}{
		{"one late heartbeat", quick, slow, measureEvery, []string{"c/1"}, c},
		{"a lasting lag", quick, slow, LaggingFrom, []string{"c/1"}, b},
		{"the relay's way on lags too", quick, slow, Tick, []string{"c/1", laggingPrefix + "c/1"}, c},
		{"the relay has no way on", quick, slow, Tick, nil, c},
		{"the way to the relay lags too", slow, slow, Tick, []string{"c/1"}, c},
		{"the relay is well again", quick, slow, Tick, []string{"c/1"}, b},
		{"the lag is over", quick, quick, Tick, []string{"c/1"}, c},
	} {
		for end := now + step.lasts; now < end; {
			now += Tick
			b.best.Heard(now)
			c.best.Heard(now)
			b.Heartbeat(b.best, Heartbeat{Hearing: true, Echo: now - step.ab}, now)
			c.Heartbeat(c.best, Heartbeat{Hearing: true, Echo: now - step.ac}, now)
			b.Advertisement(b.best, step.bSays, now)
			r.Review(now)
		}
		if toC.route != step.want.best || !c.Direct() {
			t.Errorf("%s: messages do not go to %s", step.name, step.want.name)
		}
		if now += Tick; step.lasts > Tick {
			if r.Review(now); !slices.Contains(r.advertised, laggingPrefix+"c/1") {
				t.Errorf("%s: it advertises %q", step.name, r.advertised)
			}
		}
	}
}
