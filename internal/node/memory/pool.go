package memory

import (
	"context"
	"runtime"
	"sync"
	"time"
	"unsafe"
)

// Pool is a share of memory that callers compete for.
//
// An owner may hold no more than it leaves free. So one alone gets half of the pool, and however many
// requests it keeps open, there is room for the others'. Only a single piece may be larger, up to Largest.
// The owner with no name stands for all callers of a node without security, and may take everything.
type Pool struct {
	limit int

	mu   sync.Mutex
	used int
	held map[string]int
}

func NewPool(limit int) *Pool { return &Pool{limit: limit, held: map[string]int{}} }

func (p *Pool) Limit() int { return p.limit }

func (p *Pool) Used() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.used
}

// Largest is the most that an owner is given at once, when the pool is empty.
func (p *Pool) Largest() int { return p.limit / 4 * 3 }

// Take reports whether there was room. If so, the owner must Give the bytes back.
func (p *Pool) Take(owner string, bytes int) bool { return p.Enlarge(owner, 0, bytes) }

// Enlarge is Take for a piece of which some has been taken already. If there is no room, the owner keeps that.
func (p *Pool) Enlarge(owner string, taken, bytes int) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	held, used := p.held[owner]-taken, p.used-taken
	left := p.limit - used - bytes
	fair := owner == "" || held+bytes <= left || held == 0 && bytes <= 3*left
	if left < 0 || !fair {
		return false
	}
	p.used, p.held[owner] = used+bytes, held+bytes
	return true
}

// Give ends what Take counted.
func (p *Pool) Give(owner string, bytes int) { p.add(owner, -bytes) }

func (p *Pool) add(owner string, bytes int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.used += bytes
	p.held[owner] += bytes
	if p.held[owner] == 0 {
		delete(p.held, owner)
	}
}

// Piece is an object on the heap, and the bytes that it keeps alive.
type Piece struct {
	start *byte
	bytes int
}

func (p Piece) Bytes() int { return p.bytes }

// String must be given the whole of a string that was made on the heap.
func String(s string) Piece { return Piece{unsafe.StringData(s), len(s)} }

// Slice counts a slice's array, and so many more bytes that only its items refer to.
func Slice[T any](s []T, more int) Piece {
	var item T
	return Piece{(*byte)(unsafe.Pointer(unsafe.SliceData(s))), cap(s)*int(unsafe.Sizeof(item)) + more}
}

// Object counts so many bytes for as long as something on the heap is alive.
func Object[T any](p *T, bytes int) Piece { return Piece{(*byte)(unsafe.Pointer(p)), bytes} }

// Small is the size up to which a piece is not worth counting. Such pieces are bounded by the number of open requests.
const Small = 64 << 10

// Track counts a piece against its owner until the collector has freed it, whether or not there is room.
// That suits a text which caches and slow readers share, and which no one of them could give back.
func (p *Pool) Track(owner string, piece Piece) {
	if piece.bytes > Small {
		p.add(owner, piece.bytes)
		runtime.AddCleanup(piece.start, func(bytes int) { p.Give(owner, bytes) }, piece.bytes)
	}
}

// Keep is Track, if there is room. It reports whether the caller may keep the piece.
func (p *Pool) Keep(owner string, piece Piece) bool {
	if piece.bytes <= Small {
		return true
	}
	if !p.Take(owner, piece.bytes) {
		return false
	}
	p.Track(owner, piece)
	p.Give(owner, piece.bytes)
	return true
}

// collectEvery keeps callers who are refused again and again from taking the cores with collections.
const collectEvery = 100 * time.Millisecond

var collection struct {
	sync.Mutex
	next  chan struct{} // closed after the collection that has been asked for
	ended time.Time
}

// Collect asks for a collection, which gives back the tracked pieces that are garbage. The channel is closed after it.
func Collect() <-chan struct{} {
	collection.Lock()
	defer collection.Unlock()
	if collection.next == nil {
		collection.next = make(chan struct{})
		time.AfterFunc(collectEvery-time.Since(collection.ended), collect)
	}
	return collection.next
}

func collect() {
	runtime.GC()
	time.Sleep(time.Millisecond) // Cleanups run on other goroutines.
	collection.Lock()
	defer collection.Unlock()
	close(collection.next)
	collection.next, collection.ended = nil, time.Now()
}

type ownerKey struct{}

// WithOwner names whom the memory for a request is counted against.
func WithOwner(ctx context.Context, owner string) context.Context {
	return context.WithValue(ctx, ownerKey{}, owner)
}

// Owner undoes WithOwner. It is empty if none was named.
func Owner(ctx context.Context) string {
	owner, _ := ctx.Value(ownerKey{}).(string)
	return owner
}

type heldKey struct{}

// WithHeld names tracked pieces that a request keeps alive. Memory that it then asks for enlarges those, since it cannot wait for them to be freed.
func WithHeld(ctx context.Context, pieces []Piece) context.Context {
	bytes := 0
	for _, piece := range pieces {
		if piece.bytes > Small {
			bytes += piece.bytes
		}
	}
	return context.WithValue(ctx, heldKey{}, bytes)
}

// Held undoes WithHeld.
func Held(ctx context.Context) (bytes int) {
	bytes, _ = ctx.Value(heldKey{}).(int)
	return bytes
}
