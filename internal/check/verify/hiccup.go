package verify

import (
	"context"
	"os"
	"path/filepath"
	"time"

	"quillmesh.dev/quillmesh/internal/check/verify/drive"
	"quillmesh.dev/quillmesh/internal/check/verify/record"
	"quillmesh.dev/quillmesh/internal/lab"
)

// noteHiccups records when this machine could not wake a goroutine and sync one byte in good time.
// A hiccup excuses nothing; it tells the reader of a late finding where else to look.
func noteHiccups(ctx context.Context, round *drive.Round, dir string) error {
	const beat, hiccup = 100 * time.Millisecond, 300 * time.Millisecond
	file, err := os.Create(filepath.Join(dir, "pulse"))
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	defer file.Close()
	for ctx.Err() == nil {
		from := round.Now() + beat
		time.Sleep(beat)
		if _, err := file.WriteAt([]byte{1}, 0); err != nil {
			return err
		}
		if err := file.Sync(); err != nil {
			return err
		}
		if to := round.Now(); to-from > hiccup {
			round.Write(record.Event{Hiccup: &record.Hiccup{From: from, To: to}})
		}
	}
	return nil
}

// noteLateLinks records when the links were slower than they should be. This too excuses nothing.
func noteLateLinks(ctx context.Context, round *drive.Round, cluster *lab.Cluster) {
	const beat, hiccup = 100 * time.Millisecond, 100 * time.Millisecond
	for cluster.Lateness(); ctx.Err() == nil; {
		time.Sleep(beat)
		if late, to := cluster.Lateness(), round.Now(); late > hiccup {
			round.Write(record.Event{Hiccup: &record.Hiccup{From: to - late, To: to, Links: true}})
		}
	}
}
