//go:build !linux

package location

func machineID() string { return "" }

func inodeOf(string) string { return "" }
