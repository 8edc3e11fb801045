package memory

import (
	"runtime"
	"strings"
	"testing"
)

func TestOneOwnerLeavesRoomForOthers(t *testing.T) {
	p := NewPool(1000)
	for p.Take("mallory", 10) {
	}
	if p.Used() != 500 || !p.Take("alice", 250) {
		t.Errorf("one owner took %d of 1000, or another then found no room", p.Used())
	}
	p.Give("mallory", 500)
	p.Give("alice", 250)
	if p.Take("mallory", p.Largest()+1) || !p.Take("mallory", p.Largest()) || p.Take("mallory", 1) || !p.Take("alice", 100) {
		t.Error("a single piece should be allowed up to Largest, and nothing beside it")
	}
}

func TestAPieceCountsForAsLongAsAnythingHoldsIt(t *testing.T) {
	const size = 1 << 20
	p := NewPool(2 * size)
	text := strings.Repeat("x", size)
	if !p.Keep("reader", String(text)) {
		t.Fatal("no room in an empty pool")
	}
	end := text[size-1:]
	<-Collect()
	if p.Keep("reader", Slice(make([]byte, size), 0)) || p.Used() != size {
		t.Errorf("%d bytes are counted while one piece is held", p.Used())
	}
	runtime.KeepAlive(end)
	for tries := 0; p.Used() != 0; tries++ {
		if tries == 300 {
			t.Fatal("the piece was never given back")
		}
		<-Collect()
	}
}
