package pool

import "testing"

func BenchmarkEdit(b *testing.B) {
	r := newWorld(b, 1, 1<<62, longDay).replica(0, 0)
	v := r.inputs()
	for b.Loop() {
		op, _ := r.account.Admit(v, Request{Tokens: 180, Spender: SpenderOf("contract", "agent-17")})
		r.account.Logged(op)
		r.account.Apply(0, op)
	}
}

func BenchmarkRefusal(b *testing.B) {
	r := newWorld(b, 1, 100, longDay).replica(0, 0)
	v := r.inputs()
	for b.Loop() {
		r.account.Admit(v, charge(180))
	}
}

func BenchmarkIdleTick(b *testing.B) {
	r := newWorld(b, 1, 15_000_000, longDay).replica(0, 0)
	v := r.inputs()
	for b.Loop() {
		r.account.Steer(v, nil)
		r.account.Report()
	}
}
