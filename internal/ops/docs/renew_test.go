package docs

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/ops/heavy"
)

func TestOnlyATextThatAgedOnItsWayIsRenewed(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		staleness, took time.Duration
		want            bool
	}{
		{1700 * ms, 1500 * ms, true},
		{900 * ms, 500 * ms, true},
		{700 * ms, 500 * ms, false},
		{990 * ms, 2 * ms, false},    // Its replica is slow, and would say the same again.
		{9000 * ms, 500 * ms, false}, // Its replica is cut off.
	} {
		if agedOnTheWay(c.staleness, c.took) != c.want {
			t.Errorf("%+v", c)
		}
	}
}

func TestRenewedTextIsNeverWorseThanTheOld(t *testing.T) {
	tail := strings.Repeat("x", heavy.SmallText)
	old := Text{Text: "Zoë 😀 sells" + tail, Length: 11 + heavy.SmallText, Version: "old", AsOf: origin}
	later := Text{Version: "new", AsOf: origin.Add(time.Second)}
	for name, c := range map[string]struct {
		changes changes
		err     error
		want    string
	}{
		"patched":      {changes{[]Patch{{At: 2, Delete: 1, Insert: "e"}, {At: 4, Delete: 2}, {At: old.Length, Insert: "é"}}, later}, nil, "new: Zoe sells" + tail + "é"},
		"no answer":    {changes{}, node.ErrNotHosted, "old: " + old.Text},
		"more stale":   {changes{nil, Text{Version: "new"}}, nil, "old: " + old.Text},
		"past the end": {changes{[]Patch{{At: old.Length, Delete: 1}}, later}, nil, "old: " + old.Text},
		"out of order": {changes{[]Patch{{At: 5}, {At: 4}}, later}, nil, "old: " + old.Text},
	} {
		got := renewed(old, Read{Doc: "d"}, nil, func(q changesAfter) (changes, error) {
			if q != (changesAfter{"d", "old"}) {
				t.Errorf("%s: asked for %+v", name, q)
			}
			return c.changes, c.err
		})
		if got.Version+": "+got.Text != c.want {
			t.Errorf("%s: %s: %.20s", name, got.Version, got.Text)
		}
	}
}

func TestRangeIsReadAgainAndNeverGoesBackwards(t *testing.T) {
	read := Read{Doc: "d", Range: &Range{1, 2}, Fresh: true}
	got := renewed(Text{Version: "old", Length: 2 * heavy.SmallText, AsOf: origin}, read, func(q Read) (Text, error) {
		if q != (Read{Doc: "d", Range: read.Range, After: "old"}) {
			t.Errorf("asked for %+v", q)
		}
		return Text{Version: "new", AsOf: origin.Add(time.Second)}, nil
	}, nil)
	if got.Version != "new" {
		t.Errorf("got %+v", got)
	}
}

func TestATextIsCutAtCodePoints(t *testing.T) {
	random, alphabet := rand.New(rand.NewPCG(1, 2)), []rune("a§€😀")
	for length := range 80 {
		runes := make([]rune, length)
		for i := range runes {
			runes[i] = alphabet[random.IntN(1+length%len(alphabet))]
		}
		for points := range length + 10 {
			before, after, ok := cutAt(string(runes), points)
			if at := min(points, length); before != string(runes[:at]) || after != string(runes[at:]) || ok != (points <= length) {
				t.Fatalf("%q was cut after %d into %q and %q, %v", string(runes), points, before, after, ok)
			}
		}
	}
}
