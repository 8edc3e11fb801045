package peer

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// Status describes the link to one node.
type Status struct {
	Name string
	// Reachable means that messages pass both ways, directly or through the node named by Via.
	Reachable bool
	Via       string
	// RoundTrip is the latest measure of the direct link, or 0.
	RoundTrip time.Duration
	// Err is why the last handshake was refused, until one succeeds: a [*MismatchError],
	// a bad certificate, or another node at the address. A mere cut is no error.
	Err error
}

// Reachable reports whether messages pass both ways, directly or through a relay.
func (m *Mesh) Reachable(name string) bool {
	l := m.find(name)
	return l != nil && l.reachable.Load()
}

// Peers describes every link, in order of name.
func (m *Mesh) Peers() []Status {
	m.mu.Lock()
	defer m.mu.Unlock()
	all := make([]Status, 0, len(m.links))
	for _, l := range m.links {
		s := Status{Name: l.name, Reachable: l.reachable.Load(), Err: l.refusal}
		if l.via() != nil {
			s.Via = l.via().name
		} else if l.policy.Direct() {
			s.RoundTrip = l.policy.RoundTrip()
		}
		all = append(all, s)
	}
	slices.SortFunc(all, func(a, b Status) int { return strings.Compare(a.Name, b.Name) })
	return all
}

func (m *Mesh) reportChanges() {
	told := map[string]Status{}
	for {
		select {
		case <-m.ctx.Done():
			return
		case <-m.changed:
		}
		before := told
		told = map[string]Status{}
		for _, s := range m.Peers() {
			told[s.Name] = s
			if old := before[s.Name]; old.Reachable != s.Reachable || old.Via != s.Via || fmt.Sprint(old.Err) != fmt.Sprint(s.Err) {
				m.report(s)
			}
		}
	}
}

func (m *Mesh) report(s Status) {
	switch log := m.config.Log.With("peer", s.Name); {
	case s.Err != nil:
		log.Error("handshake refused", "error", s.Err)
	case s.Via != "":
		log.Info("link relayed", "via", s.Via)
	case s.Reachable:
		log.Info("link up")
	default:
		log.Warn("link down")
	}
	if m.config.Changed != nil {
		m.config.Changed(s)
	}
}
