package document

import (
	"errors"
	"slices"

	"quillmesh.dev/quillmesh/internal/core/text"
)

// Glance is a text that is not in memory, for a reader who wants it only once. The Set does not keep it, so it displaces no text that is in use.
type Glance struct {
	Version Version
	Weight  int // about, of the text
	load    load
}

// ErrNoText means that the disk lacks a document's text just now.
var ErrNoText = errors.New("this site has yet to copy the text")

// Glance gives nil for a text that is in memory or on its way there, and for a name that has no document.
func (s *Set) Glance(name string) (*Glance, error) {
	var r *record
	var unsaved []openSegment
	if d := s.byName[name]; d != nil {
		if d.IsResident() || len(d.queue) > 0 {
			return nil, nil
		}
		r, unsaved = &d.record, slices.Clone(d.unsaved)
	} else if saved, err := s.tables.Record(name); saved == nil || s.isBeingErased(name) {
		return nil, err
	} else {
		r = new(recordFrom(saved, s.session))
	}
	if r.gap != nil && r.gap.Text {
		return nil, ErrNoText
	}
	l := load{chunks: s.tables.Chunks(), name: name, manifest: r.manifest, unsaved: unsaved, target: r.version, stopped: s.stopped}
	return &Glance{r.forks.versionOf(r.version), r.weight, l}, nil
}

// Load may be called on any goroutine. It fails if a newer image has meanwhile taken the place of the one that it needs.
func (g *Glance) Load() (*text.Frozen, error) {
	t, err := g.load.run()
	if err != nil {
		return nil, err
	}
	return t.Freeze(), nil
}
