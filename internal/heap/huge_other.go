//go:build !linux

package heap

// collapser does something only on Linux.
type collapser struct{}

func (*collapser) step() {}
