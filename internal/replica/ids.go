package replica

import (
	"encoding/binary"
	"maps"
	"slices"
	"strconv"
	"strings"

	"quillmesh.dev/quillmesh/internal/wire"
)

// splitID takes apart a counted ID, writer:n. Any other ID is its own writer, with no number.
func splitID(id string) (writer string, n uint64, counted bool) {
	colon := strings.LastIndexByte(id, ':')
	digits := id[colon+1:]
	if colon < 0 || digits == "" || digits[0] == '0' && digits != "0" {
		return id, 0, false
	}
	n, err := strconv.ParseUint(digits, 10, 64)
	if err != nil {
		return id, 0, false
	}
	return id[:colon], n, true
}

// writers lets the common edit, a writer's next number, be known as new
// without the archive, which is on disk and may still be backfilling.
type writers struct {
	used     map[string]numbers
	forgot   bool // the writers that came after the map was full
	freeForm bool // some ID was not counted
}

// numbers are those that a writer has used, from floor up. Its edits overtake each other, and when many are
// refused and sent again they do so by hundreds: asking the disk about each would prolong the overload.
type numbers struct {
	highest uint64
	floor   uint64   // not saved, nor is used
	used    []uint64 // a bit for each, from the start of floor's word
}

// keptWords bounds used.
const keptWords = 64

func (ns numbers) isFree(n uint64) bool {
	return n > ns.highest || n >= ns.floor && ns.used[n/64-ns.floor/64]>>(n%64)&1 == 0
}

// with reuses the memory of ns.
func (ns numbers) with(n uint64) numbers {
	if n < ns.floor {
		return ns
	}
	if words := n/64 - ns.floor/64 + 1; words > keptWords {
		ns.used = slices.Delete(ns.used, 0, int(min(words-keptWords, uint64(len(ns.used)))))
		ns.floor = (n/64 + 1 - keptWords) * 64
	}
	word := int(n/64 - ns.floor/64)
	ns.used = append(ns.used, make([]uint64, max(0, word+1-len(ns.used)))...)
	ns.used[word] |= 1 << (n % 64)
	ns.highest = max(ns.highest, n)
	return ns
}

func (ws *writers) note(id string, limit int) {
	writer, n, counted := splitID(id)
	if !counted {
		ws.freeForm = true
		return
	}
	used, known := ws.used[writer]
	if !known {
		used, ws.forgot = numbers{floor: n - min(n, 256)}, ws.forgot || len(ws.used) >= limit
	}
	if known || !ws.forgot {
		ws.used[writer] = used.with(n)
	}
}

func (ws *writers) surelyNew(id string) bool {
	writer, n, counted := splitID(id)
	if !counted {
		return !ws.freeForm
	}
	used, known := ws.used[writer]
	return known && used.isFree(n) || !known && !ws.forgot
}

func (ws *writers) write(w *wire.Writer) {
	w.Bool(ws.forgot)
	w.Bool(ws.freeForm)
	w.Count(len(ws.used))
	for _, writer := range slices.Sorted(maps.Keys(ws.used)) {
		w.Text(writer)
		w.Uint(ws.used[writer].highest)
	}
}

func readWriters(r *wire.Reader) writers {
	ws := writers{forgot: r.Bool(), freeForm: r.Bool(), used: map[string]numbers{}}
	for range r.Count() {
		writer, highest := r.Text(), r.Uint()
		ws.used[writer] = numbers{floor: highest}.with(highest)
	}
	return ws
}

// An archived ID is five bytes of a row that holds up to 256 of a writer's numbers:
// the number's low byte, and the content.
const idBytes = 5

func (k keys) idRow(c claim) (key []byte, low byte) {
	writer, n, counted := splitID(c.id)
	key = append(append(k.named(tableIDs, c.doc), 0), writer...)
	if counted {
		key = binary.BigEndian.AppendUint64(append(key, 0), n>>8)
	}
	return key, byte(n)
}

// archivedID reports whether an ID is in the archive, and whether with this content.
func (r *Replica) archivedID(c claim, content uint32) (known, same bool) {
	key, low := r.keys.idRow(c)
	row, err := r.config.Disk.Get(key)
	r.fail(err)
	for ; len(row) >= idBytes; row = row[idBytes:] {
		if row[0] == low {
			known, same = true, same || binary.BigEndian.Uint32(row[1:]) == content
		}
	}
	return known, same
}
