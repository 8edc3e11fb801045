//go:build !linux

package peer

import (
	"net"
	"syscall"
)

func useReno(syscall.RawConn) {}

func resent(net.Conn) uint32 { return 0 }
