//go:build !linux

package heap

// UseHugePages does something only on Linux.
func UseHugePages() {}
