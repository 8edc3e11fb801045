// Package formats is a model of how a cluster turns a newer format on: see internal/node/formats.go.
//
// Three nodes are upgraded, rolled back, stopped and given old or empty disks in any order, while an operator gives the
// command at any of them. A message that has once been sent may arrive at any later time, any number of times, or never.
package formats

const nodes = 3

// Rules are the parts of the design, each of which a search can leave out.
type Rules struct {
	AskEveryone     bool // the command needs an answer from every node, and not only from those that run
	StampFirst      bool // a node stamps its store as it turns the format on
	CheckStamp      bool // an older build does not open a stamped store
	HeedLabels      bool // a newer build turns the format on before it reads a message that has its label
	StopAtTheLabels bool // an older build stops instead
}

// Design has them all.
var Design = Rules{true, true, true, true, true}

type node struct {
	running, newer bool // its process, and whether its build reads the format
	on             bool // in that process's memory
	stamped, holds bool // its store has the stamp, and rows in the format
	agreed         bool // it has told the present roll call that it reads the format
}

type state struct {
	nodes  [nodes]node
	caller int  // the node that is calling the roll, or nobody
	sent   bool // some message has the format, and its label
	breach string
}

const nobody = -1

// Search visits every state. It returns how many there are, or else the first law that it finds broken.
func Search(rules Rules) (states int, breach string) {
	queue := []state{{caller: nobody}}
	seen := map[state]bool{queue[0]: true}
	finishes := false
	for ; len(queue) > 0; queue = queue[1:] {
		if breach := queue[0].check(); breach != "" {
			return len(seen), breach
		}
		finishes = finishes || queue[0].all(func(n node) bool { return n.on })
		for _, next := range queue[0].successors(rules) {
			if !seen[next] {
				seen[next], queue = true, append(queue, next)
			}
		}
	}
	if !finishes {
		return len(seen), "the format is never on everywhere"
	}
	return len(seen), ""
}

func (s state) all(holds func(node) bool) bool {
	for _, n := range s.nodes {
		if !holds(n) {
			return false
		}
	}
	return true
}

func (s state) check() string {
	for _, n := range s.nodes {
		if n.running && !n.newer && n.holds {
			return "an older build runs on rows that it cannot read"
		}
	}
	return s.breach
}

func (s state) successors(rules Rules) (all []state) {
	for i, n := range s.nodes {
		step := func(possible bool, change func(*state, *node)) {
			if next := s; possible {
				change(&next, &next.nodes[i])
				all = append(all, next)
			}
		}
		step(!n.running, func(_ *state, n *node) { n.newer = !n.newer })
		step(!n.running, func(_ *state, n *node) { n.stamped, n.holds = false, false })
		refused := n.stamped && !n.newer && rules.CheckStamp
		step(!n.running && !refused, func(_ *state, n *node) { n.running, n.on = true, n.stamped })
		step(n.running, func(s *state, _ *node) { s.stop(i) })

		step(n.running && n.newer, func(s *state, _ *node) { s.callRoll(i) })
		step(n.running && n.newer && s.caller != nobody, func(_ *state, n *node) { n.agreed = true })
		step(s.caller == i, func(s *state, n *node) { s.endRollCall(n, rules) })

		step(n.on, func(s *state, n *node) { n.holds, s.sent = true, true })
		step(n.running && s.sent, func(s *state, _ *node) { s.receive(i, rules) })
	}
	return all
}

func (s *state) stop(i int) {
	s.nodes[i].running, s.nodes[i].on = false, false
	if s.caller == i {
		s.callRoll(nobody)
	}
}

func (s *state) callRoll(caller int) {
	s.caller = caller
	for i := range s.nodes {
		s.nodes[i].agreed = false
	}
}

func (s *state) endRollCall(caller *node, rules Rules) {
	if !s.all(func(n node) bool { return n.agreed || !n.running && !rules.AskEveryone }) {
		return
	}
	if !s.all(func(n node) bool { return n.agreed || n.newer }) {
		s.breach = "a node that was never upgraded is shut out"
	}
	caller.turnOn(rules)
}

func (n *node) turnOn(rules Rules) { n.on, n.stamped = true, rules.StampFirst }

func (s *state) receive(i int, rules Rules) {
	n := &s.nodes[i]
	if !n.newer && rules.StopAtTheLabels {
		s.stop(i)
		return
	}
	if n.newer && rules.HeedLabels {
		n.turnOn(rules)
	}
	n.holds = true
}
