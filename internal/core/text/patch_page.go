package text

import (
	"bytes"
	"strings"
	"sync/atomic"

	"quillmesh.dev/quillmesh/internal/wire"
)

// The columns of a full page of the patch log.
const (
	colPageIDs     = 0 // the half that a patchRecord lacks
	colPageIndexes = colPageIDs + 1
	colPageStamps  = colPageIndexes + 1 // from the patch before
	colPageLags    = colPageStamps + 1  // spread: how far the base is behind the stamp
	colPageSkews   = colPageLags + 2    // how the differences between the base's counts have changed
	colPageOffsets = colPageSkews + 1   // spread, and only for a deletion
	colPageSizes   = colPageOffsets + 3 // of the four strings
	colPageAuthors = colPageSizes + 4
	colPageEditIDs = colPageAuthors + 1 // after what they have in common with the author's name
	colPageTexts   = colPageEditIDs + 1
	pageColumns    = colPageTexts + 1
)

// maxPagePatches bounds what a forged page can claim.
const maxPagePatches = 1 << 14

func (p *patchPage) rows() []rival {
	rows, r := make([]rival, p.count), wire.NewReader(p.data)
	for i := range rows {
		rows[i] = readRival(r)
	}
	return rows
}

// pageWriter outlives garbage collections, as one in the pool would not. Making one takes longer than compressing a page, and edits wait for both.
var pageWriter atomic.Pointer[columnWriter]

func compressPage(rows []rival) []byte {
	out := pageWriter.Swap(nil)
	if out == nil {
		out = columnWriters.Get().(*columnWriter)
	}
	defer func() {
		if !pageWriter.CompareAndSwap(nil, out) {
			columnWriters.Put(out)
		}
	}()
	c := &out.columns
	var last rival
	for _, r := range rows {
		editID, hasName := strings.CutPrefix(r.editID, r.author)
		c[colPageIDs].Fixed32(uint32(r.id >> 32))
		c[colPageIndexes].Count(r.index<<2 | bit(hasName)<<1 | bit(r.isSettling))
		if r.isSettling {
			c[colPageIDs].Fixed64(uint64(r.reopens))
		}
		c[colPageStamps].Int(int64(r.stamp - last.stamp))
		spread(c[colPageLags:colPageSkews], r.stamp-r.base.Sum())
		for site := 1; site < len(r.base); site++ {
			c[colPageSkews].Int(int64(r.base[site] - r.base[0] - (last.base[site] - last.base[0])))
		}
		if r.deleted != "" {
			spread(c[colPageOffsets:colPageSizes], uint64(r.at))
		}
		for i, s := range [...]string{r.author, editID, r.deleted, r.inserted} {
			c[colPageSizes+i].Count(len(s))
			texts := &c[min(colPageAuthors+i, colPageTexts)]
			*texts = append(*texts, s...)
		}
		last = r
	}
	return bytes.Clone(wire.NewReader(out.pack(colPageAuthors, pageColumns-colPageAuthors)).Bytes())
}

// decompressPage gives empty details for a page that was forged.
func decompressPage(page *patchPage) []rival {
	u := columnReaders.Get().(*columnReader)
	defer columnReaders.Put(u)
	rows := make([]rival, page.count)
	c, err := u.unpack(page.data, pageColumns)
	if err != nil {
		return rows
	}
	c[colPageTexts] = wire.NewReader(bytes.Clone(c[colPageTexts].Rest()))
	take := func(i int) []byte { return c[min(colPageAuthors+i, colPageTexts)].Take(c[colPageSizes+i].Uint()) }
	var last rival
	for i := range rows {
		r, index := &rows[i], int(c[colPageIndexes].Below(1<<31))
		r.id, r.index, r.isSettling = ConflictID(c[colPageIDs].Fixed32())<<32, index>>2, index&1 != 0
		if r.isSettling {
			r.reopens = ConflictID(c[colPageIDs].Fixed64())
		}
		r.stamp = last.stamp + uint64(c[colPageStamps].Int())
		baseSum := r.stamp - c[colPageLags:colPageSkews].gather(1<<32)
		for site := 1; site < len(r.base); site++ {
			r.base[site] = uint64(c[colPageSkews].Int()) + last.base[site] - last.base[0]
		}
		first := (baseSum - r.base.Sum()) / uint64(len(r.base))
		for site := range r.base {
			r.base[site] += first
		}
		author := take(0)
		names := string(author) + string(take(1))
		r.author, r.editID = names[:len(author)], names[len(author)*bit(index&2 == 0):]
		r.deleted, r.inserted = view(take(2)), view(take(3))
		if r.deleted != "" {
			r.at = int(c[colPageOffsets:colPageSizes].gather(1 << 32))
		}
		last = *r
	}
	return rows
}
