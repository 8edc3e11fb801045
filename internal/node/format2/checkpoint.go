package format2

import (
	"encoding/binary"
	"slices"

	"github.com/klauspost/compress/s2"

	"quillmesh.dev/quillmesh/internal/core/dedup"
	"quillmesh.dev/quillmesh/internal/core/pb"
	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// checkpoint is what a shard's applied entries add up to, apart from its documents. The zero value has applied none.
type checkpoint struct {
	applied  mesh.Vector
	view     uint64
	members  mesh.SiteSet
	timeline uint32
	seen     [mesh.Sites]mesh.Vector
	filed    mesh.Vector // The records up to here are in the archive, and the rest in records.
	records  *dedup.Recent
	account  pool.Statement
}

func (c *checkpoint) read(r *wire.Reader) {
	c.applied, c.view, c.members, c.timeline = r.Vector(), r.Uint(), r.SiteSet(), readTimeline(r)
	c.filed = r.Vector()
	var records [mesh.Sites][]*dedup.Record
	for site := range mesh.Everyone.All() {
		c.seen[site], records[site] = r.Vector(), readRecords(r, site)
	}
	c.records, c.account = dedup.ImportRecent(c.filed, records), readStatement(r)
	for _, record := range slices.Concat(records[:]...) {
		c.countCharge(record)
	}
}

// countCharge gives budgets what was spent. Version 0.1 had none, and kept that only in its ledger.
func (c *checkpoint) countCharge(record *dedup.Record) {
	if record.IsCharged() {
		c.account.CountCharge(record.Site, record.Op)
	}
}

// stable is the applied entries to which no entry still to come is concurrent. The log has all that lie beyond.
func (c *checkpoint) stable() mesh.Vector {
	stable := c.applied
	for site := range c.members.All() {
		seen := c.seen[site]
		seen[site] = c.applied[site]
		stable = stable.Meet(seen)
	}
	return stable
}

func (c *checkpoint) proto(floor mesh.Vector, documents uint64) *pb.Checkpoint {
	m := &pb.Checkpoint{
		Applied: pb.Numbers(c.applied), Floor: pb.Numbers(floor), View: c.view, Members: uint32(c.members), Timeline: c.timeline,
		Documents: documents,
	}
	for _, seen := range c.seen {
		m.Seen = append(m.Seen, &pb.Checkpoint_Seen{Entries: pb.Numbers(seen)})
	}
	return m
}

func readRecords(r *wire.Reader, site mesh.Site) (records []*dedup.Record) {
	record := dedup.Record{Site: site}
	for range r.Count() {
		record.Seq += r.Uint()
		if r.Bool() {
			record.Doc = r.Text()
		}
		record.ID, record.Content = r.Text(), r.Fixed32()
		pays := r.Bool()
		record.Op = opOfEdit(readOp(r), record.Doc, record.ID)
		records = append(records, dedup.Imported(record, pays))
	}
	return records
}

// convertArchive converts the dedup records that are final, which are both the old IDs and the ledger.
func (s *shard) convertArchive(saved *checkpoint) error {
	var archived mesh.Vector
	found, err := s.readRow(s.table(tableArchived), "archive", func(r *wire.Reader) { archived = r.Vector() })
	if !found || err != nil {
		return err
	}
	blocks := s.table(tableBlocks)
	err = s.eachRow(blocks, func(key, row []byte) error {
		if len(key) != len(blocks)+16 {
			return kv.Damaged("archive", wire.ErrMalformed)
		}
		records, err := decodeBlock(mesh.Site(binary.BigEndian.Uint64(key[len(blocks):])%mesh.Sites), row)
		if err != nil {
			return err
		}
		for _, record := range records {
			if record.Seq <= saved.filed[record.Site] {
				saved.countCharge(record)
			}
		}
		return s.to.Archive().Import(records)
	})
	if err != nil {
		return err
	}
	return s.to.Archive().FinishImport(archived)
}

func decodeBlock(site mesh.Site, block []byte) (records []*dedup.Record, err error) {
	const largest = 1 << 28
	if size, err := s2.DecodedLen(block); err != nil || size > largest {
		return nil, kv.Damaged("archive", wire.ErrMalformed)
	}
	data, err := s2.Decode(nil, block)
	if err != nil {
		return nil, kv.Damaged("archive", err)
	}
	err = decode(data, "archive", func(r *wire.Reader) { records = readRecords(r, site) })
	return records, err
}
