package service

import (
	"encoding/base64"
	"encoding/binary"
	"runtime"
	"slices"

	"github.com/dchest/siphash"

	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// Secret is drawn when a shard is founded.
type Secret [2]uint64

// signer signs versions and hashes edits with the shard's secret.
type signer struct {
	secret  Secret
	scratch wire.Writer
}

// Each use of the secret begins with its own byte, so that none can pass for another.
const (
	hashesCluster byte = iota
	signsVersion
	hashesEdit
	hashesDigest
	signsReceipt
	keysCursors
)

var versionEncoding = base64.RawURLEncoding.Strict()

const (
	signatureBytes = 8
	versionBytes   = mesh.Sites*binary.MaxVarintLen64 + binary.MaxVarintLen32 + signatureBytes
)

func (s *signer) begin(use byte) *wire.Writer {
	if cap(s.scratch) > 1<<16 {
		s.scratch = nil // after a paste
	}
	s.scratch = append(s.scratch[:0], use)
	return &s.scratch
}

func (s *signer) sum() uint64 { return siphash.Hash(s.secret[0], s.secret[1], s.scratch) }

// ClusterID tells the replicas of one cluster's shard from another's, and gives nothing of the secret away. It is never zero.
func (secret Secret) ClusterID() uint64 {
	s := signer{secret: secret}
	s.begin(hashesCluster)
	return s.sum() | 1
}

func (s *signer) sign(doc string, v document.Version) uint64 {
	w := s.begin(signsVersion)
	w.Text(doc)
	w.Vector(v.Vector)
	w.Uint(uint64(v.Timeline))
	return s.sum()
}

// version names a state of a document. It is signed because a vector that no
// site ever held would corrupt the text's index.
func (s *signer) version(doc string, v document.Version) string {
	return versionEncoding.EncodeToString(s.spell(v, s.sign(doc, v)))
}

func (s *signer) spell(v document.Version, signature uint64) []byte {
	s.scratch = s.scratch[:0]
	s.scratch.Vector(v.Vector)
	s.scratch.Uint(uint64(v.Timeline))
	s.scratch.Fixed64(signature)
	return s.scratch
}

func (s *signer) parse(doc, spelt string) (v document.Version, ok bool) {
	if len(spelt) > versionEncoding.EncodedLen(versionBytes) {
		return v, false
	}
	var buffer [versionBytes]byte
	n, err := versionEncoding.Decode(buffer[:], []byte(spelt))
	r := wire.NewReader(buffer[:n])
	v, signature := document.Version{Vector: r.Vector(), Timeline: document.Timeline(r.Below(1 << 32))}, r.Fixed64()
	// Base64 skips newlines and varints can be padded, but a version has one spelling, the shortest.
	shortest := versionEncoding.EncodedLen(len(s.spell(v, signature)))
	return v, err == nil && r.End() == nil && len(spelt) == shortest && signature == s.sign(doc, v)
}

// key is the same for every copy of a request, wherever it was logged.
func (s *signer) key(e *Edit, base mesh.Vector) uint64 {
	if e.Digest != "" {
		w := s.begin(hashesDigest)
		w.Text(e.ID)
		w.Text(e.Author.Name)
		w.Text(e.Digest)
		return s.sum()
	}
	document.WriteBody(s.beginKey(e, base), e.body())
	return s.sum()
}

// keyOfEncoded is key for large patches that are already encoded.
func (s *signer) keyOfEncoded(e *Edit, base mesh.Vector, patches []byte) uint64 {
	if e.Digest != "" {
		return s.key(e, base)
	}
	hash := siphash.New(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, s.secret[0]), s.secret[1]))
	hash.Write(*s.beginKey(e, base))
	for piece := range slices.Chunk(patches, wire.Piece) {
		hash.Write(piece)
		runtime.Gosched()
	}
	return hash.Sum64()
}

func (s *signer) beginKey(e *Edit, base mesh.Vector) *wire.Writer {
	w := s.begin(hashesEdit)
	w.Text(e.ID)
	w.Vector(base)
	w.Text(e.Author.Name) // or sites could differ on who wrote it
	return w
}
