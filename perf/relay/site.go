package main

import (
	"crypto/tls"
	"log"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

// A relay is one site. It serves one run of the load.
type relay struct {
	peers  map[int]net.Conn
	toSync chan frame

	mu     sync.Mutex
	load   net.Conn
	copies map[time.Duration]int // how many disks have each of this site's edits, until all three do
}

func serve(site int, addresses []string) {
	certificate := must(tls.LoadX509KeyPair(*certFile, *keyFile))
	_, port, _ := net.SplitHostPort(addresses[site])
	listener := must(tls.Listen("tcp", ":"+port, &tls.Config{Certificates: []tls.Certificate{certificate}}))
	r := &relay{peers: map[int]net.Conn{}, toSync: make(chan frame, 1<<16), copies: map[time.Duration]int{}}
	go func() {
		for {
			conn := must(listener.Accept())
			go readFrames(conn, func(f frame) { r.receive(conn, f) })
		}
	}()
	for other, address := range addresses {
		if other != site {
			r.peers[other] = dial(address)
		}
	}
	r.syncForever(site)
}

func (r *relay) receive(conn net.Conn, f frame) {
	switch f.kind() {
	case hello:
		r.mu.Lock()
		r.load = conn
		r.mu.Unlock()
	case synced:
		r.countCopy(f)
	default:
		r.toSync <- f
	}
}

// syncForever writes all that is waiting with one sync. An edit is forwarded while it is being synced.
func (r *relay) syncForever(site int) {
	file := createLog()
	for first := range r.toSync {
		batch := []frame{first}
		for len(r.toSync) > 0 {
			batch = append(batch, <-r.toSync)
		}
		var records []byte
		for _, f := range batch {
			records = append(records, f[:]...)
			if f.origin() == site {
				for _, peer := range r.peers {
					f.as(forwarded).sendTo(peer)
				}
			}
		}
		must(file.Write(records))
		for _, f := range batch {
			if f.origin() == site {
				r.countCopy(f)
			} else {
				f.as(synced).sendTo(r.peers[f.origin()])
				r.tellLoad(f.as(seen))
			}
		}
	}
}

// createLog returns a file whose writes return once they are on the disk. It is filled first, so that
// the first two minutes of the load do not change its size.
func createLog() *os.File {
	file := must(os.OpenFile(*logFile, os.O_CREATE|os.O_WRONLY|syscall.O_DSYNC, 0o600))
	must(file.WriteAt(make([]byte, 48<<20), 0))
	log.Print("ready")
	return file
}

func (r *relay) countCopy(f frame) {
	r.mu.Lock()
	r.copies[f.due()]++
	copies := r.copies[f.due()]
	if copies == 3 {
		delete(r.copies, f.due())
	}
	r.mu.Unlock()
	if copies == 2 {
		r.tellLoad(f.as(answer))
	}
}

func (r *relay) tellLoad(f frame) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.load != nil {
		f.sendTo(r.load)
	}
}
