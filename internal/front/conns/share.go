package conns

import (
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"quillmesh.dev/quillmesh/internal/core/capacity"
	"quillmesh.dev/quillmesh/internal/node/memory"
)

// About what things take in memory, with their goroutines' stacks. journal/bugs/0.2/connections-1.md has the measurements.
const (
	connBytes   = 32 << 10 // with one request at a time
	tlsBytes    = 12 << 10
	http2Bytes  = 32 << 10
	streamBytes = 24 << 10 // for each request over HTTP/2
	lineBytes   = 100      // for each line of a header, beside its text
	// headFactor is for a byte of a header that is not whole yet. TLS hides its lines, so they are taken to be the shortest.
	headFactor = 18
	// bodyWindow is how much of an HTTP/2 connection's bodies net/http takes in before they are read.
	bodyWindow = 1 << 20
)

const (
	// MaxHeaderBytes is for the http.Server, which reads a buffer more before it refuses a header.
	MaxHeaderBytes = 32 << 10
	shortHead      = 4 << 10
	longestHead    = MaxHeaderBytes + shortHead
	// turnover is how many connections a spent share still admits in a second. It is the length of the kernel's queue of them.
	turnover = 4096
)

// OwnerOf names whom a request counts against. Known is false for a stranger's.
type OwnerOf func(*http.Request) (owner string, known bool)

// Everyone is the OwnerOf a node without security, where nobody is a stranger.
func Everyone(*http.Request) (owner string, known bool) { return "", true }

// Share counts connections, their headers and their open requests against a part of a node's memory.
//
// Three quarters of it can be kept by known clients, each of whom must leave room for the others. All else is on loan:
// new connections, strangers, and what known clients have no room to keep. While the share is spent, nothing more
// is accepted or read on loan, and connections whose loans are overdue are closed. A loan is for so many
// bytes times seconds. So however large or slow some connections are, the others get in at the same rate.
type Share struct {
	all     *capacity.Share
	kept    *memory.Pool
	ownerOf OwnerOf

	shortHeadsWaiting atomic.Int64

	mu        sync.Mutex // also guards every account
	borrowers map[*account]struct{}
	looked    time.Time // for overdue loans
}

func NewShare(all *capacity.Share, ownerOf OwnerOf) *Share {
	return &Share{all: all, kept: memory.NewPool(all.Limit() / 4 * 3), ownerOf: ownerOf, borrowers: map[*account]struct{}{}}
}

// account is what one connection counts for.
type account struct {
	share *Share
	conn  net.Conn
	// longestLoan is also the time that a known client has for its answer, whatever that takes.
	longestLoan time.Duration
	// nodesTurn is set until the first read, and again while a short first read is being parsed. A busy node may take long over that.
	// It is set without the lock, since waiting for the lock is part of that time.
	nodesTurn atomic.Bool

	own, head, bodies charge
	headRead          int // bytes
	bodyBytes         int // that the open requests over HTTP/2 may send
	requests          int // that are open
	overHTTP2, closed bool

	borrowed   int
	since      time.Time // zero while the connection waits for the node
	owedAnswer bool      // the loan is for a known client's request
}

// charge is some bytes that are kept by an owner, or else on loan.
type charge struct {
	bytes int
	kept  bool
	owner string
}

func (s *Share) isSpent() bool { return s.all.Used() >= s.all.Limit() }

// isNearlySpent leaves the last of the share to short headers, and all that is freed while some wait. So a connection that has been accepted is also heard.
func (s *Share) isNearlySpent() bool {
	return s.all.Used() >= s.all.Limit()/16*15 || s.shortHeadsWaiting.Load() > 0
}

// reclaim closes the connections whose loans are overdue, if their memory is wanted. It returns when it will next do so.
func (s *Share) reclaim() (next time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if now := time.Now(); s.isNearlySpent() && now.Sub(s.looked) >= lookEvery {
		s.looked = now
		for a := range s.borrowers {
			if a.isOverdue(now) {
				go a.conn.Close()
			}
		}
	}
	return s.looked.Add(lookEvery)
}

func (a *account) isOverdue(now time.Time) bool {
	if a.closed || a.since.IsZero() {
		return false
	}
	age := now.Sub(a.since)
	return age > a.longestLoan || !a.owedAnswer && !a.nodesTurn.Load() && float64(a.borrowed)*age.Seconds() > float64(a.share.all.Limit())/turnover
}

func (a *account) open(bytes int) {
	a.share.mu.Lock()
	defer a.share.mu.Unlock()
	a.set(&a.own, charge{bytes: bytes})
	a.since = time.Time{}
	a.nodesTurn.Store(true)
}

// set replaces a charge. What there is no room to keep is borrowed.
func (a *account) set(c *charge, to charge) {
	s, hadLoan := a.share, a.borrowed > 0
	if c.kept {
		s.kept.Give(c.owner, c.bytes)
	} else {
		a.borrowed -= c.bytes
	}
	if to.kept = to.kept && (to.bytes == 0 || s.kept.Take(to.owner, to.bytes)); !to.kept {
		a.borrowed += to.bytes
	}
	s.all.Add(to.bytes - c.bytes)
	*c = to
	if a.borrowed == 0 {
		delete(s.borrowers, a)
	} else if !hadLoan {
		s.borrowers[a], a.since, a.owedAnswer = struct{}{}, time.Now(), false
	}
}

// likeOwn is a charge to whoever keeps the connection.
func (a *account) likeOwn(bytes int) charge { return charge{bytes, a.own.kept, a.own.owner} }

// close leaves the open requests counted until their handlers return.
func (a *account) close() {
	a.share.mu.Lock()
	defer a.share.mu.Unlock()
	a.closed = true
	a.set(&a.own, charge{})
	a.forgetHead()
}

func (a *account) forgetHead() {
	a.headRead = 0
	a.set(&a.head, charge{})
}

// awaitNode is for a connection that has had nothing parsed, or only its TLS hello, and now waits for the node. That time is not held against it.
func (a *account) awaitNode() {
	a.share.mu.Lock()
	defer a.share.mu.Unlock()
	a.forgetHead()
	a.since = time.Time{}
}

// awaitClient begins the loan afresh.
func (a *account) awaitClient() {
	a.share.mu.Lock()
	defer a.share.mu.Unlock()
	a.since = time.Now()
}

// awaitHead returns once there is room to parse so many more bytes of a header.
func (a *account) awaitHead(bytes int) error {
	read, counted, err := a.countHead(bytes)
	if counted || err != nil {
		return err
	}
	if read <= shortHead {
		a.share.shortHeadsWaiting.Add(1)
		defer a.share.shortHeadsWaiting.Add(-1)
		if read == bytes {
			a.awaitNode()
			defer a.awaitClient()
		}
	}
	for !counted && err == nil {
		time.Sleep(time.Until(a.share.reclaim()))
		_, counted, err = a.countHead(bytes)
	}
	return err
}

func (a *account) countHead(bytes int) (read int, counted bool, err error) {
	s := a.share
	s.mu.Lock()
	defer s.mu.Unlock()
	if a.closed {
		return 0, false, net.ErrClosed
	}
	read, before := min(a.headRead+bytes, longestHead), a.head
	mayBorrow := !s.isNearlySpent() || read <= shortHead && !s.isSpent()
	a.set(&a.head, a.likeOwn(read*headFactor))
	if !a.head.kept && !mayBorrow {
		a.set(&a.head, before)
		return read, false, nil
	}
	a.headRead = read
	return read, true, nil
}

// enter counts a request until leave is called, and reports whether all of it is kept.
// Leave is nil if there is no room for it, which is never so for a connection's only request.
func (a *account) enter(r *http.Request) (leave func(), kept, known bool) {
	s := a.share
	owner, known := s.ownerOf(r)
	bytes, body := weigh(r)
	s.mu.Lock()
	defer s.mu.Unlock()
	if a.nodesTurn.Swap(false) {
		a.since = time.Now()
	}
	var request charge
	a.set(&request, charge{bytes, known, owner})
	if a.closed || !request.kept && a.requests > 0 && s.isSpent() {
		a.set(&request, charge{})
		return nil, false, known
	}
	own := a.own
	if r.ProtoMajor > 1 && !a.overHTTP2 {
		a.overHTTP2, own.bytes = true, own.bytes+http2Bytes
	}
	if request.kept && !own.kept {
		own.kept, own.owner = true, owner
	}
	if own != a.own {
		a.set(&a.own, own)
	}
	if known { // A stranger's bytes stay counted, since its next header may have come with this one.
		a.forgetHead()
	}
	kept = request.kept && a.own.kept
	a.addRequests(1, body)
	if known && a.borrowed > 0 && !a.owedAnswer {
		a.owedAnswer, a.since = true, time.Now()
	}
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		a.set(&request, charge{})
		a.addRequests(-1, -body)
	}, kept, known
}

func (a *account) addRequests(requests, body int) {
	a.requests, a.bodyBytes = a.requests+requests, a.bodyBytes+body
	if body != 0 {
		a.set(&a.bodies, a.likeOwn(min(a.bodyBytes, bodyWindow)))
	}
}

// weigh gives what an open request takes, and how much of its body may arrive before it is read.
func weigh(r *http.Request) (bytes, body int) {
	bytes = 2*len(r.RequestURI) + len(r.Host) // It is kept unescaped too.
	for name, values := range r.Header {
		for _, value := range values {
			bytes += lineBytes + len(name) + len(value)
		}
	}
	switch {
	case r.ProtoMajor == 1:
		return bytes, 0
	case r.ContentLength < 0:
		return bytes + streamBytes, bodyWindow
	}
	return bytes + streamBytes, int(min(r.ContentLength, bodyWindow))
}
