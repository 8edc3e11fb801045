package loop

import (
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

func readCoreTimes() coreTimes {
	var usable unix.CPUSet
	var own unix.Rusage
	proc, err := procfs.NewDefaultFS()
	if err != nil || unix.SchedGetaffinity(0, &usable) != nil || unix.Getrusage(unix.RUSAGE_SELF, &own) != nil {
		return coreTimes{}
	}
	stat, err := proc.Stat()
	if err != nil {
		return coreTimes{}
	}
	t := coreTimes{at: time.Now(), own: time.Duration(own.Utime.Nano() + own.Stime.Nano()).Seconds()}
	for number, core := range stat.CPU {
		if usable.IsSet(int(number)) {
			t.idle += core.Idle + core.Iowait
		}
	}
	return t
}
