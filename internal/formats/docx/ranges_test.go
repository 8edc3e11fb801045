package docx

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/structure/operation"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/prose"
)

var rangeMarker = regexp.MustCompile(`<w:(bookmark|commentRange)(Start|End) w:id="(\d+)"`)

func (o opened) wantWholeRanges(what string) {
	o.Helper()
	for _, clean := range []bool{false, true} {
		body, markers := partsOf(o, o.export(clean))["word/document.xml"], map[string]string{}
		for _, m := range rangeMarker.FindAllStringSubmatch(body, -1) {
			markers[m[1]+" "+m[3]] += m[2]
		}
		for name, found := range markers {
			if found != "StartEnd" {
				o.Fatalf("%s: %s has %s in %s", what, name, found, body)
			}
		}
	}
}

func TestAnExportHasBothEndsOfEachBookmarkAndComment(t *testing.T) {
	const opens, closes = `<w:bookmarkStart w:id="%d" w:name="b%[1]d"/>`, `<w:bookmarkEnd w:id="%d"/>`
	for seed := range uint64(40) {
		r := rand.New(rand.NewPCG(seed, 23))
		// Each paragraph has a place before it, and three within.
		var places [4*6 + 1]string
		var from, to int
		for id := range 3 {
			from = r.IntN(len(places))
			to = from + r.IntN(len(places)-from)
			places[from] += fmt.Sprintf(opens, id)
			places[to] += fmt.Sprintf(closes, id)
		}
		from = r.IntN(len(places) - 1)
		to = (from + r.IntN(len(places)-1-from)) | 1
		places[from] += commentOpens
		places[to] += commentCloses
		var blocks []string
		for i := range 6 {
			at := places[4*i:]
			blocks = append(blocks, at[0]+para(at[1], plain(fmt.Sprint("One", i)), at[2], plain(" two."), at[3]))
		}
		if seed%2 == 0 {
			blocks[2], blocks[3] = "<w:tbl><w:tr><w:tc>"+blocks[2]+"</w:tc></w:tr>", "<w:tr><w:tc>"+blocks[3]+"</w:tc></w:tr></w:tbl>"
		}
		o := open(t, prose.Zip(map[string]string{
			"word/document.xml": "<w:document" + declareW + "><w:body>" + strings.Join(blocks, "") + places[len(places)-1] + "</w:body></w:document>",
			"word/comments.xml": "<w:comments" + declareW + `><w:comment w:id="0" w:author="Ann">` + para(plain("Why?")) + "</w:comment></w:comments>",
		}))
		for range 3 {
			all := o.Open(0).Paragraphs()
			i := r.IntN(len(all) - 1)
			p := text.Patch{At: max(0, all[i].From+r.IntN(3)-1), Insert: []string{"", "", "New.\n", "A\nB"}[r.IntN(4)]}
			switch p.Delete = max(0, all[min(i+r.IntN(2), len(all)-2)].To+r.IntN(2)-p.At); r.IntN(4) {
			case 0:
				o.Storm(r, 2)
			case 1:
				_ = o.Request(0, []text.Patch{p}) // It may be refused in a table.
			default:
				o.Patch(0, p.At, p.Delete, p.Insert)
			}
			if o.wantWholeRanges(fmt.Sprint("seed ", seed)); strings.Count(o.Text(0), "\n") < 2 {
				break
			}
		}
	}
}

func TestARangeThatBeginsAtTheHeadOfATableOutlivesANewColumn(t *testing.T) {
	cell := "<w:tc>" + commentOpens + para(plain("Rent"), commentCloses) + "</w:tc>"
	o := openCommented(t, "</w:p><w:tbl><w:tr>", cell, "</w:tr></w:tbl><w:p>")
	if err := o.Request(0, nil, operation.Operation{Op: "insert_column", At: 1}); err != nil {
		t.Fatal(err)
	}
	o.wantWholeRanges("with a new column")
}

func TestACommentThatLostItsStartKeepsItsOtherWords(t *testing.T) {
	o := openCommented(t, plain("One."), "</w:p><w:p>", commentOpens, plain("Two."), "</w:p><w:p>", plain("Three"), commentCloses, plain("."))
	o.replace("Two.\n", "")
	o.wantWholeRanges("after the deletion")
	o.want("the exported comment", open(t, o.export(false)).commented(), []string{"Three"})
}

func TestABookmarkThatBeganBetweenParagraphsIsExportedWithItsClause(t *testing.T) {
	body := para(field(`REF _Ref1 \r \h`, plain("2"))) + para(plain("Goods.")) + bookmarked(1, para(plain("Fees. Tax."))) + para(plain("End."))
	for _, c := range [][3]string{{" Tax.", "\nTax.", "Fees."}, {"Fees. Tax.\n", "Dues.\n", "Dues."}, {"\nFees. Tax.", "", ""}} {
		o := open(t, bodyFile(body))
		o.replace(c[0], c[1])
		o.wantWholeRanges(c[0])
		o.want(fmt.Sprintf("the clause named after %q", c[1]), open(t, o.export(true)).named(), []string{c[2]})
	}
}

func TestAFilesOwnHalfOfABookmarkIsLeftAsItCame(t *testing.T) {
	half := para(plain("One."), `<w:bookmarkEnd w:id="4"/>`)
	o := open(t, bodyFile(half+para(plain("Two."))))
	o.replace("Two", "Three")
	o.wantInExport(false, map[string]bool{half: true})
}
