// Relay is the least that any store must do to keep an edit on two sites' disks. It syncs a record,
// forwards it over TLS, and answers once another site has synced it too. It has no text, order, pool or
// recovery. What it waits above the floor is the machines' and the network's share of Quillmesh's wait.
//
//	relay -ca ca.pem -cert node.pem -key node.key -log FILE -site 0 V:7601 K:7601 N:7601   (and sites 1 and 2)
//	relay -ca ca.pem V:7601 K:7601 N:7601                                                  (the load)
package main

import (
	"bufio"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"flag"
	"io"
	"log"
	"net"
	"os"
	"time"
)

var (
	caFile   = flag.String("ca", "ca.pem", "the `file` with the CA's certificate")
	certFile = flag.String("cert", "", "the `file` with this site's certificate")
	keyFile  = flag.String("key", "", "the `file` with its key")
	logFile  = flag.String("log", "relay.log", "the `file` that records are synced to")
	site     = flag.Int("site", -1, "serve as site 0, 1 or 2 (default: be the load)")
	rate     = flag.Float64("rate", 2000, "the load's edits a second, over all sites")
	duration = flag.Duration("duration", 30*time.Second, "how long the load is measured")
)

func main() {
	flag.Parse()
	if flag.NArg() != 3 {
		log.Fatal("give the three sites' addresses, Varnholm's first and Northmoor's last")
	}
	if *site < 0 {
		runLoad(flag.Args())
		return
	}
	serve(*site, flag.Args())
}

// A frame is every message and every record. It is about as long as an edit's request.
type frame [200]byte

// The kinds of frame.
const (
	edit      = iota // from the load to a site
	forwarded        // from that site to the others
	synced           // from those back to it
	answer           // from it to the load
	seen             // from the others to the load
	hello            // the load's first frame
)

// newEdit makes a frame that is known by its site and by the moment at which it was due.
func newEdit(origin int, due time.Duration) frame {
	f := frame{edit, byte(origin)}
	binary.BigEndian.PutUint64(f[2:], uint64(due))
	return f
}

func (f frame) kind() byte         { return f[0] }
func (f frame) origin() int        { return int(f[1]) }
func (f frame) due() time.Duration { return time.Duration(binary.BigEndian.Uint64(f[2:])) }

func (f frame) as(kind byte) frame {
	f[0] = kind
	return f
}

func (f frame) sendTo(w io.Writer) { must(w.Write(f[:])) }

// readFrames calls handle with each frame until the connection ends.
func readFrames(conn net.Conn, handle func(frame)) {
	reader := bufio.NewReader(conn)
	for {
		var f frame
		if _, err := io.ReadFull(reader, f[:]); err != nil {
			return
		}
		handle(f)
	}
}

// dial waits for a site to listen.
func dial(address string) net.Conn {
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(must(os.ReadFile(*caFile)))
	for {
		conn, err := tls.Dial("tcp", address, &tls.Config{RootCAs: roots})
		if err == nil {
			useReno(conn)
			return conn
		}
		log.Print(err)
		time.Sleep(500 * time.Millisecond)
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}
