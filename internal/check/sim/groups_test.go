package sim

import (
	"flag"
	"io"
	"reflect"
	"sync"
	"testing"
)

var groupSeeds = flag.Uint64("groups", defaultSeeds/25, "how many seeds of node groups to run")

func TestNodeGroupsUnderFaults(t *testing.T) {
	t.Parallel()
	var (
		mu    sync.Mutex
		total GroupCoverage
	)
	sums := reflect.ValueOf(&total).Elem()
	count := eachSeed(t, *groupSeeds, func(seed uint64, trace io.Writer) error {
		coverage, err := RunGroups(seed, trace)
		mu.Lock()
		defer mu.Unlock()
		for i := range sums.NumField() {
			sums.Field(i).SetInt(sums.Field(i).Int() + reflect.ValueOf(coverage).Field(i).Int())
		}
		return err
	})
	t.Logf("%+v", total)
	for i := range sums.NumField() {
		if count >= 8 && sums.Field(i).IsZero() {
			t.Errorf("no seed reached %s", sums.Type().Field(i).Name)
		}
	}
}
