package replica

import (
	"cmp"

	"quillmesh.dev/quillmesh/internal/core/shardlog"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/pool"
	"quillmesh.dev/quillmesh/internal/wire"
)

// claim is an edit ID within its document.
type claim struct{ doc, id string }

// receipt is what is remembered of one logged copy of an edit: the ledger's row, and the ID's content.
type receipt struct {
	claim
	dot     shardlog.Dot
	content uint32
	applied bool
	pays    bool // it is applied, and no other copy pays instead
	covered bool // another copy has come after it
	op      pool.Op
	next    *receipt // another copy under the same claim
}

func receiptOf(e *entry, site mesh.Site, seq uint64) *receipt {
	return &receipt{
		claim: claim{e.doc, e.id}, dot: shardlog.Dot{Site: site, Seq: seq},
		content: contentOf(e.edit.Key, e.op.Tokens), op: e.op,
	}
}

// claims finds the copies of every edit that is held or applied, and not yet archived.
type claims map[claim]*receipt

func (cs claims) add(c *receipt) {
	if c.next, cs[c.claim] = cs[c.claim], c; c.next != nil {
		c.next.covered = true
	}
}

func (cs claims) remove(c *receipt) {
	first := cs[c.claim]
	if first == c && c.next == nil {
		delete(cs, c.claim)
	} else if first == c {
		cs[c.claim] = c.next
	}
	for other := first; other != nil; other = other.next {
		if other.next == c {
			other.next = c.next
		}
	}
}

// payer is the applied copy that the ledger charges, if there is one.
func (cs claims) payer(key claim) *receipt {
	c := cs[key]
	for c != nil && !c.pays {
		c = c.next
	}
	return c
}

// settle charges an ID once. Its copies are concurrent, so they come from different
// sites. Whatever their order here, the dearest pays, and among equals the lowest site's.
func (r *Replica) settle(c *receipt) (payer *receipt, duplicate bool) {
	var rival *receipt
	if c.covered || c.next != nil { // Most have no other copy, and the map is seldom in the cache.
		rival = r.claims.payer(c.claim)
	}
	c.applied, c.pays = true, true
	r.state.receipts[c.dot.Site] = append(r.state.receipts[c.dot.Site], c)
	if rival == nil {
		return c, false
	}
	payer, loser := rival, c
	if cmp.Or(cmp.Compare(rival.op.Tokens, c.op.Tokens), cmp.Compare(c.dot.Site, rival.dot.Site)) < 0 {
		payer, loser = c, rival
	}
	if loser.pays = false; loser.op.IsCharge() {
		r.state.account.Refund(loser.dot.Site, loser.op)
	}
	return payer, true
}

// writeReceipts takes applied receipts of one site, in order.
func writeReceipts(w *wire.Writer, receipts []*receipt) {
	w.Count(len(receipts))
	previous := &receipt{}
	for _, c := range receipts {
		w.Uint(c.dot.Seq - previous.dot.Seq)
		if w.Bool(c.doc != previous.doc); c.doc != previous.doc {
			w.Text(c.doc)
		}
		w.Text(c.id)
		w.Fixed32(c.content)
		w.Bool(c.pays)
		c.op.Encode(w)
		previous = c
	}
}

func readReceiptList(r *wire.Reader, site mesh.Site) []*receipt {
	receipts := make([]*receipt, r.Count())
	previous := &receipt{}
	for i := range receipts {
		c := &receipt{dot: shardlog.Dot{Site: site, Seq: previous.dot.Seq + r.Uint()}, applied: true}
		if c.doc = previous.doc; r.Bool() {
			c.doc = r.Text()
		}
		c.id, c.content, c.pays, c.op = r.Text(), r.Fixed32(), r.Bool(), pool.DecodeOp(r)
		if r.Err() != nil {
			return nil
		}
		receipts[i], previous = c, c
	}
	return receipts
}
