//go:build !linux

package peer

import (
	"net"
	"syscall"
)

func useReno(syscall.RawConn) {}

func countPackets(net.Conn) (packets, bool) { return packets{}, false }
