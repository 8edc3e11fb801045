package api

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// silence is how long ago the other end last sent anything, or zero if that is unknown.
func silence(conn net.Conn) (d time.Duration) {
	if conn, ok := conn.(syscall.Conn); ok {
		if socket, err := conn.SyscallConn(); err == nil {
			_ = socket.Control(func(fd uintptr) {
				if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
					d = time.Duration(info.Last_data_recv) * time.Millisecond
				}
			})
		}
	}
	return d
}
