//go:build unix

package eager

import (
	"cmp"
	"syscall"
)

const canHurry = true

// writeNow sends as much as the kernel has room for.
func writeNow(raw syscall.RawConn, b []byte) (sent int, err error) {
	closed := raw.Write(func(fd uintptr) bool {
		if sent, err = syscall.Write(int(fd), b); err == syscall.EAGAIN || err == syscall.EINTR {
			sent, err = 0, nil
		}
		return true
	})
	return sent, cmp.Or(closed, err)
}
