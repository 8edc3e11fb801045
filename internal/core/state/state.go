// Package state is what a shard's applied entries add up to: its documents, its tokens and the IDs that it has seen.
//
// Applying an entry needs no document's text, so each takes about the same short time. Every site that has applied the
// same entries has the same state, in whichever causal order it applied them.
package state

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"quillmesh.dev/quillmesh/internal/core/decider"
	"quillmesh.dev/quillmesh/internal/core/dedup"
	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/entry"
	"quillmesh.dev/quillmesh/internal/core/pb"
	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/core/setting"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// ErrBadEntry is another site's fault, or a bug. It says nothing against this disk.
var ErrBadEntry = errors.New("a committed entry cannot be applied")

// Machine is one replica's state. It is for one goroutine.
type Machine struct {
	Docs     *document.Set
	Account  *pool.Account
	Records  dedup.Recent
	Archive  *dedup.Archive
	Decider  decider.State
	Settings setting.Registers // of the cluster, in the one shard that keeps them

	applied   mesh.Vector
	seen      [mesh.Sites]mesh.Vector // what every later entry of each site will have seen
	floor     mesh.Vector
	view      uint64
	members   mesh.SiteSet
	timeline  document.Timeline
	documents uint64
	erased    uint64 // the erasures that have been taken off documents

	closedDays []uint64 // those that have rows of their own, as of the last checkpoint
	shelf      shelf    // of those rows
}

// Config is what a Machine is opened with.
type Config struct {
	Checkpoint []byte        // as Freeze encoded it, or nil for a blank state
	ClosedDays kv.Table      // on the documents' disk: the rows that the checkpoint leaves out
	Account    *pool.Account // a blank one
	Docs       document.Config
	Archive    dedup.Config
}

// Open starts from a checkpoint.
func Open(config Config) (m *Machine, err error) {
	m = &Machine{Account: config.Account, shelf: shelf{config.Docs.Tables.Disk, config.ClosedDays, config.Docs.Fail}}
	if config.Checkpoint != nil {
		if err := m.decode(config.Checkpoint); err != nil {
			return nil, kv.Damaged("checkpoint", err)
		}
		if err := m.recallClosedDays(); err != nil {
			return nil, err
		}
	}
	if m.Docs, err = document.Open(config.Docs); err != nil {
		return nil, err
	}
	m.Account.UseNames(m.Docs.EachMatterInName)
	m.Archive, err = dedup.OpenArchive(config.Archive, &m.Records)
	return m, err
}

// Applied counts the entries that have been applied from each site's log.
func (m *Machine) Applied() mesh.Vector { return m.applied }

// View is the number of the newest view that has begun.
func (m *Machine) View() uint64 { return m.view }

// Members is the sites of that view.
func (m *Machine) Members() mesh.SiteSet { return m.members }

func (m *Machine) Timeline() document.Timeline { return m.timeline }

// tombstonesPerPlace is about how many tombstones take as much of a snapshot, and of its receiver's memory, as one document.
const tombstonesPerPlace = 4

// PlacesTaken counts the shard's documents, and a little for each that has been erased.
// Sites may differ by a few, since an erasure that is applied again after a crash finds nothing left to count.
func (m *Machine) PlacesTaken() uint64 { return m.documents + m.erased/tombstonesPerPlace }

// Floor is the entries that the log on disk need not hold, as of the last checkpoint.
func (m *Machine) Floor() mesh.Vector { return m.floor }

// Complete reports whether the disk has every text, all history and the whole ledger. After a snapshot it does not, for a while.
func (m *Machine) Complete() bool { return m.Archive.Backfilled() && m.Docs.Gaps() == 0 }

// Stable is the applied entries to which no entry still to come is concurrent.
// No further copy of such an edit can turn up, so its dedup record is final.
//
// Only stable entries may leave the log. A replica that has applied something
// that this one has not has then applied all that left, and can be sent a tail.
// Any other can be sent a snapshot. Without this, two could each lack what the other threw away.
func (m *Machine) Stable() mesh.Vector {
	stable := m.applied
	for site := range m.members.All() {
		seen := m.seen[site]
		seen[site] = m.applied[site]
		stable = stable.Meet(seen)
	}
	return stable
}

// ReserveID notes that an entry with an ID has been logged, at the given place. Its ID is in use from this moment.
func (m *Machine) ReserveID(e *entry.Entry, site mesh.Site, seq uint64) {
	var charge pool.Op
	if e.Kind == entry.Edit {
		charge = e.Op
	}
	e.Record = &dedup.Record{
		Key: dedup.Key{Doc: e.Doc, ID: e.Edit.ID}, Site: site, Seq: seq, Content: entry.Content(e.Edit.Key, charge.Declared()), Op: charge,
	}
	if e.OnlyEdits() {
		e.Record.Number = e.Edit.Seen.Sum() + 1
	}
	m.Records.Add(e.Record)
}

// ReleaseID undoes ReserveID, for an entry that has been cut from the log. It does nothing for one without an ID.
func (m *Machine) ReleaseID(e *entry.Entry) {
	if e.Record != nil {
		m.Records.Remove(e.Record)
	}
}

// Apply takes the next entry of a site's log. All that the entry has seen must have been applied.
func (m *Machine) Apply(site mesh.Site, e *entry.Entry) error {
	if e.Kind == entry.Begin {
		m.begin(e)
		m.applied[site]++
		return nil
	}
	m.applied[site]++
	m.seen[site] = m.seen[site].Join(e.Seen)
	m.Account.Apply(site, e.Op)
	if m.applyErasure(site, e) {
		return nil
	}
	switch e.Kind {
	case entry.Note:
		if e.Op.PaysDebt() || e.Op.Overrun() > 0 {
			m.Records.AddPayment(site, m.applied[site], e.Op)
		}
	case entry.Create:
		e.Duplicate = !m.create(e.Doc, site) && !e.InRecord
		if e.InRecord {
			m.documents++
		} else {
			m.Docs.NoteChange(m.Docs.Get(e.Doc), e.News(), site, m)
		}
	case entry.Appoint:
		m.Decider.Appoint(e.Members.First())
	case entry.Claim:
		m.Decider.Claim(site)
	case entry.Decided:
		m.Decider.Decided(e.Doc, e.Edit.Base)
	case entry.Refuse:
		m.Records.Apply(e.Record)
	case entry.Set:
		m.Records.Apply(e.Record)
		if e.Doc != "" {
			return m.applyToDocument(site, e)
		}
		m.Settings = m.Settings.With(e.Setting)
	case entry.Edit, entry.OldestBase, entry.PlaceLegalHold, entry.LiftLegalHold, entry.Announce, entry.Seen:
		return m.applyToDocument(site, e)
	}
	return nil
}

// begin starts a view at the first of its Begin entries, when the applied entries are exactly those that it starts with.
// A site that joins writes nothing before it has applied those. The others may have speculative entries.
func (m *Machine) begin(e *entry.Entry) {
	if e.View <= m.view {
		return
	}
	for site := range (e.Members &^ m.members).All() {
		m.seen[site] = m.applied
	}
	m.Account.Begin(e.View, e.Members)
	m.Account.SetTimeline(uint32(e.Timeline))
	if m.view != 0 && e.Timeline != m.timeline {
		m.Account.Doubt()
	}
	m.view, m.members, m.timeline = e.View, e.Members, e.Timeline
	m.Decider.BeginView(e.Members)
}

// create reports whether the document is new.
func (m *Machine) create(doc string, site mesh.Site) bool {
	d := m.Docs.Get(doc)
	isNew := d == nil
	if isNew {
		d = m.Docs.Create(doc, m)
		m.documents++
	}
	m.Docs.NoteBirth(d, site, isNew, m)
	return isNew
}

func (m *Machine) applyToDocument(site mesh.Site, e *entry.Entry) error {
	if e.Kind == entry.Edit && e.Edit.Seen == (mesh.Vector{}) {
		m.create(e.Doc, site) // An import has no Create before it.
	}
	d := m.Docs.Get(e.Doc)
	switch {
	case d == nil || !d.Version().Includes(e.Edit.Base.Join(e.Edit.Seen)):
		return fmt.Errorf("%w: entry %d of site %d comes before its document or its base", ErrBadEntry, m.applied[site], site)
	case e.InRecord && e.Kind == entry.Edit:
		m.passOver(d, e)
	case e.InRecord, e.Kind == entry.Announce:
	case e.Kind == entry.OldestBase:
		m.Docs.ApplyPromise(d, site, e.Edit.Base, m.members, m)
	case e.Kind == entry.Seen:
		m.Docs.NoteSeen(d, e.Edit.Author.Name, e.Edit.Base, m)
	case e.Kind == entry.Set:
		m.Docs.ChangeSetting(d, e.Setting, m)
	case e.Kind == entry.PlaceLegalHold:
		m.Docs.PlaceLegalHold(d, site, m)
	case e.Kind == entry.LiftLegalHold:
		m.Docs.LiftLegalHold(d, e.Seen, m)
	case !e.Edit.OldestBase().Includes(d.Watermark()):
		return fmt.Errorf("%w: entry %d of site %d has a base that has been purged", ErrBadEntry, m.applied[site], site)
	default:
		m.applyEdit(d, e)
	}
	if !e.InRecord {
		m.Docs.NoteChange(d, e.News(), site, m)
	}
	return nil
}

// applyErasure reports whether the entry's document is erased, by this entry or before it. Only an edit's charge then remains to be applied.
// A redacted edit erases too. Its erasure may come later in the logs, and no reader may see the text with that edit left out.
func (m *Machine) applyErasure(site mesh.Site, e *entry.Entry) bool {
	if e.Doc == "" {
		return false
	}
	e.Erased = m.Docs.Erased(e.Doc)
	if e.Kind == entry.Erase || e.Redacted && !e.Erased {
		m.erase(e.Doc)
		e.Erased = true
	}
	if e.Kind == entry.Erase {
		var position mesh.Vector
		position[site] = m.applied[site]
		m.Docs.NoteErasure(e.Doc, position)
	}
	if e.Erased && e.Record != nil {
		m.chargeOnce(e)
	}
	return e.Erased
}

func (m *Machine) erase(doc string) {
	if ended := uint64(m.Docs.CountCovered(doc)); ended > 0 {
		m.documents -= min(ended, m.documents)
		m.erased++
	}
	m.Docs.Erase(doc, m)
	m.Decider.Forget(doc)
}

// chargeOnce refunds whichever copy of an edit is not to pay.
func (m *Machine) chargeOnce(e *entry.Entry) {
	payer, loser := m.Records.Apply(e.Record)
	if loser != nil && loser.Op.IsCharge() {
		m.Account.Refund(loser.Site, loser.Op)
	}
	e.Payer, e.Duplicate, e.Edit.Tokens = payer, loser != nil, e.Op.Tokens
}

// applyEdit tags the edit with its entry if the document's Listener will need that: to answer a request, or to hide a duplicate.
func (m *Machine) applyEdit(d *document.Document, e *entry.Entry) {
	m.chargeOnce(e)
	var tag any
	if e.Request != nil || e.Duplicate {
		tag = e
	}
	if e.Edit.GivesTitle() {
		made := e.Edit.Seen
		made[e.Edit.Site] = d.Version()[e.Edit.Site] + 1
		e.Record.Made = &made
	}
	m.Docs.Apply(d, &e.Edit, tag, m)
	if e.Edit.Asks {
		m.Decider.Ask(d.Name(), d.Version())
	}
}

// passOver does all that applyEdit does outside the document.
func (m *Machine) passOver(d *document.Document, e *entry.Entry) {
	m.chargeOnce(e)
	made := e.Edit.Seen
	made[e.Edit.Site] = d.Version()[e.Edit.Site] - uint64(e.LaterEdits)
	if e.Edit.GivesTitle() {
		e.Record.Made = &made
	}
	if e.Edit.Asks {
		m.Decider.Ask(d.Name(), made)
	}
}

// Freeze begins a checkpoint of all but the documents, with the given floor. It returns a function that encodes that, on any goroutine.
func (m *Machine) Freeze(floor mesh.Vector) (encode func() []byte) {
	return m.freeze(floor, m.Account.Freeze(), nil)
}

func (m *Machine) freeze(floor mesh.Vector, writeAccount func(*wire.Writer), closedDays []uint64) (encode func() []byte) {
	m.floor = floor
	var records wire.Writer
	m.Records.Write(&records)
	checkpoint := &pb.Checkpoint{
		Applied: pb.Numbers(m.applied), Floor: pb.Numbers(floor), View: m.view, Members: uint32(m.members), Timeline: uint32(m.timeline),
		Documents: m.documents, Erased: m.erased, DedupRecords: records, Decider: m.Decider.Proto(), Settings: m.Settings.Proto(),
		EarlyDays: m.Account.EarlyDays(), ClosedDays: closedDays,
	}
	for _, seen := range m.seen {
		checkpoint.Seen = append(checkpoint.Seen, &pb.Checkpoint_Seen{Entries: pb.Numbers(seen)})
	}
	return func() []byte {
		var account wire.Writer
		writeAccount(&account)
		checkpoint.Account = account
		return pb.Encode(checkpoint)
	}
}

func (m *Machine) decode(data []byte) error {
	var checkpoint pb.Checkpoint
	if err := proto.Unmarshal(data, &checkpoint); err != nil || len(checkpoint.Seen) != mesh.Sites {
		return errors.Join(err, wire.ErrMalformed)
	}
	m.applied, m.floor = pb.Vector(checkpoint.Applied), pb.Vector(checkpoint.Floor)
	m.documents, m.erased, m.closedDays = checkpoint.Documents, checkpoint.Erased, checkpoint.ClosedDays
	m.view, m.members, m.timeline = checkpoint.View, mesh.SiteSet(checkpoint.Members)&mesh.Everyone, document.Timeline(checkpoint.Timeline)
	m.Account.SetTimeline(checkpoint.Timeline)
	m.Decider, m.Settings = decider.StateFrom(checkpoint.Decider), setting.RegistersFrom(checkpoint.Settings)
	for site, seen := range checkpoint.Seen {
		m.seen[site] = pb.Vector(seen.GetEntries())
	}
	account, records := wire.NewReader(checkpoint.Account), wire.NewReader(checkpoint.DedupRecords)
	m.Records.Read(records)
	return errors.Join(m.Account.Decode(account), account.End(), m.Account.RecallEarlyDays(checkpoint.EarlyDays), records.End())
}
