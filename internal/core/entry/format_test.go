package entry

import (
	"bytes"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/chunk"
	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/core/precedence"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// laterField is field 1000 of a protobuf message, which no build knows.
const laterField = "\xc2\x3e\x05later"

func TestEveryKindNamesItsFormat(t *testing.T) {
	for kind := range kinds {
		if format := (&Entry{Kind: kind}).Format(); format > wire.NewestFormat {
			t.Errorf("kind %d could never be logged: list it in kindFeatures", kind)
		}
	}
	var everyFact Entry
	for kind := range everyFact.Edit.Facts {
		everyFact.Edit.Facts[kind] = "x"
	}
	if everyFact.Format() > wire.NewestFormat {
		t.Error("a fact could never be logged: list it in factFeatures")
	}
	if format := (&Entry{Kind: kinds}).Format(); format <= wire.NewestFormat {
		t.Errorf("the next kind would have format %d without being listed", format)
	}
}

func TestAnEntryKeepsFieldsThatThisBuildDoesNotKnow(t *testing.T) {
	large := document.Edit{Payload: &document.Payload{Ref: chunk.Ref{Kind: chunk.History, Size: 9}}}
	entries := []Entry{{Kind: Edit, Edit: large, Stamps: precedence.Stamps{0, 1, 2}}}
	for kind := range kinds {
		if kind != largeEdit && kind != redactedEdit {
			entries = append(entries, Entry{Kind: kind, Members: mesh.Everyone})
		}
	}
	for _, plain := range entries {
		withOwn, withOps := plain, plain
		withOwn.Extension, withOps.Op.Extension = laterField, laterField
		for _, e := range []Entry{withOwn, withOps} {
			data := e.Encode()
			read, err := Decode(0, data)
			if err != nil || read.Kind != e.Kind || read.Extension != e.Extension || read.Op != e.Op ||
				!bytes.Equal(read.Encode(), data) {
				t.Errorf("%+v is read as %+v, %v", e, read, err)
			}
			want := wire.Format(12)
			if e.Kind == Announce || e.Kind == Seen {
				want = 13
			}
			if plain.Format() != want || read.Format() != 13 {
				t.Errorf("kind %d has format %d, and with an extension %d", e.Kind, plain.Format(), read.Format())
			}
			if _, isLarge := PayloadOf(data); isLarge != (e.Edit.Payload != nil) {
				t.Errorf("kind %d is taken for large: %v", e.Kind, isLarge)
			}
			if grown := len(data) - len(plain.Encode()); grown != 1+len(laterField) {
				t.Errorf("kind %d grows by %d bytes", e.Kind, grown)
			}
		}
	}
}

func TestErasingKeepsOnlyTheExtensionOfTheCharge(t *testing.T) {
	e := &Entry{Kind: Edit, Doc: "contract", Extension: "words", Op: pool.Op{Extension: laterField}}
	if e.Redact(); bytes.Contains(e.Encode(), []byte("words")) || e.Op.Extension != laterField {
		t.Errorf("it is left as %+v", e)
	}
}
