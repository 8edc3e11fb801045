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
	highest  map[string]uint64
	forgot   bool // the writers that came after the map was full
	freeForm bool // some ID was not counted
}

func (ws *writers) note(id string, limit int) {
	writer, n, counted := splitID(id)
	if !counted {
		ws.freeForm = true
		return
	}
	highest, known := ws.highest[writer]
	if !known && len(ws.highest) >= limit {
		ws.forgot = true
	}
	if known && n > highest || !known && !ws.forgot {
		ws.highest[writer] = n
	}
}

func (ws *writers) surelyNew(id string) bool {
	writer, n, counted := splitID(id)
	if !counted {
		return !ws.freeForm
	}
	highest, known := ws.highest[writer]
	return known && n > highest || !known && !ws.forgot
}

func (ws *writers) write(w *wire.Writer) {
	w.Bool(ws.forgot)
	w.Bool(ws.freeForm)
	w.Count(len(ws.highest))
	for _, writer := range slices.Sorted(maps.Keys(ws.highest)) {
		w.Text(writer)
		w.Uint(ws.highest[writer])
	}
}

func readWriters(r *wire.Reader) writers {
	ws := writers{forgot: r.Bool(), freeForm: r.Bool(), highest: map[string]uint64{}}
	for range r.Count() {
		ws.highest[r.Text()] = r.Uint()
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
