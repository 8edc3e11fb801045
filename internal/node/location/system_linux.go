package location

import (
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// machineID leaves out one that lies in memory, since such a machine draws another at each boot.
func machineID() string {
	const path = "/etc/machine-id"
	var fs unix.Statfs_t
	if unix.Statfs(path, &fs) != nil || fs.Type == unix.TMPFS_MAGIC {
		return ""
	}
	id, _ := os.ReadFile(path)
	return string(id)
}

// inodeOf has the time of birth too, since new volumes give out the same numbers. It has no device number, which a reboot may change.
func inodeOf(dir string) string {
	var stat unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, dir, 0, unix.STATX_INO|unix.STATX_BTIME, &stat) != nil {
		return ""
	}
	return fmt.Sprint(stat.Ino, stat.Btime.Sec, stat.Btime.Nsec)
}

func birthOf(path string) time.Time {
	var stat unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &stat) != nil || stat.Mask&unix.STATX_BTIME == 0 {
		return time.Time{}
	}
	return time.Unix(stat.Btime.Sec, int64(stat.Btime.Nsec))
}
