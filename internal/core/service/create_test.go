package service

import (
	"fmt"
	"testing"
)

// createAll creates documents until one is refused, and returns how many.
func (r *rig) createAll(stem, by string) (count int) {
	for r.ask(&Create{Doc: fmt.Sprint(stem, count), By: by}).Err == nil {
		count++
	}
	return count
}

const memoryFor100Places = 100 * 2048

func TestOneCredentialLeavesAQuarterOfAShardsPlaces(t *testing.T) {
	r := newRig(t, memoryFor100Places)
	if mallory, ann := r.createAll("junk-", "mallory"), r.createAll("lease-", "ann"); mallory != 75 || ann == 0 {
		t.Errorf("one created %d documents, and the next %d", mallory, ann)
	}
}

func TestErasingGivesBackThePlacesOfADocumentAndItsVersions(t *testing.T) {
	r := newRig(t, memoryFor100Places)
	r.ask(&Create{Doc: "lease"})
	if versions := r.createAll("lease~v~", ""); versions != 99 {
		t.Fatalf("%d versions filled the shard", versions)
	}
	for range 2 {
		r.erase("lease")
	}
	if count := r.createAll("deed-", ""); count != 100 {
		t.Fatalf("after the erasure there was room for %d", count)
	}
	for i := range 100 {
		r.erase(fmt.Sprint("deed-", i))
	}
	if count := r.createAll("will-", ""); count != 75 {
		t.Errorf("beside 101 tombstones there was room for %d", count)
	}
}
