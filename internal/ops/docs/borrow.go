package docs

import (
	"context"
	"sync"
	"time"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/service"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/node/directory"
	"quillmesh.dev/quillmesh/internal/node/memory"
	"quillmesh.dev/quillmesh/internal/problem"
)

// A site that was cut off does not pass its reads on, since it would have nothing to serve if it were cut off again.
// Its host borrows the words instead, and keeps them until it has copied the text: see service.Borrow.

type loans struct {
	read node.Method[Read, Text] // methodRead, which its own function cannot name

	mu    sync.Mutex // guards each loan too
	byDoc map[string]*loan
	bytes int
}

type loan struct {
	applied
	fetching chan struct{} // closed when the fetch that is under way ends, or nil
	tooLarge bool          // for the line or for the memory, so that asking again would only hold up the copy
}

// applied is a version that this site has applied, and perhaps its words.
type applied struct {
	Text
	reach service.Reach
}

func (a *applied) includes(other applied) bool {
	return a.Version != "" && a.reach.Timeline == other.reach.Timeline && a.reach.Version.Includes(*other.reach.Version)
}

func (o *Ops) askToBorrow(ctx context.Context, b *service.Borrow) (applied, error) {
	a, err := o.node.Ask(ctx, mesh.ShardOf(b.Doc), b)
	if err != nil {
		return applied{}, err
	}
	return applied{Text{Version: a.Version, AsOf: o.node.TimeOf(a.FreshAt)}, b.Applied}, nil
}

// readBorrowed gives service.ErrNoLoan if the read is for the replica's own text.
func (o *Ops) readBorrowed(ctx context.Context, read Read) (Text, error) {
	wanted, err := o.askToBorrow(ctx, &service.Borrow{Doc: read.Doc})
	if err != nil {
		return Text{}, err
	}
	have := o.awaitLoan(ctx, read.Doc, wanted)
	if have.Version == "" || read.Fresh && !have.includes(wanted) {
		return Text{}, service.ErrNoLoan
	}
	if _, err := o.askToBorrow(ctx, &service.Borrow{Doc: read.Doc, After: read.After, Show: have.Version, WasNewest: have.includes(wanted)}); err != nil {
		return Text{}, err
	}
	t := have.Text
	if read.Range != nil {
		t.Text, _, _ = cutAt(t.Text, read.Range.To)
		_, t.Text, _ = cutAt(t.Text, read.Range.From)
	}
	return t, nil
}

// loanWait leaves a read the time to wait for the replica's own text too.
const loanWait = node.ReadWithin * 4 / 9

// awaitLoan returns the borrowed text, once that includes a version or has had its time to.
func (o *Ops) awaitLoan(ctx context.Context, doc string, wanted applied) applied {
	lenders := o.node.Lenders(ctx, doc)
	patience, cancel := context.WithTimeout(ctx, loanWait)
	defer cancel()
	o.loans.mu.Lock()
	defer o.loans.mu.Unlock()
	l := o.loanOf(doc)
	// A fetch that is under way may be for an older version.
	for began := false; !l.includes(wanted) && !began && !l.tooLarge && len(lenders) > 0 && patience.Err() == nil; {
		if began = l.fetching == nil; began {
			l.fetching = make(chan struct{})
			go o.renewLoan(context.WithoutCancel(ctx), doc, l, l.applied, lenders)
		}
		fetched := l.fetching
		o.loans.mu.Unlock()
		select {
		case <-fetched:
		case <-patience.Done():
		}
		o.loans.mu.Lock()
	}
	if l.includes(wanted) && wanted.AsOf.After(l.AsOf) {
		l.AsOf = wanted.AsOf
	}
	return l.applied
}

func (o *Ops) loanOf(doc string) *loan {
	if o.loans.byDoc == nil {
		o.loans.byDoc = map[string]*loan{}
	}
	if o.loans.byDoc[doc] == nil {
		o.loans.byDoc[doc] = new(loan)
		go o.endLoanInTime(doc)
	}
	return o.loans.byDoc[doc]
}

// endLoanInTime lets the words go once the replica has its own, has erased the document, or has left this node.
func (o *Ops) endLoanInTime(doc string) {
	for needed := true; needed; {
		time.Sleep(keepText)
		ctx, cancel := context.WithTimeout(context.Background(), node.ReadWithin)
		_, err := o.askToBorrow(ctx, &service.Borrow{Doc: doc})
		needed = err != service.ErrNoLoan && !node.Left(err)
		cancel()
	}
	o.loans.mu.Lock()
	defer o.loans.mu.Unlock()
	o.loans.bytes -= len(o.loans.byDoc[doc].Text.Text)
	delete(o.loans.byDoc, doc)
}

// loanOwner is charged for the memory of borrowed texts, which outlast their first readers. No credential has such a name.
const loanOwner = "\x00borrowed"

func (o *Ops) renewLoan(ctx context.Context, doc string, l *loan, old applied, lenders []*directory.Peer) {
	ctx, cancel := context.WithTimeout(memory.WithOwner(ctx, loanOwner), node.ReadWithin)
	defer cancel()
	newest, err := o.askToBorrow(ctx, &service.Borrow{Doc: doc})
	if err == nil {
		err = o.fetchFromEither(ctx, lenders[0], doc, old.Text, &newest.Text)
	}
	o.loans.mu.Lock()
	defer o.loans.mu.Unlock()
	close(l.fetching)
	bytes := o.loans.bytes + len(newest.Text.Text) - len(old.Text.Text)
	l.fetching, l.tooLarge = nil, bytes > o.node.RoomToBorrow() || err == node.ErrNoRoomToRead || err != nil && ctx.Err() != nil
	if err == nil && !l.tooLarge && o.loans.byDoc[doc] == l {
		l.applied, o.loans.bytes = newest, bytes
	}
}

// fetchFromEither turns to the third site if the nearest fails, or is outrun.
func (o *Ops) fetchFromEither(ctx context.Context, nearest *directory.Peer, doc string, old Text, t *Text) error {
	turn, endTurn := context.WithCancel(ctx)
	defer endTurn()
	if version := t.Version; old.Version == "" {
		go func() {
			if o.isOutrun(turn, nearest, doc, version) {
				endTurn()
			}
		}()
	}
	err := o.fetchWords(turn, nearest, doc, old, t)
	if err == nil {
		return nil
	} else if next := o.otherLender(ctx, doc, nearest); next != nil {
		return o.fetchWords(ctx, next, doc, old, t)
	}
	return err
}

// otherLender is nil if there is none just now. After a heal, one link comes up later than the other.
func (o *Ops) otherLender(ctx context.Context, doc string, than *directory.Peer) *directory.Peer {
	for _, lender := range o.node.Lenders(ctx, doc) {
		if lender.Site != than.Site {
			return lender
		}
	}
	return nil
}

// headStart is a round trip between sites, and the load of an ordinary text.
const headStart = 300 * time.Millisecond

// isOutrun reports whether a lender is still loading a text when the next has it at hand. A site with no reader of a heavy text may need seconds.
// Both are asked for none of its words, so a narrow line neither looks like a slow lender nor carries the text twice.
func (o *Ops) isOutrun(ctx context.Context, lender *directory.Peer, doc, version string) bool {
	ask := func(from *directory.Peer) <-chan error {
		answered := make(chan error, 1)
		go func() {
			_, err := o.loans.read.At(ctx, o.node, from, Read{Doc: doc, At: version, Range: &Range{}})
			answered <- err
		}()
		return answered
	}
	answered := ask(lender)
	var next *directory.Peer
	for wait := headStart; next == nil; wait = headStart / 6 {
		select {
		case <-answered:
			return false
		case <-time.After(wait):
			next = o.otherLender(ctx, doc, lender)
		}
	}
	select {
	case <-answered:
		return false
	case err := <-ask(next):
		return err == nil
	}
}

// fetchWords fills in those of a version. It asks only for the changes to the old text, if there is one.
func (o *Ops) fetchWords(ctx context.Context, from *directory.Peer, doc string, old Text, t *Text) error {
	if old.Version == "" {
		whole, err := o.loans.read.At(ctx, o.node, from, Read{Doc: doc, At: t.Version})
		t.Text, t.Length = whole.Text, whole.Length
		return err
	}
	changes, err := methodCatchUp.At(ctx, o.node, from, CatchUp{Doc: doc, Since: old.Version, At: t.Version})
	if problem.Has(err, problem.VersionTooOld) {
		return o.fetchWords(ctx, from, doc, Text{}, t)
	} else if err != nil {
		return err
	}
	if t.Text, err = patched(old.Text, changes.Others); err != nil {
		return err
	}
	t.Length = utf8.RuneCountInString(t.Text)
	return o.node.KeepIfRoom(ctx, t.Pieces())
}
