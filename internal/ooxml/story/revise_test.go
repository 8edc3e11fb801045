package story

import (
	"math/rand/v2"
	"slices"
	"testing"

	"quillmesh.dev/quillmesh/internal/ooxml"
)

const busyNote = `<w:footnote><w:p><w:pPr><w:jc w:val="left"/></w:pPr><w:r><w:footnoteRef/></w:r><w:r><w:rPr><w:b/></w:rPr><w:t>One</w:t><w:tab/><w:t>two</w:t></w:r>` +
	`<w:ins w:author="Ann"><w:r><w:t>added</w:t></w:r></w:ins><w:del w:author="Ann"><w:r><w:delText>gone</w:delText></w:r></w:del>` +
	`<w:hyperlink><w:r><w:t>link</w:t></w:r></w:hyperlink></w:p><w:p/><w:p><w:r><w:fldChar w:fldCharType="begin"/></w:r><w:r><w:instrText>REF a</w:instrText></w:r>` +
	`<w:r><w:fldChar w:fldCharType="separate"/><w:t>3.1</w:t><w:fldChar w:fldCharType="end"/></w:r><w:fldSimple w:instr="DATE"><w:r><w:t>May</w:t></w:r></w:fldSimple></w:p></w:footnote>`

func TestAcceptingARevisionGivesItsPatchesAndRejectingItGivesNone(t *testing.T) {
	read := func(xml string) *Story { return Read(ooxml.Scan(xml, "w:").Next(), WithoutStyles) }
	for seed := range uint64(1000) {
		r, s := rand.New(rand.NewPCG(seed, 0)), read(busyNote)
		counts := []Reading{AsAgreed, AsProposed}[seed%2]
		wanted := []rune(s.Words(counts))
		var patches []Patch
		for at := r.IntN(6); at < len(wanted); at += r.IntN(8) + 1 {
			patch := Patch{At: at, Delete: r.IntN(min(5, len(wanted)-at)), Insert: []string{"", "x", "<a>\n\tb"}[r.IntN(3)], By: ` w:author="Us"`}
			patches, at = append(patches, patch), at+patch.Delete
		}
		for _, p := range slices.Backward(patches) {
			wanted = slices.Replace(wanted, p.At, p.At+p.Delete, []rune(p.Insert)...)
		}
		revised := read(s.Revise(counts, patches))
		with := func(verdict Verdict) *Story {
			return read(Decide(revised.holder, func(_ int, n *ooxml.Node) Verdict { return map[string]Verdict{"Us": verdict}[n.Attr("author")] }))
		}
		if got := with(Accepted).Words(counts); got != string(wanted) {
			t.Fatalf("seed %d: accepting gives %q, and not %q:\n%s", seed, got, string(wanted), revised.holder.Raw)
		}
		if got := with(Rejected); got.Agreed() != s.Agreed() || got.Proposed() != s.Proposed() {
			t.Fatalf("seed %d: rejecting gives %q:\n%s", seed, got.Agreed(), revised.holder.Raw)
		}
	}
}
