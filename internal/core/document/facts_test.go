package document

import (
	"slices"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/wire"
)

func readBack(t *testing.T, e *Edit) *Edit {
	t.Helper()
	var w wire.Writer
	e.Write(&w)
	r, read := wire.NewReader(w), new(Edit)
	if read.Read(r); r.End() != nil {
		t.Fatal(r.End())
	}
	return read
}

func TestAnEntrySaysWhatItsAuthorDeletedWithinItsBounds(t *testing.T) {
	doc := text.New()
	doc.Apply(&text.Edit{Key: 1, Patches: []text.Patch{{Insert: "Zoë pays 😀" + strings.Repeat(".", MaxQuotedChars)}}})
	base := doc.Version()
	doc.Apply(&text.Edit{Key: 2, Base: base, Patches: []text.Patch{{Delete: 10}}})
	for _, c := range []struct {
		patches []text.Patch
		want    []string
	}{
		{[]text.Patch{{Delete: 3, Insert: "Ann"}, {At: 4, Insert: "now "}, {At: 9, Delete: 2}}, []string{"Zoë", "", "😀."}},
		{[]text.Patch{{At: 10, Delete: MaxQuotedChars}}, []string{strings.Repeat(".", MaxQuotedChars)}},
		{[]text.Patch{{At: 9, Delete: MaxQuotedChars + 1}}, nil},
	} {
		e := &Edit{Edit: text.Edit{Base: base, Seen: base, Patches: c.patches}}
		e.Quote(doc)
		if got, known := readBack(t, e).Deleted(); !slices.Equal(got, c.want) || known != (c.want != nil) {
			t.Errorf("%v deleted %.20q, %v", c.patches, got, known)
		}
	}
}

func TestAnEntryKeepsItsSectionsAndItsFormat(t *testing.T) {
	e := &Edit{Edit: text.Edit{Before: "\xff looks"}}
	e.SetReviewer("")
	read := readBack(t, e)
	if _, asked := read.Reviewer(); !asked || read.Before != e.Before || read.OfFormat11 {
		t.Errorf("%+v is read as %+v", e, read)
	}
	if old := readBack(t, &Edit{Edit: text.Edit{OfFormat11: true}}); !old.OfFormat11 || old.OfFormat8 {
		t.Errorf("an edit of format 11 is read as %+v", old)
	}
}
