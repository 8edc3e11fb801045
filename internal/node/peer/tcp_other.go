//go:build !linux

package peer

import (
	"net"
	"syscall"
	"time"
)

func useReno(syscall.RawConn) {}

func pace(net.Conn) {}

func countPackets(net.Conn) (packets, bool) { return packets{}, false }

func roundTrips(net.Conn) (lately, least time.Duration) { return 0, 0 }
