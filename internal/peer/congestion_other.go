//go:build !linux

package peer

import "syscall"

func useReno(syscall.RawConn) {}
