package replica

import (
	"encoding/base64"
	"encoding/binary"
	"runtime"
	"slices"

	"github.com/dchest/siphash"

	"quillmesh.dev/quillmesh/internal/core/view"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// seal signs versions and hashes edits with the shard's secret.
type seal struct {
	secret  view.Secret
	scratch wire.Writer
}

// Each use of the secret begins with its own byte, so that none can pass for another.
const (
	sealsLineage byte = iota
	sealsVersion
	sealsEdit
)

var versionEncoding = base64.RawURLEncoding.Strict()

const (
	signatureBytes = 8
	versionBytes   = mesh.Sites*binary.MaxVarintLen64 + binary.MaxVarintLen32 + signatureBytes
)

func (s *seal) begin(use byte) *wire.Writer {
	if cap(s.scratch) > 1<<16 {
		s.scratch = nil // after a paste
	}
	s.scratch = append(s.scratch[:0], use)
	return &s.scratch
}

func (s *seal) sum() uint64 { return siphash.Hash(s.secret[0], s.secret[1], s.scratch) }

func (s *seal) lineage() uint64 {
	s.begin(sealsLineage)
	return s.sum() | 1
}

func (s *seal) sign(doc string, v version) uint64 {
	w := s.begin(sealsVersion)
	w.Text(doc)
	w.Vector(v.Vector)
	v.branch.Write(w)
	return s.sum()
}

// version names a state of a document. It is signed because a vector that no
// site ever held would corrupt the text's index.
func (s *seal) version(doc string, v version) string {
	return versionEncoding.EncodeToString(s.spell(v, s.sign(doc, v)))
}

func (s *seal) spell(v version, signature uint64) []byte {
	s.scratch = s.scratch[:0]
	s.scratch.Vector(v.Vector)
	v.branch.Write(&s.scratch)
	s.scratch.Fixed64(signature)
	return s.scratch
}

func (s *seal) parse(doc, spelt string) (v version, ok bool) {
	if len(spelt) > versionEncoding.EncodedLen(versionBytes) {
		return v, false
	}
	var buffer [versionBytes]byte
	n, err := versionEncoding.Decode(buffer[:], []byte(spelt))
	r := wire.NewReader(buffer[:n])
	v, signature := version{r.Vector(), view.ReadTimeline(r)}, r.Fixed64()
	// Base64 skips newlines and varints can be padded, but a version has one spelling, the shortest.
	shortest := versionEncoding.EncodedLen(len(s.spell(v, signature)))
	return v, err == nil && r.End() == nil && len(spelt) == shortest && signature == s.sign(doc, v)
}

// key is the same for every copy of a request, wherever it was logged.
func (s *seal) key(e *Edit, base mesh.Vector) uint64 {
	writePatches(s.beginKey(e, base), e.Patches)
	return s.sum()
}

// keyOfEncoded is key for large patches that are already encoded.
func (s *seal) keyOfEncoded(e *Edit, base mesh.Vector, patches []byte) uint64 {
	hash := siphash.New(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, s.secret[0]), s.secret[1]))
	hash.Write(*s.beginKey(e, base))
	for piece := range slices.Chunk(patches, wire.Piece) {
		hash.Write(piece)
		runtime.Gosched()
	}
	return hash.Sum64()
}

func (s *seal) beginKey(e *Edit, base mesh.Vector) *wire.Writer {
	w := s.begin(sealsEdit)
	w.Text(e.ID)
	w.Vector(base)
	w.Text(e.Author.Name) // or sites could differ on who wrote it
	return w
}

// contentOf tells a retry from a different edit under the same ID.
func contentOf(key uint64, tokens int64) uint32 {
	return uint32((key + uint64(tokens)*0x9e3779b97f4a7c15) >> 32)
}
