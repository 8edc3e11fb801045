package admin

import (
	"cmp"
	"context"
	"math/rand/v2"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/service"
	"quillmesh.dev/quillmesh/internal/core/setting"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/ops/docs"
	"quillmesh.dev/quillmesh/internal/ops/tokens"
	"quillmesh.dev/quillmesh/internal/problem"
)

type (
	// Fence keeps a change in its place, however late it arrives. Without IfMatch, the change takes its version from a fresh read.
	Fence = service.Fence
	// SettingQuery names a setting of a document or, with no Doc, of the cluster.
	SettingQuery  = replica.Get
	SettingChange = replica.Set
)

// Setting is one version of a setting.
type Setting struct {
	ETag  string // without quotation marks
	Value setting.Value

	Version string        // after a change of a title: a version of the text that has it
	Summary docs.Summary  // after a read of a title
	Budget  tokens.Budget // after a read of a budget

	CheckUse bool // between nodes: see service.Set
}

var errOvertaken = problem.New(problem.Behind, "the document's legal hold changed while this request waited, so nothing was done: "+
	"send it again, to any site, if you still want this")

// A lift that names no version could have been delayed, and would then undo a later hold.
var errLiftNamesNoHold = problem.New(problem.PreconditionRequired,
	"to lift a legal hold, say which: GET it, and send its ETag as If-Match")

func shardOfSetting(doc string) mesh.Shard {
	if doc == "" {
		return service.ClusterShard
	}
	return mesh.ShardOf(doc)
}

func onSetting[Q any](ctx context.Context, n *node.Runtime, m node.Method[Q, Setting], doc string, question Q) (Setting, error) {
	if doc == "" {
		return m.OnShard(ctx, n, service.ClusterShard, question)
	}
	return m.On(ctx, n, doc, question)
}

// Setting reads a setting.
func (o *Ops) Setting(ctx context.Context, q SettingQuery) (Setting, error) {
	return onSetting(ctx, o.node, methodSetting, q.Doc, q)
}

func (o *Ops) settingHere(ctx context.Context, q SettingQuery) (Setting, error) {
	a, err := o.node.Ask(ctx, shardOfSetting(q.Doc), &q)
	read := Setting{ETag: a.ETag, Value: a.Value}
	if len(a.Summaries) > 0 {
		read.Summary = a.Summaries[0]
	}
	if a.Budget != nil {
		read.Budget = o.tokens.BudgetOf(a.Budget, a.FreshAt)
	}
	return read, err
}

// ChangeSetting returns once the change is as durable as an edit, and a budget binds every site. The limit never falls below what is spent or held.
func (o *Ops) ChangeSetting(ctx context.Context, change SettingChange) (Setting, error) {
	if change.Kind == setting.LegalHold && !change.Value.On() && len(change.IfMatch) == 0 {
		return Setting{}, errLiftNamesNoHold
	}
	change.Nonce = rand.Uint64()
	for bare := len(change.IfMatch) == 0; ; {
		if bare {
			if err := o.implyVersion(ctx, &change.Fence, change.Doc, change.Kind); err != nil {
				return Setting{}, err
			}
		}
		changed, err := onSetting(ctx, o.node, methodChangeSetting, change.Doc, change)
		switch {
		case problem.Has(err, problem.Changed) && bare: // Its client is still there, or the next read will fail.
		case changed.CheckUse: // The shards' last reports may count a hold that has been released.
			used, err := o.tokens.FreshUse(ctx)
			if err != nil {
				return Setting{}, err
			}
			change.UseChecked = used > change.Value.Numbers[0]
		default:
			return changed, err
		}
	}
}

func (o *Ops) changeSettingHere(ctx context.Context, change SettingChange) (Setting, error) {
	a, err := o.node.Ask(ctx, shardOfSetting(change.Doc), o.guarded(ctx, change.Doc, change.Fence, &change))
	return Setting{ETag: a.ETag, Value: a.Value, Version: a.Version, CheckUse: a.CheckUse}, err
}

// implyVersion gives a request that names no version the present one. Nothing else tells a late copy of such a request from a new one,
// so it must not go on if its client has hung up. The news of that can be just behind the request, and the read gives it a round trip to come.
func (o *Ops) implyVersion(ctx context.Context, f *Fence, doc string, kind setting.Kind) error {
	read, err := o.Setting(ctx, SettingQuery{Doc: doc, Kind: kind, Fresh: true})
	f.IfMatch, f.Implied = []string{read.ETag}, true
	return cmp.Or(node.Ended(ctx), err)
}

func (o *Ops) guarded(ctx context.Context, doc string, f Fence, request replica.Request) replica.Request {
	if f.Implied {
		return o.node.WhileCallerWaits(ctx, doc, request)
	}
	return o.node.Guarded(ctx, doc, request)
}
