package audit

import (
	"log/slog"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"quillmesh.dev/quillmesh/internal/core/pb"
	"quillmesh.dev/quillmesh/internal/mesh"
)

type received struct {
	from    string
	message *Message
}

// Hear takes a message from another node. It does not block: a message that it drops is asked for again.
func (l *Log) Hear(from string, message []byte) {
	m := new(Message)
	if proto.Unmarshal(message, m) != nil {
		return
	}
	switch kind := m.Kind.(type) {
	case *Message_Deposit_:
		l.hearDeposit(from, kind.Deposit)
	case *Message_Deposited:
		l.hearDeposited(kind.Deposited)
	default:
		select {
		case l.inbox <- received{from, m}:
		default:
		}
	}
}

func (l *Log) hear(m received) {
	var err error
	switch kind := m.message.Kind.(type) {
	case *Message_Ask_:
		err = l.answer(m.from, kind.Ask)
	case *Message_Records_:
		err = l.take(m.from, kind.Records)
	}
	if err != nil {
		slog.Error("cannot exchange audit records", "peer", m.from, "error", err)
	}
}

func encodeRecords(records *Message_Records) []byte {
	return pb.Encode(&Message{Kind: &Message_Records_{Records: records}})
}

func (l *Log) offer(run *Message_Run) {
	message := encodeRecords(&Message_Records{Runs: []*Message_Run{run}})
	for _, peer := range l.config.Peers() {
		l.config.Send(peer.Name, message)
	}
}

// askNext asks one node at a time, so that an empty disk is not sent the log by all of them. Those not yet heard come first.
func (l *Log) askNext() {
	peers := l.config.Peers()
	l.drained.keepOnly(peers)
	if len(peers) == 0 {
		return
	}
	for _, p := range peers {
		if p.Failing && !l.drained.has(p) {
			l.ask(p.Name)
		}
	}
	if unheard := slices.DeleteFunc(slices.Clone(peers), func(p Peer) bool { return !l.awaits(p) }); len(unheard) > 0 {
		peers = unheard
	} else {
		l.noteDrained(peers)
	}
	l.asks++
	l.ask(peers[l.asks%len(peers)].Name)
}

func (l *Log) awaits(p Peer) bool { return !p.Failing && !l.drained.has(p) }

// noteDrained is for when no node that answers is awaited.
func (l *Log) noteDrained(peers []Peer) {
	sites := map[string]bool{l.config.Site: true}
	for _, p := range peers {
		if l.drained.has(p) {
			sites[p.Site] = true
		}
	}
	l.heardEverySite = l.heardEverySite || len(sites) == mesh.Sites
	if l.heardEverySite {
		if err := l.store.forgetSalvage(); err != nil {
			slog.Error("cannot note that the audit log is whole again", "error", err)
		}
	}
	l.mayLack.Store(!l.heardEverySite && l.store.isDoubtful())
	if len(sites) > 1 && !l.isCaughtUp() {
		close(l.caughtUp)
	}
}

// MayLack is for a log that has caught up. It reports whether damage may have left some records only at a site that it has not heard,
// or its disk has refused some.
func (l *Log) MayLack() bool { return l.mayLack.Load() || l.hasRefused.Load() }

// Current reports whether this process has caught up, and has fetched what each node that it now hears did while they were apart.
func (l *Log) Current() bool {
	return l.isCaughtUp() && !slices.ContainsFunc(l.config.Peers(), l.awaits)
}

func (l *Log) isCaughtUp() bool {
	select {
	case <-l.caughtUp:
		return true
	default:
		return false
	}
}

func (l *Log) ask(peer string) {
	ask := l.store.describe()
	ask.Stream = l.stream
	l.config.Send(peer, pb.Encode(&Message{Kind: &Message_Ask_{Ask: ask}}))
}

func (l *Log) answer(peer string, ask *Message_Ask) error {
	records, err := l.store.lackedBy(ask)
	if err != nil {
		return err
	}
	records.Asker = ask.Stream
	l.config.Send(peer, encodeRecords(records))
	return nil
}

func (l *Log) take(peer string, records *Message_Records) error {
	if records.Asker != l.stream { // A lost offer must make no gap: those are signs of damage, and every ask lists them.
		records.Runs = slices.DeleteFunc(records.Runs, func(run *Message_Run) bool { return run.First > l.store.head(run.Stream) })
	}
	before := l.store.count()
	if err := l.store.append(records.Runs...); err != nil {
		l.hasRefused.Store(true)
		return err
	}
	if records.Asker == l.stream && !records.More && l.store.count() > before {
		l.hasRefused.Store(false)
	}
	switch {
	case records.Asker != l.stream:
	case records.More:
		l.drained.remove(peer)
		// An answer that brought nothing new was overtaken by another, which has already asked for more.
		if l.store.count() > before {
			l.ask(peer)
		}
	case l.drained.add(peer):
		l.askNext()
	}
	return nil
}

// peerSet may be read on any goroutine.
type peerSet struct{ names sync.Map }

func (s *peerSet) has(p Peer) bool {
	_, has := s.names.Load(p.Name)
	return has
}

// add reports whether the name is new.
func (s *peerSet) add(name string) bool {
	_, had := s.names.LoadOrStore(name, nil)
	return !had
}

func (s *peerSet) remove(name string) { s.names.Delete(name) }

func (s *peerSet) keepOnly(peers []Peer) {
	for name := range s.names.Range {
		if !slices.ContainsFunc(peers, func(p Peer) bool { return p.Name == name }) {
			s.names.Delete(name)
		}
	}
}
