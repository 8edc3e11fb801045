package text

import (
	"slices"
	"sort"
	"unsafe"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// patchLog holds what a conflict would show of each patch in the window, since any of them may yet get a rival.
// Nearly all of it is read only once, when its patch settles, so full pages are compressed.
// Nothing in it is changed in place, so a copy of it stays valid.
type patchLog struct {
	full []patchPage
	last patchPage // not compressed
}

type patchPage struct {
	first patchID
	count int32
	upTo  mesh.Vector // includes the edits of this page and all earlier ones
	data  wire.Writer // rows, or once it is full, columns
}

func (l *patchLog) end() patchID { return l.last.first.plus(int(l.last.count)) }

// append logs the next patch. Its edit has seen every earlier one of its site.
func (l *patchLog) append(e *Edit, seen mesh.Vector, index int, p Patch, deleted []byte) {
	page := &l.last
	page.upTo[e.Site] = seen[e.Site] + 1
	page.count++
	r := rival{id: ConflictID(PinIDOf(e.Key, index)), stamp: seen.Sum(), index: index, base: e.Base, at: p.At, editID: e.ID, author: e.Author.Name}
	r.deleted, r.inserted = view(quoted(deleted)), view(quoted(readOnly(p.Insert)))
	if e.Settles != nil && index == 0 {
		r.reopens, r.isSettling = e.Settles.ID, true
	}
	r.write(&page.data)
}

func view(b []byte) string { return unsafe.String(unsafe.SliceData(b), len(b)) }

// compressIfFull begins a new page if the last has so many bytes.
func (l *patchLog) compressIfFull(size int) {
	if len(l.last.data) < size {
		return
	}
	page := l.last
	page.data = compressPage(page.rows())
	l.full, l.last = append(l.full, page), patchPage{first: l.end(), upTo: page.upTo}
	if len(l.full) > 16 {
		l.last.data = make([]byte, 0, size+size/8) // The document is busy enough to fill it.
	}
}

// firstOutside returns a patch such that a version includes all those before it.
func (l *patchLog) firstOutside(v mesh.Vector) patchID {
	if v.Includes(l.last.upTo) {
		return l.end()
	}
	return l.page(sort.Search(len(l.full), func(i int) bool { return !v.Includes(l.full[i].upTo) })).first
}

// endOf returns a patch such that a version includes none from it on.
func (l *patchLog) endOf(v mesh.Vector) patchID {
	v = v.Meet(l.last.upTo)
	i := sort.Search(len(l.full), func(i int) bool { return l.full[i].upTo.Includes(v) })
	// The rest of that page's last edit may lie in the pages after it.
	upTo := l.page(i).upTo
	page := l.page(sort.Search(len(l.full), func(i int) bool { return !upTo.Includes(l.full[i].upTo) }))
	return page.first.plus(int(page.count))
}

func (l *patchLog) page(i int) *patchPage {
	if i == len(l.full) {
		return &l.last
	}
	return &l.full[i]
}

// pageOf returns the index of a patch's page.
func (l *patchLog) pageOf(id patchID) int {
	return sort.Search(len(l.full), func(i int) bool { return id.before(l.page(i + 1).first) })
}

// dropBefore frees the pages that have only patches before one.
func (l *patchLog) dropBefore(id patchID) {
	if id == l.end() {
		*l = patchLog{last: patchPage{first: id, upTo: l.last.upTo}}
	} else if n := l.pageOf(id); n > 0 {
		l.full = slices.Clone(l.full[n:])
	}
}

func (l *patchLog) weight() int {
	n := capacity(l.full) + capacity(l.last.data)
	for i := range l.full {
		n += capacity(l.full[i].data)
	}
	return n
}

// patchLogReader keeps the pages that it has read.
type patchLogReader struct {
	table *patchTable
	pages map[patchID][]rival // by each page's first patch
	most  int                 // pages, or 0 for any number
}

func (t *patchTable) newReader() *patchLogReader {
	return &patchLogReader{table: t, pages: map[patchID][]rival{}}
}

// get returns a patch's details. Their strings lie in the page, so whoever keeps them must copy them.
func (r *patchLogReader) get(id patchID) rival {
	log := &r.table.log
	i := log.pageOf(id)
	page := log.page(i)
	k := id.compare(page.first)
	if k >= len(r.pages[page.first]) {
		if len(r.pages) == r.most {
			clear(r.pages)
		}
		if i < len(log.full) {
			r.pages[page.first] = decompressPage(page)
		} else {
			r.pages[page.first] = page.rows()
		}
	}
	details := r.pages[page.first][k]
	details.id |= ConflictID(r.table.record(id).idLow)
	return details
}
