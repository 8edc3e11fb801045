package transfer

import (
	"strconv"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/document"
)

// filledDocuments reports gaps that have all been filled since, and counts the records that are read.
type filledDocuments struct {
	Documents
	found []string
	read  int
}

func (d *filledDocuments) TakeGaps() (found, wanted []string) {
	found, d.found = d.found, nil
	return found, nil
}

func (d *filledDocuments) TakeGivenUp() []string { return nil }

func (d *filledDocuments) GapOf(string) (*document.Gap, document.Manifest) {
	d.read++
	return nil, document.Manifest{}
}

func TestACycleReadsABoundedNumberOfRecords(t *testing.T) {
	const count = 10 * maxEndedPerCycle
	docs := new(filledDocuments)
	for i := range count {
		docs.found = append(docs.found, strconv.Itoa(i))
	}
	r := NewRefiller(Config{}, nil, docs, 0, nil)
	r.Advance()
	if docs.read > maxEndedPerCycle {
		t.Fatalf("one cycle read %d records", docs.read)
	}
	for cycles := 0; r.Busy() && cycles < count; cycles++ {
		r.Advance()
	}
	if docs.read != count {
		t.Fatalf("%d of %d documents were looked at", docs.read, count)
	}
}
