package text

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"flag"
	"os"
	"reflect"
	"slices"
	"testing"

	"quillmesh.dev/quillmesh/internal/mesh"
)

var oldSamples = flag.String("samples", "testdata/format11.json.gz", "what release 0.2 made of some random histories")

// Each sample is an image from the middle of a history, the edits that its site applied next, and its lists before and after those.
func TestImagesAndEditsOfFormat11GiveTheConflictsThatTheyDid(t *testing.T) {
	t.Parallel()
	type list struct {
		Version   mesh.Vector
		Conflicts []Conflict
	}
	var samples []struct {
		Image []byte
		Edits []Edit
		Lists [2]list
	}
	if err := json.NewDecoder(must(gzip.NewReader(bytes.NewReader(must(os.ReadFile(*oldSamples)))))).Decode(&samples); err != nil {
		t.Fatal(err)
	}
	limits := defaultLimits
	limits.longOldDeletion = modelSolidDelete
	for n, sample := range samples {
		check := func(d *Doc, want list, when string) {
			got := slices.Collect(d.Freeze().Conflicts(want.Version, 0))
			for i := range min(len(got), len(want.Conflicts)) {
				got[i].Wordings, got[i].Crowded, got[i].Cut = nil, false, want.Conflicts[i].Cut // That release had no wordings.
			}
			if !reflect.DeepEqual(got, want.Conflicts) {
				t.Errorf("sample %d, %s, has\n%+v, and had\n%+v", n, when, got, want.Conflicts)
			}
		}
		d := must(decode(bytes.NewReader(sample.Image), &limits))
		check(d, sample.Lists[0], "as it is opened")
		d = must(decode(bytes.NewReader(d.Freeze().Encode()), &limits))
		for _, e := range sample.Edits {
			e.OfFormat11 = true
			d.Apply(&e)
		}
		check(d, sample.Lists[1], "after its edits")
		d.Settle(d.Version())
		tidyAll(d)
		check(d, sample.Lists[1], "once purged")
	}
}
