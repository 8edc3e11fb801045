package peer

import (
	"net"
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

// resent is how many packets a connection has had to send again, or 0 if that is not known.
func resent(tcp net.Conn) (packets uint32) {
	conn, ok := tcp.(syscall.Conn)
	if !ok {
		return 0
	}
	if socket, err := conn.SyscallConn(); err == nil {
		_ = socket.Control(func(fd uintptr) {
			if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				packets = info.Total_retrans
			}
		})
	}
	return packets
}
