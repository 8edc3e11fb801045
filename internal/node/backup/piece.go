package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"sync"

	"filippo.io/age"
	"github.com/klauspost/compress/zstd"

	"quillmesh.dev/quillmesh/internal/node/backup/objects"
	"quillmesh.dev/quillmesh/internal/wire"
)

// A piece is compressed, and then encrypted with age, which notices any change or cut. It begins with its own name, so that it cannot pass for another.
// A segment's first piece has the hashes of its others, and of the segment before.

// layout is raised when an earlier build would misread what is in the store.
const layout = 1

// ErrDamaged means that the store has answered, but not with what a node wrote there.
var ErrDamaged = errors.New("the backup is damaged")

func damaged(name, format string, args ...any) error {
	return fmt.Errorf("%w: %s: %w", ErrDamaged, name, fmt.Errorf(format, args...))
}

// groupSize keeps each folder small enough to list.
const groupSize = 2000

func groupName(run string, group uint64) string { return fmt.Sprintf("%s/pieces/%07d", run, group) }

func segmentName(run string, n uint64) string {
	return fmt.Sprintf("%s/%010d", groupName(run, n/groupSize), n)
}

func rowsName(run string, n uint64, p Part) string {
	return fmt.Sprintf("%s.%02d", segmentName(run, n), int(p))
}
func erasedName(run string, n uint64) string { return segmentName(run, n) + ".erased" }

// header comes before a segment's commits.
type header struct {
	Site   string
	At     int64
	Format wire.Format
	// Raised is there if the format was raised within the segment.
	Raised   raised `json:",omitzero"`
	Previous []byte
	Rows     []rowsNote
	Erased   []byte // that piece's hash, if there is one
	Shipped  Parts  // have all their commits here
	Whole    Parts  // can be restored to this instant
}

// raised says that the commits before a time are of an earlier format.
type raised struct {
	From wire.Format
	At   int64
}

type rowsNote struct {
	Part  Part
	First bool // of a base
	Hash  []byte
}

type object struct {
	name       string
	content    []byte
	overwrites bool // Its name is one of release 0.4's.
}

func hashOf(content []byte) []byte {
	sum := sha256.Sum256(content)
	return sum[:]
}

// packer is for one goroutine.
type packer struct {
	recipients []age.Recipient
	zstd       *zstd.Encoder
}

func newPacker(recipients []age.Recipient) (*packer, error) {
	z, err := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(1<<20), zstd.WithEncoderCRC(false))
	return &packer{recipients, z}, err
}

// pack has fill write the content. Those writes go to memory, and any error comes back at the end.
func (p *packer) pack(name string, fill func(write func([]byte))) (object, error) {
	var out bytes.Buffer
	plain, err := age.Encrypt(&out, p.recipients...)
	if err != nil {
		return object{}, err
	}
	p.zstd.Reset(plain)
	write := func(b []byte) {
		if err == nil {
			_, err = p.zstd.Write(b)
		}
	}
	var start wire.Writer
	start.Text(name)
	write(start)
	fill(write)
	err = errors.Join(err, p.zstd.Close(), plain.Close())
	return object{name: name, content: bytes.Clone(out.Bytes())}, err // without the buffer's spare room, since it may wait for long
}

var unpacker = sync.OnceValues(func() (*zstd.Decoder, error) {
	return zstd.NewReader(nil, zstd.WithDecoderMaxMemory(objects.Largest))
})

// Reader is a store, with the keys that decrypt it.
type Reader struct {
	Store      objects.Store
	Identities []age.Identity
}

func get(ctx context.Context, from objects.Store, name string) ([]byte, error) {
	content, err := from.Get(ctx, name)
	if errors.Is(err, objects.ErrMissing) {
		return nil, damaged(name, "%w", err)
	} else if err != nil {
		return nil, fmt.Errorf("read %s: %w", name, err)
	}
	return content, nil
}

// piece undoes pack. The piece must have the wanted hash, unless that is nil.
func (r Reader) piece(ctx context.Context, name string, want []byte) (content, hash []byte, err error) {
	stored, err := get(ctx, r.Store, name)
	if err != nil {
		return nil, nil, err
	}
	plain, err := age.Decrypt(bytes.NewReader(stored), r.Identities...)
	if _, otherKey := errors.AsType[*age.NoIdentityMatchError](err); otherKey {
		return nil, nil, fmt.Errorf("%s was encrypted to another key than those given, or has been altered", name)
	}
	if err == nil {
		content, err = decompress(plain)
	}
	if err != nil {
		return nil, nil, damaged(name, "it has been cut short or altered: %w", err)
	}
	in, hash := wire.NewReader(content), hashOf(stored)
	if written := in.Text(); written != name {
		return nil, nil, damaged(name, "another piece has been put in its place: %.100q", written)
	}
	if want != nil && !bytes.Equal(hash, want) {
		return nil, nil, damaged(name, "it is not the piece that its segment lists")
	}
	return in.Rest(), hash, nil
}

func decompress(from io.Reader) ([]byte, error) {
	packed, err := io.ReadAll(from)
	if err != nil {
		return nil, err
	}
	z, err := unpacker()
	if err != nil {
		return nil, err
	}
	return z.DecodeAll(packed, nil)
}

// A record is plain JSON, so that nodes, which have no secret key, can tell what has expired. It has no document's name or words.
// Its checksum covers its name.

func encodeRecord(name string, value any) object {
	content, _ := json.Marshal(value)
	return object{name: name, content: fmt.Appendf(content, "\n%d %x\n", layout, hashOf(append([]byte(name), content...)))}
}

func readRecord(ctx context.Context, from objects.Store, name string, value any) error {
	stored, err := get(ctx, from, name)
	if err != nil {
		return err
	}
	content, last, _ := bytes.Cut(stored, []byte("\n"))
	var itsLayout int
	var sum []byte
	if _, err := fmt.Sscanf(string(last), "%d %x\n", &itsLayout, &sum); err != nil || !bytes.HasSuffix(last, []byte("\n")) || !bytes.Equal(sum, hashOf(append([]byte(name), content...))) {
		return damaged(name, "it has been cut short, altered or replaced")
	}
	if itsLayout != layout {
		return fmt.Errorf("%s was written by a later build, or has been altered: use that build", name)
	}
	if err := json.Unmarshal(content, value); err != nil {
		return damaged(name, "%w", err)
	}
	return nil
}
