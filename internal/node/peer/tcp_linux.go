package peer

import (
	"net"
	"syscall"
	"time"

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

// pace has the kernel spread each window over the round trip. Otherwise all the bulk connections of a link
// send theirs in one burst, which overflows a queue on the way, and the losses end slow start early.
// Setting any highest rate turns pacing on, and this one is too high to hold a connection back.
func pace(tcp net.Conn) {
	const bytesPerSecond = 1000 << 20
	withSocket(tcp, func(fd int) {
		_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE, bytesPerSecond)
	})
}

// countPackets asks the kernel.
func countPackets(tcp net.Conn) (count packets, known bool) {
	withSocket(tcp, func(fd int) {
		if info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			count, known = packets{info.Data_segs_out, info.Total_retrans, info.Dsack_dups}, true
		}
	})
	return count, known
}

// roundTrips is how long a connection's packets have lately taken, and the least that they ever have, by the kernel's timing.
func roundTrips(tcp net.Conn) (lately, least time.Duration) {
	withSocket(tcp, func(fd int) {
		if info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			lately, least = time.Duration(info.Rtt)*time.Microsecond, time.Duration(info.Min_rtt)*time.Microsecond
		}
	})
	return lately, least
}

// withSocket does nothing if the connection has no socket, or is closed.
func withSocket(tcp net.Conn, use func(fd int)) {
	conn, ok := tcp.(syscall.Conn)
	if !ok {
		return
	}
	if socket, err := conn.SyscallConn(); err == nil {
		_ = socket.Control(func(fd uintptr) { use(int(fd)) })
	}
}
