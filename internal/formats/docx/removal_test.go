package docx

import (
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/structure/operation"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
)

const feeClause = "The fee is 100. Pay it.\n"

func openFees(t *testing.T) opened {
	return open(t, bodyFile(para(plain("Title"))+para(plain("Other"))+para(noted("The fee is 100.", 1), plain(" Pay it."))+para(plain("End"))))
}

// moveFees has the patches that move the third paragraph to the start of the first, or of the second.
func moveFees(paragraph int) []text.Patch {
	return []text.Patch{{At: paragraph * len("Title\n"), Insert: feeClause}, {At: len("Title\nOther\n"), Delete: len(feeClause)}}
}

func TestARemovedNoteStaysAwayUnlessAnEditThatItsRemoverHadNotSeenMovesIt(t *testing.T) {
	removals := map[string]func(o opened) error{
		"remove_object": func(o opened) error {
			return o.Request(0, nil, operation.Operation{Op: "remove_object", ID: "1"})
		},
		"the editor's deletion": func(o opened) error {
			before, _, _ := strings.Cut(o.withItems(), "^")
			return o.Request(0, []text.Patch{{At: len(before) - 2, Delete: 4}})
		},
	}
	for removal, remove := range removals {
		for _, rival := range []string{"move", "restore"} {
			for _, areSeen := range []bool{false, true} {
				o := openFees(t)
				earlier := o.Open(0).Sheet
				if rival == "restore" {
					o.replace("fee", "big fee")
				}
				o.Sync()
				for site := mesh.Site(1); site <= 2; site++ {
					if rival == "restore" {
						o.restoreAt(site, earlier)
					} else {
						o.Apply(site, text.Edit{Patches: moveFees(int(site) - 1)})
					}
				}
				if areSeen {
					o.Sync()
				}
				if err := remove(o); err != nil {
					t.Fatal(err)
				}
				isMoved := rival == "move" && !areSeen
				if o.Sync(); strings.Count(o.withItems(), "^") != oneIf(isMoved) {
					t.Errorf("%s beside two of a %s (seen: %t) left %q", removal, rival, areSeen, o.withItems())
				}
				o.wantInExport(true, map[string]bool{"Net of tax": isMoved})
				o.restore(earlier)
				o.wantItems("after a restore that has seen the removal", "Title\nOther\nThe fee is 100.^ Pay it.\nEnd\n")
			}
		}
	}
}

func TestAClauseThatTheEditorMovesOrPutsBackKeepsItsNote(t *testing.T) {
	o := openFees(t)
	original, at := o.Open(0).Sheet, len("Title\nOther\n")
	clause := &operation.Copy{Version: "first", From: at, To: at + len(feeClause)}
	for _, patches := range [][]operation.Patch{{{Copy: clause}, {At: at, Delete: len(feeClause), Cut: true}}, {{Delete: len(feeClause), Cut: true}}, {{Copy: clause}}} {
		o.paste(original, patches...)
	}
	o.wantItems("the note", "The fee is 100.^ Pay it.\nTitle\nOther\nEnd\n")
}
