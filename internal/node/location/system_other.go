//go:build !linux

package location

import "time"

func birthOf(string) time.Time { return time.Time{} }

func machineID() string { return "" }

func inodeOf(string) string { return "" }
