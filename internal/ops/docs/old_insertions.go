package docs

import (
	"context"
	"sync"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/structure/stored"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/formats/docx"
	"quillmesh.dev/quillmesh/internal/ops/heavy"
	"quillmesh.dev/quillmesh/internal/problem"
)

// rememberedImports is how many files' insertions a node keeps. Only a few documents of format 8 need theirs.
const rememberedImports = 16

// markAccepted is stored.MarkAccepted, which reads the imported file only if it must.
func (o *Ops) markAccepted(ctx context.Context, doc string, view *replica.Reading, passages []text.Passage) (_ []text.Passage, err error) {
	insertions := sync.OnceValue(func() (all docx.Insertions) {
		all, err = o.importedInsertions(ctx, doc, view)
		return all
	})
	marked := stored.MarkAccepted(view.Text, view.At, passages, review.FromFile, func(name, words string) bool { return insertions().Have(name, words) })
	if problem.IsRefusal(err) { // No node can read that file, and the text is still wanted.
		err = nil
	}
	return append(passages[:0], marked...), err // The memory of the first list is counted.
}

func (o *Ops) importedInsertions(ctx context.Context, doc string, view *replica.Reading) (docx.Insertions, error) {
	if known, found := o.insertions.Get(doc); found {
		return known.(docx.Insertions), nil
	}
	v, loan := view.Open(), o.work.Loan(doc)
	defer loan.Repay()
	reserve := func(bytes int) error { return loan.Raise(min(loan.Held()+bytes, o.node.Answers().Largest())) }
	if err := reserve(heavy.SheetBytes(view, v) + v.PackageBytes()); err != nil {
		return nil, err
	}
	file, err := docx.ImportedFile(v.Sheet())
	if err != nil || file == nil {
		return nil, err
	}
	reading, err := docx.Read(ctx, file, reserve)
	if err != nil {
		return nil, err
	}
	all := reading.Insertions()
	o.insertions.Add(doc, all)
	return all, nil
}
