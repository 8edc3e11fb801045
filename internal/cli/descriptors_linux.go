package cli

import "golang.org/x/sys/unix"

// ReserveDescriptors has the kernel grow its table of open files now, for 8 bytes each. Left alone it
// doubles the table as connections arrive, and each time no thread can open anything for 10 to 20 ms.
func ReserveDescriptors() {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return
	}
	if fd, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, int(min(limit.Cur, 1<<16))-1); err == nil {
		unix.Close(fd)
	}
}
