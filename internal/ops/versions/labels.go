package versions

import (
	"crypto/rand"
	"strings"
	"time"

	"github.com/go-json-experiment/json"

	"quillmesh.dev/quillmesh/internal/ops/dispatch"
	"quillmesh.dev/quillmesh/internal/ops/docs"
)

// Reading the label of a named version loads its whole copy of the text. So the labels are also kept
// in one small hidden document, with a line of JSON before each attempt to take a name, and one after
// a success. The copies remain the truth: the index speaks only for a name that nobody contested.
const labelIndexSuffix = "~labels"

type indexLine struct {
	Label
	Written bool `json:"written,omitzero"`
	// Time is that of an attempt. It is not in the copy, which must be the same for every retry.
	Time time.Time `json:"time,omitzero"`
}

// Dated is a label as it is listed.
type Dated struct {
	Label
	Time time.Time `json:"time,omitzero" jsonschema:"when it was named; absent if that was before release 0.3"`
}

// addToIndex inserts at the start, so that concurrent lines never cut into each other.
func addToIndex(r *dispatch.Request, doc string, line indexLine) error {
	encoded, err := json.Marshal(line)
	if err != nil {
		return err
	}
	index, err := docs.CreateOp.Do(r, doc+labelIndexSuffix)
	if err == nil {
		_, err = prepend(r, doc+labelIndexSuffix, index.Version, rand.Text(), line.Author, string(encoded)+"\n")
	}
	return err
}

// indexedLabels gives the labels of which the index is sure, and the time of the first attempt at each. Without the index it gives none.
func indexedLabels(r *dispatch.Request, doc string) (map[string]Label, map[Label]time.Time) {
	index, err := docs.ReadOp.Do(r, docs.Read{Doc: doc + labelIndexSuffix})
	if err != nil {
		return nil, nil
	}
	var lines []indexLine
	sure, times := map[string]Label{}, map[Label]time.Time{}
	for encoded := range strings.Lines(index.Text) {
		var line indexLine
		if json.Unmarshal([]byte(encoded), &line) != nil {
			return nil, nil
		}
		lines = append(lines, line)
		if first := times[line.Label]; first.IsZero() || !line.Time.IsZero() && line.Time.Before(first) {
			times[line.Label] = line.Time
		}
		if line.Written {
			sure[line.Name] = line.Label
		}
	}
	for _, line := range lines {
		if sure[line.Name] != line.Label {
			delete(sure, line.Name)
		}
	}
	return sure, times
}
