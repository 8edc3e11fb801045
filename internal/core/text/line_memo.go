package text

import (
	"bytes"
	"math"
	"slices"
	"sort"
	"strings"
	"sync/atomic"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// Few edits add or delete a \n, paint, or write a register. Versions that have the same of those have the same lines,
// with the same looks at their ends, and the same registers. So what a reader works out from only that holds at them all.

// lineLog lists those edits, once a document has values. It is in no image, and it is frozen by copying the struct.
type lineLog struct {
	from  mesh.Vector // it lists all that this lacks
	edits [mesh.Sites][]lineEdit
	memos *atomic.Pointer[[]keptMemo] // the newest first. It is nil until the log has begun
}

type lineEdit struct {
	number uint64
	family string // if it only writes registers of one: their keys up to the first colon
	before uint64 // the number of the last edit before it that is not of that family
}

// mostLineEdits bounds the list of each site, and mostLineMemos the memos.
const mostLineEdits, mostLineMemos = 1024, 128

// noteLines follows each merge.
func (m *merge) noteLines() {
	log, site := &m.lines, m.edit.Site
	if !m.hasValues {
		return
	}
	if log.memos == nil {
		log.from, log.memos = m.version, new(atomic.Pointer[[]keptMemo])
	}
	changesLines := m.deletesLine || slices.ContainsFunc(m.edit.Patches, func(p Patch) bool { return strings.Contains(p.Insert, "\n") })
	e := lineEdit{number: m.version[site] - m.dot.age(m.version), before: log.from[site]}
	if !changesLines && !m.edit.Values.setsRegisters() || e.number <= log.from[site] {
		return
	}
	if !changesLines {
		e.family = familyOf(m.edit.Values)
	}
	edits := log.edits[site]
	if n := len(edits); n > 0 && edits[n-1].family == e.family {
		e.before = edits[n-1].before
	} else if n > 0 {
		e.before = edits[n-1].number
	}
	if len(edits) == mostLineEdits {
		log.from[site], edits = edits[mostLineEdits/2-1].number, slices.Clone(edits[mostLineEdits/2:])
	}
	log.edits[site] = append(edits, e)
}

func familyOf(v *Values) string {
	if len(v.Paints) > 0 {
		return ""
	}
	family := v.Writes[0].Key[:strings.IndexByte(v.Writes[0].Key, ':')+1]
	if slices.ContainsFunc(v.Writes, func(w Write) bool { return !strings.HasPrefix(w.Key, family) }) {
		return ""
	}
	return strings.Clone(family)
}

// hasLineEnd looks at the first n code points of a segment.
func (s *segment) hasLineEnd(body []byte, n int) bool {
	text := s.text(body)
	at := bytes.IndexByte(text, '\n')
	return at >= 0 && (n == s.length() || at < byteOffset(text, s.length(), n))
}

// LineMemo is a place for one string, which all versions with the same lines share. Any goroutine may use it.
// The zero value keeps nothing.
type LineMemo struct {
	memos  *atomic.Pointer[[]keptMemo]
	key    memoKey
	isPast bool // a later edit has changed the lines
}

type memoKey struct {
	edits   mesh.Vector // each site's last that matters
	ignored string
	purpose string
}

type keptMemo struct {
	memoKey
	value string
}

// LineMemo gives that of a version. It takes no account of the registers of one family, whose keys begin with ignored, which ends with their first colon.
func (d *Doc) LineMemo(at mesh.Vector, ignored string) LineMemo { return d.lines.memoAt(at, ignored) }

// LineMemo is as for a Doc.
func (f *Frozen) LineMemo(at mesh.Vector, ignored string) LineMemo {
	return f.lines.memoAt(at, ignored)
}

func (log *lineLog) memoAt(at mesh.Vector, ignored string) LineMemo {
	if !at.Includes(log.from) {
		return LineMemo{}
	}
	key := log.keyAt(at, ignored)
	return LineMemo{log.memos, key, key != log.keyAt(mesh.Vector{math.MaxUint64, math.MaxUint64, math.MaxUint64}, ignored)}
}

func (log *lineLog) keyAt(at mesh.Vector, ignored string) memoKey {
	key := memoKey{edits: log.from, ignored: ignored}
	for site, edits := range log.edits {
		n := sort.Search(len(edits), func(i int) bool { return edits[i].number > at[site] })
		if n > 0 && ignored != "" && edits[n-1].family == ignored {
			key.edits[site] = edits[n-1].before
		} else if n > 0 {
			key.edits[site] = edits[n-1].number
		}
	}
	return key
}

// For gives another place of the same versions.
func (m LineMemo) For(purpose string) LineMemo {
	m.key.purpose = purpose
	return m
}

// CanKeep is false of the zero value.
func (m LineMemo) CanKeep() bool { return m.memos != nil }

// IsPast reports whether the newest version has other lines. Few later readers will then want this one.
func (m LineMemo) IsPast() bool { return m.isPast }

func (m LineMemo) all() []keptMemo {
	if m.memos == nil || m.memos.Load() == nil {
		return nil
	}
	return *m.memos.Load()
}

// Value gives what was kept, unless that has had to make room.
func (m LineMemo) Value() (value string, found bool) {
	for _, kept := range m.all() {
		if kept.memoKey == m.key {
			return kept.value, true
		}
	}
	return "", false
}

// Keep drops the oldest of the document's other memos that do not fit in so many bytes. Equal values count once.
// Of two calls at once, one may be lost.
func (m LineMemo) Keep(value string, room int) {
	if !m.CanKeep() {
		return
	}
	old := m.all()
	if i := slices.IndexFunc(old, func(kept keptMemo) bool { return kept.value == value }); i >= 0 {
		value = old[i].value
	}
	all := []keptMemo{{m.key, value}}
	room -= len(value)
	for _, kept := range old {
		if !slices.ContainsFunc(all, func(other keptMemo) bool { return other.value == kept.value }) {
			room -= len(kept.value)
		}
		if room < 0 || len(all) == mostLineMemos {
			break
		}
		if kept.memoKey != m.key {
			all = append(all, kept)
		}
	}
	m.memos.Store(&all)
}
