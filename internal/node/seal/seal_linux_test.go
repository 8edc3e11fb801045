package seal

import (
	"cmp"
	"errors"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/core/view"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/store"
	"quillmesh.dev/quillmesh/internal/wire"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// process is one run of a node, as far as its seal goes.
type process struct {
	*Seal
	disk    *store.Store
	verdict Verdict
	found   view.Seal
	keep    func(*view.Seal)
}

const shard = mesh.Shards - 1

var kept = view.Seal{Incarnation: 7, Installed: view.Ballot{Round: 3, Digest: 4}, Voted: mesh.Vector{1, 2, 3}, Serial: 9}

func newDir(t *testing.T) string {
	dir := filepath.Join(t.TempDir(), "data")
	t.Cleanup(func() { must(t, Remove(dir)) })
	return dir
}

func start(t *testing.T, dir string) process {
	t.Helper()
	p := startWaiting(t, dir)
	p.keep(&kept)
	return p
}

// startWaiting starts a process whose replicas install no view.
func startWaiting(t *testing.T, dir string) (p process) {
	t.Helper()
	var err error
	p.disk, err = store.Open(dir)
	must(t, err)
	p.Seal, err = Open(dir)
	must(t, err)
	run, commit := p.disk.Found()
	p.verdict = p.Judge(shard, run, commit)
	must(t, p.Follow(p.disk))
	p.found, p.keep = p.Shard(shard)
	time.Sleep(20 * time.Millisecond) // A file's times move in ticks of up to 10 ms.
	return p
}

func (p process) end(t *testing.T) {
	must(t, p.disk.Close())
	must(t, p.Close())
}

// doomed is a store whose process does not live to hear of its first commit.
type doomed struct {
	*store.Store
	commits bool
}

func (d doomed) BeginRun(run kv.Run, _ func(uint64)) (err error) {
	if d.commits {
		err = d.Store.BeginRun(run, nil)
	}
	return cmp.Or(err, os.ErrProcessDone)
}

func killAsItStarts(t *testing.T, dir string, commits bool) {
	disk, err := store.Open(dir)
	must(t, err)
	s, err := Open(dir)
	must(t, err)
	if err := s.Follow(doomed{disk, commits}); !errors.Is(err, os.ErrProcessDone) {
		t.Fatal(err)
	}
	process{Seal: s, disk: disk}.end(t)
}

func copyDir(t *testing.T, to, from string) {
	must(t, os.RemoveAll(to))
	must(t, os.CopyFS(to, os.DirFS(from)))
}

func TestOnlyAGenuineSealBesideItsOwnDiskIsFound(t *testing.T) {
	for name, c := range map[string]struct {
		happen func(t *testing.T, p process, dir string)
		want   Verdict
	}{
		"a restart":                          {func(t *testing.T, p process, _ string) { p.end(t) }, Current},
		"a kill before a run's first commit": {func(t *testing.T, p process, dir string) { p.end(t); killAsItStarts(t, dir, false) }, Current},
		"a kill just after that commit":      {func(t *testing.T, p process, dir string) { p.end(t); killAsItStarts(t, dir, true) }, Current},
		"a copy that lacks nothing": {func(t *testing.T, p process, dir string) {
			p.end(t)
			copyDir(t, dir+".copy", dir)
			copyDir(t, dir, dir+".copy")
		}, Current},
		"a copy that lacks one commit": {func(t *testing.T, p process, dir string) {
			copyDir(t, dir+".copy", dir)
			must(t, p.disk.Commit(nil))
			p.end(t)
			copyDir(t, dir, dir+".copy")
		}, Old},
		"a copy from before the last run": {func(t *testing.T, p process, dir string) {
			p.end(t)
			copyDir(t, dir+".copy", dir)
			start(t, dir).end(t)
			copyDir(t, dir, dir+".copy")
		}, Old},
		"a copy with commits that the last run never had": {func(t *testing.T, p process, dir string) {
			copyDir(t, dir+".synced", dir)
			synced := p.page.synced.Load()
			must(t, p.disk.Commit(nil))
			p.page.synced.Store(synced) // It is killed before it hears of that commit.
			p.end(t)
			copyDir(t, dir+".longer", dir)
			copyDir(t, dir, dir+".synced")
			start(t, dir).end(t)
			copyDir(t, dir, dir+".longer")
		}, Old},
		"a copy from before a run on an empty disk": {func(t *testing.T, p process, dir string) {
			p.end(t)
			must(t, os.Rename(dir, dir+".copy"))
			startWaiting(t, dir).end(t)
			copyDir(t, dir, dir+".copy")
		}, PutBack},
		"a copy from before work on another disk": {func(t *testing.T, p process, dir string) {
			p.end(t)
			must(t, os.Rename(dir, dir+".copy"))
			start(t, dir).end(t)
			copyDir(t, dir, dir+".copy")
		}, Old},
		"an old copy that is put back twice": {func(t *testing.T, p process, dir string) {
			copyDir(t, dir+".old", dir)
			must(t, p.disk.Commit(nil))
			p.end(t)
			copyDir(t, dir, dir+".old")
			startWaiting(t, dir).end(t)
			copyDir(t, dir, dir+".old")
		}, Old},
		"the last disk, after a run on an old copy": {func(t *testing.T, p process, dir string) {
			copyDir(t, dir+".old", dir)
			must(t, p.disk.Commit(nil))
			p.end(t)
			copyDir(t, dir+".last", dir)
			copyDir(t, dir, dir+".old")
			startWaiting(t, dir).end(t)
			copyDir(t, dir, dir+".last")
		}, PutBack},
		"a copy has run in another directory": {func(t *testing.T, p process, dir string) {
			p.end(t)
			other := newDir(t)
			copyDir(t, other, dir)
			start(t, other).end(t)
		}, Unknown},
		"an empty disk": {func(t *testing.T, p process, dir string) { p.end(t); must(t, os.RemoveAll(dir)) }, Unknown},
		"another program has written": {func(t *testing.T, p process, dir string) {
			p.end(t)
			disk, err := store.Open(dir)
			must(t, err)
			must(t, disk.Commit(nil))
			must(t, disk.Close())
		}, Unknown},
		"the seal is copied back with the disk": {func(t *testing.T, p process, dir string) {
			content, err := os.ReadFile(p.path)
			must(t, err)
			copyDir(t, dir+".copy", dir)
			must(t, p.disk.Commit(nil))
			p.end(t)
			copyDir(t, dir, dir+".copy")
			must(t, os.WriteFile(p.path, content, 0o600))
		}, Unknown},
		"a reboot":               {func(t *testing.T, p process, dir string) { p.end(t); must(t, Remove(dir)) }, Unknown},
		"it outlasts a reboot":   {func(t *testing.T, p process, _ string) { p.page.Origin.BootID[0]++; p.end(t) }, Unknown},
		"the clock has been set": {func(t *testing.T, p process, _ string) { p.page.Origin.BootedAt -= 2e9; p.end(t) }, Unknown},
		"another version":        {func(t *testing.T, p process, _ string) { p.page.Version++; p.end(t) }, Unknown},
	} {
		t.Run(name, func(t *testing.T) {
			dir := newDir(t)
			c.happen(t, start(t, dir), dir)
			p := start(t, dir)
			if p.verdict != c.want || (p.found == kept) != (c.want == Current) {
				t.Errorf("the verdict is %d, with %+v; want %d", p.verdict, p.found, c.want)
			}
			p.end(t)
			p = start(t, dir)
			defer p.end(t)
			if p.verdict != Current || p.found != kept {
				t.Errorf("at the restart after that, the verdict is %d, with %+v", p.verdict, p.found)
			}
		})
	}
}

func TestASealServesOneProcessAndOneReplica(t *testing.T) {
	dir := newDir(t)
	p := start(t, dir)
	if _, err := Open(dir); err == nil {
		t.Error("a second process has the seal")
	}
	if found, _ := p.Shard(shard); found != (view.Seal{}) {
		t.Errorf("the shard's second replica finds %+v", found)
	}
	p.keep(nil)
	p.end(t)
	p = start(t, dir)
	defer p.end(t)
	if p.found != (view.Seal{}) {
		t.Errorf("a broken seal gives %+v", p.found)
	}
}

func TestASealThatOthersCouldWriteIsRefused(t *testing.T) {
	dir := newDir(t)
	start(t, dir).end(t)
	must(t, os.Chmod(pathOf(dir), 0o666))
	if _, err := Open(dir); err == nil {
		t.Error("it was opened")
	}
}

func TestAStartRemovesTheSealsOfDirectoriesThatAreGone(t *testing.T) {
	gone, beingReplaced := newDir(t), newDir(t)
	start(t, gone).end(t)
	start(t, beingReplaced).end(t)
	must(t, os.RemoveAll(filepath.Dir(gone)))
	must(t, os.RemoveAll(beingReplaced))
	start(t, newDir(t)).end(t)
	if _, err := os.Stat(pathOf(gone)); err == nil {
		t.Error("the seal is still there")
	}
	if _, err := os.Stat(pathOf(beingReplaced)); err != nil {
		t.Error(err)
	}
}

func TestSealsDoNotPileUpWhereDataDirectoriesComeAndGo(t *testing.T) {
	var paths []string
	for range orphansKept + 3 {
		s, err := Open(newDir(t)) // It stays open, so that no other test's node removes it.
		must(t, err)
		defer s.Close()
		paths = append(paths, s.path)
		s.page.Version--
		s.page.Origin.Changed = int64(len(paths))
	}
	if got := leftOver(paths, 0); !slices.Equal(got, paths[:3]) {
		t.Errorf("a start would remove %q; want the oldest three, %q", got, paths[:3])
	}
}

func TestTheLargestSealFitsItsPlace(t *testing.T) {
	const most = math.MaxUint64
	ballot, vector := view.Ballot{Round: most, Digest: most}, mesh.Vector{most, most, most}
	var w wire.Writer
	(&view.Seal{Installed: ballot, Voted: vector, Committed: vector, CommittedIn: ballot, Serial: most, Decided: most}).Write(&w)
	if len(w) > view.SealBytes {
		t.Errorf("it takes %d bytes", len(w))
	}
}

func BenchmarkKeep(b *testing.B) {
	s := new(slot)
	b.ReportAllocs()
	for b.Loop() {
		s.keep(&kept)
	}
}

func TestADiskThatIsPutBackIsOldOnlyInTheShardsThatWorkedOnAnother(t *testing.T) {
	dir := newDir(t)
	start(t, dir).end(t)
	must(t, os.Rename(dir, dir+".last"))
	p := start(t, dir)
	defer p.end(t)
	last, err := store.Open(dir + ".last")
	must(t, err)
	defer last.Close()
	if run, commit := last.Found(); p.Judge(shard, run, commit) != Old || p.Judge(0, run, commit) != PutBack {
		t.Error("the shards are not judged apart")
	}
}
