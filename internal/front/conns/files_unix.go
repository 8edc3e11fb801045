//go:build unix

package conns

import "syscall"

// fileLimit is how many files and connections the process may have open.
func fileLimit() int {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return manyFiles
	}
	return int(min(limit.Cur, manyFiles))
}
