package store

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/prose"
	"quillmesh.dev/quillmesh/internal/standin"
	"quillmesh.dev/quillmesh/internal/wire"
)

// -keep-sample keeps disks for later builds to be tested against. Off because it writes to testdata; turn it on for a release that closes a format.
// Not measured; see journal/decisions/formats-that-grow.md.
var (
	keepSample  = flag.String("keep-sample", "", "keep disks in this new folder of testdata, such as format-13")
	sampleBuild = flag.String("sample-build", "", "the released program that writes those disks")
)

// The sample's clocks are set, so that it never ages.
var sampleTaken = time.Date(2026, 1, 1, 12, 0, 0, 0, time.UTC)

func sampleOf(stamp string, n *lab.Node) string {
	return filepath.Join("testdata", stamp, n.Name+".tar.zst")
}

func clusterAt(t *testing.T, config lab.Config, now time.Time) *lab.Cluster {
	config.Delays = &lab.Delays{}
	config.Prepare = func(n *lab.Node) error {
		n.ClockOffset = time.Until(now)
		return nil
	}
	return labtest.New(t, config)
}

// The pastes bring on a checkpoint, and the edits after them stay in the log.
const samplePastes = 250

var (
	samplePaste = strings.Repeat("Zoë 😀 shall pay. ", 1000)
	sampleText  = "321" + strings.Repeat(samplePaste, samplePastes)[len("Zoë"):]
)

func writeSample(ctx context.Context, t *testing.T, stamp string) {
	provider := must(standin.Start(nil))
	defer provider.Close()
	c := clusterAt(t, lab.Config{Binary: *sampleBuild, Flags: provider.Flags(), Env: provider.Env()}, sampleTaken)
	must(0, c.Nodes.Start())
	labtest.WaitReady(t, c.Nodes)
	api := clientOf(t, c.Nodes[0])
	writeMatter(ctx, api, savedMatter)
	writeDeal(ctx, c.Nodes, savedDeal)
	writeNegotiation(ctx, c.Nodes, savedNegotiation)
	ack := client.Ack{Version: must(api.Create(ctx, "contract"))}
	for range samplePastes {
		ack = must(api.Edit(ctx, "contract", client.Edit{Base: ack.Version, Patches: []client.Patch{{Insert: samplePaste}}}))
	}
	for i, n := range c.Nodes {
		patches := []client.Patch{{Insert: fmt.Sprint(i + 1)}, {At: i, Delete: 1}}
		ack = must(clientOf(t, n).Edit(ctx, "contract", client.Edit{ID: fmt.Sprint("agent:", i+1), Base: ack.Version, Tokens: 60, Patches: patches}))
	}
	writeMatter(ctx, api, loggedMatter)
	writeDeal(ctx, c.Nodes, loggedDeal)
	writeNegotiation(ctx, c.Nodes, loggedNegotiation)
	must(0, api.SetLimit(ctx, 7_654_321))
	writeHold(ctx, c.Nodes[1])
	defer writeRights(t, stamp)
	for _, n := range c.Nodes {
		must(0, os.MkdirAll(filepath.Dir(sampleOf(stamp, n)), 0o755))
		file := must(os.OpenFile(sampleOf(stamp, n), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644))
		must(0, clientOf(t, n).CopyDisk(ctx, file))
		must(0, file.Close())
	}
	must(0, os.WriteFile(sampleAnswers(stamp), describeMatters(ctx, api), 0o644))
	must(0, os.WriteFile(sampleReads(stamp), must(json.MarshalIndent(readDeals(ctx, c.Nodes[0]), "", " ")), 0o644))
	must(0, os.WriteFile(sampleNegotiations(stamp), must(json.MarshalIndent(readNegotiations(ctx, c.Nodes[0]), "", " ")), 0o644))
	runCommand(ctx, c.Nodes[0], "backup", sampleZip(stamp), "--url", c.Nodes[0].URL)
	c.Nodes.Kill()
	for _, n := range c.Nodes {
		packFiles(n, sampleFiles(stamp, n))
	}
}

// Two Word documents share the contract's shard. One is written before the checkpoint, and the other after it.
var savedMatter, loggedMatter = besideContract("saved-"), besideContract("logged-")

func besideContract(prefix string) string {
	for i := 0; ; i++ {
		name := fmt.Sprint(prefix, i)
		if mesh.ShardOf(name) == mesh.ShardOf("contract") {
			return name
		}
	}
}

// writeMatter imports a Word file, and gives it a conflict, a suggestion, a comment and a budget.
func writeMatter(ctx context.Context, api *client.Client, doc string) {
	base := must(api.ImportWord(ctx, doc, prose.New(1).WordContract(prose.WordOptions{Size: 3000, Negotiated: true}))).Version
	for _, author := range []string{"ann", "bob"} {
		patches := []client.Patch{{Delete: 3, Insert: author + "'s"}}
		must(api.Edit(ctx, doc, client.Edit{ID: author + ":1", Base: base, Patches: patches}))
	}
	patches := []client.Patch{{At: 8, Delete: 2, Insert: "clearer"}}
	must(api.Edit(ctx, doc, client.Edit{ID: "cat:1", Base: base, Patches: patches, Mode: client.Suggest, Reason: "It was vague."}))
	comment := must(api.Comment(ctx, doc, client.NewComment{ID: "dan:1", Base: base, From: 5, To: 12, Text: "Why?"}))
	must(api.Comment(ctx, doc, client.NewComment{ID: "dan:2", Base: base, ReplyTo: comment, Text: "Never mind."}))
	must(0, api.SetBudget(ctx, doc, client.Limits{Limit: new(int64(5000)), AgentLimit: new(int64(700))}))
}

// sampleAnswers has what the build that wrote the sample said of those documents.
func sampleAnswers(stamp string) string { return filepath.Join("testdata", stamp, "answers.json") }

func describeMatters(ctx context.Context, api *client.Client) []byte {
	fresh, answers := client.ReadOptions{Fresh: true}, map[string]any{}
	for _, doc := range []string{savedMatter, loggedMatter} {
		answers[doc] = map[string]any{
			"text":        must(api.Read(ctx, doc, fresh)).Text,
			"headings":    must(api.Outline(ctx, doc, client.OutlineOptions{ReadOptions: fresh})).Headings,
			"suggestions": must(client.All(api.Suggestions(ctx, doc, "", fresh))).Items,
			"comments":    must(client.All(api.Comments(ctx, doc, fresh))).Items,
			"conflicts":   must(client.All(api.Conflicts(ctx, doc, fresh))).Items,
			"budget":      must(api.Budget(ctx, doc)).Limits,
		}
	}
	return must(json.MarshalIndent(answers, "", "\t"))
}

func decoded(data []byte) (value any) {
	must(0, json.Unmarshal(data, &value))
	return value
}

// includes reports whether two JSON values are equal, but for fields that only the first has, since answers may gain some.
func includes(got, want any) bool {
	switch want := want.(type) {
	case map[string]any:
		fields, _ := got.(map[string]any)
		for name, value := range want {
			if !includes(fields[name], value) {
				return false
			}
		}
		return true
	case []any:
		items, _ := got.([]any)
		return slices.EqualFunc(items, want, includes)
	}
	return got == want
}

// If this fails, a change is incompatible. Undo that, or migrate what it changes. Never make a sample again.
func TestDisksOfReleasedFormatsStillMeanTheSame(t *testing.T) {
	t.Parallel()
	if *keepSample != "" {
		writeSample(t.Context(), t, *keepSample)
	}
	for _, folder := range must(filepath.Glob(filepath.Join("testdata", stampPrefix+"*"))) {
		t.Run(filepath.Base(folder), func(t *testing.T) {
			t.Parallel()
			checkSample(t, filepath.Base(folder), func(n *lab.Node) { unpackSample(filepath.Base(folder), n) })
		})
	}
}

// unpackSample gives a node the sample's store as it is, as in an upgrade.
func unpackSample(stamp string, n *lab.Node) {
	name := sampleFiles(stamp, n)
	if _, err := os.Stat(name); err != nil {
		name = sampleOf(stamp, n)
	}
	file := must(os.Open(name))
	defer file.Close()
	must(0, unpack(rootIn(n.Data), file))
}

// formatOfSample is the one that is on once a sample has been opened. Those before wire.BaseFormat are converted to that.
func formatOfSample(stamp string) (format wire.Format) {
	must(fmt.Sscanf(stamp, stampPrefix+"%d", &format))
	return max(format, wire.BaseFormat)
}

// checkSample starts nodes on the stores that fill gives them.
func checkSample(t *testing.T, stamp string, fill func(*lab.Node)) {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	c := clusterAt(t, lab.Config{Binary: labtest.Binary(t, "faults")}, sampleOpened(stamp))
	for _, n := range c.Nodes {
		fill(n)
	}
	must(0, c.Nodes.Start())
	labtest.WaitReady(t, c.Nodes)
	for _, n := range c.Nodes {
		api := clientOf(t, n)
		doc := must(api.Read(ctx, "contract", client.ReadOptions{Fresh: true}))
		if doc.Text != sampleText {
			t.Errorf("%s has %d bytes that begin %.20q", n, len(doc.Text), doc.Text)
		}
		charges := slices.DeleteFunc(must(api.Charges(ctx, "")), func(c client.Charge) bool { return c.Doc == savedNegotiation || c.Doc == loggedNegotiation })
		if len(charges) != 3 || charges[0].Tokens != 60 {
			t.Errorf("the ledger at %s is %v", n, charges)
		}
		if got := describeMatters(ctx, api); !includes(decoded(got), decoded(must(os.ReadFile(sampleAnswers(stamp))))) {
			t.Errorf("%s does not give the answers in %s, but\n%s", n, sampleAnswers(stamp), got)
		}
		checkReads(ctx, t, n, stamp)
		_, err := api.Edit(ctx, "contract", client.Edit{ID: "agent:2", Base: doc.Version, Patches: []client.Patch{{Insert: "other"}}})
		if client.Code(err) != client.IDReused {
			t.Errorf("an ID that was used gets %v at %s", err, n)
		}
		if _, err := os.Stat(filepath.Join(rootIn(n.Data), stampOf(formatOfSample(stamp)))); err != nil {
			t.Errorf("%s has left format %d without being told to: %v", n, formatOfSample(stamp), err)
		}
		if said := n.LogTail(1000); strings.Contains(said, "damaged") { // and was refilled by a site that could read its own
			t.Errorf("%s could not read its disk:\n%s", n, said)
		}
	}
	if _, err := os.Stat(sampleNegotiations(stamp)); err == nil {
		checkNegotiations(ctx, t, c.Nodes, stamp)
	}
	for _, doc := range []string{savedMatter, loggedMatter} {
		checkConversion(ctx, t, c.Nodes, doc)
	}
	if _, err := os.Stat(sampleReads(stamp)); err == nil {
		checkConversion(ctx, t, c.Nodes, savedDeal)
		checkConversion(ctx, t, c.Nodes, loggedDeal)
	}
}
