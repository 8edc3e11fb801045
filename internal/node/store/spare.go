package store

import (
	"bytes"
	"context"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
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
		switch path := s.fs.PathJoin(dir, name); {
		case strings.HasSuffix(name, ".log"):
			scavengeLogRows(s.readAroundErrors(path), ifSpare)
		case strings.HasSuffix(name, ".sst") && !s.readTable(path, from, to, ifSpare):
			scavengeTable(s.readAroundErrors(path), ifSpare)
		}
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

// readTable stops at the first damage.
func (s *Store) readTable(path string, from, to []byte, visit rowVisitor) (whole bool) {
	table := s.openTable(path)
	if table == nil {
		return false
	}
	defer table.Close()
	it, err := table.NewIter(sstable.NoTransforms, from, to, sstable.AssertNoBlobHandles)
	if err != nil {
		return false
	}
	for row := it.SeekGE(from, 0); row != nil; row = it.Next() {
		if stored, _, err := row.Value(nil); err == nil {
			visit(row.Kind(), row.K.UserKey, stored)
		}
	}
	return it.Close() == nil
}

// readAroundErrors gives a file with zeros for the sectors that cannot be read.
func (s *Store) readAroundErrors(path string) []byte {
	const sector = 4096
	file, err := s.fs.Open(path)
	if err != nil {
		return nil
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil
	}
	content := make([]byte, info.Size())
	for at := 0; at < len(content); at += sector {
		file.ReadAt(content[at:min(at+sector, len(content))], int64(at))
	}
	return content
}
