package replica

import (
	"encoding/binary"
	"maps"
	"math"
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

// numbers are a writer's highest, and those just below it that are known to be free.
// A writer with several edits in flight often overtakes itself.
type numbers struct {
	highest uint64
	free    uint64 // bit i stands for highest-i; not saved
}

func (ns numbers) isFree(n uint64) bool { return n > ns.highest || ns.free>>(ns.highest-n)&1 != 0 }

func (ns numbers) with(n uint64) numbers {
	if n > ns.highest {
		ns = numbers{n, ^(^ns.free << (n - ns.highest))}
	}
	ns.free &^= 1 << (ns.highest - n)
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
		used, ws.forgot = numbers{n, math.MaxUint64}, ws.forgot || len(ws.used) >= limit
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
		ws.used[r.Text()] = numbers{highest: r.Uint()}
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
