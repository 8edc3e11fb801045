package node_test

import (
	"cmp"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/node/store"
)

// laterField is field 1000 of a protobuf message, as Go source.
const laterField = `[]byte("\xc2\x3e\x05later")`

// laterChanges turn this build into a later one, which makes every kind of change that docs/operations.md#upgrade allows.
// Each replaces the one occurrence of a text in a file.
var laterChanges = []struct{ file, from, to string }{
	{"cmd/quillmesh/version.go", "return info.Main.Version", `return "later " + info.Main.Version`},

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
	{"internal/core/replica/replicate.go", "data := encodeMessage(u)", "data := encodeMessage(u)\n r.send(to, []byte{200, 1, 2})"},
	{"internal/node/links.go", "links.Send(c.ID, topic, message)", `links.Send(c.ID, topic, message)
		links.Send(c.ID, 200, message)
		links.Send(c.ID, 200<<8, message)
		links.Send(c.ID, topicPolicy, ` + laterField + `)
		links.Send(c.ID, topicCall, []byte("\xc8a new kind of message"))`},
	{"internal/node/route.go", "sent := time.Now()", `_, refusal := n.calls.Call(ctx, c.ID, func(w *wire.Writer) { w.Byte(200) })
		if refusal == nil {
			panic("a call that nobody knows was answered")
		}
		sent := time.Now()`},

	// A new row on the disk.
	{"internal/core/replica/persist.go", "var batch kv.Batch", "var batch kv.Batch\n batch.Set(append(Prefix(r.config.Shard), '~'), " + laterField + ")"},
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
	f := work(t, cluster)

	restart := func(n *lab.Node, binary string) {
		t.Helper()
		n.Binary = binary
		must(t, n.Start())
		labtest.WaitReady(t, lab.Group{n})
		settle(t, cluster.Site(n.Site)...)
		f.progress()
		nodes := statusOf(t, n).Nodes
		build := nodes[slices.IndexFunc(nodes, func(s node.NodeStatus) bool { return s.Node == n.Name })].Build
		if strings.HasPrefix(build, "later") != (binary == later) {
			t.Fatalf("%s runs the build %q", n, build)
		}
	}
	roll := func(nodes lab.Group, binary string) {
		t.Helper()
		for _, n := range nodes {
			must(t, n.Stop())
			f.progress()
			restart(n, binary)
		}
	}

	roll(cluster.Nodes, later)
	// The downgrade begins with a lost disk, so this build is refilled by the later one.
	last := cluster.Nodes[len(cluster.Nodes)-1]
	must(t, last.Wipe())
	restart(last, this)
	roll(cluster.Except(lab.Group{last}), this)
	f.audit(cluster.Nodes)

	// A node that took something new for damage would have been refilled, and so have passed the audit.
	for _, n := range cluster.Nodes {
		log, err := os.ReadFile(n.Log)
		must(t, err)
		for line := range strings.Lines(string(log)) {
			misread := func(sign string) bool { return strings.Contains(line, sign) }
			if slices.ContainsFunc([]string{"damaged", "malformed", "peer protocol"}, misread) {
				t.Fatalf("%s says: %s", n, line)
			}
		}
		if store.WasSetAside(n.Data) {
			t.Errorf("%s set its store aside", n)
		}
	}
}
