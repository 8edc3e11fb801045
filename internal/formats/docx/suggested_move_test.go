package docx

import (
	"testing"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/operation"
)

func TestTheNotesOfASuggestionFollowItInTheFile(t *testing.T) {
	const clause = "Fees are due.\n"
	copied := operation.Patch{At: len(clause + "Caps.\nThe term is one year.\n"), Copy: &operation.Copy{To: len(clause)}}
	for name, request := range map[string]operation.Request{
		"a move":     {Patches: []operation.Patch{{Delete: len(clause)}, copied}},
		"a copy":     {Patches: []operation.Patch{copied}},
		"a new note": {Patches: []operation.Patch{{Insert: "All "}}, Operations: []operation.Operation{{Op: "add_note", At: 3, Text: "Each."}}},
	} {
		o := open(t, notedFile(t, noted("Fees", 1)+plain(" are due."), plain("In euros.")))
		o.suggestPlan(func(p *sheet.Plan) {
			request.At = func(string) (*sheet.Sheet, error) { return p.Base(), nil }
			_, err := operation.Apply(p, request)
			o.want("the error", err, nil)
		})
		before, files := resolved(t, o.export(true), nobody), [][]byte{o.export(false), o.editionAt(0, Outgoing)}
		o.decideAll(review.Accepted)
		for _, file := range files {
			o.want(name+", rejected in the file", resolved(t, file, nobody), before)
			o.want(name+", accepted in the file", resolved(t, file, everyone), resolved(t, o.export(true), nobody))
		}
	}
}
