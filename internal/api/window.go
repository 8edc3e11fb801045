package api

import (
	"cmp"
	"container/list"
	"net"
	"net/netip"
	"sync"
	"time"
)

const (
	// leastWindow is how many handshakes one address may have under way, however near it is.
	leastWindow = 8
	// A distant address gets one more for each windowStep of its quickest handshake.
	windowStep = 2 * time.Millisecond
	// passLasts is how long a handshake counts while the client says nothing.
	passLasts = 250 * time.Millisecond
)

// windows gives each address a window of handshakes, as TCP does of bytes. A pool of connections dials once
// for each request that finds none idle, so one stall leaves it with thousands of dials. Answered all at once,
// they would keep other addresses waiting, and swamp the caller, whose requests are then slow enough to dial more.
type windows struct {
	mu        sync.Mutex
	byAddress map[netip.Addr]*window
}

// window is kept while an address has handshakes under way.
type window struct {
	address  netip.Addr
	passes   int
	quickest time.Duration
	// Each pass that lapses widens the window until its client replies. So a stranger
	// who never does cannot shut out the clients that share his address.
	lapsed  int
	waiting list.List // of *pass
}

// pass is one connection's place in its address's window, or in the queue for it.
type pass struct {
	window  *window
	granted chan struct{}
	place   *list.Element // while it waits
	lapsed  bool
	ended   bool
}

func (ws *windows) apply(from net.Addr) *pass {
	socket, _ := netip.ParseAddrPort(from.String()) // The door wraps it, so its type says nothing.
	address := socket.Addr()
	ws.mu.Lock()
	defer ws.mu.Unlock()
	w := cmp.Or(ws.byAddress[address], &window{address: address})
	p := &pass{window: w, granted: make(chan struct{})}
	ws.byAddress[address], p.place = w, w.waiting.PushBack(p)
	ws.grant(w)
	return p
}

// lapse stops counting a pass whose client has not replied.
func (ws *windows) lapse(p *pass) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	if w := p.window; !p.ended {
		p.lapsed, w.lapsed, w.passes = true, w.lapsed+1, w.passes-1
		ws.grant(w)
	}
}

// end takes how long the client took to reply, or zero if it left before it was answered.
func (ws *windows) end(p *pass, took time.Duration) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	w := p.window
	switch p.ended = true; {
	case p.place != nil:
		w.waiting.Remove(p.place)
	case p.lapsed:
		w.lapsed--
	default:
		w.passes--
	}
	if took > 0 {
		w.quickest = min(cmp.Or(w.quickest, took), took)
	}
	ws.grant(w)
}

// grant takes the newest first: the older a dial, the likelier that its request has found another connection.
func (ws *windows) grant(w *window) {
	for w.waiting.Len() > 0 && w.passes < leastWindow+int(w.quickest/windowStep)+w.lapsed {
		p := w.waiting.Remove(w.waiting.Back()).(*pass)
		p.place, w.passes = nil, w.passes+1
		close(p.granted)
	}
	if w.passes == 0 && ws.byAddress[w.address] == w {
		delete(ws.byAddress, w.address)
	}
}
