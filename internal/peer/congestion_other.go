//go:build !linux

package peer

import "syscall"

func avoidBBR(syscall.RawConn) {}
