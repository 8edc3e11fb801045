package shardlog

import (
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/mesh"
)

var first, second = Ballot{Round: 1}, Ballot{Round: 2}

var bothOthers = mesh.SiteSetOf(1, 2)

// newLogs returns the logs of site 0, in the first view.
func newLogs(mayJoin func(mesh.Site, []byte) bool) *Logs[string] {
	l := New(0, func(data []byte) int { return len(data) }, func(site mesh.Site, data []byte) (string, bool) {
		return string(data), mayJoin == nil || mayJoin(site, data)
	}, func(string) mesh.Vector { return mesh.Vector{} })
	l.Enter(View{Ballot: first, Members: mesh.Everyone}, 0)
	return l
}

// run makes an entry of each letter.
func run(site mesh.Site, after uint64, letters string) Run {
	r := Run{Site: site, After: after}
	for _, letter := range letters {
		r.Entries = append(r.Entries, []byte{byte(letter)})
	}
	return r
}

func add(l *Logs[string], site mesh.Site, letters string) {
	for _, data := range run(site, 0, letters).Entries {
		l.Append(site, Slot[string]{data, string(data)})
	}
}

func drain(l *Logs[string]) {
	for site, slot := range l.Drain() {
		l.Append(site, slot)
	}
}

func letters(l *Logs[string], site mesh.Site) string {
	var all strings.Builder
	for _, slot := range l.Beyond(site, l.Trimmed()[site]) {
		all.Write(slot.Data)
	}
	return all.String()
}

func sync(l *Logs[string], n uint64) Record {
	rec := l.Write(n)
	l.Back()
	l.WriteBacking(n)
	l.Synced(n)
	return rec
}

func expect[T comparable](t *testing.T, what string, got, want T) {
	t.Helper()
	if got != want {
		t.Errorf("%s: got %v, want %v", what, got, want)
	}
}

func TestAnEntryIsCommittedByTwoVotesInOneView(t *testing.T) {
	l := newLogs(nil)
	add(l, 0, "ab")
	l.Write(1)
	l.Vote(mesh.Everyone)
	expect(t, "the vote before the sync", l.Voted(), mesh.Vector{})

	l.Synced(1)
	l.Vote(mesh.Everyone)
	l.Count(1, Report{View: second, Installed: true, Voted: mesh.Vector{2}})
	l.Count(2, Report{View: first, Voted: mesh.Vector{2}})
	l.Commit(true, bothOthers)
	expect(t, "with a vote from another view, and one from a site that has not installed", l.Committed(), mesh.Vector{})
	expect(t, "open", l.Open(), false)

	l.Count(2, Report{View: first, Installed: true, Voted: mesh.Vector{1}})
	l.Commit(false, 0)
	expect(t, "before this site's install is durable", l.Committed(), mesh.Vector{})
	l.Commit(true, bothOthers)
	expect(t, "before the disk backs the count", l.Committed(), mesh.Vector{})
	sync(l, 2)
	l.Commit(true, bothOthers)
	expect(t, "with two votes", l.Committed(), mesh.Vector{1})
	expect(t, "open", l.Open(), true)
}

func TestOnlyAnEntrysOwnSiteCountsItsOwnVoteInAViewOfThree(t *testing.T) {
	l := newLogs(nil)
	add(l, 0, "a")
	add(l, 1, "xyz")
	sync(l, 1)
	l.Vote(mesh.Everyone)
	l.Count(1, Report{View: first, Installed: true, Voted: mesh.Vector{1, 3}})
	l.Commit(true, mesh.SiteSetOf(2))
	expect(t, "with two votes, of which this site may count neither pair", l.Committed(), mesh.Vector{})
	expect(t, "voted for by two", l.VotedByTwo(), mesh.Vector{1, 3})

	l.Count(2, Report{View: first, Installed: true, Voted: mesh.Vector{0, 1}})
	l.Commit(true, bothOthers)
	sync(l, 2)
	l.Commit(true, bothOthers)
	expect(t, "with a witness, and the third site's vote", l.Committed(), mesh.Vector{1, 1})
	l.Count(1, Report{View: first, Committed: mesh.Vector{0, 2}})
	l.Commit(true, bothOthers)
	expect(t, "on its own site's word", l.Committed(), mesh.Vector{1, 2})
}

func TestNothingIsCommittedBeyondTheLogs(t *testing.T) {
	l := newLogs(nil)
	l.Count(1, Report{View: first, Committed: mesh.Vector{0, 3}})
	add(l, 1, "a")
	l.Commit(false, 0)
	expect(t, "committed", l.Committed(), mesh.Vector{0, 1})
}

func TestAVoteFromTheViewBeforeStillCountsWithThisSitesVoteThere(t *testing.T) {
	for _, witnesses := range []mesh.SiteSet{bothOthers, mesh.SiteSetOf(2), 0} {
		l := newLogs(nil)
		add(l, 0, "a")
		sync(l, 1)
		l.Vote(mesh.Everyone)
		add(l, 0, "b")
		l.Enter(View{Ballot: second, Base: first}, witnesses)
		l.Count(1, Report{View: first, Installed: true, Voted: mesh.Vector{2}})
		l.Commit(false, 0)
		expect(t, "before the new view is on disk", l.Committed(), mesh.Vector{})
		l.Commit(true, bothOthers)
		expect(t, "the first entry alone is committed", l.Committed() == mesh.Vector{1}, witnesses.Has(1))
	}
}

func TestALateVoteFollowsOnlyTheThirdSitesVote(t *testing.T) {
	l := newLogs(nil)
	add(l, 1, "abc")
	sync(l, 1)
	l.Count(1, Report{View: first, Installed: true, Voted: mesh.Vector{0, 3}})
	l.Count(2, Report{View: first, Installed: true, Voted: mesh.Vector{0, 2}})
	l.VoteLate(mesh.SiteSetOf(1))
	expect(t, "following the log's own site", l.Voted(), mesh.Vector{})
	l.VoteLate(mesh.SiteSetOf(2))
	expect(t, "following the third", l.Voted(), mesh.Vector{0, 2})
}

func TestAVoteWaitsForItsBackingWhichOutlivesTheProcess(t *testing.T) {
	l := newLogs(nil)
	add(l, 1, "ab")
	l.Write(1)
	l.Synced(1)
	l.Count(2, Report{View: first, Installed: true, Voted: mesh.Vector{0, 1}})
	l.VoteLate(bothOthers)
	row := l.WriteBacking(2)
	l.Vote(mesh.Everyone)
	expect(t, "before the sync", l.Voted(), mesh.Vector{})
	l.Synced(2)
	l.Vote(mesh.Everyone)
	expect(t, "after it", l.Voted(), mesh.Vector{0, 1})

	for view, want := range map[Ballot]mesh.Vector{first: {0, 1}, second: {}} {
		restarted := newLogs(nil)
		restarted.Enter(View{Ballot: view, Members: mesh.Everyone}, 0)
		expect(t, "reading it", restarted.RestoreBacking(row), nil)
		expect(t, "after a restart", restarted.Backed(), want)
	}
}

func TestACountNeedsNoBackingIfTheVoterHasCommittedTheEntry(t *testing.T) {
	l := newLogs(nil)
	add(l, 0, "a")
	sync(l, 1)
	l.Vote(mesh.Everyone)
	l.Count(1, Report{View: first, Installed: true, Voted: mesh.Vector{1}, Committed: mesh.Vector{1}})
	l.Commit(true, bothOthers)
	expect(t, "committed", l.Committed(), mesh.Vector{1})
	expect(t, "a write is due", l.BackingIsDue(), false)
}

func TestARunHasAFewEntriesHoweverLargeTheyAre(t *testing.T) {
	l := newLogs(nil)
	add(l, 1, "abcdefghij")
	expect(t, "with room for one", len(l.Run(1, 0, 10, 1).Entries), minRun)
	expect(t, "with room for eight", len(l.Run(1, 0, 10, 8).Entries), 8)
}

func TestTheInboxOrdersEntriesAndKeepsThoseOfALaterView(t *testing.T) {
	l := newLogs(nil)
	l.Receive(first, run(1, 2, "cd"))
	l.Receive(second, run(1, 4, "E"))
	drain(l)
	expect(t, "behind a gap", letters(l, 1), "")
	l.Receive(first, run(1, 0, "abc"))
	drain(l)
	expect(t, "with the gap filled", letters(l, 1), "abcd")
	l.Enter(View{Ballot: second, Base: first}, 0)
	drain(l)
	expect(t, "in the later view", letters(l, 1), "abcdE")
}

func TestTheInboxKeepsForEachViewJustWhatItCarriesOn(t *testing.T) {
	third, fourth := Ballot{Round: 3}, Ballot{Round: 4}
	for name, k := range map[string]struct {
		base  Ballot
		start uint64
		noOps []Dot
		want  string
	}{
		"all":          {second, 9, nil, "abcd"},
		"a cut log":    {second, 3, nil, "abc"},
		"a no-op":      {second, 4, []Dot{{2, 1}, {1, 3}}, "ab"},
		"another base": {first, 4, nil, ""},
	} {
		l, none := newLogs(nil), mesh.Vector{}
		l.NoteDescent(View{Ballot: second, Base: first, Start: mesh.Vector{1: 2}}, nil)
		l.Receive(second, run(1, 0, "ab"))
		expect(t, name+", received before the definition", l.Received(third, none), none)
		expect(t, name+", expected before it", l.Expected(third, none), mesh.Vector{1: 2})
		l.NoteDescent(View{Ballot: third, Base: k.base, Start: mesh.Vector{1: k.start}}, k.noOps)
		l.Receive(second, run(1, 2, "cd")) // It was on its way.
		l.NoteDescent(View{Ballot: fourth, Base: third, Start: mesh.Vector{1: 9}}, nil)
		drain(l)
		expect(t, name+", expected", l.Expected(fourth, none), mesh.Vector{1: uint64(len(k.want))})
		l.Enter(View{Ballot: fourth, Base: third}, 0)
		drain(l)
		expect(t, name, letters(l, 1), k.want)
	}
}

func TestAnEntryWaitsInTheInboxUntilItMayJoin(t *testing.T) {
	waiting := "b"
	l := newLogs(func(_ mesh.Site, data []byte) bool { return string(data) != waiting })
	l.Receive(first, run(1, 0, "abc"))
	l.Receive(first, run(2, 0, "x"))
	expect(t, "received", l.Received(first, l.Held()), mesh.Vector{0, 3, 1})
	expect(t, "joinable", l.Joinable(first, l.Held()), mesh.Vector{0, 1, 1})
	drain(l)
	expect(t, "held", l.Held(), mesh.Vector{0, 1, 1})
	waiting = ""
	drain(l)
	expect(t, "afterwards", letters(l, 1), "abc")
}

func TestASyncDoesNotCountForEntriesThatWereCutMeanwhile(t *testing.T) {
	l := newLogs(nil)
	add(l, 1, "abc")
	l.Write(1)
	l.Cut(mesh.Vector{0, 1})
	add(l, 1, "XY")
	l.Synced(1)
	expect(t, "durable", l.Durable(), mesh.Vector{0, 1})
}

func TestRecordsReplayToTheSameLogs(t *testing.T) {
	l := newLogs(nil)
	add(l, 1, "abcd")
	records := []Record{sync(l, 1)}
	l.Learn(mesh.Vector{0, 1})
	l.Cut(mesh.Vector{0, 3})
	l.Replace(Dot{1, 2}, Slot[string]{Data: []byte("-")})
	add(l, 1, "X")
	records = append(records, sync(l, 2))

	replay := NewReplay(mesh.Vector{}, mesh.Vector{})
	for i, rec := range records {
		decoded, err := DecodeRecord(rec.Encode())
		expect(t, "decoding", err, nil)
		expect(t, "replaying", replay.Add(uint64(i+1), decoded), nil)
	}
	restarted := newLogs(nil)
	expect(t, "restoring", restarted.Restore(replay, func(_ Dot, data []byte) (string, error) { return string(data), nil }), nil)
	expect(t, "the log", letters(restarted, 1), "a-cX")
	expect(t, "committed", restarted.Committed(), mesh.Vector{0, 1})
	expect(t, "durable", restarted.Durable(), mesh.Vector{0, 4})

	if NewReplay(mesh.Vector{}, mesh.Vector{}).Add(2, records[1]) == nil {
		t.Error("a missing record goes unnoticed")
	}
	if _, found := restarted.DropRecords(mesh.Vector{0, 3}); found {
		t.Error("a record is dropped that a replay still needs")
	}
	through, _ := restarted.DropRecords(mesh.Vector{0, 4})
	expect(t, "the last record dropped", through, 2)
}

func TestBreakingAnInvariantPanics(t *testing.T) {
	for name, breach := range map[string]func(*Logs[string]){
		"cutting a committed entry":     func(l *Logs[string]) { l.Cut(mesh.Vector{}) },
		"replacing a committed entry":   func(l *Logs[string]) { l.Replace(Dot{0, 1}, Slot[string]{}) },
		"applying an uncommitted entry": func(l *Logs[string]) { l.Take(0, 2) },
		"trimming an unwritten entry":   func(l *Logs[string]) { l.Trim(0, 1) },
	} {
		t.Run(name, func(t *testing.T) {
			l := newLogs(nil)
			add(l, 0, "ab")
			l.Learn(mesh.Vector{1})
			defer func() { expect(t, "it panics", recover() != nil, true) }()
			breach(l)
		})
	}
}
