package node

import (
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"quillmesh.dev/quillmesh/internal/node/store"
)

// A store that was set aside may hold both erased text and the last copy of an edit, and nothing can tell
// which is where. So once the erased text is overdue, only the operator can choose, and must be told.

// erasedWithin is how long erased text may stay in a site's files.
const erasedWithin = 5 * time.Minute

// overdueAmong gives the folders that have been kept for too long, if they may hold erased text.
// A replica that is no full copy cannot say that nothing was erased.
func overdueAmong(leftovers []string, started time.Time, shards []ShardStatus) (folders []string) {
	if !slices.ContainsFunc(shards, func(s ShardStatus) bool { return s.Erasures || !s.Backfilled }) {
		return nil
	}
	for _, path := range leftovers {
		folder := filepath.Dir(path)
		since, isDated := store.SetAsideAt(folder)
		if !isDated || since.After(started) {
			since = started
		}
		if time.Since(since) >= erasedWithin && !slices.Contains(folders, folder) {
			folders = append(folders, folder)
		}
	}
	return folders
}

// overdueLeftovers keeps those folders for the status and the metrics.
type overdueLeftovers struct {
	mu      sync.Mutex
	folders []string
}

func (o *overdueLeftovers) get() []string {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.folders
}

// set logs each folder as it becomes overdue.
func (o *overdueLeftovers) set(folders []string) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for i, sentence := range describeOverdue(folders) {
		if !slices.Contains(o.folders, folders[i]) {
			slog.Error(sentence)
		}
	}
	o.folders = folders
}

func describeOverdue(folders []string) (sentences []string) {
	for _, folder := range folders {
		sentences = append(sentences, fmt.Sprintf("%s has been kept for over five minutes, "+
			"and may hold the text of an erased document. It may also be the last copy of some edits, "+
			"so it stays until a site with a full copy answers: "+
			"start the other sites, or delete the folder if erasing matters more.", folder))
	}
	return sentences
}
