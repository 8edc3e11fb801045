package node_test

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/check/residue"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/node/store"
	"quillmesh.dev/quillmesh/internal/wire"
)

// laterField is field 1000 of a protobuf message, as Go source.
const laterField = `[]byte("\xc2\x3e\x05later")`

// laterChanges turn this build into a later one, which makes every kind of change that docs/operations.md#upgrade allows.
// Each replaces the one occurrence of a text in a file.
var laterChanges = []struct{ file, from, to string }{
	{"cmd/quillmesh/version.go", `var release = "`, `var release = "later `},

	// A new field in every protobuf message at every depth, in every extension, and in every call's JSON.
	{"internal/core/pb/pb.go", `"google.golang.org/protobuf/proto"`, `"google.golang.org/protobuf/proto"
		"google.golang.org/protobuf/reflect/protopath"
		"google.golang.org/protobuf/reflect/protorange"
		"google.golang.org/protobuf/reflect/protoreflect"`},
	{"internal/core/pb/pb.go", "func Append(data []byte, m proto.Message) []byte {", `func Append(data []byte, m proto.Message) []byte {
		m = proto.Clone(m)
		protorange.Range(m.ProtoReflect(), func(path protopath.Values) error {
			if inner, ok := path.Index(-1).Value.Interface().(protoreflect.Message); ok && inner.IsValid() {
				inner.SetUnknown(` + laterField + `)
			}
			return nil
		})`},
	{"internal/wire/wire.go", "EmptyExtension() { w.Count(0) }", "EmptyExtension() { w.Bytes(" + laterField + ") }"},
	{"internal/node/packing.go", "w.Bytes(b)", `if len(b) > 2 && b[0] == '{' {
			b = append([]byte("{\"later\":1,"), b[1:]...)
		}
		w.Bytes(b)`},

	// On a link: a new setting, more in the hello, heartbeats and advertisements, and a new kind of record.
	{"internal/node/peer/hello.go", "w.Count(len(h.settings))", `w.Count(len(h.settings) + 1)
		w.Text("later")
		w.Text("setting")`},
	{"internal/node/peer/hello.go", "record.Bytes(w)", "record.Bytes(append(w, " + laterField + "...))"},
	{"internal/node/peer/policy.go", "w.Int(int64(h.Echo))", "w.Int(int64(h.Echo))\n w = append(w, " + laterField + "...)\n c.enqueue([]byte{200, 1, 2}, nil)"},
	{"internal/node/peer/policy.go", "w.Text(name)\n\t}", "w.Text(name)\n}\n w = append(w, " + laterField + "...)"},

	// New kinds of message between replicas, of topic, of message about revocations and about calls, and of call.
	{"internal/core/replica/replicate.go", "data := encodeMessage(u)", "data := encodeMessage(u)\n r.send(Address{Site: to}, []byte{200, 1, 2})"},
	{"internal/node/links.go", "links.Send(c.ID, topic, message)", `links.Send(c.ID, topic, message)
		links.Send(c.ID, 200, message)
		links.Send(c.ID, 3<<8, message)
		links.Send(c.ID, topicPolicy, ` + laterField + `)
		links.Send(c.ID, topicCall, []byte("\xc8a new kind of message"))`},
	{"internal/node/route.go", "sent := time.Now()", `_, refusal := n.calls.Call(ctx, c.ID, func(w *wire.Writer) { w.Byte(200) })
		if refusal == nil {
			panic("a call that nobody knows was answered")
		}
		sent := time.Now()`},

	// A new row on the disk.
	{"internal/core/replica/persist.go", "var batch kv.Batch", "var batch kv.Batch\n batch.Set(append(Prefix(r.config.Shard), '~'), " + laterField + ")"},

	// A newer format, which stays off.
	{"internal/wire/format.go", "NewestFormat = ", "NewestFormat = 1 + "},
}

func buildLater(t *testing.T) string {
	root, err := filepath.Abs(filepath.Join("..", ".."))
	must(t, err)
	sources := map[string]string{}
	for _, c := range laterChanges {
		path := filepath.Join(root, c.file)
		original, err := os.ReadFile(path)
		must(t, err)
		source := cmp.Or(sources[path], string(original))
		if count := strings.Count(source, c.from); count != 1 {
			t.Fatalf("%s has %d of %q: bring laterChanges up to date", c.file, count, c.from)
		}
		sources[path] = strings.Replace(source, c.from, c.to, 1)
	}

	dir, replace := t.TempDir(), map[string]string{}
	for path, source := range sources {
		replace[path] = filepath.Join(dir, strings.ReplaceAll(strings.TrimPrefix(path, root), string(filepath.Separator), "-"))
		must(t, os.WriteFile(replace[path], []byte(source), 0o644))
	}
	overlay, binary := filepath.Join(dir, "overlay.json"), filepath.Join(dir, "quillmesh")
	content, err := json.Marshal(map[string]any{"Replace": replace})
	must(t, err)
	must(t, os.WriteFile(overlay, content, 0o644))
	build := exec.Command("go", "build", "-buildvcs=false", "-overlay", overlay, "-o", binary, "./cmd/quillmesh")
	build.Dir = root
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("building the later build: %v\n%s", err, output)
	}
	return binary
}

func TestRollingUpgradeAndDowngradeUnderLoad(t *testing.T) {
	t.Parallel()
	later := buildLater(t)
	cluster := labtest.Start(t, sized(t, 2, 1, 1))
	this := cluster.Nodes[0].Binary
	r := reside(t, cluster)

	r.roll(cluster.Nodes, later)
	for _, n := range statusOf(t, cluster.Nodes[0]).Nodes {
		if !strings.HasPrefix(n.Build, "later") {
			t.Fatalf("%s runs the build %q", n.Node, n.Build)
		}
	}
	// The downgrade begins with a lost disk, so this build is refilled by the later one.
	last := cluster.Nodes[len(cluster.Nodes)-1]
	r.restarts[last].Add(1)
	r.restarts[cluster.Nodes[0]].Add(1) // Its neighbour cannot know what has become of the edits that were under way.
	must(t, last.Wipe())
	r.progress()
	r.restarts[cluster.Nodes[0]].Add(1)
	r.startNode(last, this)
	r.roll(cluster.Except(lab.Group{last}), this)
	r.auditAll()
	checkNothingMisread(t, cluster)
}

func TestNewFormatIsTurnedOnUnderLoadOnceEveryNodeReadsIt(t *testing.T) {
	t.Parallel()
	released, later := labtest.Released(t), labtest.Extending(t)
	config := sized(t, 2, 1, 1)
	config.Binary = released
	cluster := labtest.Start(t, config)
	first, last := cluster.Nodes[0], cluster.Nodes[2]
	r := reside(t, cluster)
	turnOn := func() error { return connect(t, first).TurnOnFormat(within(t, patience), wire.NewestFormat) }
	isHeldBy := func(reason string) {
		t.Helper()
		if err := turnOn(); client.Code(err) != "bad_request" || !strings.Contains(err.Error(), reason) {
			t.Fatalf("%s, and the command gave %v", reason, err)
		}
		awaitFormat(t, first, notYetOn(reason))
	}

	r.roll(cluster.Except(lab.Group{last}), later)
	isHeldBy(fmt.Sprint(last, " reads only up to format ", labtest.ReleasedFormat))
	r.roll(lab.Group{last}, later)
	r.stopNode(last)
	isHeldBy(fmt.Sprint(last, " is not answering"))
	if hasLaterEntries(t, last) {
		t.Error("the new format was written before it was on")
	}
	must(t, last.SaveDisk("before"))
	r.startNode(last, released) // A command that was refused leaves the way back open.
	r.roll(lab.Group{last}, later)
	awaitFormat(t, first, notYetOn())

	must(t, turnOn())
	for _, n := range cluster.Nodes {
		checkLaterStamp(t, n.Data)
	}
	r.progress()
	r.stopNode(last)
	if !hasLaterEntries(t, last) {
		t.Error("the new format is on, and is not written")
	}

	stopsAndSays := func(why string) {
		t.Helper()
		last.Binary = released
		must(t, last.Start())
		eventually(t, func() error { return complain(last.State() != lab.Crashed, "the older build still runs") })
		if said := last.LogTail(1); !strings.Contains(said, fmt.Sprint(why, wire.NewestFormat)) {
			t.Fatalf("the older build said %q", said)
		}
	}
	stopsAndSays("it has format ")
	r.startNode(last, later)
	for _, forget := range []func() error{func() error { return last.RestoreDisk("before") }, last.Wipe} {
		r.stopNode(last)
		must(t, forget())
		stopsAndSays("the cluster has turned on format ")
		r.startNode(last, later)
		checkLaterStamp(t, last.Data)
	}
	r.auditAll()
	checkNothingMisread(t, cluster)

	// A backup has the format too, and so does a cluster that starts again.
	backup := r.api.Want(http.StatusOK, r.api.Do(last, "", "GET /v1/admin/disk", ""))
	file := filepath.Join(t.TempDir(), "backup.tar.zst")
	must(t, os.WriteFile(file, []byte(backup.Body), 0o600))
	said, err := exec.Command(released, "disk", "restore", file, t.TempDir()).CombinedOutput()
	if err == nil || !strings.Contains(string(said), store.ErrOtherFormat.Error()) {
		t.Errorf("the older build was given a backup in the new format, and said %v: %s", err, said)
	}
	must(t, cluster.Nodes.Stop())
	must(t, first.Start())
	awaitFormat(t, first, node.FormatStatus{On: wire.NewestFormat, Newest: wire.NewestFormat})

	// One of its disks does not turn the format on in another cluster.
	config = sized(t, 1, 1, 1)
	config.Binary = released
	other := labtest.New(t, config, last.Name)
	must(t, other.Nodes.Start())
	labtest.WaitReady(t, other.Nodes)
	for _, n := range other.Nodes {
		must(t, n.Stop())
		n.Binary = later
		must(t, n.Start())
		labtest.WaitReady(t, lab.Group{n})
	}
	stray := other.Nodes[2]
	must(t, stray.Stop())
	stray.Data = last.Data
	must(t, stray.Start())
	eventually(t, func() error { return complain(stray.State() != lab.Crashed, "it runs on another cluster's disk") })
	awaitFormat(t, other.Nodes[0], notYetOn(fmt.Sprint(stray, " is not answering")))
}

func TestANewClusterIsReadyOnlyInTheNewestFormat(t *testing.T) {
	t.Parallel()
	for _, n := range start(t, 2, 1, 1).Nodes {
		checkLaterStamp(t, n.Data)
		if on := statusOf(t, n).Format.On; on != wire.NewestFormat {
			t.Errorf("%s is ready in format %d", n, on)
		}
	}
}

func TestAClusterThatIsFoundedWithAnOlderNodeKeepsItsFormat(t *testing.T) {
	t.Parallel()
	cluster := labtest.New(t, sized(t, 1, 1, 1))
	older := cluster.Nodes[2]
	older.Binary = labtest.Released(t)
	must(t, cluster.Nodes.Start())
	labtest.WaitReady(t, cluster.Nodes)
	work(t, cluster).audit(cluster.Nodes)
	awaitFormat(t, cluster.Nodes[0], notYetOn(fmt.Sprint(older, " reads only up to format ", labtest.ReleasedFormat)))
}

func notYetOn(heldBy ...string) node.FormatStatus {
	return node.FormatStatus{On: labtest.ReleasedFormat, Newest: wire.NewestFormat, HeldBy: heldBy}
}

func awaitFormat(t *testing.T, n *lab.Node, want node.FormatStatus) {
	t.Helper()
	eventually(t, func() error {
		got := statusOf(t, n).Format
		return complain(got.String() != want.String(), "%s says %q, not %q", n, got, want)
	})
}

func checkLaterStamp(t *testing.T, data string) {
	t.Helper()
	_, err := os.Stat(filepath.Join(data, "store", fmt.Sprint("format-", wire.NewestFormat)))
	must(t, err)
}

func hasLaterEntries(t *testing.T, n *lab.Node) bool {
	t.Helper()
	found, err := residue.Search(n.Data, labtest.ExtensionText, 1)
	must(t, err)
	return len(found) > 0
}

func checkNothingMisread(t *testing.T, cluster *lab.Cluster) {
	t.Helper()
	for _, n := range cluster.Nodes {
		must(t, labtest.CheckNothingMisread(n))
		if store.WasSetAside(n.Data) {
			t.Errorf("%s set its store aside", n)
		}
	}
}
