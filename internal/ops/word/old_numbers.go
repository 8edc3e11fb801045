package word

import (
	"context"
	"slices"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/formats/docx"
)

// Release 0.3 did not record whether Word or a person had given a reference its new number. The file that brought the number still tells.

// rememberedFiles is how many files' numbers a node keeps, since a large one takes a second to read.
const rememberedFiles = 256

func isUnjudged(it read.Item) bool { return it.Reason == read.Unjudged }

// withoutComputed leaves out of a version's list To check the unjudged references whose numbers Word wrote.
func (o *Ops) withoutComputed(ctx context.Context, doc, caller string, r *replica.Reading, items []read.Item) ([]read.Item, error) {
	steps := append(negotiation{{}}, negotiationAt(r, r.At)...) // The first stands for the import.
	for i, s := range slices.Backward(steps) {
		if i > 0 && !s.isReply() || !slices.ContainsFunc(items, isUnjudged) {
			continue
		}
		computed, err := o.computedNumbers(ctx, doc+fileSeparator+s.File, caller, steps[1:i+1].ourNames(), func() ([]byte, error) {
			if i == 0 {
				return docx.ImportedFile(r.Open().Sheet())
			}
			return o.readFile(ctx, doc, s.File)
		})
		if err != nil {
			return nil, err
		}
		items = slices.DeleteFunc(items, computed.Clears)
	}
	return items, nil
}

func (o *Ops) computedNumbers(ctx context.Context, name, caller string, ourNames []string, file func() ([]byte, error)) (docx.ComputedNumbers, error) {
	if known, found := o.numbers.Get(name); found {
		return known.(docx.ComputedNumbers), nil
	}
	bytes, err := file()
	if err != nil || len(bytes) == 0 {
		return nil, err
	}
	memory := o.allowance(caller)
	defer memory.repay()
	reading, err := docx.Read(ctx, bytes, memory.reserve)
	if err != nil {
		return nil, err
	}
	computed := reading.ComputedNumbers(ourNames)
	o.numbers.Add(name, computed)
	return computed, nil
}
