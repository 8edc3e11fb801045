package heap

import (
	"bytes"
	"os"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

const hugeRange = 1 << 30

// UseHugePages has the first gigabyte of the heap on huge pages, where the system gives them only
// to those who ask. Merging an edit into a large document is mostly cache and TLB misses.
//
// The runtime cannot be told to ask. So this takes a range from it, which costs no memory
// while it is untouched, asks for that, and gives it back to be used again.
func UseHugePages() {
	if setting("/sys/kernel/mm/transparent_hugepage/enabled", "[madvise]") && !setting("/proc/sys/vm/overcommit_memory", "2") {
		_ = unix.Madvise(make([]byte, hugeRange), unix.MADV_HUGEPAGE) // Small pages will do.
		debug.FreeOSMemory()
	}
}

func setting(path, value string) bool {
	content, _ := os.ReadFile(path)
	return bytes.Contains(content, []byte(value))
}
