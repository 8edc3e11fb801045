package document

import (
	"encoding/json"
	"errors"
	"math"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/pb"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// A named version's copy has only its words. Its structure comes from its document's history, which keeps an origin for it as that expires.

// VersionParser reads one of a document's versions, as clients spell it. One job at a time may use it.
type VersionParser func(doc, spelt string) (Version, bool)

var errCopyMissing = errors.New("a named version has yet to be copied")

// namedVersions reads the label with which each saved copy begins. It is for a job.
func (p *Past) namedVersions(parse VersionParser) (versions []mesh.Vector, err error) {
	t, doc := p.Tables, p.Name
	var copies []string
	err = t.eachRecord(doc+mesh.VersionSeparator, func(name string, _ *pb.Document) bool {
		isCopy := strings.HasPrefix(name, doc+mesh.VersionSeparator)
		if isCopy {
			copies = append(copies, name)
		}
		return isCopy
	})
	for _, name := range copies {
		words, err := p.savedWords(name)
		if err != nil {
			return nil, err
		}
		var label struct{ Version string }
		if line, _, _ := strings.Cut(words, "\n"); json.Unmarshal([]byte(line), &label) != nil {
			continue // The naming was given up.
		}
		if version, ok := parse(doc, label.Version); ok { // One from a zip names no version of this history.
			versions = append(versions, version.Vector)
		}
	}
	return versions, err
}

func (p *Past) savedWords(name string) (string, error) {
	record, err := p.Tables.Record(name)
	if err != nil || record.GetGap() != nil {
		return "", errors.Join(err, errCopyMissing)
	}
	past := Past{Tables: p.Tables, Name: name, Version: pb.Vector(record.GetVersion()), Weight: int(record.GetWeight()), node: p.node, manifest: ManifestFrom(record.GetManifest())}
	saved, err := past.TextAt(past.Version, nil)
	if err != nil {
		return "", err
	}
	return saved.Slice(past.Version, 0, math.MaxInt32), nil
}

// hasErasedName reports whether any of a document's named versions has been erased.
func (t Tables) hasErasedName(doc string) (found bool, err error) {
	names := t.Tombstones.Named(doc + mesh.VersionSeparator)
	err = t.Disk.Keys(names, kv.After(names), func([]byte) bool {
		found = true
		return false
	})
	return found, err
}
