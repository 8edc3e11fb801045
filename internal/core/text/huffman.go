package text

import (
	"encoding/binary"
	"errors"

	"github.com/klauspost/compress/huff0"
)

// The parts of RFC 8878 that a frame without matches needs.
const (
	frameStart   = "\x28\xb5\x2f\xfd\xa0" // the magic number; one segment, whose size follows in four bytes
	blockBytes   = 1 << 16
	literalsKind = 2 | 3<<2 // Huffman-coded in four streams, with sizes of 18 bits
)

const (
	rawBlock = iota
	repeatBlock
	codedBlock
)

// appendHuffman writes a zstd frame that has literals only. In a column of numbers, matches
// are chance: looking for them takes four times as long, and makes the result larger.
func appendHuffman(out, column []byte, scratch *huff0.Scratch) []byte {
	out = binary.LittleEndian.AppendUint32(append(out, frameStart...), uint32(len(column)))
	for len(column) > 0 {
		block := column[:min(len(column), blockBytes)]
		column = column[len(block):]
		header := func(kind, size int) []byte { return appendBits(out, uint64(size<<3|kind<<1|bit(len(column) == 0)), 3) }

		scratch.Reuse = huff0.ReusePolicyNone
		switch coded, _, err := huff0.Compress4X(block, scratch); {
		case errors.Is(err, huff0.ErrUseRLE):
			out = append(header(repeatBlock, len(block)), block[0])
		case err != nil || len(coded)+16 > len(block):
			out = append(header(rawBlock, len(block)), block...)
		default:
			out = appendBits(header(codedBlock, 5+len(coded)+1), literalsKind|uint64(len(block))<<4|uint64(len(coded))<<22, 5)
			out = append(append(out, coded...), 0) // no sequences
		}
	}
	return out
}

func appendBits(out []byte, bits uint64, bytes int) []byte {
	return binary.LittleEndian.AppendUint64(out, bits)[:len(out)+bytes]
}
