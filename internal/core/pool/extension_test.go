package pool

import (
	"bytes"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/wire"
)

// laterField is field 1000 of a protobuf message, which no build knows.
const laterField = "\xc2\x3e\x05later"

func TestEveryKindOfOpNamesItsFormat(t *testing.T) {
	for kind := range opKinds {
		if format := (&Op{kind: kind}).Format(); format > wire.NewestFormat {
			t.Errorf("kind %d could never be logged: list it in opFeatures", kind)
		}
	}
	if format := (&Op{kind: opKinds}).Format(); format <= wire.NewestFormat {
		t.Errorf("the next kind would have format %d without being listed", format)
	}
}

func TestHoldsAndDebtsKeepFieldsThatThisBuildDoesNotKnow(t *testing.T) {
	const limit = 1e9
	account, inputs := NewAccount(0, 0, limit), Inputs{Wall: time.Unix(1e9, 0), Today: 5, Board: NewBoard(0, limit)}
	apply := func(kind RequestKind, id string, extension wire.Extension) Op {
		op, _ := account.Admit(inputs, Request{Kind: kind, Hold: id, Tokens: 10, TTL: time.Minute})
		op.Extension += extension
		account.Apply(0, recode(t, op, DecodeOp))
		return op
	}
	apply(Reserve, "plain", "")
	apply(Reserve, "one ID", laterField+"hold")
	apply(Owe, "one ID", laterField+"debt")

	saved := bytesOf(account)
	account = NewAccount(0, 0, limit)
	if err := account.Decode(wire.NewReader(saved)); err != nil || !bytes.Equal(bytesOf(account), saved) {
		t.Fatalf("the checkpoint is read with %v, or saved again as another", err)
	}
	for id, want := range map[string]wire.Extension{"plain": "", "one ID": laterField + "hold"} {
		if c, _ := account.applied.holds.open.Get(&holdCopy{holdKey: holdKey{id, 0}}); c.extension != want {
			t.Errorf("the hold %q has %q", id, c.extension)
		}
	}
	apply(ReportUsage, "one ID", "")
	if paid := account.applied.debts.find("one ID").about(opPay); paid.Extension != laterField+"debt" {
		t.Errorf("the debt's row of the ledger has %q", paid.Extension)
	}
}
