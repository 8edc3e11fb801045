package main

import (
	"runtime"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// memoryPerCore is what the jobs of one core may need.
const memoryPerCore = 2 << 30

// usableCores lists the cores that this process may use, and has the memory for. GOMAXPROCS limits them too.
func usableCores() ([]int, error) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return nil, err
	}
	var system unix.Sysinfo_t
	if err := unix.Sysinfo(&system); err != nil {
		return nil, err
	}
	count := min(allowed.Count(), runtime.GOMAXPROCS(0), max(1, int(uint64(system.Totalram)*uint64(system.Unit)/memoryPerCore)))
	var cores []int
	for core := 0; len(cores) < count; core++ {
		if allowed.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores, nil
}

// pinned makes a command run on some cores only.
func pinned(cores []int, command []string) []string {
	var list []string
	for _, core := range cores {
		list = append(list, strconv.Itoa(core))
	}
	return append([]string{"taskset", "-c", strings.Join(list, ",")}, command...)
}
