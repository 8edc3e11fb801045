package bench

import "testing"

// If a form could not read its own IDs, the checks would take every edit for a stranger's, and pass.
func TestEachFormOfIDLeadsBackToItsWriterAndNumber(t *testing.T) {
	w := &writer{name: "bench/run-a0"}
	r := &run{prefix: "bench/", writers: map[string]*writer{w.name: w}, hired: []*writer{w}}
	for _, name := range []string{"counted", "new-writers", "uuid"} {
		form, err := r.newIDForm(name)
		if err != nil {
			t.Fatal(err)
		}
		for number := 1; number < 20; number++ {
			id := string(form.appendID(nil, w, number))
			if gotWriter, gotNumber := form.parse(id); gotWriter != w || gotNumber != number {
				t.Errorf("%s: %s is number %d, but reads as %d of %v", name, id, number, gotNumber, gotWriter)
			}
		}
		if stranger, _ := form.parse("first-draft:1"); stranger != nil {
			t.Errorf("%s: a stranger's ID was taken for ours", name)
		}
	}
}
