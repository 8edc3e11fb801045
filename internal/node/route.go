package node

import (
	"context"
	"sync"
	"time"

	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/directory"
	"quillmesh.dev/quillmesh/internal/node/loop"
	"quillmesh.dev/quillmesh/internal/node/memory"
	"quillmesh.dev/quillmesh/internal/node/placement"
	"quillmesh.dev/quillmesh/internal/node/rpc"
	"quillmesh.dev/quillmesh/internal/problem"
	"quillmesh.dev/quillmesh/internal/wire"
)

// method is something that one node can ask of another at its site, or of itself.
// No request is ever passed to another site: an edit must be on disk at the site that took it. Other sites are asked only for methodUsage.
type method[Q, A any] struct {
	number byte // never reused, so that nodes can be upgraded one at a time
	run    func(*Node, context.Context, Q) (A, error)
}

var (
	methodCreate      = method[replica.Create, Created]{1, (*Node).createHere}
	methodEdit        = method[Edit, Ack]{2, (*Node).editHere}
	methodRead        = method[Read, Text]{3, (*Node).readHere}
	methodPull        = method[pull, update]{4, (*Node).pullHere}
	methodNewest      = method[newest, mark]{5, (*Node).newestHere}
	methodBridge      = method[bridge, event]{6, (*Node).bridgeHere}
	methodList        = method[listing, []string]{7, (*Node).listHere}
	methodSummaries   = method[[]string, []Summary]{120, (*Node).summariesHere}
	methodSetTitle    = method[Titling, Ack]{121, (*Node).setTitleHere}
	methodStaleness   = method[stalenessOf, time.Duration]{122, (*Node).stalenessHere}
	methodPool        = method[poolRequest, struct{}]{8, (*Node).poolHere}
	methodTotals      = method[dayOf, []share]{9, (*Node).totalsHere}
	methodLedger      = method[dayOf, uint64]{10, (*Node).ledgerHere}
	methodCharges     = method[turn, page]{11, (*Node).chargesHere}
	methodDescribe    = method[struct{}, []ShardStatus]{12, (*Node).describeHere}
	methodCommand     = method[command, struct{}]{13, (*Node).commandHere}
	methodChanges     = method[newest, changes]{14, (*Node).changesHere}
	methodHandOff     = method[successor, handoffState]{15, (*Node).handOffHere}
	methodCatchUp     = method[CatchUp, CaughtUp]{16, (*Node).catchUpHere}
	methodInspect     = method[Inspection, Inspected]{40, (*Node).inspectHere}
	methodEdits       = method[shardEdits, shardOutcomes]{30, (*Node).editsHere}
	methodExcerpt     = method[excerptOf, excerpt]{31, (*Node).excerptHere}
	methodPropose     = method[Proposal, Proposed]{70, (*Node).proposeHere}
	methodDecide      = method[Decision, Decided]{71, (*Node).decideHere}
	methodSuggestions = method[ReviewListing, Suggestions]{72, (*Node).suggestionsHere}
	methodComment     = method[Comment, Ack]{73, (*Node).commentHere}
	methodResolve     = method[Resolution, Ack]{74, (*Node).resolveHere}
	methodComments    = method[ReviewListing, Comments]{75, (*Node).commentsHere}
	methodConflicts   = method[ReviewListing, Conflicts]{79, (*Node).conflictsHere}
	methodReserve     = method[Reservation, Hold]{20, (*Node).reserveHere}
	methodUsage       = method[usageOf, pool.Count]{21, (*Node).usageHere}
	methodHolds       = method[holdListing, holdsFound]{22, (*Node).holdsHere}

	methodCallStep  = method[callStep, string]{60, (*Node).callStepHere}
	methodSetBudget = method[budgetChange, struct{}]{61, (*Node).setBudgetHere}
	methodBudget    = method[string, Budget]{62, (*Node).budgetHere}

	methodImport        = method[importing, string]{90, (*Node).importHere}
	methodExport        = method[WordExport, WordFile]{91, (*Node).exportHere}
	methodStructure     = method[StructureQuery, Structure]{92, (*Node).structureHere}
	methodEditStructure = method[StructureEdit, Ack]{93, (*Node).editStructureHere}

	methodHistory  = method[HistoryQuery, HistoryPage]{100, (*Node).historyHere}
	methodReadPast = method[PastRead, Text]{101, (*Node).readPastHere}
	methodRestore  = method[Restoration, Ack]{102, (*Node).restoreHere}
	methodRevert   = method[Reversion, Reverted]{103, (*Node).revertHere}
	methodIsReused = method[OldReplace, bool]{104, (*Node).isReusedHere}

	methodErase      = method[string, struct{}]{50, (*Node).eraseHere}
	methodLegalHold  = method[replica.LegalHold, bool]{51, (*Node).legalHoldHere}
	methodReleaseAll = method[string, struct{}]{52, (*Node).releaseAllHere}
	methodErased     = method[erasedSince, erasedNames]{53, (*Node).erasedHere}

	methodOpenCopy  = method[copyOf, uint64]{140, (*Node).openCopyHere}
	methodCopyPage  = method[uint64, copiedPage]{141, (*Node).copyPageHere}
	methodCloseCopy = method[uint64, struct{}]{142, (*Node).closeCopyHere}
)

type servable interface {
	is(number byte) bool
	serve(*Node, context.Context, *wire.Reader, *wire.Writer) error
}

var methods = []servable{
	methodEdit, methodPull, methodRead, methodCreate, methodNewest, methodBridge, methodList, methodSummaries, methodSetTitle, methodStaleness,
	methodPool, methodTotals, methodLedger, methodCharges, methodDescribe, methodCommand, methodChanges, methodHandOff,
	methodEdits, methodExcerpt, methodCatchUp, methodInspect,
	methodCallStep, methodSetBudget, methodBudget,
	methodPropose, methodDecide, methodSuggestions, methodComment, methodResolve, methodComments, methodConflicts,
	methodReserve, methodUsage, methodHolds,
	methodImport, methodExport, methodStructure, methodEditStructure,
	methodHistory, methodReadPast, methodRestore, methodRevert, methodIsReused,
	methodErase, methodLegalHold, methodReleaseAll, methodErased,
	methodOpenCopy, methodCopyPage, methodCloseCopy,
}

var (
	errNotHosted = problem.New(problem.Recovering, "this site's replica of the shard is starting, or moving to another node: send the request again, to any site")
	errGarbled   = problem.New(problem.Recovering, "two nodes of this site did not understand each other, as may happen during an upgrade: send the request again, to another site")
)

// on runs the method at the node that hosts a shard.
func (m method[Q, A]) on(ctx context.Context, n *Node, shard mesh.Shard, question Q) (A, error) {
	return m.at(ctx, n, n.directory.Layout().Neighbour(shard), question)
}

// at runs the method at another node, or here if that is nil.
func (m method[Q, A]) at(ctx context.Context, n *Node, c *directory.Peer, question Q) (_ A, err error) {
	defer problem.Survive(&err) // Many callers ask several nodes or shards at once.
	if c == nil {
		return m.run(n, ctx, question)
	}
	return m.forward(ctx, n, c, question)
}

func (m method[Q, A]) forward(ctx context.Context, n *Node, c *directory.Peer, question Q) (answer A, err error) {
	if !c.Up(n.clock.Now()) || !n.links.Reachable(c.ID) {
		return answer, rpc.ErrUnreachable
	}
	sent := time.Now()
	r, err := n.calls.Call(ctx, c.ID, func(w *wire.Writer) {
		w.Byte(m.number)
		writeCaller(ctx, w)
		w.Text(memory.Owner(ctx))
		pack(w, &question, sent)
	})
	if err != nil {
		return answer, err
	}
	err = unpack(r, &answer, sent)
	if large, ok := any(&answer).(inPieces); ok && err == nil {
		err = n.keepIfRoom(ctx, large.pieces())
	}
	return answer, err
}

func (m method[Q, A]) is(number byte) bool { return m.number == number }

func (m method[Q, A]) serve(n *Node, ctx context.Context, r *wire.Reader, w *wire.Writer) error {
	received := time.Now()
	ctx = memory.WithOwner(ctx, r.Text())
	var question Q
	if err := unpack(r, &question, received); err != nil {
		return err
	}
	answer, err := m.run(n, ctx, question)
	if err != nil {
		return err
	}
	return n.packWhenRoom(ctx, w, &answer, received)
}

func (n *Node) serve(ctx context.Context, r *wire.Reader, w *wire.Writer) error {
	number := r.Byte()
	ctx = readCaller(ctx, r)
	for _, m := range methods {
		if m.is(number) {
			return m.serve(n, ctx, r, w)
		}
	}
	return errGarbled
}

// packed is a question or answer that is too frequent or too large for JSON, or that holds an as-of time.
//
// Such a time travels as its distance from when the question arrived, and is read as that
// distance from when it was sent. That can only make it earlier, whatever the clocks say.
type packed interface {
	write(w *wire.Writer, origin time.Time)
	read(r *wire.Reader, origin time.Time)
}

// pack ends every question and answer with an extension, for the fields that a later build adds to one that is not JSON.
func pack(w *wire.Writer, v any, origin time.Time) {
	if p, ok := v.(packed); ok {
		p.write(w, origin)
	} else {
		writeJSON(w, v)
	}
	w.EmptyExtension()
}

func unpack(r *wire.Reader, v any, origin time.Time) error {
	if p, ok := v.(packed); ok {
		p.read(r, origin)
	} else {
		readJSON(r, v)
	}
	r.SkipExtension()
	if r.End() != nil {
		return errGarbled
	}
	return nil
}

// ask puts a request to this node's own replica. The versions of a Reading can be read without a further wait.
func (n *Node) ask(ctx context.Context, shard mesh.Shard, request replica.Request) (loop.Answer, error) {
	h, err := n.host(shard)
	if err != nil {
		return loop.Answer{}, err
	}
	if _, isRead := request.(*replica.Read); isRead {
		return readDecoded(ctx, n.budget.decoded, func(ctx context.Context) (loop.Answer, error) { return h.Call(ctx, request) })
	}
	return h.Call(ctx, request)
}

func (n *Node) host(shard mesh.Shard) (*loop.Host, error) {
	if shard < mesh.Shards {
		if h := n.replicas.Current(shard); h != nil {
			return h, nil
		}
	}
	return nil, errNotHosted
}

// part is one node's answer for the shards that it hosts.
type part[A any] struct {
	node   *directory.Peer
	shards placement.Set
	answer A
	err    error
}

// everywhere runs a method at every node of this site that hosts a shard.
func everywhere[Q, A any](ctx context.Context, n *Node, m method[Q, A], question func(placement.Set) Q) []part[A] {
	return atEachHost(n, func(c *directory.Peer, shards placement.Set) (A, error) { return m.at(ctx, n, c, question(shards)) })
}

// atEachHost calls ask for all those nodes at once. This node is given as nil.
func atEachHost[A any](n *Node, ask func(*directory.Peer, placement.Set) (A, error)) []part[A] {
	return atEachHostOf(n, n.site, ask)
}

// atEachHostOf is the same for any site. At another, nil stands for the shards whose host is not known.
func atEachHostOf[A any](n *Node, site mesh.Site, ask func(*directory.Peer, placement.Set) (A, error)) []part[A] {
	hosted := map[*directory.Peer]placement.Set{}
	for shard, c := range &n.directory.Layout().Hosts[site] {
		hosted[c] = hosted[c].With(mesh.Shard(shard))
	}
	var parts []part[A]
	for c, shards := range hosted {
		parts = append(parts, part[A]{node: c, shards: shards})
	}
	var asking sync.WaitGroup
	for i := range parts {
		p := &parts[i]
		asking.Go(func() { p.answer, p.err = ask(p.node, p.shards) })
	}
	asking.Wait()
	return parts
}

// eachHere calls f for several of this node's replicas at once. With an error, it still returns the other answers.
func eachHere[A any](n *Node, shards placement.Set, f func(mesh.Shard, *loop.Host) (A, error)) (answers []A, err error) {
	var mu sync.Mutex
	var asking sync.WaitGroup
	for shard := range shards.Each() {
		asking.Go(func() {
			var answer A
			h, failure := n.host(shard)
			if failure == nil {
				failure = problem.Surviving(func() (err error) {
					answer, err = f(shard, h)
					return err
				})
			}
			mu.Lock()
			defer mu.Unlock()
			if failure != nil {
				err = failure
			} else {
				answers = append(answers, answer)
			}
		})
	}
	asking.Wait()
	return answers, err
}
