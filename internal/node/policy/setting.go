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

var (
	errLiftsRestriction = problem.New(problem.PreconditionRequired, "this matter is restricted, and the request does not say whether it stays so, "+
		`so nothing was changed: send all its settings, with "restricted" as true or false`)
	errDropsProviders = problem.New(problem.PreconditionRequired, "this would let the matter's words go to every provider, so nothing was changed: "+
		"send its providers too or, to allow all, its ETag as If-Match")
)

// checkWidening refuses a change that would open a matter, or allow it every provider, without having said so.
// It is given the changes that the request replaces. Any other goes on standing, and so goes on restricting.
func (l *List) checkWidening(request Request, replaced latest.Changes) error {
	if request.Setting.Kind != access.OfMatter {
		return nil
	}
	records, err := l.recordsOf(replaced)
	var strictest access.Matter
	for _, r := range records {
		strictest = strictest.Narrowed(r.setting.Matter)
	}
	switch {
	case err != nil:
		return err
	case strictest.Restricted && !request.Setting.Matter.Restricted && !request.LiftsRestriction:
		return errLiftsRestriction
	case strictest.Providers != nil && request.Setting.Matter.Providers == nil && !slices.Contains(request.IfMatch, replaced.Version()):
		return errDropsProviders
	}
	return nil
}

// newSetting makes the record of a change that follows some others.
func (l *List) newSetting(s access.Setting, fence Fence, by *access.Caller, replaced latest.Changes) (record, error) {
	request := sha256.Sum256(append(encodeValue(s), by.Name+"\n"+cmp.Or(fence.Key, rand.Text())...))
	change := access.SettingChange{Setting: s, Change: latest.Change{Tag: binary.BigEndian.Uint64(request[:])}}
	change.Replaces, change.Depth = replaced.Next()
	change.Tentative = l.config.Format.On().Has(wire.TentativeSettings)
	return encodeSetting(change, fence.IfMatch, l.makerOf(by, ""))
}

// offerSetting is Offer for a setting. It needs a current list even without security, so that it replaces every change that has been confirmed.
func (l *List) offerSetting(ctx context.Context, request Request) (Outcome, error) {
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
	s := *request.Setting
	replaced := l.access.Standing(s.Key).Binding()
	r, err := l.newSetting(s, request.Fence, by, replaced)
	if err != nil {
		return Outcome{}, err
	}
	// A version can come back, so the request must name the very changes that it replaces.
	if !r.fence.names(replaced) || l.settingOvertaken(r) {
		err = errOvertaken // A retry gets its first answer, and a request for another version 412.
	} else if err = l.checkWidening(request, replaced); err != nil {
		return Outcome{}, err
	} else {
		err = l.admitSetting(ctx, r, by)
	}
	outcome := Outcome{ShutsOut: true, Version: latest.Changes{r.setting.Change}.Version()}
	records := []record{r}
	if err == errOvertaken {
		outcome.Repeated = true
		records, err = l.recordsForRepeat(r)
	}
	if err == nil {
		err = l.confirmSettings(ctx, records, start, &outcome)
	}
	if err == nil {
		err = l.makeFinal(ctx, records, r.setting.Tag, &outcome)
	}
	outcome.Confirmed = err == nil
	return outcome, err
}

// recordsForRepeat is for a request that has been overtaken. If that was by a copy of itself, then the copy, or what has replaced it,
// may not be durable yet.
func (l *List) recordsForRepeat(r record) ([]record, error) {
	standing := l.access.Standing(r.setting.Key)
	// Such a copy was never answered, and this may be a late one, so it must not get another chance.
	hasGivenWay := func(c latest.Change) bool { return c.Tag == r.setting.Tag && !standing.Binds(c) }
	if !l.access.HasTaken(r.setting.Key, r.setting.Tag) || len(r.fence.IfMatch) > 0 && slices.ContainsFunc(standing, hasGivenWay) {
		return nil, errSettingChanged
	}
	return l.recordsOf(standing)
}

func (l *List) confirmSettings(ctx context.Context, records []record, start time.Time, outcome *Outcome) error {
	outcome.Waiting = 0
	for _, r := range records {
		p, err := l.confirm(ctx, r, start, outcome.Repeated)
		if outcome.Waiting, outcome.record = outcome.Waiting|p.waiting, r.digest; err != nil {
			return err
		}
	}
	return nil
}

// makeFinal adds a request's second record, if its first is among some that have been confirmed. It needs no approver,
// since it gives nothing that the first did not. A caller that has hung up may have made a later change, so it gets none.
func (l *List) makeFinal(ctx context.Context, confirmed []record, tag uint64, outcome *Outcome) error {
	i := slices.IndexFunc(confirmed, func(r record) bool { return r.setting.Tag == tag && r.setting.Tentative && !r.setting.Void })
	if i < 0 {
		return nil
	}
	first, change := confirmed[i], *confirmed[i].setting
	change.Tentative = false
	if change.Matter.Restricted {
		change.ListsShares, change.Shares = true, l.access.SharesIn(change.Name)
	}
	second, err := encodeSetting(change, first.fence.IfMatch, first.maker)
	if err = cmp.Or(err, ctx.Err()); err != nil {
		return err
	}
	return l.confirmSettings(ctx, []record{second}, time.Now(), outcome)
}

func (l *List) admitSetting(ctx context.Context, r record, by *access.Caller) error {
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
	s := r.setting
	return l.access.HasTaken(s.Key, s.Tag) || !r.fence.names(l.access.Standing(s.Key))
}

// names reports whether a request is for the version that some changes have, or for any.
func (f Fence) names(standing latest.Changes) bool {
	return len(f.IfMatch) == 0 || slices.Contains(f.IfMatch, standing.Version())
}

// recordsOf may read the disk.
func (l *List) recordsOf(changes latest.Changes) (records []record, err error) {
	for _, change := range changes {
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
	return l.matterOf(l.access.Standing(access.Key{Kind: access.OfMatter, Name: id}))
}

func (l *List) matterOf(standing latest.Changes) (*MatterState, error) {
	records, err := l.recordsOf(standing.Binding())
	if len(records) == 0 {
		return nil, err
	}
	for _, r := range records {
		r.setting.Matter = r.setting.Matter.WithEachMemberOnce()
	}
	first := records[0].setting
	state := &MatterState{Matter: first.Matter, Version: standing.Version()}
	if first.Void {
		state.Team, state.Conflict = nil, true
	}
	for _, r := range records[1:] {
		state.Matter = state.Narrowed(r.setting.Matter)
		state.Conflict = state.Conflict || !r.setting.Matter.Equal(first.Matter)
	}
	return state, nil
}
