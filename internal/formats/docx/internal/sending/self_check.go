package sending

import (
	"cmp"
	"context"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/drafts"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/reading"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/wordfile"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/writing"
)

// A finished file is read again, as any other would be, and held to its laws. So a mistake of the writer cannot go out unseen.
// The comparison is of gists: it leaves aside formatting and headers.

// CheckExport says where a clean export does not read as the agreed text. It gives "" if it does.
func CheckExport(ctx context.Context, file []byte, agreed *sheet.Sheet, reserve reading.Reserve) (fault string, _ error) {
	return CheckTurn(ctx, file, agreed, Turn{}, TurnPreview{}, reserve)
}

// CheckTurn says where the file of a turn does not give the agreed text once only our changes are accepted,
// or their wording once only theirs are. It is given what Send returned.
func CheckTurn(ctx context.Context, file []byte, agreed *sheet.Sheet, turn Turn, sent TurnPreview, reserve reading.Reserve) (fault string, _ error) {
	wanted := wordfile.Beside(func() (ways [2]drafts.Gist, err error) { // ours and theirs
		agreed = agreed.Loaded()
		_, f, err := writing.OpenPackage(ctx, agreed)
		if err != nil {
			return ways, err
		}
		if ways[0] = writing.GistOfSheet(ctx, agreed, f); turn.Theirs == nil {
			return ways, nil
		}
		theirs, err := turn.Theirs()
		if err == nil && sent.formsAreObjects {
			theirs, err = theirs.WithFormsAsObjects()
		}
		if err == nil {
			ways[1] = theirs.Gist(theirs.Draft(drafts.Alphabet{}, drafts.CountsNone), drafts.IsProposed, sent.fillers)
		}
		return ways, err
	})
	defer wanted() // It must not outlast the memory that it was given.
	var ours, theirs drafts.Gist
	written, err := reading.ReadWith(ctx, file, reading.Options{FormsAreObjects: sent.formsAreObjects}, reserve)
	if err == nil {
		d, isOurs := written.Draft(drafts.Alphabet{}, drafts.CountsNone), func(author string) bool { return author == turn.As }
		theirWay := wordfile.Beside(func() (drafts.Gist, error) {
			if turn.Theirs == nil {
				return nil, nil
			}
			return written.Gist(d, drafts.Accepting(func(author string) bool { return !isOurs(author) }), nil), nil
		})
		ours = written.Gist(d, drafts.Accepting(isOurs), nil)
		theirs, err = theirWay()
	}
	ways, failure := wanted()
	if err = cmp.Or(ctx.Err(), err, failure); err != nil {
		return "", err
	}
	if fault = ours.DifferenceFrom(ways[0], "the agreed text"); fault != "" && turn.Theirs != nil {
		return "with only our changes accepted, " + fault, nil
	} else if other := theirs.DifferenceFrom(ways[1], "their last file"); other != "" {
		return "with our changes rejected and theirs accepted, " + other, nil
	}
	return fault, nil
}
