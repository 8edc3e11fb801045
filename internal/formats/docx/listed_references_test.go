package docx

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/operation"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/reading"
)

// toCheck is the list as the API gives it.
func (o opened) toCheck() []read.Item {
	o.Helper()
	items, err := ToCheck(o.Context(), o.Open(0).Sheet)
	o.want("the error", err, nil)
	return items
}

// wantListedUntilConfirmed is for a list with one item, which would read as a value.
func (o opened) wantListedUntilConfirmed(value string) {
	o.Helper()
	items := o.toCheck()
	if len(items) != 1 || items[0].Value != value {
		o.Fatalf("the list has %+v, want one item with the value %q", items, value)
	}
	o.operate(operation.Operation{Op: "confirm", ID: items[0].ID})
	o.want("the items once it is confirmed", len(o.toCheck()), 0)
}

func TestATypedReferenceIsListedOnceItsClauseHasAnotherNumber(t *testing.T) {
	for seed := range uint64(12) {
		r, o := rand.New(rand.NewPCG(seed, 8)), open(t, citingFile(t, "body", plain("Due."), termClause, capsClause))
		_, at := o.find("Due")
		for rest := " under clause 1.2"; rest != ""; { // in pieces of any length, as keys come
			n := 1 + r.IntN(min(len(rest), 1+2*int(seed)))
			o.Patch(0, at, 0, rest[:n])
			at, rest = at+n, rest[n:]
		}
		o.want("the items while it is right", len(o.toCheck()), 0)
		o.replace("Term.\n", "Audit.\nTerm.\n")
		o.wantListedUntilConfirmed("1.3")
	}
}

func TestAReferenceThatIsTypedWhileAnotherSiteRenumbersIsListed(t *testing.T) {
	o := open(t, citingFile(t, "body", plain("Due."), termClause, capsClause))
	o.Sync()
	from, _ := o.find("Term.")
	o.Patch(1, from, 0, "Audit.\n")
	o.replace("Due", "Due under clause 1.2")
	o.Sync()
	o.wantListedUntilConfirmed("1.3")
}

func TestAnUnrecordedReferenceIsListedOnceItsClauseHasGone(t *testing.T) {
	for _, place := range []string{"header", "text box"} {
		o := openUnrecorded(t, place)
		o.replace("Caps.\n", "")
		for _, it := range o.Open(0).ToCheck() { // its bookmark
			o.operate(operation.Operation{Op: "remove_object", ID: it.ID})
		}
		o.wantListedUntilConfirmed("")
	}
}

func locked(xml string) string { return strings.Replace(xml, `"begin"`, `"begin" w:fldLock="1"`, 1) }

func TestALockedReferenceIsListedOnceItsClauseHasAnotherNumber(t *testing.T) {
	for _, place := range referencePlaces[1:] {
		for _, isRecorded := range []bool{true, false} {
			o := open(t, citingFile(t, place, locked(citation(plain("1.2"))), termClause, capsClause))
			if !isRecorded { // as by release 0.3
				_ = o.Plan(0, text.Edit{}, func(p *sheet.Plan) error {
					o.Open(0).AllFields()[0].Retag(p, "")
					p.SetValue(reading.AllRecordedKey, "")
					return nil
				})
			}
			o.want("the items while it is right", len(o.toCheck()), 0)
			o.replace("Term.\n", "Audit.\nTerm.\n")
			o.wantListedUntilConfirmed("1.3")
			o.replace("Term.\n", "Tax.\nTerm.\n")
			o.wantListedUntilConfirmed("1.4")
		}
	}
}

func priceClause(price string) string {
	return subclause(plain("The price is ") + bookmarked(1, plain(price)) + plain(" net."))
}

func TestARepeatIsListedOnceItsWordsHaveChangedOrGrown(t *testing.T) {
	eachPlace(t, func(t *testing.T, place string) {
		for _, c := range [][3]string{
			{"is ", "is -", "-100 or 200"}, {"is ", "is −", "−100 or 200"}, {"is ", "is .", ".100 or 200"}, {"is ", "is 1\u00a0", "1\u00a0100 or 200"}, {" net", "% net", "100 or 200%"},
			{"is ", "is 1,", "1,100 or 200"}, {" net", ",000 net", "100 or 200,000"}, {"or 200 net", "to 200 net", "100 to 200"},
		} {
			o := open(t, citingFile(t, place, plain("Pay ")+field("REF _Ref1", plain("100 or 200")), priceClause("100 or 200")))
			o.replace("The price", "Our price")
			o.want("the items after a change beside them", len(o.toCheck()), 0)
			o.replace(c[0], c[1])
			o.wantListedUntilConfirmed(c[2])
		}
	})
}

func TestARepeatThatTheyRetypedGoesOutAsPlainWords(t *testing.T) {
	draft := func(price, repeat string) []byte {
		return citingFile(t, "body", plain("Pay ")+field("REF _Ref1", plain(repeat)), priceClause(price))
	}
	for price, isField := range map[string]bool{"100": false, "900": true} {
		n := exchange(t, draft("100", "100"), draft(price, "900"))
		n.decideAll(review.Accepted)
		for _, file := range [][]byte{n.sendLawfully(), n.editionAt(0, Outgoing)} {
			n.want("whether it is a field, beside a price of "+price, strings.Contains(partsOf(t, file)[mainPart], "REF _Ref1"), isField)
		}
	}
}

// acceptedUnjudged has them give a reference another number, of which release 0.3 recorded nothing.
func acceptedUnjudged(t *testing.T, clauses ...string) *talks {
	n := exchange(t, citingFile(t, "body", citation(plain("1.1")), capsClause, lawClause), citingFile(t, "body", citation(plain("1.2")), clauses...))
	n.decideAll(review.Accepted)
	f := n.Open(0).AllFields()[0]
	f.Tag.Words, f.Tag.Checked = "", ""
	_ = n.Plan(0, text.Edit{}, func(p *sheet.Plan) error { f.Retag(p, f.Tag.Encode()); return nil })
	n.replace("Caps.\n", "Tax.\nAudit.\nCaps.\n")
	return n
}

func TestANumberThatWordUpdatedForAnEarlierBuildGoesOnFollowingItsClause(t *testing.T) {
	n := acceptedUnjudged(t, termClause, capsClause, lawClause)
	n.want("the items", len(n.judgedByTheirFile()), 0)
	n.wantNumberInEachEdition("after our own clauses", "Caps.")
}

func TestANumberThatTheyTypedForAnEarlierBuildIsListedOnceItsClauseMoves(t *testing.T) {
	n := acceptedUnjudged(t, capsClause, lawClause)
	n.want("the items", len(n.judgedByTheirFile()), 1)
	n.operate(operation.Operation{Op: "confirm", ID: string(n.Open(0).AllFields()[0].ID)})
	n.wantCited("once it is confirmed", "Caps.")
}

// judgedByTheirFile is the list To check as a node gives it.
func (n *talks) judgedByTheirFile() []read.Item {
	theirs, err := n.read(n.theirs)
	n.want("the error", err, nil)
	return slices.DeleteFunc(n.toCheck(), theirs.ComputedNumbers([]string{ourFirm}).Clears)
}

func TestAReferenceGoesOnFollowingOnceTheyHaveRewordedItsSentence(t *testing.T) {
	for _, place := range []string{"note", "header"} {
		first := citingFile(t, place, citation(plain("1.2")), termClause, capsClause)
		n := &talks{opened: open(t, first), theirs: first}
		n.replace("Term.\n", "Audit.\nTerm.\n")
		other := n.other()
		other.swap(t, map[string]string{"note": footnotesPart, "header": "word/header9.xml"}[place], " only.", " only, and net.")
		n.receive(other.file())
		n.decideAll(review.Accepted)
		n.wantCited("in the "+place, "Caps.")
	}
}
