package audit

import (
	"encoding/json"
	"math/rand/v2"
	"time"

	"quillmesh.dev/quillmesh/internal/core/pb"
)

const (
	// depositWithin is how long a record may take to reach another node's disk, and the news of that to come back.
	depositWithin = 2 * time.Second
	// maxDeposits bounds those that wait for this node's disk.
	maxDeposits = 1024
)

// SaveAnywhere is Save for what a node does even while its disk fails. After patience it also asks the other nodes to save the record,
// and fails only if no disk takes it. The log may then have the record more than once. One that is only counted is no failure.
func (l *Log) SaveAnywhere(r Record, patience time.Duration) error {
	number, err := l.saveWithin(r, patience)
	if err != errUnsaved {
		return nil
	}
	id, saved := rand.Uint64(), make(chan struct{})
	l.deposits.Store(id, saved)
	defer l.deposits.Delete(id)
	r.Site = l.config.Site
	encoded, _ := json.Marshal(r) // Our own plain type.
	message := pb.Encode(&Message{Kind: &Message_Deposit_{Deposit: &Message_Deposit{Id: id, Record: encoded}}})
	for _, peer := range l.config.Peers() {
		l.config.Send(peer.Name, message)
	}
	for looking, giveUp := time.Tick(gatherFor), time.After(depositWithin); !l.hasSaved(number); {
		select {
		case <-saved:
			return nil
		case <-giveUp:
			return errUnsaved
		case <-looking:
		}
	}
	return nil
}

// hearDeposit does not block. Neither it nor hearDeposited goes through Run, which a disk that hangs holds up.
func (l *Log) hearDeposit(from string, deposit *Message_Deposit) {
	l.depositing.TryGo(func() error {
		var r Record
		if json.Unmarshal(deposit.Record, &r) == nil && l.Save(r, depositWithin) == nil {
			l.config.Send(from, pb.Encode(&Message{Kind: &Message_Deposited{Deposited: deposit.Id}}))
		}
		return nil
	})
}

func (l *Log) hearDeposited(id uint64) {
	if saved, isAwaited := l.deposits.LoadAndDelete(id); isAwaited {
		close(saved.(chan struct{}))
	}
}
