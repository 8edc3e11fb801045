package peer

import (
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// avoidBBR moves a socket off BBR, which every ten seconds lets only four packets fly for a
// fifth of a second. A trunk has a hundred small ones in flight, and acknowledgements would wait.
// If the system permits no other algorithm, the socket stays as it is.
func avoidBBR(socket syscall.RawConn) {
	_ = socket.Control(func(fd uintptr) {
		name, _ := unix.GetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION)
		if strings.HasPrefix(name, "bbr") && unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "cubic") != nil {
			_ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno")
		}
	})
}
