package feed

import (
	"sync"

	"quillmesh.dev/quillmesh/internal/problem"
)

// maxUnread is the bytes of one name's large resets and changes after which it gets no more, until it has read some.
const maxUnread = 32 << 20

var errUnread = problem.New(problem.Overloaded, "your other watches have too much text on its way: read that first, or watch shorter ranges")

// unread counts the large resets and changes of ranges that have been made and not yet written. Unlike other events, each is one watcher's own.
type unread struct {
	mu    sync.Mutex
	bytes map[string]int // by owner
}

func (u *unread) isFull(owner string) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.bytes[owner] >= maxUnread
}

// take returns nil if the owner has no room. Without security there is no owner, and no bound.
func (u *unread) take(owner string, bytes int) (give func()) {
	if owner == "" || bytes < largeCatchUp {
		return func() {}
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.bytes[owner] >= maxUnread {
		return nil
	}
	if u.bytes == nil {
		u.bytes = map[string]int{}
	}
	u.bytes[owner] += bytes
	return sync.OnceFunc(func() {
		u.mu.Lock()
		defer u.mu.Unlock()
		u.bytes[owner] -= bytes
		if u.bytes[owner] == 0 {
			delete(u.bytes, owner)
		}
	})
}
