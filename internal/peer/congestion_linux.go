package peer

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// useReno picks the plainest congestion control, which any process may have. A trunk has a hundred
// small packets in flight. BBR lets only four fly for a while every ten seconds, and CUBIC
// ends a new connection's slow start too soon; under either, acknowledgements wait.
func useReno(socket syscall.RawConn) {
	_ = socket.Control(func(fd uintptr) {
		_ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno")
	})
}
