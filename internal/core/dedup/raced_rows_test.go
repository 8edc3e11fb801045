package dedup

import (
	"testing"

	"quillmesh.dev/quillmesh/internal/check/known"
)

func TestUnfixableADearerCopyTakesTheIDFromARowThatWasShown(t *testing.T) {
	known.Limit(t, "ledger-2", "the row has become")
	var recent Recent
	retry, first := &Record{Key: Key{"lease", "bot:1"}, Site: 1, Op: chargeOf(40)}, &Record{Key: Key{"lease", "bot:1"}, Op: chargeOf(150)}
	recent.Add(retry)
	recent.Apply(retry)
	shown := retry.row()
	recent.Add(first)
	if recent.Apply(first); retry.row() != shown {
		t.Errorf("the row has become %+v, and was %+v", retry.row(), shown)
	}
}
