package tokens

import (
	"cmp"
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"quillmesh.dev/quillmesh/internal/core/dedup"
	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/identity/access"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/node/directory"
	"quillmesh.dev/quillmesh/internal/node/loop"
	"quillmesh.dev/quillmesh/internal/node/placement"
	"quillmesh.dev/quillmesh/internal/problem"
	"quillmesh.dev/quillmesh/internal/wire"
)

// Charge is one row of a day's ledger.
type Charge struct {
	Doc          string
	ID           string // of the edit, or of a model call that was charged without one
	Tokens       int64
	Call, Model  string // the ID of the model call that it pays for, if any, and its model
	pool.Details        // with the Matter of any document that is in one
}

const (
	pageRows = 4096
	// LedgerRowsHeld is how many rows are in memory for each reader of a ledger: its page, and the next.
	LedgerRowsHeld = 2 * pageRows
	// ledgerPatience is how long a ledger stays open between pages.
	ledgerPatience = 30 * time.Second
	maxLedgers     = 256
)

var (
	errLedgerGone = problem.New(problem.Recovering, "the ledger was left unread for too long, or its node restarted: ask again")
	errLedgers    = problem.New(problem.Overloaded, "too many ledgers are being read here: ask again shortly")
)

// LedgerQuery asks for the charges of one day.
type LedgerQuery struct {
	At       time.Time // in that day; zero for today
	Overruns bool      // in their place, what model calls cost beyond them
	BeginBy  time.Time // if it is set, the deadline for opening it, and for the first rows from another node
	Visit    func(Charge) error
}

// Charges stops at Visit's first error, and takes as long as the ledger needs. It checks first that
// every shard can answer, but may still fail part-way: the caller must then break off its response.
func (o *Ops) Charges(ctx context.Context, q LedgerQuery) error {
	day, err := o.dayAt(q.At)
	if err != nil {
		return err
	}
	method := methodLedger
	if q.Overruns {
		method = methodOverruns
	}
	beginning, cancel := ctx, func() {}
	if !q.BeginBy.IsZero() {
		beginning, cancel = context.WithDeadline(ctx, q.BeginBy)
	}
	defer cancel()
	parts := node.Everywhere(beginning, o.node, method, func(shards placement.Set) dayOf { return dayOf{shards, day} })
	defer func() {
		for _, p := range parts {
			if p.Err == nil {
				go methodCharges.At(o.node.Life(), o.node, p.Node, pageRequest{p.Answer, true})
			}
		}
	}()
	for _, p := range parts {
		if p.Err != nil {
			return p.Err
		}
	}
	// The nodes take turns, so that no ledger is left unread for long.
	for open := parts; len(open) > 0; open = open[1:] {
		within := ctx
		if open[0].Node != nil {
			within = beginning
		}
		page, err := o.nextPage(within, open[0].Node, open[0].Answer)
		if len(page) > 0 {
			beginning = ctx
		}
		for i := 0; i < len(page) && err == nil; i++ {
			err = q.Visit(page[i])
		}
		if err != nil {
			return err
		}
		if len(page) == pageRows {
			open = append(open, open[0])
		}
	}
	return nil
}

// nextPage uses the call that a node of format 12 knows, for as long as no charge has details.
func (o *Ops) nextPage(ctx context.Context, host *directory.Peer, ledger uint64) (page, error) {
	if o.node.Format().Has(wire.ChargeDetails) {
		rows, err := methodDetailedCharges.At(ctx, o.node, host, pageRequest{Ledger: ledger})
		return page(rows), err
	}
	rows, err := methodCharges.At(ctx, o.node, host, pageRequest{Ledger: ledger})
	for i := range rows {
		rows[i].Matter = access.MatterInName(rows[i].Doc)
	}
	return rows, err
}

// pageRequest asks for an open ledger's next page, or closes it.
type pageRequest struct {
	Ledger uint64
	Close  bool
}

// page is short only if it is the last.
type page []Charge

// ledgers are those being read at this node. Each has a goroutine that stays a page ahead of its reader.
type ledgers struct {
	mu   sync.Mutex
	open map[uint64]*ledger
}

type ledger struct {
	pages  chan page
	err    error // set before pages is closed
	cancel context.CancelFunc
}

// shardLedger is sound until its replica's data may have been erased.
type shardLedger struct {
	*dedup.Ledger
	host      *loop.Host
	checkCopy func() error
}

// checkWhole takes the error with which a reading of the ledger ended.
func (l shardLedger) checkWhole(err error) error {
	if err = cmp.Or(err, l.checkCopy()); err != nil {
		return problem.New(problem.Recovering, "this site could not finish reading its ledger (%v): ask again, at any site", err)
	}
	return nil
}

func (o *Ops) ledgersOf(ctx context.Context, q dayOf) ([]shardLedger, error) {
	return node.EachHere(o.node, q.Shards, func(shard mesh.Shard, h *loop.Host) (shardLedger, error) {
		a, err := h.Call(ctx, &replica.Ledger{Day: q.Day})
		return shardLedger{a.Charges, h, func() error { return o.node.CheckCopy(shard, h) }}, err
	})
}

func (o *Ops) ledgerHere(ctx context.Context, q dayOf) (uint64, error) {
	return o.openLedger(ctx, q, (*dedup.Ledger).Each)
}

func (o *Ops) overrunsHere(ctx context.Context, q dayOf) (uint64, error) {
	return o.openLedger(ctx, q, (*dedup.Ledger).EachOverrun)
}

type eachRow func(*dedup.Ledger, func(replica.Charge) error) error

func (o *Ops) openLedger(ctx context.Context, q dayOf, each eachRow) (uint64, error) {
	shards, err := o.ledgersOf(ctx, q)
	if err != nil {
		return 0, err
	}
	ls := &o.ledgers
	ls.mu.Lock()
	defer ls.mu.Unlock()
	if len(ls.open) >= maxLedgers {
		return 0, errLedgers
	}
	id, l := rand.Uint64(), &ledger{pages: make(chan page)}
	ctx, l.cancel = context.WithCancel(o.node.Life())
	ls.open[id] = l
	for shard := range q.Shards.Each() {
		o.node.KeepCopy(ctx, shard)
	}
	go func() {
		l.err = l.read(ctx, shards, each)
		close(l.pages)
		l.cancel()
		ls.mu.Lock()
		defer ls.mu.Unlock()
		delete(ls.open, id)
	}()
	return id, nil
}

func (l *ledger) read(ctx context.Context, shards []shardLedger, each eachRow) (err error) {
	defer problem.Survive(&err)
	var rows page
	for _, shard := range shards {
		err := each(shard.Ledger, func(row replica.Charge) (err error) {
			rows = append(rows, chargeOf(row))
			if len(rows) == pageRows {
				rows, err = nil, l.hand(ctx, rows)
			}
			return err
		})
		if err := shard.checkWhole(err); err != nil {
			return err
		}
	}
	l.hand(ctx, rows)
	return errLedgerGone
}

func (l *ledger) hand(ctx context.Context, rows page) error {
	select {
	case l.pages <- rows:
		return nil
	case <-time.After(ledgerPatience):
	case <-ctx.Done():
	}
	return errLedgerGone
}

func (o *Ops) chargesHere(ctx context.Context, t pageRequest) (page, error) {
	o.ledgers.mu.Lock()
	l := o.ledgers.open[t.Ledger]
	o.ledgers.mu.Unlock()
	if l == nil {
		return nil, errLedgerGone
	}
	if t.Close {
		l.cancel()
		return nil, nil
	}
	select {
	case rows, ok := <-l.pages:
		if !ok {
			return nil, l.err
		}
		return rows, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (p *page) Pack(w *wire.Writer, _ time.Time) {
	w.Count(len(*p))
	for _, c := range *p {
		w.Text(c.Doc)
		w.Text(c.ID)
		w.Int(c.Tokens)
		w.Text(c.Call)
		w.Text(c.Model)
	}
}

func (p *page) Unpack(r *wire.Reader, _ time.Time) {
	for range r.Count() {
		*p = append(*p, Charge{Doc: r.Text(), ID: r.Text(), Tokens: r.Int(), Call: r.Text(), Model: r.Text()})
	}
}

// detailedPage is a page that keeps its rows' details between nodes.
type detailedPage page

func (o *Ops) detailedChargesHere(ctx context.Context, t pageRequest) (detailedPage, error) {
	rows, err := o.chargesHere(ctx, t)
	return detailedPage(rows), err
}

func (p *detailedPage) Pack(w *wire.Writer, origin time.Time) {
	(*page)(p).Pack(w, origin)
	for _, c := range *p {
		w.Text(string(c.Extension()))
	}
}

func (p *detailedPage) Unpack(r *wire.Reader, origin time.Time) {
	(*page)(p).Unpack(r, origin)
	for i := range *p {
		(*p)[i].Details = pool.DetailsIn(wire.Extension(r.Text()))
	}
}
