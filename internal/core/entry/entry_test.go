package entry

import (
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/core/precedence"
)

func TestARedactedEditKeepsItsStamps(t *testing.T) {
	for _, stamps := range []precedence.Stamps{{}, {0, 7, 1 << 40}} {
		e := &Entry{Kind: Edit, Doc: "contract", Stamps: stamps}
		e.Edit.ID = "a:1"
		e.Redact()
		if read, err := Decode(0, e.Encode()); err != nil || read.Stamps != stamps || !read.Redacted {
			t.Errorf("with %v, it is read as %+v, %v", stamps, read, err)
		}
	}
}

func TestANoOpStillPaysItsDebt(t *testing.T) {
	const limit = 1e9
	account, inputs := pool.NewAccount(0, 0, limit), pool.Inputs{Wall: time.Unix(1e9, 0), Today: 5, Board: pool.NewBoard(0, limit)}
	var e Entry
	for _, kind := range []pool.RequestKind{pool.Owe, pool.ReportUsage, pool.Settle} {
		e.Op, _ = account.Admit(inputs, pool.Request{Kind: kind, Hold: "call", Tokens: 10, TTL: time.Minute})
		account.Apply(0, e.Op)
	}
	if op := e.NoOp().Op; !op.PaysDebt() {
		t.Errorf("the no-op has %+v", op)
	}
}
