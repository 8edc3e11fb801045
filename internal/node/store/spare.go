package store

import (
	"bytes"
	"context"
	"io"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/block/blockkind"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
	"github.com/cockroachdb/pebble/v2/wal"
)

// rowVisitor takes a key and a value as they are stored. It must not keep them.
type rowVisitor func(kind pebble.InternalKeyKind, key, stored []byte)

// eachSpareRow visits what can be read of the rows that were ever set in a span, in no order, and some of them twice.
// It reads each file alone: through Pebble, a damaged block would hide the other files' rows between its first key and its last.
func (s *Store) eachSpareRow(span Span, visit func(key, stored []byte)) {
	if bytes.Compare(span.From, span.To) >= 0 {
		return
	}
	from, to, dir := dataKey(span.From), dataKey(span.To), s.fs.PathJoin(s.root, "db")
	ifSpare := func(kind pebble.InternalKeyKind, key, stored []byte) {
		isSet := kind == pebble.InternalKeyKindSet || kind == pebble.InternalKeyKindSetWithDelete
		if isSet && bytes.Compare(from, key) <= 0 && bytes.Compare(key, to) < 0 {
			visit(key[1:], stored)
		}
	}
	names, _ := s.fs.List(dir)
	for _, name := range names {
		if !strings.HasSuffix(name, ".sst") {
			continue
		}
		if table := s.openTable(s.fs.PathJoin(dir, name)); table != nil {
			readTable(table, from, to, ifSpare)
			table.Close()
		}
	}
	logs, _ := wal.Scan(wal.Dir{FS: s.fs, Dirname: dir})
	for _, log := range logs {
		readLog(log, ifSpare)
	}
}

// openTable returns nil if it cannot.
func (s *Store) openTable(path string) *sstable.Reader {
	file, err := s.fs.Open(path)
	if err != nil {
		return nil
	}
	options := s.options()
	options.EnsureDefaults()
	if readable, err := sstable.NewSimpleReadable(file); err == nil {
		if table, err := sstable.NewReader(context.Background(), readable, options.MakeReaderOptions()); err == nil {
			return table
		}
	}
	file.Close()
	return nil
}

// readTable goes on behind each damaged block.
func readTable(table *sstable.Reader, from, to []byte, visit rowVisitor) {
	readOn := func() (done bool) {
		it, err := table.NewIter(sstable.NoTransforms, from, to, sstable.AssertNoBlobHandles)
		if err != nil {
			return false
		}
		for row := it.SeekGE(from, 0); row != nil; row = it.Next() {
			if stored, _, err := row.Value(nil); err == nil {
				visit(row.Kind(), row.K.UserKey, stored)
			}
			from = successor(row.K.UserKey)
		}
		return it.Close() == nil
	}
	if readOn() {
		return
	}
	for _, end := range blockEnds(table) {
		if bytes.Compare(end, from) < 0 {
			continue
		}
		if from = successor(end); bytes.Compare(from, to) >= 0 || readOn() {
			return
		}
	}
}

func successor(key []byte) []byte { return append(bytes.Clone(key), 0) }

// blockEnds lists, in order, the last key that each of a table's blocks may hold. It lists none if the index is damaged.
func blockEnds(table *sstable.Reader) (ends [][]byte) {
	layout, err := table.Layout()
	if err != nil || !layout.Format.BlockColumnar() {
		return nil
	}
	for _, handle := range layout.Index {
		index, err := table.BlockReader().Read(context.Background(), block.NoReadEnv, nil, handle, blockkind.SSTableIndex,
			func(*block.Metadata, []byte) error { return nil })
		if err != nil {
			continue
		}
		var it colblk.IndexIter
		if it.Init(table.Comparer, index.BlockData(), sstable.NoTransforms) == nil {
			for more := it.First(); more; more = it.Next() {
				ends = append(ends, bytes.Clone(it.Separator()))
			}
		}
		index.Release()
	}
	return ends
}

// readLog reads a write-ahead log up to its end, or its first damage.
func readLog(log wal.LogicalLog, visit rowVisitor) {
	commits := log.OpenForRead()
	defer commits.Close()
	for {
		commit, _, err := commits.NextRecord()
		if err != nil {
			return
		}
		batch, err := io.ReadAll(commit)
		if err != nil {
			return
		}
		for rows := batchrepr.Read(batch); ; {
			kind, key, stored, ok, _ := rows.Next()
			if !ok {
				break
			}
			visit(kind, key, stored)
		}
	}
}
