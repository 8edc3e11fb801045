//go:build unix

package conns

import (
	"cmp"
	"syscall"
)

const canHurry = true

// writeNow writes as much as the socket's buffer has room for, which may be nothing.
func writeNow(raw syscall.RawConn, b []byte) (n int, err error) {
	closed := raw.Write(func(fd uintptr) bool {
		n, err = syscall.Write(int(fd), b)
		return true
	})
	if err == syscall.EAGAIN || err == syscall.EINTR {
		err = nil
	}
	return max(n, 0), cmp.Or(closed, err)
}
