package doclist

import (
	"encoding/binary"
	"errors"
	"maps"
	"math/bits"
	"slices"

	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/wire"
)

// blockLines is how many lines a row holds, but for the last. It is part of the disk's format, and is the bits of one word of a lineSet.
const blockLines = 64

func blocksOf(volume kv.Table, o Order) kv.Table { return append(slices.Clip(volume), '0'+byte(o)) }
func postingsOf(volume kv.Table) kv.Table        { return slices.Clip(append(slices.Clip(volume), 'p')) }

// homesOf is the row that says, in a byte for each line, which block of an order has it.
func homesOf(volume kv.Table, o Order) []byte { return append(slices.Clip(volume), 'h', '0'+byte(o)) }

// putVolume replaces a volume. The lines are sorted by name, and are no more than 256 blocks hold.
func (x Index) putVolume(batch *kv.Batch, bound string, lines []line) {
	volume := x.volume(bound)
	batch.DeleteRange(volume, volume.End())
	batch.Set(x.sizes().Named(bound), binary.AppendUvarint(nil, uint64(len(lines))))
	putPostings(batch, postingsOf(volume), lines)
	numbers := make([]uint16, len(lines))
	for i := range numbers {
		numbers[i] = uint16(i)
	}
	for o := range orders {
		slices.SortFunc(numbers, func(a, b uint16) int { return o.compare(lines[a], lines[b]) })
		fences, blocks, homes := wire.Writer{}, blocksOf(volume, o), make([]byte, len(lines))
		for i := 0; i < len(lines); i += blockLines {
			lines[numbers[i]].write(&fences)
			block := make(wire.Writer, 0, 4096)
			for _, number := range numbers[i:min(i+blockLines, len(lines))] {
				lines[number].write(&block)
				homes[number] = byte(i / blockLines)
			}
			batch.Set(blocks.Key(uint64(i/blockLines)), block)
		}
		batch.Set(x.fences(o).Named(bound), fences)
		if o != ByName {
			batch.Set(homesOf(volume, o), homes)
		}
	}
}

// readVolume gives its lines by name.
func (x Index) readVolume(bound string) (lines []line, err error) {
	var malformed error
	blocks := blocksOf(x.volume(bound), ByName)
	err = x.Disk.Scan(blocks, blocks.End(), func(_, row []byte) bool {
		lines, malformed = appendLines(lines, slices.Clone(row))
		return malformed == nil
	})
	return lines, errors.Join(err, malformed)
}

// A gram is three bytes of a name, or of a word in a title. Zeros follow the word's end, so every byte of it begins a gram.
// The grams that share two bytes share a row. It has, for each, the third byte and then the distances between the lines that have it.
const gramBytes = 3

func putPostings(batch *kv.Batch, table kv.Table, lines []line) {
	type posting struct {
		distances []byte
		next      int // the line after the last that it has
	}
	postings := map[uint32]*posting{}
	add := func(text []byte, number int) {
		var gram uint32
		for _, b := range slices.Backward(text) {
			if gram = gram>>8 | uint32(b)<<16; b == ' ' {
				gram = 0
				continue
			}
			p := postings[gram]
			if p == nil {
				p = new(posting)
				postings[gram] = p
			}
			if number >= p.next {
				p.distances, p.next = binary.AppendUvarint(p.distances, uint64(number-p.next)), number+1
			}
		}
	}
	for number, l := range lines {
		add(l.name, number)
		add(l.title, number)
	}
	var row wire.Writer
	grams := slices.Sorted(maps.Keys(postings))
	for i, gram := range grams {
		row.Byte(byte(gram))
		row.Bytes(postings[gram].distances)
		if i+1 == len(grams) || grams[i+1]>>8 != gram>>8 {
			batch.Set(append(table, byte(gram>>16), byte(gram>>8)), row)
			row = nil
		}
	}
}

// gramsOf gives what a line must have to have all the words. Those that share no byte come first, since they tell the most.
// A word that is too short for a gram stands for all that begin with it.
func gramsOf(words [][]byte) (grams [][]byte) {
	var overlapping [][]byte
	for at, more := 0, true; more; at++ {
		more = false
		for _, word := range words {
			last := max(len(word)-gramBytes, 0)
			if at > last || len(word) == 0 {
				continue
			}
			more = true
			if gram := word[at:min(at+gramBytes, len(word))]; at%gramBytes == 0 || at == last {
				grams = append(grams, gram)
			} else {
				overlapping = append(overlapping, gram)
			}
		}
	}
	return append(grams, overlapping...)
}

// A lineSet has a bit for each line of a volume, in the order of their names, and so a word for each block.
type lineSet []uint64

func (set lineSet) blocks() (count int) {
	for _, word := range set {
		count += min(bits.OnesCount64(word), 1)
	}
	return count
}

// inOrder gives the blocks of another order that have some of the lines.
func (set lineSet) inOrder(homes []byte) (blocks [256]bool) {
	for i, word := range set {
		for ; word != 0; word &= word - 1 {
			if number := i*blockLines + bits.TrailingZeros64(word); number < len(homes) {
				blocks[homes[number]] = true
			}
		}
	}
	return blocks
}

var errBadPosting = errors.New("a posting names a line that its volume lacks")

// keepThoseWith takes out the lines that lack a gram.
func (set lineSet) keepThoseWith(gram []byte, disk kv.Reader, postings kv.Table) error {
	having := make(lineSet, len(set))
	var malformed error
	add := func(_, row []byte) bool {
		for r := wire.NewReader(row); len(r.Rest()) > 0 && malformed == nil; {
			third, distances := r.Byte(), r.Bytes()
			if malformed = r.Err(); malformed == nil && (len(gram) < gramBytes || gram[2] == third) {
				malformed = having.add(distances)
			}
		}
		return malformed == nil
	}
	var err error
	if key := append(postings, gram[:min(len(gram), 2)]...); len(gram) == 1 {
		err = disk.Scan(key, kv.After(key), add)
	} else {
		var row []byte
		row, err = disk.Get(key)
		add(nil, row)
	}
	if malformed != nil {
		return damaged(malformed)
	}
	for i := range set {
		set[i] &= having[i]
	}
	return err
}

func (set lineSet) add(distances []byte) error {
	for number := uint64(0); len(distances) > 0; number++ {
		distance, n := binary.Uvarint(distances)
		if number += distance; n <= 0 || number/blockLines >= uint64(len(set)) {
			return errBadPosting
		}
		set[number/blockLines] |= 1 << (number % blockLines)
		distances = distances[n:]
	}
	return nil
}
