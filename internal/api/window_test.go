package api

import (
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"
)

func dials(ws *windows, host byte, count int) (passes []*pass) {
	for range count {
		passes = append(passes, ws.apply(&net.TCPAddr{IP: net.IPv4(10, 0, 0, host)}))
	}
	return passes
}

func granted(passes ...*pass) (count int) {
	for _, p := range passes {
		select {
		case <-p.granted:
			count++
		default:
		}
	}
	return count
}

func TestACrowdFromOneAddressGoesAtItsOwnPace(t *testing.T) {
	ws := &windows{byAddress: map[netip.Addr]*window{}}
	crowd := dials(ws, 1, 1000)
	if n := granted(crowd...); n != leastWindow {
		t.Fatalf("%d handshakes began before any had ended", n)
	}
	other := dials(ws, 2, 1)
	if granted(other...) != 1 {
		t.Error("another address waits behind the crowd")
	}
	ws.end(crowd[0], time.Microsecond)
	ws.lapse(crowd[0]) // too late
	if granted(crowd...) != leastWindow+1 || granted(crowd[999]) != 1 {
		t.Error("one handshake ended, and the newest dial did not take its place, alone")
	}
	for _, p := range append(crowd[1:], other...) {
		ws.end(p, 0)
	}
	if len(ws.byAddress) != 0 {
		t.Error("addresses are remembered after their last handshake")
	}
}

func TestDistanceWidensAWindowAndSlownessDoesNot(t *testing.T) {
	ws := &windows{byAddress: map[netip.Addr]*window{}}
	crowd := dials(ws, 1, 1000)
	ws.end(crowd[0], 100*windowStep)
	if n := granted(crowd...) - 1; n != leastWindow+100 {
		t.Errorf("a distant address has %d handshakes under way", n)
	}
	ws.end(crowd[1], 200*windowStep)
	if n := granted(crowd...) - 2; n != leastWindow+100 {
		t.Errorf("after a slower one, it has %d", n)
	}
}

func TestSilentStrangersCannotShutAnAddress(t *testing.T) {
	ws := &windows{byAddress: map[netip.Addr]*window{}}
	strangers, client := dials(ws, 1, leastWindow), dials(ws, 1, 1)[0]
	strangers = append(strangers, dials(ws, 1, 1000)...)
	for lapses := 0; granted(client) == 0; lapses++ {
		if lapses == 8 {
			t.Fatalf("a client is still behind 1,000 silent strangers after %v", 8*passLasts)
		}
		for _, p := range slices.DeleteFunc(slices.Clone(strangers), func(p *pass) bool { return granted(p) == 0 || p.lapsed }) {
			ws.lapse(p)
		}
	}
}

func TestALateReplyNarrowsTheWindowAgain(t *testing.T) {
	ws := &windows{byAddress: map[netip.Addr]*window{}}
	crowd := dials(ws, 1, 1000)
	ws.end(crowd[0], time.Microsecond)
	ws.lapse(crowd[1])
	ws.end(crowd[1], 2*passLasts)
	ws.end(crowd[2], time.Microsecond)
	if n := granted(crowd...) - 3; n != leastWindow {
		t.Errorf("a swamped address has %d handshakes under way", n)
	}
}
