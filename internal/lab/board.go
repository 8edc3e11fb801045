package lab

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"time"

	"quillmesh.dev/quillmesh/internal/alarm"
)

// A board holds every wire and proxy of a cluster. It takes orders as data, so that it can be in another process.
type board struct {
	wires     map[pair]*wire
	listeners []net.Listener
	late      atomic.Int64 // The longest that it has overslept since it was last asked.
}

// A pair is two nodes, by name.
type pair struct{ From, To string }

// An order does to its wires whatever is set.
type order struct {
	Wires  []pair
	Lay    *time.Duration // Make them, with this delay.
	Jitter time.Duration  // Let each one's delay wander by up to so much more, before they carry anything.
	Share  int            // Give them so many bytes a second in all, before they carry anything.
	Proxy  string         // Carry connections along the one wire, to this address.
	Cut    *Cut
	Extra  *time.Duration
	Snag   *[]byte // Stop each connection where it carries these bytes, or none if they are empty.
	Late   bool    // Ask how late the board has run.
}

// A reading is the state of an order's wires afterwards.
type reading struct {
	Address, Failure string // Of a new proxy.
	Cut              bool
	Carried          int64
	Late             time.Duration
}

func (b *board) obey(o order) (r reading) {
	shared := &bottleneck{bytesPerSecond: o.Share}
	for _, p := range o.Wires {
		if o.Lay != nil {
			b.wires[p] = newWire(*o.Lay)
		}
		w := b.wires[p]
		if o.Jitter > 0 {
			w.jitter = jitter{o.Jitter, rand.Uint64()}
		}
		if o.Share > 0 {
			w.narrow = shared
		}
		if o.Proxy != "" {
			l, err := net.Listen("tcp", loopback(0))
			if err != nil {
				return reading{Failure: err.Error()}
			}
			b.listeners, r.Address = append(b.listeners, l), l.Addr().String()
			go serveProxy(l, o.Proxy, w, b.wires[pair{p.To, p.From}])
		}
		if o.Cut != nil {
			w.cut(*o.Cut)
		}
		if o.Extra != nil {
			w.slow(*o.Extra)
		}
		if o.Snag != nil {
			w.snag.Store(o.Snag)
		}
		r.Cut, r.Carried = r.Cut || w.isCut(), r.Carried+w.carried.Load()
	}
	if o.Late {
		r.Late = time.Duration(b.late.Swap(0))
	}
	return r
}

// measureWakeups sleeps as the proxies do, for as long as the process lives, to learn how late they wake.
func (b *board) measureWakeups() {
	for {
		due := time.Now().Add(20 * time.Millisecond)
		alarm.SleepUntil(due)
		b.late.Store(max(b.late.Load(), int64(time.Since(due))))
	}
}

func (b *board) Close() error {
	for _, l := range b.listeners {
		l.Close()
	}
	for _, w := range b.wires {
		w.cut(Reset)
	}
	return nil
}

// CarryLinks is the whole work of the command that Config.Carrier names. It returns when its orders end.
func CarryLinks(orders io.Reader, readings io.Writer) error {
	b, in, out := &board{wires: map[pair]*wire{}}, json.NewDecoder(orders), json.NewEncoder(readings)
	defer b.Close()
	go b.measureWakeups()
	for {
		var o order
		if err := in.Decode(&o); err == io.EOF {
			return nil
		} else if err != nil {
			return err
		}
		if err := out.Encode(b.obey(o)); err != nil {
			return err
		}
	}
}

// A carrier is a board in a process of its own.
type carrier struct {
	cmd      *exec.Cmd
	mu       sync.Mutex
	orders   io.WriteCloser
	readings *json.Decoder
	closed   bool
}

func startCarrier(command []string) (*carrier, error) {
	cmd := exec.Command(command[0], command[1:]...)
	cmd.Stderr = os.Stderr
	orders, inErr := cmd.StdinPipe()
	readings, outErr := cmd.StdoutPipe()
	if err := errors.Join(inErr, outErr); err != nil {
		return nil, err
	}
	return &carrier{cmd: cmd, orders: orders, readings: json.NewDecoder(readings)}, startChild(cmd)
}

func (c *carrier) obey(o order) (r reading) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return r
	}
	if err := errors.Join(json.NewEncoder(c.orders).Encode(o), c.readings.Decode(&r)); err != nil {
		panic(fmt.Sprint("lab: the process that carries the links has failed: ", err)) // Any verdict would now be about the lab.
	}
	return r
}

func (c *carrier) Close() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.closed = true
	return errors.Join(c.orders.Close(), c.cmd.Wait())
}
