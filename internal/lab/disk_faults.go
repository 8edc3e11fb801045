package lab

import (
	"debug/buildinfo"
	"runtime/debug"
	"slices"
	"strings"
)

// HasDiskFaults reports whether a program was built with the tag "faults", and so obeys Node.SetDisk.
func HasDiskFaults(binary string) bool {
	build, err := buildinfo.ReadFile(binary)
	return err == nil && slices.ContainsFunc(build.Settings, func(s debug.BuildSetting) bool { return s.Key == "-tags" && strings.Contains(s.Value, "faults") })
}
