package service

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/core/capacity"
	"quillmesh.dev/quillmesh/internal/kv/kvtest"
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

// Promise 11.
func TestOneCredentialLeavesAShardsLastPlacesAcrossRestarts(t *testing.T) {
	r, disk, created := newRig(t, memoryFor100Places), kvtest.NewDisk(), 0
	for life := range 30 {
		created += r.createAll(fmt.Sprint("junk-", life, "-"), "mallory")
		kept, usage := r.state, &r.config.Resources.Usage
		saved := usage.Save(disk)
		*usage = capacity.Usage{}
		if err := errors.Join(saved, usage.Load(disk)); err != nil {
			t.Fatal(err)
		}
		r.Service = New(r.config)
		r.SetState(kept)
	}
	if others := r.createAll("lease-", "ann"); others == 0 || created != 75 {
		t.Errorf("one credential took %d of 100 places, and the next %d", created, others)
	}
}

func TestOldCreationsCountNoMoreAndWaitingGainsFewOfTheLastPlaces(t *testing.T) {
	r := newRig(t, memoryFor100Places)
	for i := range 10 {
		r.ask(&Create{Doc: fmt.Sprint("deed-", i), By: "ann"})
	}
	for day := range 100 {
		r.clock = r.clock.Add(24 * time.Hour)
		r.createAll(fmt.Sprint("junk-", day, "-"), "mallory")
	}
	if taken, ann := r.state.PlacesTaken(), r.createAll("lease-", "ann"); taken > 78 || ann == 0 {
		t.Errorf("one credential brought it to %d of 100 places, and an old one could then take %d", taken, ann)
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
