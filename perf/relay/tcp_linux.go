package main

import (
	"crypto/tls"
	"net"
	"syscall"
)

// useReno gives a connection the congestion control of Quillmesh's links.
// BBR would hold up its many small packets for a round trip every ten seconds.
func useReno(conn *tls.Conn) {
	socket := must(conn.NetConn().(*net.TCPConn).SyscallConn())
	_ = socket.Control(func(fd uintptr) {
		_ = syscall.SetsockoptString(int(fd), syscall.IPPROTO_TCP, syscall.TCP_CONGESTION, "reno")
	})
}
