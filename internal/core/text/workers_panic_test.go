package text

import (
	"runtime/debug"
	"strings"
	"sync"
	"testing"
)

// The parts of a large text's image are written by onCores, and a chunk that cannot be read panics in one of them.
// Only the caller's goroutine is within document.Contain, so the panic must reach that goroutine.
func TestAPanicOnAnotherCoreReachesTheCaller(t *testing.T) {
	defer func() {
		if got := recover(); got != ErrUnreadable {
			t.Errorf("the caller recovers %v", got)
		}
	}()
	var begun sync.WaitGroup
	begun.Add(2)
	onCores(2, 2, func(int) {
		begun.Done()
		begun.Wait() // Each goroutine now has one part.
		if isCaller := strings.Contains(string(debug.Stack()), "testing.tRunner"); !isCaller {
			panic(ErrUnreadable)
		}
	})
}
