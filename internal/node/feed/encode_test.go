package feed

import (
	"runtime"
	"testing"
)

func TestOneSpareOutlivesCollections(t *testing.T) {
	made := 0
	s := spares[int]{make: func() *int { made++; return new(int) }}
	for range 3 {
		s.Put(s.Get())
		runtime.GC()
		runtime.GC()
	}
	if made != 1 {
		t.Errorf("one user at a time needed %d objects", made)
	}
	first, second := s.Get(), s.Get()
	if first == second {
		t.Error("two users at once got the same object")
	}
}
