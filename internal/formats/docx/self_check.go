package docx

import (
	"cmp"
	"context"
	"sync"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/problem"
)

// A finished file is read again, as any other would be, and held to its laws. So a mistake of the writer cannot go out unseen.
// The comparison is of gists: it leaves aside formatting and headers.

// CheckExport says where a clean export does not read as the agreed text. It gives "" if it does.
func CheckExport(ctx context.Context, file []byte, agreed *sheet.Sheet, reserve Reserve) (fault string, _ error) {
	return CheckTurn(ctx, file, agreed, Turn{}, TurnPreview{}, reserve)
}

// CheckTurn says where the file of a turn does not give the agreed text once only our changes are accepted,
// or their wording once only theirs are. It is given what Send returned.
func CheckTurn(ctx context.Context, file []byte, agreed *sheet.Sheet, turn Turn, sent TurnPreview, reserve Reserve) (fault string, _ error) {
	wanted := beside(func() (ways [2]gist, err error) { // ours and theirs
		agreed = agreed.Loaded()
		_, f, err := openPackage(ctx, agreed)
		if err != nil {
			return ways, err
		}
		if ways[0] = gistOfSheet(ctx, agreed, f); turn.Theirs == nil {
			return ways, nil
		}
		theirs, err := turn.Theirs()
		if err == nil && sent.formsAreObjects {
			theirs, err = theirs.withFormsAsObjects()
		}
		if err == nil {
			ways[1] = theirs.gist(theirs.draft(alphabet{}, countsNone), isProposed, sent.fillers)
		}
		return ways, err
	})
	defer wanted() // It must not outlast the memory that it was given.
	var ours, theirs gist
	written, err := readWith(ctx, file, Options{FormsAreObjects: sent.formsAreObjects}, reserve)
	if err == nil {
		d, isOurs := written.draft(alphabet{}, countsNone), func(author string) bool { return author == turn.As }
		theirWay := beside(func() (gist, error) {
			if turn.Theirs == nil {
				return nil, nil
			}
			return written.gist(d, accepting(func(author string) bool { return !isOurs(author) }), nil), nil
		})
		ours = written.gist(d, accepting(isOurs), nil)
		theirs, err = theirWay()
	}
	ways, failure := wanted()
	if err = cmp.Or(ctx.Err(), err, failure); err != nil {
		return "", err
	}
	if fault = ours.differenceFrom(ways[0], "the agreed text"); fault != "" && turn.Theirs != nil {
		return "with only our changes accepted, " + fault, nil
	} else if other := theirs.differenceFrom(ways[1], "their last file"); other != "" {
		return "with our changes rejected and theirs accepted, " + other, nil
	}
	return fault, nil
}

// beside does some work while its caller does other work. The caller must wait for it.
func beside[T any](work func() (T, error)) (wait func() (T, error)) {
	wait = sync.OnceValues(func() (result T, _ error) {
		err := problem.Surviving(func() (err error) {
			result, err = work()
			return err
		})
		return result, err
	})
	go wait()
	return wait
}
