package peer

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// useReno picks the plainest congestion control, which any process may have. A control connection has a hundred
// small packets in flight. BBR lets only four fly for a while every ten seconds, and CUBIC
// ends a new connection's slow start too soon; under either, acknowledgements wait.
func useReno(socket syscall.RawConn) {
	_ = socket.Control(func(fd uintptr) {
		_ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno")
	})
}

// countPackets asks the kernel.
func countPackets(tcp net.Conn) (count packets, known bool) {
	conn, ok := tcp.(syscall.Conn)
	if !ok {
		return count, false
	}
	if socket, err := conn.SyscallConn(); err == nil {
		_ = socket.Control(func(fd uintptr) {
			if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				count, known = packets{info.Data_segs_out, info.Total_retrans, info.Dsack_dups}, true
			}
		})
	}
	return count, known
}
