//go:build !linux

package peer

import (
	"net"
	"syscall"
)

func useReno(syscall.RawConn) {}

func pace(net.Conn) {}

func countPackets(net.Conn) (packets, bool) { return packets{}, false }
