package capacity

import (
	"maps"
	"strings"
)

// Tally adds up what each name has used of something. It is for one goroutine, and its zero value is ready.
// However many names there are, it stays small, by forgetting those that have used least.
type Tally struct{ used map[string]*int64 }

const maxNames = 4096

func (t *Tally) Add(name string, amount int64) {
	used := t.used[name]
	if used == nil {
		t.makeRoom()
		used = new(int64)
		t.used[strings.Clone(name)] = used
	}
	*used += amount
}

func (t *Tally) Of(name string) int64 {
	if used := t.used[name]; used != nil {
		return *used
	}
	return 0
}

// makeRoom keeps those that have used over twice the average, who are fewer than half.
func (t *Tally) makeRoom() {
	if t.used == nil {
		t.used = map[string]*int64{}
	}
	if len(t.used) < maxNames {
		return
	}
	var total int64
	for _, used := range t.used {
		total += *used
	}
	maps.DeleteFunc(t.used, func(_ string, used *int64) bool { return *used <= 2*total/maxNames })
}
