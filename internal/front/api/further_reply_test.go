package api

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
)

// wantPending checks the new words of the suggestions, and gives their IDs.
func (d reviewed) wantPending(t *testing.T, words ...string) (ids []string) {
	t.Helper()
	var listed struct {
		Suggestions []struct {
			ID      string
			Patches []struct{ New string }
		}
	}
	json.Unmarshal([]byte(d.sites[0].want("GET "+d.path+"/suggestions?fresh=true", "", 200).body), &listed)
	var got []string
	for _, s := range listed.Suggestions {
		ids, got = append(ids, s.ID), append(got, s.Patches[0].New)
	}
	if !slices.Equal(got, words) {
		t.Fatalf("the suggestions have %q, not %q", got, words)
	}
	return ids
}

func (d reviewed) sendTurn(id string) (file, reply string) {
	d.sites[0].want("POST "+d.path+"/turns", `{"id":"`+id+`","as":"Us","against":"none"}`, 201)
	return d.sites[0].want("GET "+d.path+"/turns/"+id+"/docx", "", 200).body, "POST " + d.path + "/turns/" + id + "/reply?id="
}

// trackedBy gives the old and the new XML of a tracked replacement within a run.
func trackedBy(author string, day int, old, new string) []string {
	by := fmt.Sprintf(`w:author=%q w:date="2027-01-%02dT10:00:00Z"`, author, day)
	return []string{old, strings.NewReplacer(`w:author="Olga"`, by, ">30<", ">"+old+"<", ">60<", ">"+new+"<").Replace(trackedSixty)}
}

func checkASecondReviewer(t *testing.T, d reviewed) {
	sent, reply := d.sendTurn("t1")
	r, second := d.sites[0], edited(t, sent, trackedBy("Piet", 2, "writing", "person")...)
	r.want(reply+"r1", edited(t, sent, trackedBy("Olga", 1, "Seller", "Vendor")...), 201)
	r.want(reply+"r2", second, 409, "unsettled", "Olga: replace “Seller” with “Vendor”")
	r.want(reply+"r2&force=true", sent, 409, "unsettled")
	d.wantPending(t, "Vendor")
	r.want(reply+"r2&replace=true", second, 201)
	d.wantPending(t, "person")
}

func checkAWithdrawal(t *testing.T, d reviewed) {
	sent, reply := d.sendTurn("t1")
	r, earlier, later := d.sites[0], trackedBy("Olga", 1, "Seller", "Vendor"), trackedBy("Olga", 2, "writing", "person")
	r.want(reply+"r1", edited(t, sent, slices.Concat(earlier, later)...), 201)
	r.want(reply+"r2", edited(t, sent, earlier...), 409, "unsettled") // It may have been saved before the later change was made.
	r.want(reply+"r2", edited(t, sent, later...), 201)
	d.wantPending(t, "person")
	_, reply = d.sendTurn("t2")
	r.want(reply+"r3", sent, 422, "not_a_reply")
	r.want(reply+"r3", edited(t, sent), 201)
	d.wantPending(t)
}

func checkAFileThatComesAgain(t *testing.T, d reviewed) {
	sent, reply := d.sendTurn("t1")
	r, theirs := d.sites[0], edited(t, sent, slices.Concat(trackedBy("Olga", 1, "Buyer", "Client"), trackedBy("Olga", 1, "Seller", "Vendor"), []string{"writing", "person"})...)
	r.want(reply+"r1", theirs, 201)
	ids := d.wantPending(t, "Client", "Vendor", "person")
	r.want("POST "+d.path+"/suggestions/"+ids[0]+"/accept", "", 200)
	r.want("POST "+d.path+"/suggestions/"+ids[1]+"/reject", "", 200)
	r.want(reply+"r2", theirs, 201, `"suggestions":0`)
	r.want(reply+"r3", edited(t, theirs, `w:id="1"`, `w:id="7"`), 201, `"suggestions":0`)
	d.wantPending(t, "person")
	r.want(reply+"r4", edited(t, theirs, "Notice", "Warning"), 201, `"suggestions":1`)
	d.wantPending(t, "Warning", "person")

	next, nextReply := d.sendTurn("t2")
	r.want(nextReply+"r5", next, 201)
	r.want(reply+"r6", edited(t, theirs, `w:id="1"`, `w:id="8"`), 409, "unsettled", "an old one")
	d.wantPending(t, "Warning", "person")
}

func checkARevertOfANoteThatAReplyTouched(t *testing.T, d reviewed) {
	r := d.sites[0]
	var view struct {
		Version    string
		Paragraphs []struct{ Objects []struct{ ID, Text string } }
	}
	read := func() { json.Unmarshal([]byte(r.want("GET "+d.path+"/structure?fresh=true", "", 200).body), &view) }
	operate := func(id, operation string) {
		read()
		r.want("POST "+d.path+"/structure", fmt.Sprintf(`{"id":%q,"base":%q,"operations":[%s]}`, id, view.Version, operation), 200)
		read()
	}
	operate("ann:2", `{"op":"add_note","at":9,"text":"Pay in euros within ten days."}`)
	operate("bo:1", fmt.Sprintf(`{"op":"edit_note","id":%q,"text":"Pay in yen within ten days."}`, view.Paragraphs[0].Objects[0].ID))
	sent, reply := d.sendTurn("t1")
	r.want(reply+"r1", edited(t, sent, "ten days", "sixty days"), 201)
	operate("bo:2", fmt.Sprintf(`{"op":"edit_note","id":%q,"text":"Settle in yen within ten days."}`, view.Paragraphs[0].Objects[0].ID))
	r.want("POST "+d.path+"/revert", `{"id":"cy:1","author":"bo","since":"2020-01-01T00:00:00Z"}`, 200, `"suggestions":["cy:1~1"]`)
	r.want("POST "+d.path+"/suggestions/cy:1~1/accept", "", 200)
	r.want("POST "+d.path+"/suggestions/"+d.wantPending(t, "sixty")[0]+"/accept", "", 200)
	if read(); view.Paragraphs[0].Objects[0].Text != "Pay in euros within sixty days." {
		t.Errorf("the note reads %q", view.Paragraphs[0].Objects[0].Text)
	}
}

// editNewest puts that version for <now>.
func (d reviewed) editNewest(route, id, fields string) {
	var now struct{ Version string }
	json.Unmarshal([]byte(d.sites[0].want("GET "+d.path+"?fresh=true", "", 200).body), &now)
	d.sites[0].want("POST "+d.path+"/"+route, strings.ReplaceAll(`{"id":"`+id+`","base":"<now>",`+fields+`}`, "<now>", now.Version), 200)
}

func checkAMovedClause(t *testing.T, d reviewed) {
	r := d.sites[0]
	d.editNewest("edits", "ann:2", `"patches":[{"at":0,"insert":"Fees are due.\nThe term is one year.\nThe law is that of England.\n"}]`)
	sent, reply := d.sendTurn("t1")
	r.want(reply+"r1", edited(t, sent, "are due", "are never due"), 201)
	d.editNewest("edits", "ann:3", `"patches":[{"at":0,"delete":14},{"at":64,"copy":{"version":"<now>","from":0,"to":14}}]`)
	id := d.wantPending(t, "never ")[0]
	sent, reply = d.sendTurn("t2")
	r.want(reply+"r2", edited(t, sent), 201, `"suggestions":0`)
	r.want("POST "+d.path+"/suggestions/"+id+"/accept", "", 200)
	r.want("GET "+d.path+"?fresh=true", "", 200, `England.\nFees are never due.`)
}

func checkATypedReferenceThatWasSent(t *testing.T, d reviewed) {
	d.editNewest("structure", "ann:2", `"patches":[{"at":0,"insert":"Fees.\nCaps.\nSee clause 2.\n"}],"operations":[{"op":"paragraph","from":0,"to":8,"set":{"list":"legal"}}]`)
	var turn struct{ Version string }
	json.Unmarshal([]byte(d.sites[0].want("POST "+d.path+"/turns", `{"id":"t1","as":"Us","against":"none"}`, 201).body), &turn)
	d.editNewest("restore", "ann:4", `"version":"`+turn.Version+`"`)
	d.editNewest("edits", "ann:3", `"patches":[{"at":0,"delete":6}]`)
	d.sites[0].want("GET "+d.path+"/to-check?fresh=true", "", 200, `"reason":"renumbered"`, `"value":"1"`)
}

func checkAGuardedMoveOfWordsThatWereFormattedSince(_ *testing.T, d reviewed) {
	d.editNewest("structure", "ann:2", `"operations":[{"op":"format","from":4,"to":9,"set":{"bold":true}}]`)
	move := `{"id":"bot:1","base":"<base>","mode":"if_unchanged","patches":[{"at":0,"delete":36},{"at":62,"copy":{"version":"<base>","from":0,"to":36}}]}`
	d.sites[0].want("POST "+d.path+"/edits", strings.ReplaceAll(move, "<base>", d.base), 202, `"state":"outdated"`)
}

func checkALaterDraft(t *testing.T, d reviewed) {
	sent, reply := d.sendTurn("t1")
	r, corrected := d.sites[0], edited(t, sent, trackedBy("Olga", 2, "Seller", "Supplier")...)
	r.want(reply+"r1", edited(t, sent, trackedBy("Olga", 1, "Seller", "Vendor")...), 201)
	r.want(reply+"r2", corrected, 201)
	r.want("POST "+d.path+"/suggestions/"+d.wantPending(t, "Supplier")[0]+"/accept", "", 200)
	r.want(reply+"r3", edited(t, corrected, "<w:t>Supplier", "<w:rPr><w:strike/></w:rPr><w:t>Supplier"), 201, `"suggestions":1`)
}

func TestDecisionsOutlastFurtherFilesAndReverts(t *testing.T) {
	t.Parallel()
	s := startSites(t)
	for name, check := range map[string]func(*testing.T, reviewed){
		"second-reviewer": checkASecondReviewer, "withdrawal": checkAWithdrawal, "comes-again": checkAFileThatComesAgain,
		"later-draft": checkALaterDraft, "guarded-move": checkAGuardedMoveOfWordsThatWereFormattedSince,
		"moved": checkAMovedClause, "typed": checkATypedReferenceThatWasSent, "revert": checkARevertOfANoteThatAReplyTouched,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			check(t, s.newReviewed(t, name))
		})
	}
}
