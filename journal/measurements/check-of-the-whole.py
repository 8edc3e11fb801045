"""Builds a quillmesh that counts its uses of the quick paths, and can be made to take them under a small load.

    witness.py REPOSITORY OUTPUT [-race]

The repository is not changed. Each process writes its counts to a file in $W_DIR. With no other variable it behaves as released.
W_EAGER lists the paths to force: workers, loans, parallel, lanes, shelves, tight (3 MB for texts), moves, checkpoints. W_PLANT names a bug to plant.
"""
import json, os, subprocess, sys, tempfile

repository, output, *flags = sys.argv[1:]
repository = os.path.abspath(repository)
WITNESS = '''package witness

import ("fmt"; "os"; "strings"; "time")

var Names = [...]string{%s}
var counts [len(Names)]int
var plant = os.Getenv("W_PLANT")

func Eager(path string) bool { return strings.Contains(os.Getenv("W_EAGER"), path) }
func If[T any](path string, eager, usual T) T { if Eager(path) { return eager }; return usual }

// The counts are not synchronized, so that they hide no race from the detector.
//
//go:norace
func Add(i, n int) { counts[i] += n }

//go:norace
func get(i int) int { return counts[i] }

var calls int

//go:norace
func Planted(name string, every int) bool { if plant != name { return false }; calls++; return calls%%every == 0 }

func init() {
	if dir := os.Getenv("W_DIR"); dir != "" && len(os.Args) > 1 && os.Args[1] == "serve" {
		go func() {
			for range time.Tick(time.Second) {
				s := ""
				for i, name := range Names { s += fmt.Sprintln(name, get(i)) }
				os.WriteFile(fmt.Sprint(dir, "/", os.Getpid()), []byte(s), 0o644)
			}
		}()
	}
}
'''
names, files = [], {}


def count(name, n="1"):
    names.append(name)
    return f"witness.Add({len(names) - 1}, {n});"


def change(path, old, new):
    path = f"{repository}/internal/{path}"
    if path not in files:
        first, rest = open(path).read().split("\nimport ", 1)
        files[path] = first + '\nimport "quillmesh.dev/quillmesh/internal/witness"; import ' + rest
    assert old in files[path], (path, old)
    files[path] = files[path].replace(old, new, 1)


def entering(path, function, code):
    source = open(f"{repository}/internal/{path}").read()
    start = source.index(function)
    head = source[start:source.index(" {", start) + 2]
    change(path, head, head + code)


change("node/loop/crew.go", "cycle.Length = sharedLength", "cycle.Length = sharedLength;" + count("overlapping-cycles"))
change("node/loop/crew.go", "c.cycles.RUnlock()\n\t\tc.cycles.Lock()", count("pauses-of-others") + "c.cycles.RUnlock()\n\t\tc.cycles.Lock()")
change("node/loop/crew.go", "c.allowed = workers", 'c.allowed = witness.If("workers", 4, workers)')
entering("core/document/loan.go", "func (s *Set) lendBatch(", "if d.loan.jobs > 0 {" + count("batches-that-follow") + "};" + count("lent-edits", "n"))
change("core/document/inquiry.go", "t.AnswerAll(asked)", "t.AnswerAll(asked);" + count("inquiries", "len(asked)") + count("inquiries-declined", "len(inquiries)-len(asked)")
       + 'for _, q := range asked { if q.Deleted != "" && witness.Planted("quote", 20) { q.Deleted = "?" + q.Deleted[1:] } }')
entering("core/text/partition.go", "func (b *batch) mergeInParallel(", count("merged-in-parallel", "len(lookups)"))
entering("core/history/lanes.go", "func (x *indexer) addTogether(", count("indexed-in-lanes", "len(edits)"))
change("core/document/recency.go", "t.KeepInMemoryFrom(due)", "t.KeepInMemoryFrom(due);" + count("shelvings"))
entering("core/document/shelf.go", "func (s shelf) Put(", count("chunks-shelved"))
entering("core/document/shelf.go", "func (p imageChunk) Read(", count("chunks-read-back"))
change("core/document/old_bases.go", "d.text, d.inJob, d.oldBase = nil, true, nil", "d.text, d.inJob, d.oldBase = nil, true, nil;" + count("old-bases-decoded"))
change("core/checkpoint/checkpoint.go", "return w.state.FreezeApart(", count("checkpoints-with-days-apart") + "return w.state.FreezeApart(")
entering("node/store/scrub.go", "func addScrub(", count("scrubbed-ranges"))
entering("node/feed/direct.go", "func (w *Watcher) writeDirectly(", count("direct-writes"))
change("node/slow_disk.go", "bypassedFor[shard]++", "bypassedFor[shard]++; if bypassedFor[shard] == 1 {" + count("shards-stood-aside") + "}")
entering("node/yield.go", "func (n *Node) yield(", count("yields"))
change("node/reconciler/planner.go", "p.plannedAt[shard] = now", "p.plannedAt[shard] = now; if byLoad && slices.Contains(p.willing, before[shard]) && before[shard] == t.Host(p.site, shard) {" + count("moves-planned-by-load") + "}")
change("node/placement/strain.go", "min(s.Handicap+1, handicapSteps), 0, now", "min(s.Handicap+1, handicapSteps), 0, now;" + count("handicaps"))
change("node/placement/load.go", "now.Sub(m.at).Seconds() / loadUnit", 'now.Sub(m.at).Seconds() / witness.If("moves", 3.0, loadUnit)')
change("core/replica/tuning.go", "InlineTime: 500 * time.Microsecond", 'InlineTime: witness.If("loans", 1, 500 * time.Microsecond)')
change("core/replica/tuning.go", "RecentTime: 2 * time.Minute, ShelveEdits: 128", 'RecentTime: witness.If("shelves", 100*time.Millisecond, 2*time.Minute), ShelveEdits: witness.If[uint64]("shelves", 4, 128)')
change("core/replica/tuning.go", "CheckpointBytes: 4 << 20", 'CheckpointBytes: witness.If("checkpoints", 16<<10, 4<<20)')
change("core/history/keeper.go", "k.config.Node.Spare.IsAmple && d.lacking() >= 2*uint64(x.tuning.JobEdits)", '(witness.Eager("lanes") || k.config.Node.Spare.IsAmple && d.lacking() >= 2*uint64(x.tuning.JobEdits))')
change("core/text/tree.go", "shortBlocks: 8, parallelEdits: 32", 'shortBlocks: witness.If("parallel", 0, 8), parallelEdits: witness.If("parallel", 4, 32)')
change("node/memory/memory.go", "Documents: heap * 3 / 10", 'Documents: witness.If("tight", 3<<20, heap * 3 / 10)')
files[f"{repository}/internal/witness/witness.go"] = WITNESS % ", ".join(map(json.dumps, names))

with tempfile.TemporaryDirectory() as folder:
    replace = {path: f"{folder}/{i}.go" for i, path in enumerate(files)}
    for path, source in files.items():
        open(replace[path], "w").write(source)
    json.dump({"Replace": replace}, open(f"{folder}/overlay.json", "w"))
    sys.exit(subprocess.call(["go", "build", "-tags", "faults", "-overlay", f"{folder}/overlay.json", *flags, "-o", os.path.abspath(output), "./cmd/quillmesh"], cwd=repository))
