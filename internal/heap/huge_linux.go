package heap

import (
	"bytes"
	"fmt"
	"os"
	"runtime"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	hugePage = 2 << 20
	// A copy stops the whole process's page faults, so a step makes few, and none after a slow one.
	stepTime, slowCopy = 20 * time.Millisecond, 2 * time.Millisecond
	// A page that is huge already is passed over sooner than this.
	noCopy = 50 * time.Microsecond
)

// collapser moves a large, busy heap to huge pages, where the system gives them only to those who ask.
// Merging an edit into a long history is mostly cache and TLB misses.
//
// It asks for pages that exist, one by one, and leaves no standing request. So it costs
// a start nothing, and a heap that has shrunk is not blown up again by the kernel.
type collapser struct {
	next     uintptr
	scratch  []byte // has room for an aligned huge page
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
	runtime.LockOSThread() // The kernel keeps freed pages by processor.
	defer runtime.UnlockOSThread()
	for start, took := time.Now(), noCopy; time.Since(start) < stepTime && took < slowCopy; c.next += hugePage {
		if c.next+hugePage > to {
			c.next = 0
			return
		}
		if c.mostlyResident() {
			if took >= noCopy {
				c.warm()
			}
			before := time.Now()
			unix.Syscall(unix.SYS_MADVISE, c.next, hugePage, unix.MADV_COLLAPSE) // If it fails, small pages will do.
			took = time.Since(before)
		}
	}
}

// warm uses a huge page and frees it, for the next copy to be given. A virtual machine may
// take many milliseconds over its first use of one, and here nobody else waits for that.
func (c *collapser) warm() {
	if c.scratch == nil {
		c.scratch, _ = unix.Mmap(-1, 0, 2*hugePage, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	}
	if c.scratch != nil && unix.Madvise(c.scratch, unix.MADV_HUGEPAGE) == nil {
		c.scratch[-uintptr(unsafe.Pointer(&c.scratch[0]))%hugePage] = 1
		unix.Madvise(c.scratch, unix.MADV_DONTNEED)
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
