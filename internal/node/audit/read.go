package audit

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"time"

	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/problem"
)

// Line is a record with its place in the log.
type Line struct {
	Record
	Next string `json:"next" jsonschema:"the after that gives the lines beyond this one"`
}

var places = base64.RawURLEncoding

// PlaceAt is the after that gives the lines from a time on.
func PlaceAt(t time.Time) string {
	return places.EncodeToString(number(uint64(max(t.Sub(time.Unix(0, 0)), 1)))) // Unlike UnixNano, that does not wrap round.
}

// AwaitCaughtUp waits until this process has fetched what the other nodes have, since its own disk may be old or empty.
// It then saves what this node has just recorded, so that a reader finds it.
func (l *Log) AwaitCaughtUp(ctx context.Context) error {
	select {
	case <-l.caughtUp:
		l.Flush(ctx)
		return nil
	case <-ctx.Done():
		return problem.New(problem.Recovering, "this node is still fetching the audit log from the others: ask another")
	}
}

// Lines returns the first records beyond a place, in the order of their times.
func (l *Log) Lines(after string, limit int) (lines []Line, err error) {
	err = page(l.config.Disk, byTime, after, limit, func(r Record, place string) { lines = append(lines, Line{r, place}) })
	return lines, err
}

// Credentials returns the first credentials beyond a place, by name. Next is empty after the last.
func (l *Log) Credentials(after string, limit int) (found []Credential, next string, err error) {
	more := false
	err = page(l.config.Disk, credentials, after, limit+1, func(c Credential, place string) {
		more = len(found) == limit
		if !more {
			found, next = append(found, c), place
		}
	})
	if !more {
		next = ""
	}
	return found, next, err
}

func page[T any](disk kv.Disk, table kv.Table, after string, limit int, visit func(row T, place string)) error {
	place, err := places.DecodeString(after)
	if err != nil {
		return problem.New(problem.BadRequest, "after must be the next of an earlier answer")
	}
	var unreadable error
	err = disk.Scan(append(table.Named(string(place)), 0), table.End(), func(key, value []byte) bool {
		var row T
		unreadable = json.Unmarshal(value, &row)
		if unreadable != nil {
			return false
		}
		visit(row, places.EncodeToString(key[len(table):]))
		limit--
		return limit > 0
	})
	if err != nil {
		return err
	}
	return unreadable
}
