package storm

import (
	"context"
	"time"
)

// A Script is something that clients do, and record for themselves. The seed fixes its choices.
type Script func(ctx context.Context, seed uint64)

// byClients plans a script. It breaks nothing, and so excuses nothing. Once begun, it runs to its end.
func (m *Maker) byClients(what string, lasts time.Duration, script Script) *fault {
	seed := m.random.Uint64()
	f := &fault{lasts: lasts, claims: []string{what}, undo: func() error { return nil }}
	f.What, f.ByClients = what, true
	f.do = func(ctx context.Context, _ *fault) error {
		script(context.WithoutCancel(ctx), seed)
		return nil
	}
	return f
}

func (m *Maker) attack() *fault {
	return m.byClients("a client attacks, and is revoked", 8*time.Second, m.Attack)
}

func (m *Maker) holds() *fault {
	return m.byClients("holds are listed, freed and asked for again", 8*time.Second, m.Holds)
}
