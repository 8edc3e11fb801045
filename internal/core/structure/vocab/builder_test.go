package vocab_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/catalog"
	"quillmesh.dev/quillmesh/internal/core/structure/property"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
)

var markers = map[string]string{
	"{": vocab.FieldStart, "|": vocab.FieldResult, "}": vocab.FieldEnd, "<": vocab.Link, "[": vocab.Control, ">": vocab.WrapperEnd,
	"^": vocab.Footnote, "*": vocab.Picture, "(": vocab.Bookmark, ")": vocab.Markup, "=": vocab.FieldCode,
}

// write adds a story in which each marker is a sign, and "=" is the code of a reference.
func write(b *vocab.Builder, s *vocab.Strand, story string) {
	for _, r := range story {
		props := property.Props{vocab.KindKey: markers[string(r)], "xml": string(r)}
		if strings.ContainsRune("{|<[(=", r) {
			props[vocab.OpensKey] = "true"
		}
		switch {
		case r == '\n':
			s.EndParagraph(b.Mark(s.Len()+1, 0, nil), "")
		case r == '=':
			s.Item(vocab.Store(props).With(vocab.TextKey, `REF a \r`))
		case props[vocab.KindKey] != "":
			s.Item(vocab.Store(props))
		default:
			s.Text(string(r), "")
		}
	}
}

func build(story string) *sheet.Plan {
	p := sheet.NewPlan(sheet.Empty(), "import", 1)
	b := vocab.NewBuilder(p, "")
	body := b.NewStory()
	write(b, body.Strand, story)
	vocab.Insert(p, 0, 0, body.Finish())
	return p
}

func flatten(s *sheet.Sheet) string {
	var out strings.Builder
	at := 0
	for _, it := range vocab.Items(s, s) {
		out.WriteString(s.Text(at, it.At) + it.Props.Get("xml"))
		at = it.At
	}
	return out.String() + s.Text(at, s.Len())
}

func randomStory(r *rand.Rand, depth int) (story string) {
	for range r.IntN(4) {
		switch n := r.IntN(11); {
		case n < 6 || depth == 0:
			story += []string{"a", "é😀", "\n", "^", "*", "(", ")"}[r.IntN(7)]
		case n < 8:
			story += "{=" + randomStory(r, r.IntN(2)*(depth-1)) + "|" + randomStory(r, depth-1) + "}"
		case n == 8:
			story += "{=" + randomStory(r, depth-1) + "}"
		default:
			story += []string{"<", "["}[r.IntN(2)] + randomStory(r, depth-1) + ">"
		}
	}
	return story
}

func TestItemsGivesBackWhatWasBuilt(t *testing.T) {
	stories := []string{"a}b|c=d>e{f<\n", "a" + strings.Repeat("<", 100) + "b" + strings.Repeat(">", 100), "{=|a<b}c>\n"}
	for seed := range uint64(5000) {
		stories = append(stories, randomStory(rand.New(rand.NewPCG(seed, 0)), 4)+"\n")
	}
	for _, story := range stories {
		if got := flatten(build(story).Sheet); got != story {
			t.Fatalf("built %q, and got %q", story, got)
		}
	}
}

func TestARangeKeepsItsMarkersWhileItHasAnyWords(t *testing.T) {
	for _, c := range []struct {
		story    string
		from, to int
		want     string
	}{
		{"a{=|bc\nde}f\n", 0, 2, "{=|c\nde}f\n"},
		{"a{=|bc\nde}f\n", 3, 7, "a{=|bc}\n"},
		{"a{=|b<c>}d\n", 1, 2, "a{=|<c>}d\n"},
		{"a{=|b<c>}d\n", 1, 3, "ad\n"},
	} {
		p := build(c.story)
		if p.Replace(c.from, c.to, sheet.Slice{}); flatten(p.Sheet) != c.want {
			t.Errorf("%q without [%d, %d) is %q, and not %q", c.story, c.from, c.to, flatten(p.Sheet), c.want)
		}
	}
}

func TestANoteAndItsBookmarkStayWithTheWordBefore(t *testing.T) {
	p := build("(ab(^)(c\n")
	var chars []int
	for _, o := range p.Objects(0, p.Len()) {
		chars = append(chars, o.Char())
	}
	if !slices.Equal(chars, []int{0, 1, 1, 1, 2}) {
		t.Errorf("the objects are on the characters %v", chars)
	}
	if first, other := p.Content("1").Get(vocab.ParagraphKey), p.Content("2").Get(vocab.ParagraphKey); first != string(p.ParagraphAt(0).ID()) || other != "" {
		t.Errorf("the bookmarks name the paragraphs %q and %q", first, other)
	}
}

func TestHiddenWordsAndInsertionsLieInTheRangesAroundThem(t *testing.T) {
	p := sheet.NewPlan(sheet.Empty(), "import", 1)
	b := vocab.NewBuilder(p, "")
	body := b.NewStory()
	write(b, body.Strand, "a<b")
	write(b, body.Hidden(), "h^")
	write(b, body.Strand, ">[")
	insertion, _ := body.Insertion()
	write(b, insertion, "new")
	write(b, body.Strand, ">c\n")
	vocab.Insert(p, 0, 0, body.Finish())
	if got := flatten(p.Sheet); got != "a<b>[>c\n" {
		t.Fatalf("the agreed text is %q", got)
	}
	vocab.Insert(p, 2, 2, insertion.Slice())
	p.SetPlace("2", sheet.Place{State: sheet.Gone})
	vocab.Insert(p, 2, 2, vocab.SliceOf(p.Content("2")))
	if got := flatten(p.Sheet); got != "a<bh^>[new>c\n" {
		t.Errorf("with both, it is %q", got)
	}
}

func TestALaterFileAddsToTheFirst(t *testing.T) {
	p := build("a^\n")
	bold := property.Props{"bold": "true", "xml": "<w:b/>"}
	first := vocab.NewBuilder(p, "").Define(bold)
	vocab.AddCatalog(p, "", vocab.Catalog{DefaultStyle: "A", Styles: map[string]*catalog.Style{"A": {Name: "ours"}}})
	vocab.SetPackage(p, "", []byte("ours"))

	file := vocab.File(p.NewID())
	b, theirs := vocab.NewBuilder(p, file), bytes.Repeat([]byte("theirs"), 100_000)
	body := b.NewStory()
	write(b, body.Strand, "b*\n")
	vocab.Insert(p, 2, 2, body.Finish())
	vocab.AddCatalog(p, file, vocab.Catalog{DefaultStyle: "B", Styles: map[string]*catalog.Style{"A": {Name: "theirs"}, "B": {Name: "new"}}})
	vocab.SetPackage(p, file, theirs)

	c, second := vocab.OpenCatalog(p.Sheet), p.ParagraphAt(2).Mark
	switch {
	case flatten(p.Sheet) != "a^\nb*\n" || p.Content(file.ItemID(1)).Get(vocab.FileKey) != string(file):
		t.Errorf("the document is %q", flatten(p.Sheet))
	case b.Define(bold) != first || b.Look(first).Get("bold") != "true" || b.Look(first).Get("xml") != "" || vocab.DefOf(b.Look(first)) != first:
		t.Errorf("the definition's look is %q", b.Look(first))
	case c.DefaultStyle() != "A" || c.Style("A").Name != "ours" || c.Style("B").Name != "new":
		t.Errorf("the styles are %+v", c.Styles())
	case file.Source(second) != 2 || vocab.File("").Source(second) != 0:
		t.Errorf("the second file's paragraph is %q", second.ID())
	case string(vocab.Package(p.Sheet, "")) != "ours" || !bytes.Equal(vocab.Package(p.Sheet, file), theirs):
		t.Error("the packages have changed")
	}
}
