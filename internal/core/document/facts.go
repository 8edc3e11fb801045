package document

import (
	"strings"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/wire"
)

// Facts are what the site that logged an edit found out about it, so that the log can be read without the text.
// They are no part of its body: no merge reads them, and they do not tell a retry from another edit. An empty one is absent.
type Facts [factKinds]string

// To add a kind, name it at the end of this list, and in factFeatures.
// One that may be large belongs in the body instead, as text.Edit.Before does.
const (
	// FactDeleted is all that the patches deleted, end to end: see Quote.
	FactDeleted = iota
	// FactReviewer is set if a person asked for this verdict. It is one byte, since they may have no name, and then that name.
	FactReviewer
	// FactTakesBack says which edits a restore or an accepted revert took back: see history.TakenBack.
	FactTakesBack
	// FactNews is an encoded change.News. Only an edit that is large, mentions somebody or closes a suggestion needs it.
	FactNews
	factKinds
)

var factFeatures = wire.Kinds{InBase: 3, Later: []wire.Feature{wire.Events}}

// Format is the first that has all these facts.
func (f *Facts) Format() wire.Format {
	format := wire.Format(wire.BaseFormat)
	for kind := factFeatures.InBase; kind < factKinds; kind++ {
		if f[kind] != "" {
			format = max(format, factFeatures.Feature(kind).Format())
		}
	}
	return format
}

func (f *Facts) write(w *wire.Writer) {
	var present uint64
	for kind, fact := range f {
		if fact != "" {
			present |= 1 << kind
		}
	}
	w.Uint(present)
	for _, fact := range f {
		if fact != "" {
			w.Text(fact)
		}
	}
}

func (f *Facts) read(r *wire.Reader) {
	present := r.Below(1 << factKinds)
	for kind := range f {
		if present>>kind&1 != 0 {
			f[kind] = r.Text()
		}
	}
}

// Bytes is about the length of their encoding.
func (f *Facts) Bytes() (n int) {
	for _, fact := range f {
		n += len(fact)
	}
	return n
}

// A tiny request can delete a whole document from an old base, again and again. These bound the reading and the logging that it costs.
const (
	MaxQuotedChars   = 4096
	MaxQuotedPatches = 256
)

// Quote notes what an edit deletes from a text that has its base. Beyond the bounds it notes nothing, and only a replay has those words.
func (e *Edit) Quote(t *text.Doc) { e.Facts[FactDeleted] = t.Deleted(e.Base, quoted(e.Patches)) }

// quoted gives all of an edit's patches, or none.
func quoted(patches []text.Patch) []text.Patch {
	deleted := 0
	for _, p := range patches {
		deleted += p.Delete
	}
	if deleted == 0 || deleted > MaxQuotedChars || len(patches) > MaxQuotedPatches {
		return nil
	}
	return patches
}

// Deleted gives what each patch deleted, if the entry says. A large edit must have its body.
func (e *Edit) Deleted() (words []string, known bool) {
	rest := e.Facts[FactDeleted]
	words = make([]string, len(e.Patches))
	for i, p := range e.Patches {
		end := 0
		for range p.Delete {
			if end == len(rest) {
				return nil, false
			}
			_, size := utf8.DecodeRuneInString(rest[end:])
			end += size
		}
		words[i], rest = rest[:end], rest[end:]
	}
	return words, true
}

// SetReviewer notes who asked for a verdict.
func (e *Edit) SetReviewer(name string) { e.Facts[FactReviewer] = "\x00" + name }

// Reviewer undoes SetReviewer.
func (e *Edit) Reviewer() (name string, asked bool) {
	return strings.CutPrefix(e.Facts[FactReviewer], "\x00")
}
