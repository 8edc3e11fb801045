package dedup

import (
	"cmp"
	"maps"
	"slices"
	"unsafe"

	"github.com/klauspost/compress/s2"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// A block has all that remains of one site's entries, from the end of the block before it. So a backfill
// may stop anywhere, and go on from a site that has cut its blocks elsewhere. The other tables are made from the blocks.
type block struct {
	site    mesh.Site
	last    uint64 // the entry with which it ends
	records []*Record
	used    map[rowKey]numbers // the counted IDs whose records have gone
}

func (t Tables) blockKey(b block) []byte { return t.Blocks.Key(uint64(b.site), b.last) }

func (b block) size() int { return len(b.records) + len(b.used) }

func (b *block) use(row rowKey, ids numbers) {
	if b.used == nil {
		b.used = map[rowKey]numbers{}
	}
	b.used[row] = b.used[row].join(ids)
}

func (b *block) join(next block) {
	b.last, b.records = next.last, append(b.records, next.records...)
	for row, ids := range next.used {
		b.use(row, ids)
	}
}

func (b block) encode() []byte {
	var w wire.Writer
	writeRecords(&w, b.records)
	inOrder := func(a, b rowKey) int {
		return cmp.Or(cmp.Compare(a.doc, b.doc), cmp.Compare(a.writer, b.writer), cmp.Compare(a.block, b.block))
	}
	for _, row := range slices.SortedFunc(maps.Keys(b.used), inOrder) {
		ids := b.used[row]
		w.Text(row.doc)
		w.Text(row.writer)
		w.Uint(row.block)
		w.Bytes(ids[:])
	}
	return s2.Encode(nil, w)
}

func decodeBlock(site mesh.Site, last uint64, encoded []byte) (block, error) {
	data, err := uncompress(encoded)
	if err != nil {
		return block{}, err
	}
	r := wire.NewReader(data)
	b := block{site: site, last: last, records: readRecords(r, site)}
	for r.Err() == nil && len(r.Rest()) > 0 {
		var ids numbers
		row := rowKey{r.Text(), r.Text(), true, r.Uint()}
		if copy(ids[:], r.Bytes()) != len(ids) {
			r.Fail()
		}
		b.use(row, ids)
	}
	return b, r.End()
}

func uncompress(encoded []byte) ([]byte, error) {
	const largest = 1 << 28
	if size, err := s2.DecodedLen(encoded); err != nil || size > largest {
		return nil, wire.ErrMalformed
	}
	return s2.Decode(nil, encoded)
}

// skimBlock visits a block's records with no allocation for each, since every edit's passes through here. Visit must not keep the record.
func skimBlock(encoded []byte, visit func(*Record)) error {
	data, err := uncompress(encoded)
	if err != nil {
		return err
	}
	rd := wire.NewReader(data)
	inPlace := func() string {
		b := rd.Bytes() // Nothing writes to data again.
		return unsafe.String(unsafe.SliceData(b), len(b))
	}
	var r Record
	for range rd.Count() {
		if r.readNext(rd, inPlace); rd.Err() == nil {
			visit(&r)
		}
	}
	return rd.Err()
}
