package heap

import (
	"bytes"
	"fmt"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	hugePage = 2 << 20
	// Each copy stops whoever uses that page for about a millisecond, so few are made at a time.
	collapsedAtOnce = 24
)

// collapser moves a large, busy heap to huge pages, where the system gives them only to those who ask.
// Merging an edit into a long history is mostly cache and TLB misses.
//
// It asks for pages that exist, one by one, and leaves no standing request. So it costs
// a start nothing, and a heap that has shrunk is not blown up again by the kernel.
type collapser struct {
	next     uintptr
	resident [hugePage / 4096]byte
}

// step looks at the heap from where the last step ended.
func (c *collapser) step() {
	if c.next == 0 && !onRequest() {
		return
	}
	from, to := heapRange()
	if c.next = max(c.next, from+hugePage-1) &^ (hugePage - 1); from == to {
		c.next = 0
		return
	}
	for n := 0; n < collapsedAtOnce; n, c.next = n+1, c.next+hugePage {
		if c.next+hugePage > to {
			c.next = 0
			return
		}
		if c.mostlyResident() {
			unix.Syscall(unix.SYS_MADVISE, c.next, hugePage, unix.MADV_COLLAPSE) // If it fails, small pages will do.
		}
	}
}

// mostlyResident keeps what the runtime has given back from being taken again.
func (c *collapser) mostlyResident() bool {
	_, _, err := unix.Syscall(unix.SYS_MINCORE, c.next, hugePage, uintptr(unsafe.Pointer(&c.resident)))
	return err == 0 && bytes.Count(c.resident[:], []byte{1}) > len(c.resident)*3/4
}

// onRequest is false if huge pages come unasked, or the operator wants none.
func onRequest() bool {
	setting, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")
	return bytes.Contains(setting, []byte("[madvise]")) && os.Getpagesize() == 4096
}

// heapRange is the mapping that holds the heap, or empty if that cannot be told.
func heapRange() (from, to uintptr) {
	maps, _ := os.ReadFile("/proc/self/maps")
	inHeap := uintptr(unsafe.Pointer(unsafe.SliceData(maps)))
	for line := range bytes.Lines(maps) {
		if n, _ := fmt.Sscanf(string(line), "%x-%x", &from, &to); n == 2 && from <= inHeap && inHeap < to {
			return from, to
		}
	}
	return 0, 0
}
