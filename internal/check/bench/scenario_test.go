package bench

import (
	"encoding/json"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

// Small runs, to keep the scenarios from rotting between the times that someone plays them at full size.
func TestScenariosPlayToTheEnd(t *testing.T) {
	flags := map[string][]string{
		"peak":         {"--reformat=2s"},
		"idle":         nil,
		"hot":          nil,
		"overload":     {"--documents=110", "--retry", "--ids=uuid"},
		"day":          {"--documents=3", "--cold=5", "--longest-wait=1s", "--period=2s"},
		"catch-up":     {"--behind=1000", "--fault=wipe", "--retire"},
		"starts":       {"--edits=1000", "--ids=uuid", "--documents=2"},
		"refill":       {"--megabytes=6", "--named=2"},
		"history":      {"--edits=1000", "--pages=3"},
		"site-failure": {"--fault=cut"},
		"node-failure": {"--scale=0.001"},
		"streams":      {"--streams=50", "--length=500ms"},
		"neighbours":   {"--only=replace-all,one-sentence"},
	}
	for _, s := range Scenarios() {
		args, chosen := flags[s.Name]
		if !chosen {
			continue
		}
		t.Run(s.Name, func(t *testing.T) {
			t.Parallel()
			if err := s.Flags.Parse(args); err != nil {
				t.Fatal(err)
			}
			if s.Name == "day" { // Half of its requests then go to a node that does not host their document.
				s.nodes = 2
			}
			report, err := Run(t.Context(), s, Options{Delays: lab.Standard, Size: 50_000, Rate: 200, Watchers: 6, AnyNode: s.Name == "day",
				Duration: 2 * time.Second, WarmUp: time.Second, Batch: map[string]time.Duration{"hot": 50 * time.Millisecond}[s.Name],
				Lab: lab.Config{Binary: labtest.Binary(t), Dir: t.TempDir(), Nodes: min(s.nodes, 2), Secure: s.Name == "peak"}})
			if err != nil {
				t.Fatal(err)
			}
			if encoded, err := json.Marshal(report); err != nil || !report.OK || report.Windows[0].rate() == 0 {
				t.Fatalf("%s %v", encoded, err)
			}
			for _, f := range report.Figures {
				if s.Name == "refill" && f.Name == "snapshot_mb" && f.Value < 1 {
					t.Errorf("a site was refilled with 6 MB of random text, and counted %v", f.Value)
				}
			}
		})
	}
}

func TestAnEditThatWasNotAcknowledgedIsNotAFastOne(t *testing.T) {
	r := &run{Options: Options{Delays: lab.Standard}, docs: []*document{{}}}
	if err := r.connect([]Site{{"v", []string{"http://v:1"}}, {"k", []string{"http://k:1"}}, {"n", []string{"http://n:1"}}}); err != nil {
		t.Fatal(err)
	}
	for i := range 100 {
		_, rec := r.sites[0].records.add(time.Duration(i)*10*time.Millisecond, 0, 0, true)
		rec.answered.set(250 * time.Millisecond)
		if rec.outcome.Store(int32(acknowledged)); i == 50 || i == 51 {
			rec.outcome.Store(int32(shed))
		}
	}
	for away, above := range map[*site]Number{nil: 170, r.sites[1]: 10, r.sites[2]: 170} {
		f := r.measureSite(window{to: time.Second, away: away}, r.sites[0])
		if f.Ack.P50 != above || f.Ack.P99 != millis(never) || f.Acknowledged != 98 || f.Rate != 73 || f.LongestGapMS != 30 {
			t.Errorf("want p50 %v above the floor, got %+v", above, f)
		}
	}
}
