package policy

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/identity/access"
	"quillmesh.dev/quillmesh/internal/identity/latest"
	"quillmesh.dev/quillmesh/internal/problem"
	"quillmesh.dev/quillmesh/internal/wire"
)

// A setting is a record with a key and a whole value, such as a matter or a filing. Package latest says which of them stand.
// Since one may give rights and take them, it is admitted as a share is, and confirmed as a wall is.

var errSettingChanged = problem.New(problem.Changed, "this has been changed since you read it, so nothing was done: "+
	"read it again, and send a new request if you still want this")

// newSetting makes the record of a change that follows all that stands at this node.
func (l *List) newSetting(s access.Setting, fence Fence, by *access.Caller) (record, error) {
	request := sha256.Sum256(append(encodeValue(s), by.Name+"\n"+cmp.Or(fence.Key, rand.Text())...))
	change := access.SettingChange{Setting: s, Change: latest.Change{Tag: binary.BigEndian.Uint64(request[:])}}
	change.Replaces, change.Depth = l.access.Standing(s.Key).Next()
	return encodeSetting(change, fence.IfMatch, l.makerOf(by, ""))
}

// offerSetting is Offer for a setting. It needs a current list even without security, so that it replaces every change that has been confirmed.
func (l *List) offerSetting(ctx context.Context, s access.Setting, fence Fence) (Outcome, error) {
	if why := l.config.Format.On().Require(wire.Matters); why != nil {
		return Outcome{}, why
	}
	if !l.Current() {
		if err := l.AwaitCurrent(ctx); err != nil {
			return Outcome{}, err
		}
	}
	start, by := time.Now(), access.CallerIn(ctx)
	if by == nil {
		by = new(access.Caller)
	}
	r, err := l.newSetting(s, fence, by)
	if err != nil {
		return Outcome{}, err
	}
	outcome := Outcome{ShutsOut: true, Version: latest.Changes{r.setting.Change}.Version()}
	records := []record{r}
	if err = l.admitSetting(ctx, r, by); err == errOvertaken {
		// If a copy of this request has been taken, then that or what has replaced it may not be durable yet.
		if outcome.Repeated = l.access.HasTaken(s.Key, r.setting.Tag); !outcome.Repeated {
			return Outcome{}, errSettingChanged
		}
		records, err = l.standing(s.Key)
	}
	for i := 0; i < len(records) && err == nil; i++ {
		var p progress
		p, err = l.confirm(ctx, records[i], start, outcome.Repeated)
		outcome.Waiting, outcome.record = outcome.Waiting|p.waiting, records[i].digest
	}
	outcome.Confirmed = err == nil
	return outcome, err
}

func (l *List) admitSetting(ctx context.Context, r record, by *access.Caller) error {
	if l.settingOvertaken(r) {
		return errOvertaken
	}
	proposed, err := encodeRecord(content{Proposal: &proposal{*by, r.encoded}})
	if err != nil {
		return err
	}
	asked := l.cluster().Peers
	if err = l.awaitApprover(ctx, proposed); err == errOvertaken && !l.access.HasTaken(r.setting.Key, r.setting.Tag) {
		return l.awaitRefusals(ctx, r, asked)
	}
	return err
}

// awaitRefusals is for a change that a rival has overtaken here, after its approvers were asked. One of them may have added it
// before it heard of that rival. So its client is told that nothing was done only once each has answered a later comparison without it.
func (l *List) awaitRefusals(ctx context.Context, r record, asked []Peer) error {
	ctx, cancel := context.WithTimeout(ctx, currentFor)
	defer cancel()
	asked, since := append(asked, l.cluster().Peers...), time.Since(l.opened)
	mayHaveIt := func(p Peer) bool { return p.Answering && p.Site != l.config.Site && l.answers[p.Name].asked <= since }
	signal(l.toCompare)
	for look := time.Tick(retryEvery / 10); ctx.Err() == nil; <-look {
		l.mu.Lock()
		added, awaited := l.records.has(r), slices.ContainsFunc(asked, mayHaveIt)
		l.mu.Unlock()
		if added {
			return nil
		} else if !awaited {
			return errOvertaken
		}
	}
	return errOld
}

// settingOvertaken reports whether a copy of the request has been taken, or the version that it names has changed.
func (l *List) settingOvertaken(r record) bool {
	s, versions := r.setting, r.fence.IfMatch
	return l.access.HasTaken(s.Key, s.Tag) || len(versions) > 0 && !slices.Contains(versions, l.access.Standing(s.Key).Version())
}

// standing reads the records of a setting that none has replaced.
func (l *List) standing(key access.Key) (records []record, err error) {
	for _, change := range l.access.Standing(key) {
		r, err := l.loadSetting(change.ID)
		if err != nil {
			return nil, err
		}
		r.setting.Void = change.Void
		records = append(records, r)
	}
	return records, nil
}

// MatterState is a matter's settings, as they bind.
type MatterState struct {
	access.Matter
	Version  string
	Conflict bool // changes that differ have raced, and this is the strictest of them
}

// Matter gives nil for one that has never been set. It may read the disk.
func (l *List) Matter(id string) (*MatterState, error) {
	records, err := l.standing(access.Key{Kind: access.OfMatter, Name: id})
	if len(records) == 0 {
		return nil, err
	}
	first := records[0].setting
	state, changes := &MatterState{Matter: first.Matter}, latest.Changes{first.Change}
	if first.Void {
		state.Team, state.Conflict = nil, true
	}
	for _, r := range records[1:] {
		state.Matter, changes = state.Narrowed(r.setting.Matter), append(changes, r.setting.Change)
		state.Conflict = state.Conflict || !r.setting.Matter.Equal(first.Matter)
	}
	state.Version = changes.Version()
	return state, nil
}
