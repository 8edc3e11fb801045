package dispatch

import (
	"context"
	"slices"

	"quillmesh.dev/quillmesh/internal/node"
)

// Func carries out one operation.
type Func[Q, A any] func(context.Context, Q) (A, error)

// binders has one for each declared operation, which gives its Func if it belongs to the part, and otherwise nil.
// It is filled as the program starts, and then only read.
var binders []func(n *node.Runtime, part any) any

func declare[P, Q, A any](effect Effect, bind func(*node.Runtime, P) Func[Q, A]) Op[Q, A] {
	binders = append(binders, func(n *node.Runtime, part any) any {
		if own, ok := part.(P); ok {
			return bind(n, own)
		}
		return nil
	})
	return Op[Q, A]{slot: len(binders) - 1, effect: effect}
}

// Table has every declared operation, as one node carries it out.
type Table struct{ funcs []any }

// NewTable gives each operation to the part for whose type it was declared.
func NewTable(n *node.Runtime, parts ...any) *Table {
	t := &Table{make([]any, len(binders))}
	for slot, bind := range binders {
		for _, part := range parts {
			if run := bind(n, part); run != nil {
				t.funcs[slot] = run
			}
		}
	}
	return t
}

// Complete reports whether every operation has a part.
func (t *Table) Complete() bool { return !slices.Contains(t.funcs, nil) }

// Substitute has a table carry an operation out by another function, under the same rules. It lets a test stand in for a node.
func (op Op[Q, A]) Substitute(t *Table, run Func[Q, A]) { t.funcs[op.slot] = run }
