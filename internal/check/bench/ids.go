package bench

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"
)

// An idForm turns a writer's numbers into edit IDs, and back. A node remembers each form at a different cost.
type idForm interface {
	appendID(to []byte, w *writer, number int) []byte
	// parse returns a nil writer for an ID that is not this run's.
	parse(id string) (w *writer, number int)
}

func (r *run) newIDForm(name string) (idForm, error) {
	switch name {
	case "counted":
		return countedIDs{r.writers}, nil
	case "new-writers":
		return newWriterIDs{r.writers}, nil
	case "uuid":
		scramble, err := aes.NewCipher([]byte(rand.Text()[:aes.BlockSize]))
		return uuids{r, scramble}, err
	}
	return nil, fmt.Errorf("there are no IDs called %q: choose from counted, new-writers, uuid", name)
}

// countedIDs are name:1, name:2 and so on.
type countedIDs struct{ writers map[string]*writer }

func (countedIDs) appendID(to []byte, w *writer, number int) []byte {
	to = append(append(to, w.name...), ':')
	return strconv.AppendInt(to, int64(number), 10)
}

func (c countedIDs) parse(id string) (*writer, int) {
	name, digits, _ := strings.Cut(id, ":")
	number, _ := strconv.Atoi(digits)
	return c.writers[name], number
}

// newWriterIDs are those of short-lived agents: name.0:1 to name.0:5, then name.1:1, and so on.
type newWriterIDs struct{ writers map[string]*writer }

const editsOfNewWriter = 5

func (newWriterIDs) appendID(to []byte, w *writer, number int) []byte {
	return fmt.Appendf(to, "%s.%d:%d", w.name, (number-1)/editsOfNewWriter, (number-1)%editsOfNewWriter+1)
}

func (n newWriterIDs) parse(id string) (*writer, int) {
	dot := strings.LastIndexByte(id, '.')
	if dot < 0 {
		return nil, 0
	}
	first, second, _ := strings.Cut(id[dot+1:], ":")
	generation, _ := strconv.Atoi(first)
	count, _ := strconv.Atoi(second)
	return n.writers[id[:dot]], generation*editsOfNewWriter + count
}

// uuids look random to a node. Each is its writer's index and its number, encrypted, so that no table of them is needed.
type uuids struct {
	run      *run
	scramble cipher.Block
}

func (u uuids) appendID(to []byte, w *writer, number int) []byte {
	var block [aes.BlockSize]byte
	binary.BigEndian.PutUint64(block[:8], uint64(w.index))
	binary.BigEndian.PutUint64(block[8:], uint64(number))
	u.scramble.Encrypt(block[:], block[:])
	to = append(to, u.run.prefix...)
	for _, group := range [][]byte{block[:4], block[4:6], block[6:8], block[8:10]} {
		to = append(hex.AppendEncode(to, group), '-')
	}
	return hex.AppendEncode(to, block[10:])
}

func (u uuids) parse(id string) (*writer, int) {
	block, err := hex.DecodeString(strings.ReplaceAll(strings.TrimPrefix(id, u.run.prefix), "-", ""))
	if err != nil || len(block) != aes.BlockSize {
		return nil, 0
	}
	u.scramble.Decrypt(block, block)
	index := binary.BigEndian.Uint64(block[:8])
	if index >= uint64(len(u.run.hired)) {
		return nil, 0
	}
	return u.run.hired[index], int(binary.BigEndian.Uint64(block[8:]))
}
