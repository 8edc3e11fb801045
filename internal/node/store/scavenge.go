package store

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
	"github.com/cockroachdb/pebble/v2/sstable/valblk"
)

// This file finds the sound parts of Pebble's files by their checksums alone, so it knows their layouts.

// isChecksum reports whether some bytes begin with a CRC, in the form in which Pebble stores one.
func isChecksum(stored []byte, crc uint32) bool {
	return binary.LittleEndian.Uint32(stored) == (crc>>15|crc<<17)+0xa282ead8
}

// A table's block is its content, a byte that names its compression, and the checksum of both.
// A block of rows begins with its longest key's length in four bytes, the version 1, and its 7 columns in two bytes.
var rowsSignature = []byte{0, 0, 1, 7, 0}

const (
	// Snappy leaves the signature as it is, since nothing in it repeats, and puts a few bytes before the block.
	minBeforeSignature, maxBeforeSignature = 2, 9
	// maxBlock is well above a full block and a value that is just too small for a file.
	maxBlock = 4 * largeValue
)

// scavengeTable visits the rows of each sound block. It needs neither the index nor the footer.
func scavengeTable(table []byte, visit rowVisitor) {
	for at := 0; ; {
		found := bytes.Index(table[at:], rowsSignature)
		if found < 0 {
			return
		}
		signature, earliest := at+found, at
		at = signature + 1
		for start := max(signature-maxBeforeSignature, earliest); start <= signature-minBeforeSignature; start++ {
			if size := blockSize(table[start:]); size > 0 {
				readBlock(table[start:start+size], block.CompressionIndicator(table[start+size]), visit)
				at = max(at, start+size+block.TrailerLen)
				break
			}
		}
	}
}

// blockSize is that of the content of the sound block that some bytes begin with, or 0.
func blockSize(b []byte) int {
	crc, summed := uint32(0), 0
	for size := 1; size <= min(len(b)-block.TrailerLen, maxBlock); size++ {
		if block.CompressionIndicator(b[size]) > block.SnappyCompressionIndicator {
			continue
		}
		if crc, summed = crc32.Update(crc, castagnoli, b[summed:size+1]), size+1; isChecksum(b[summed:], crc) {
			return size
		}
	}
	return 0
}

var keySchema = colblk.DefaultKeySchema(pebble.DefaultComparer, 16)

// readBlock passes over values that lie in other blocks. Only a key's older values do.
func readBlock(content []byte, compression block.CompressionIndicator, visit rowVisitor) {
	size, err := block.DecompressedLen(compression, content)
	if err != nil {
		return
	}
	rows, decoder := make([]byte, size), new(colblk.DataBlockDecoder)
	if block.DecompressInto(compression, content, rows) != nil || !bytes.HasPrefix(rows[min(minBeforeSignature, size):], rowsSignature) ||
		colblk.InitDataBlockMetadata(&keySchema, new(block.Metadata), rows) != nil {
		return
	}
	decoder.Init(&keySchema, rows)
	var it colblk.DataBlockIter
	it.InitOnce(&keySchema, pebble.DefaultComparer, new(valblk.Reader))
	if it.Init(decoder, sstable.NoTransforms) != nil {
		return
	}
	for row := it.First(); row != nil; row = it.Next() {
		if row.V.IsInPlaceValue() {
			visit(row.Kind(), row.K.UserKey, row.V.InPlaceValue())
		}
	}
}

// A write-ahead log is pages of 32 KiB, and those hold the chunks of commits:
//
//	checksum of all behind the size (4) | size (2) | kind (1) | log's number (4) | offset synced (8) | payload
//
// A new store's first log has short chunks, which lack the offset, and whose kinds are 4 less.
const (
	logPage     = 32 << 10
	chunkHeader = 19
	shortHeader = 11
)

const (
	wholeChunk = 9 + iota
	firstChunk
	middleChunk
	lastChunk
	chunkKinds = 4
)

type logChunk struct {
	kind    byte
	log     uint32
	payload []byte
	size    int // with its header
}

// readChunk reads the sound chunk that the rest of a page begins with, if any.
func readChunk(page []byte) (c logChunk, sound bool) {
	if len(page) < shortHeader {
		return c, false
	}
	kind, header := page[6], chunkHeader
	if kind < wholeChunk {
		kind, header = kind+chunkKinds, shortHeader
	}
	end := header + int(binary.LittleEndian.Uint16(page[4:]))
	if kind < wholeChunk || kind > lastChunk || end > len(page) || !isChecksum(page, crc32.Checksum(page[6:end], castagnoli)) {
		return c, false
	}
	return logChunk{kind, binary.LittleEndian.Uint32(page[7:]), page[header:end], end}, true
}

// loggedCommit is a commit up to its first damaged chunk.
type loggedCommit struct {
	log   uint32 // its number
	at    int    // where it begins
	batch []byte
	whole bool
}

func (c *loggedCommit) eachRow(visit rowVisitor) {
	for rows := batchrepr.Read(c.batch); ; {
		kind, key, stored, ok, _ := rows.Next()
		if !ok {
			return
		}
		visit(kind, key, stored)
	}
}

// scavengeLog visits each commit whose beginning is sound.
// A file that Pebble has used again ends with an earlier log's, which are visited too.
func scavengeLog(log []byte, visit func(*loggedCommit)) {
	var commit *loggedCommit
	finish := func() {
		if commit != nil {
			visit(commit)
		}
		commit = nil
	}
	for at := 0; at < len(log); {
		chunk, sound := readChunk(log[at:min(at-at%logPage+logPage, len(log))])
		if chunk.kind == wholeChunk || chunk.kind == firstChunk {
			finish()
			commit = &loggedCommit{log: chunk.log, at: at}
		}
		if sound && commit != nil && !commit.whole && commit.log == chunk.log {
			commit.batch, commit.whole = append(commit.batch, chunk.payload...), chunk.kind == wholeChunk || chunk.kind == lastChunk
		} else {
			finish()
		}
		at += max(chunk.size, 1)
	}
	finish()
}

func scavengeLogRows(log []byte, visit rowVisitor) {
	scavengeLog(log, func(c *loggedCommit) { c.eachRow(visit) })
}
