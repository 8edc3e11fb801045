package policy

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"quillmesh.dev/quillmesh/internal/core/pb"
	"quillmesh.dev/quillmesh/internal/identity/access"
	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/identity/latest"
	"quillmesh.dev/quillmesh/internal/problem"
	"quillmesh.dev/quillmesh/internal/wire"
)

// A setting is a record with a key and a whole value, such as a matter or a filing. Package latest says which of them stand.
// Since one may give rights and take them, it is admitted as a share is, and confirmed as a wall is.

// settingPrefix begins the bytes of a setting, and of no JSON.
const settingPrefix = 1

var errSettingChanged = problem.New(problem.Changed, "this has been changed since you read it, so nothing was done: "+
	"read it again, and send a new request if you still want this")

func decodeSetting(r record) (record, error) {
	var m pb.PolicySetting
	err := proto.Unmarshal(r.encoded[1:], &m)
	matter, by := m.GetMatter(), m.GetMaker()
	r.setting = &access.SettingChange{
		Setting: access.Setting{
			Key: access.Key{Kind: access.Kind(m.Kind), Name: m.Name}, FiledIn: m.FiledIn,
			Matter: access.Matter{Title: matter.GetTitle(), Client: matter.GetClient(), Restricted: matter.GetRestricted()},
		},
		Change: latest.Change{ID: r.checksum(), Tag: m.Tag, Depth: m.Depth}, Replaces: m.Replaces,
	}
	value := &r.setting.Matter
	if matter.GetLimitsProviders() {
		value.Providers = append([]string{}, matter.Providers...)
	}
	value.Team = slices.Grow(value.Team, len(matter.GetTeam()))
	for _, member := range matter.GetTeam() {
		value.Team = append(value.Team, access.TeamMember{Name: member.Name, Group: member.Group, Role: auth.Role(member.Role)})
	}
	r.maker = &maker{ID: by.GetId(), Name: by.GetName(), Issued: time.Unix(0, by.GetIssuedNs()), Groups: by.GetGroups(), Lifted: by.GetLiftedWalls(), Restore: by.GetRestore()}
	r.shutsOut, r.fence.IfMatch = true, m.IfMatch
	return r, err
}

// settingMessage has only a setting's key and value.
func settingMessage(s access.Setting) *pb.PolicySetting {
	m := &pb.PolicySetting{Kind: uint32(s.Kind), Name: s.Name, FiledIn: s.FiledIn}
	if matter := s.Matter; s.Kind == access.OfMatter {
		m.Matter = &pb.PolicySetting_Matter{
			Title: matter.Title, Client: matter.Client, Restricted: matter.Restricted,
			LimitsProviders: matter.Providers != nil, Providers: matter.Providers,
		}
		for _, member := range matter.Team {
			m.Matter.Team = append(m.Matter.Team, &pb.PolicySetting_Member{Name: member.Name, Group: member.Group, Role: string(member.Role)})
		}
	}
	return m
}

// newSetting makes the record of a change that follows all that stands at this node.
func (l *List) newSetting(s access.Setting, fence Fence, by *access.Caller) (record, error) {
	m, key := settingMessage(s), fence.Key
	if key == "" {
		key = rand.Text()
	}
	request := sha256.Sum256(pb.Append([]byte(by.Name+"\n"+key+"\n"), m))
	m.Tag, m.IfMatch = binary.BigEndian.Uint64(request[:]), fence.IfMatch
	m.Replaces, m.Depth = l.access.Standing(s.Key).Next()
	made := l.makerOf(by, "")
	m.Maker = &pb.PolicySetting_Maker{Id: made.ID, Name: made.Name, Groups: made.Groups, LiftedWalls: made.Lifted, Restore: made.Restore}
	if !made.Issued.IsZero() {
		m.Maker.IssuedNs = made.Issued.UnixNano()
	}
	return decodeRecord(pb.Append([]byte{settingPrefix}, m))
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
