package transfer

import "time"

// Window counts the bytes that all of one node's replicas have asked for and not yet written. It bounds the memory
// that transfers take at both ends, and how much can be in front of a document that a client is waiting for.
// It belongs to the goroutine that runs the node's replicas.
type Window struct {
	urgent, background int
	leader             *Fetch // the one that should end first, of all the node's
	awaited            int    // snapshots, any of which may bring a new leader
}

const (
	// windowRequests fill a link of 100 MB/s with a round trip of 160 ms.
	windowRequests = 16
	// Each urgent fetch has a window of its own. This many may be open at once.
	urgentWindows = 4
)

func (w *Window) add(urgent bool, bytes int) {
	if urgent {
		w.urgent += bytes
	} else {
		w.background += bytes
	}
}

func (w *Window) hasRoom(urgent bool, size int) bool {
	if urgent {
		return w.urgent < urgentWindows*size
	}
	return w.urgent == 0 && w.background < size
}

// chooseLeader is given each replica's fetches in turn.
func (w *Window) chooseLeader(fetches []*Fetch) {
	if w.leader != nil && w.leader.ended() {
		w.leader = nil
	}
	for _, f := range fetches {
		if w.leader == nil || f.outranks(w.leader) {
			w.leader = f
		}
	}
}

// letsPass reports whether a fetch may ask for more. All that is asked for shares the link, and cannot be taken back.
// So until a large leader has its last byte, the others have room for one request, which keeps a huge document from stopping them.
// And little is asked for ahead of a snapshot, unless it leads and is urgent.
func (w *Window) letsPass(f *Fetch, size int) bool {
	asked, room := w.background, size
	if f.Urgent {
		asked = w.urgent
	}
	if w.awaited > 0 {
		room = size / 4
	}
	if w.leader == nil || !w.leader.outranks(f) {
		return f.Urgent || asked < room
	}
	if w.leader.size > size/4 {
		room = size / windowRequests
	}
	return asked-w.leader.inFlight < room
}

// Urgent reports whether any of the node's replicas is copying something that is waited for, or a text that soon may be.
func (w *Window) Urgent() bool {
	return w.urgent > 0 || w.leader != nil && w.leader.rank > 0 && w.background > 0
}

// travelTime is a pessimistic guess at how long everything in the window takes to arrive.
func (w *Window) travelTime() time.Duration {
	const bytesPerSecond = 4 << 20
	return time.Duration(w.urgent+w.background) * time.Second / bytesPerSecond
}
