package api

import (
	"net"
	"time"
)

// giveUpAfter is what the contract's five seconds leave for connecting.
const giveUpAfter = 2 * time.Second

// SkipBacklog hangs up on connections that waited in the kernel's queue too long to be answered in time.
// A node that was frozen wakes to thousands. Their clients do better at another site, and
// their handshakes would take the very seconds in which the node must find the others again.
func SkipBacklog(listener net.Listener) net.Listener { return backlog{listener} }

type backlog struct{ net.Listener }

func (b backlog) Accept() (net.Conn, error) {
	for {
		conn, err := b.Listener.Accept()
		if err != nil || silence(conn) < giveUpAfter {
			return conn, err
		}
		conn.Close()
	}
}
