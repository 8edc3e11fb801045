package api

import (
	"context"
	"crypto/rand"
	"strings"

	"github.com/go-json-experiment/json"

	"quillmesh.dev/quillmesh/internal/ops/docs"
)

// Reading the label of a named version loads its whole copy of the text. So the labels are also kept
// in one small hidden document, with a line of JSON before each attempt to take a name, and one after
// a success. The copies remain the truth: the index speaks only for a name that nobody contested.
const labelIndexMark = "~labels"

type indexLine struct {
	label
	Written bool `json:"written,omitzero"`
}

// addToIndex inserts at the start, so that concurrent lines never cut into each other.
func (s *server) addToIndex(ctx context.Context, doc string, line indexLine) error {
	encoded, err := json.Marshal(line)
	if err != nil {
		return err
	}
	return s.prepend(ctx, doc+labelIndexMark, rand.Text(), line.Author, string(encoded)+"\n")
}

// indexedLabels gives the labels of which the index is sure, by name. Without the index it gives none.
func (s *server) indexedLabels(ctx context.Context, doc string) map[string]label {
	index, err := s.node.Read(ctx, docs.Read{Doc: doc + labelIndexMark})
	if err != nil {
		return nil
	}
	var lines []indexLine
	sure := map[string]label{}
	for encoded := range strings.Lines(index.Text) {
		var line indexLine
		if json.Unmarshal([]byte(encoded), &line) != nil {
			return nil
		}
		lines = append(lines, line)
		if line.Written {
			sure[line.Name] = line.label
		}
	}
	for _, line := range lines {
		if sure[line.Name] != line.label {
			delete(sure, line.Name)
		}
	}
	return sure
}
