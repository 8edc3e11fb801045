package routes

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"
)

// dialCounter is a transport that connects to nothing.
type dialCounter struct{ dials int }

func (d *dialCounter) CanDial() bool                { return true }
func (d *dialCounter) Dial(uint64, time.Duration)   { d.dials++ }
func (d *dialCounter) Redundant(time.Duration) bool { return false }
func (d *dialCounter) Mended(time.Duration)         {}
func (d *dialCounter) Route(*Conn, time.Duration)   {}
func (d *dialCounter) Changed()                     {}

func TestRelayWithinASiteIsTheNearest(t *testing.T) {
	const ms = time.Millisecond
	r, links := New("a/1", rand.NewPCG(1, 1)), map[string]*Link{}
	for name, roundTrip := range map[string]time.Duration{"b/1": 160 * ms, "b/2": 165 * ms, "c/1": 240 * ms, "c/2": 0} {
		l := r.Add(name, nil, time.Hour)
		l.direct, l.roundTrip, l.best = true, roundTrip, &Conn{reaches: map[string]bool{"a/2": true}}
		links[name] = l
	}
	l := r.Add("a/2", nil, time.Hour)
	for _, c := range [][2]string{{"", "b/"}, {"c/1", "b/"}, {"c/2", "b/"}, {"b/2", "b/2"}} {
		for range 100 { // The search starts at random.
			l.via = links[c[0]]
			if !strings.HasPrefix(l.chooseRelay().name, c[1]) {
				t.Fatalf("after %q, the relay is not %q", c[0], c[1])
			}
		}
	}
}

func TestASlowHandshakeDoesNotPutOffTheNextDial(t *testing.T) {
	const now = time.Hour
	for handshake, wantDials := range map[time.Duration]int{3 * time.Second: 1, Tick: 0} {
		var transport dialCounter
		l := New("a/1", rand.NewPCG(1, 1)).Add("b/1", &transport, now)
		l.Expect(now-handshake, now)
		l.Review(now)
		if transport.dials != wantDials {
			t.Errorf("after a handshake of %v it dials %d times", handshake, transport.dials)
		}
	}
}

// quietSocket is a connection on which nothing arrives.
type quietSocket struct{}

func (quietSocket) SendHeartbeat(Heartbeat) bool    { return true }
func (quietSocket) SendAdvertisement([]string) bool { return true }
func (quietSocket) Spoke() bool                     { return false }
func (quietSocket) Drop()                           {}

func TestAHandshakeWhoseConnectionBreaksDoesNotPutOffTheNextDial(t *testing.T) {
	const now = time.Hour
	var transport dialCounter
	l, c := New("a/1", rand.NewPCG(1, 1)).Add("b/1", &transport, now), NewConn(quietSocket{}, true, 1, now)
	l.Expect(now-Tick, now)
	if l.Attach(c, now); transport.dials != 0 {
		t.Fatal("it dials again while an answer is on its way")
	}
	l.Detach(c)
	if l.Review(now + Tick); transport.dials != 1 {
		t.Errorf("after a reset it dials %d times", transport.dials)
	}
}

func TestAStarvedNodeDialsOnlyOnceItsConnectionHasEndedOrLongBeenSilent(t *testing.T) {
	const start = time.Hour
	for name, ended := range map[string]bool{"ended": true, "silent": false} {
		var transport dialCounter
		r, c := New("a/1", rand.NewPCG(1, 1)), NewConn(quietSocket{}, true, 1, start)
		l := r.Add("b/1", &transport, start)
		c.Greet(1, start)
		l.Attach(c, start)
		for now := start; now < start+PatientDial; now += time.Second {
			r.Review(now)
		}
		if transport.dials != 0 {
			t.Fatalf("it dials %d times, for a silence that it slept through", transport.dials)
		}
		now := start + PatientDial
		if ended {
			l.Detach(c)
			now -= Tick
		}
		if r.Review(now); transport.dials != 1 {
			t.Errorf("%s: it dials %d times", name, transport.dials)
		}
	}
}
