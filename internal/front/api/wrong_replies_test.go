package api

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/prose"
)

func wordFileOf(body string) string {
	const namespace = ` xmlns:w="http://schemas.openxmlformats.org/wordprocessingml/2006/main"`
	return string(prose.Zip(map[string]string{"word/document.xml": "<w:document" + namespace + "><w:body>" + body + "</w:body></w:document>"}))
}

func paragraphOf(words string) string {
	return `<w:p><w:r><w:t xml:space="preserve">` + words + "</w:t></w:r></w:p>"
}

// withoutMark is a file that has lost the turn's.
func withoutMark(t *testing.T, file string, oldAndNew ...string) string {
	return edited(t, file, append(oldAndNew, `name="Quillmesh-`, `name="Other-`)...)
}

func (d reviewed) wantNoWarning(t *testing.T, request, body string, status int) {
	t.Helper()
	if answer := d.sites[0].want(request, body, status).body; strings.Contains(answer, "warning") || strings.Contains(answer, "unmarked") {
		t.Errorf("%s gives %s", request, answer)
	}
}

func checkOurOwnFilesAsReplies(t *testing.T, d reviewed) {
	r, rejection := d.sites[0], `"old":"Vendor","new":"Seller"`
	sent, reply := d.sendTurn("t1")
	theirs := edited(t, sent, trackedBy("Olga", 1, "Seller", "Vendor")...)
	r.want(reply+"r1", theirs, 201)
	r.want("POST "+d.path+"/suggestions/"+d.wantPending(t, "Vendor")[0]+"/reject", "", 200)
	r.want("POST "+d.path+"/which-turn", sent, 200, `"turn":"t1"`, `"ours":true`)
	ours := []string{sent}
	for _, path := range []string{"/docx", "/docx?clean=true", "/docx?internal=true", "/next-turn/docx"} {
		ours = append(ours, r.want("GET "+d.path+path, "", 200).body)
	}
	for _, file := range ours {
		d.sites[1].want(reply+"r2", file, 422, "not_a_reply")
		r.want(reply+"r2&replace=true", file, 422, "not_a_reply")
	}
	r.want("GET "+d.path+"/next-turn", "", 200, rejection)

	second, secondReply := d.sendTurn("t2")
	r.want(secondReply+"r2", sent, 422, "not_a_reply")
	r.want(reply+"r2", second, 422, "not_a_reply")

	// Once it is forced, it is their wording: they have withdrawn their change, and ours since then are tracked.
	r.want(secondReply+"r2&force=true", sent, 201, `"suggestions":0`, "the very file")
	d.editNewest("replace", "ann:5", `"old":"writing","new":"person"`)
	preview := r.want("GET "+d.path+"/next-turn", "", 200, `"old":"writing","new":"person"`, "the very file").body
	if strings.Contains(preview, "Vendor") {
		t.Errorf("the turn after a forced reply has %s", preview)
	}
	r.want(secondReply+"r3&replace=true", edited(t, theirs), 201)
	d.wantNoWarning(t, "GET "+d.path+"/next-turn", "", 200)
}

func checkAReplyThatChangesNothing(t *testing.T, d reviewed) {
	sent, reply := d.sendTurn("t1")
	d.sites[0].want(reply+"r1", sent, 201, `"suggestions":0`, "the very file")
	d.sites[0].want(reply+"r2", sent, 201, `"suggestions":0`)
	d.wantNoWarning(t, reply+"r3", edited(t, sent), 201)
	d.wantNoWarning(t, reply+"r4", withoutMark(t, sent), 201)
	d.wantNoWarning(t, reply+"r5", withoutMark(t, sent, trackedBy("Olga", 1, "Seller", "Vendor")...), 201)
}

func checkAnUnmarkedReply(t *testing.T, d reviewed) {
	r, warned := d.sites[0], []string{`"unmarked":true`, "another deal"}
	sent, reply := d.sendTurn("t1")
	wrong := withoutMark(t, sent, "Seller", "Zed")
	r.want(reply+"r1", wrong, 201, warned...)
	d.sites[1].want(reply+"r1", wrong, 200, warned...)
	r.want(reply+"r2", wrong, 201, warned...)
	r.want(reply+"r3", withoutMark(t, sent, "Seller", "Zed", "<w:body>", "<w:body> "), 201, append(warned, `"untracked":0`)...)
	r.want("POST "+d.path+"/suggestions/"+d.wantPending(t, "Zed")[0]+"/reject", "", 200)
	r.want(reply+"r4", withoutMark(t, sent, "Seller", "Zed", "<w:body>", "<w:body>  "), 201, append(warned, `"untracked":0`)...)
	d.sites[2].want("GET "+d.path+"/next-turn", "", 200, warned...)
	r.want("GET "+d.path+"/turns?fresh=true", "", 200, warned...)
	r.want("POST "+d.path+"/turns", `{"id":"t2"}`, 201)
	d.wantNoWarning(t, reply+"r5&replace=true", edited(t, sent, "writing", "person"), 201)
	d.wantNoWarning(t, "GET "+d.path+"/next-turn", "", 200)
	d.wantNoWarning(t, "GET "+d.path+"/turns?fresh=true", "", 200)
}

func checkATrackedChangeInATextBox(t *testing.T, d reviewed) {
	r, path := d.sites[0], d.path+"-file"
	box := `<w:p><w:r><w:pict><w:txbxContent>` + paragraphOf("Cap "+trackedSixty) + `</w:txbxContent></w:pict></w:r></w:p>`
	r.want("PUT "+path+"/docx", wordFileOf(paragraphOf("Fees")+box), 201)
	r.want("GET "+path+"/docx?clean=true", "", 409, "unsettled")
	r.want("POST "+path+"/turns", `{"id":"t","as":"Us","against":"import"}`, 409, "unsettled")
	listed := decoded[struct {
		Version string
		Items   []struct{ ID string }
	}](r.want("GET "+path+"/to-check", "", 200, `"text":"Cap 30"`, `"value":"Cap 60"`, `"reason":"tracked"`))
	confirmation := fmt.Sprintf(`{"id":"ann:1","base":%q,"operations":[{"op":"confirm","id":%q}]}`, listed.Version, listed.Items[0].ID)
	r.want("POST "+path+"/structure", confirmation, 200)
	wantInFile(t, d.sites[1].want("GET "+path+"/docx?clean=true", "", 200).body, map[string]bool{">30<": true, ">60<": false})
	r.want("POST "+path+"/turns", `{"id":"t","as":"Us","against":"import"}`, 201)
}

func checkACounterToADeletedRow(t *testing.T, d reviewed) {
	r := d.sites[0]
	d.path += "-file"
	row := func(a, b string) string {
		return "<w:tr><w:tc>" + paragraphOf(a) + "</w:tc><w:tc>" + paragraphOf(b) + "</w:tc></w:tr>"
	}
	contract := func(rows string) string { return wordFileOf("<w:tbl>" + rows + "</w:tbl>" + paragraphOf("Law")) }
	r.want("PUT "+d.path+"/docx", contract(row("Rent", "ten")+row("Tax", "two")), 201)
	r.want("POST "+d.path+"/turns", `{"id":"t","as":"Us","against":"import"}`, 201)
	r.want("POST "+d.path+"/turns/t/reply?id=r", contract(row("Tax", "two")), 201)
	id := d.wantPending(t, "")[0]
	d.editNewest("suggestions/"+id+"/counter", "ann:1", `"text":"Rent\ntwelve"`)
	var view struct {
		Paragraphs []struct {
			Text  string
			Cells []struct{ Column int }
		}
	}
	json.Unmarshal([]byte(r.want("GET "+d.path+"/structure?fresh=true", "", 200).body), &view)
	if got := fmt.Sprint(view.Paragraphs); !strings.HasPrefix(got, "[{Rent [{0}]} {twelve [{1}]} {Tax [{0}]} {two [{1}]} {Law []}") {
		t.Errorf("the paragraphs and their columns are %s", got)
	}
	r.want("GET "+d.path+"/next-turn", "", 200, `"old":"","new":"Rent\ntwelve\n"`)
}

func TestNoFilePassesForTheirWordingUnseen(t *testing.T) {
	t.Parallel()
	s := startSites(t)
	for name, check := range map[string]func(*testing.T, reviewed){
		"our-own": checkOurOwnFilesAsReplies, "unchanged": checkAReplyThatChangesNothing, "unmarked": checkAnUnmarkedReply,
		"text-box": checkATrackedChangeInATextBox, "deleted-row": checkACounterToADeletedRow,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			check(t, s.newReviewed(t, name))
		})
	}
}
