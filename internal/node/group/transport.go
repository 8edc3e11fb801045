package group

import (
	"context"
	"errors"
	"net"
	"time"

	"github.com/hashicorp/memberlist"
)

// nowhere is every member's address. Memberlist insists on one, but we route by name.
var nowhere = &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1), Port: 1}

var errNoName = errors.New("members are reached by name")

// transport is a memberlist.NodeAwareTransport over Links.
type transport struct {
	links   Links
	packets chan *memberlist.Packet
	streams chan net.Conn
	closed  chan struct{}
}

func newTransport(links Links) *transport {
	t := &transport{links, make(chan *memberlist.Packet, 256), make(chan net.Conn), make(chan struct{})}
	go t.accept()
	return t
}

func (t *transport) accept() {
	for {
		conn, err := t.links.Listener.Accept()
		if err != nil {
			return
		}
		select {
		case t.streams <- conn:
		case <-t.closed:
			conn.Close()
		}
	}
}

func (t *transport) WriteToAddress(packet []byte, to memberlist.Address) (time.Time, error) {
	t.links.Send(to.Name, packet)
	return time.Now(), nil
}

func (t *transport) DialAddressTimeout(to memberlist.Address, timeout time.Duration) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	return t.links.Dial(ctx, to.Name)
}

func (t *transport) Shutdown() error {
	close(t.closed)
	return t.links.Listener.Close()
}

func (t *transport) FinalAdvertiseAddr(string, int) (net.IP, int, error) {
	return nowhere.IP, nowhere.Port, nil
}

func (t *transport) PacketCh() <-chan *memberlist.Packet       { return t.packets }
func (t *transport) StreamCh() <-chan net.Conn                 { return t.streams }
func (t *transport) WriteTo([]byte, string) (time.Time, error) { return time.Time{}, errNoName }

func (t *transport) DialTimeout(string, time.Duration) (net.Conn, error) { return nil, errNoName }
