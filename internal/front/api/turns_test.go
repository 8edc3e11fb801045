package api

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/url"
	"strings"
	"sync"
	"testing"
)

// edited is a Word file with some XML of its body, or of its properties, replaced.
func edited(t *testing.T, file string, oldAndNew ...string) string {
	z, err := zip.NewReader(strings.NewReader(file), int64(len(file)))
	if err != nil {
		t.Fatal(err)
	}
	var out bytes.Buffer
	w := zip.NewWriter(&out)
	for _, f := range z.File {
		part, _ := f.Open()
		content, _ := io.ReadAll(part)
		if f.Name == "word/document.xml" || f.Name == "word/footnotes.xml" || f.Name == "docProps/custom.xml" {
			content = []byte(strings.NewReplacer(oldAndNew...).Replace(string(content)))
		}
		to, _ := w.Create(f.Name)
		to.Write(content)
	}
	w.Close()
	return out.String()
}

const trackedSixty = `</w:t></w:r><w:del w:id="1" w:author="Olga"><w:r><w:delText>30</w:delText></w:r></w:del>` +
	`<w:ins w:id="2" w:author="Olga"><w:r><w:t>60</w:t></w:r></w:ins><w:r><w:t xml:space="preserve">`

func checkTurns(t *testing.T, d reviewed) {
	r, turns := d.sites[0], d.path+"/turns"
	r.want("GET "+turns, "", 200, `"turns":[]`, `"needs_against":true`, `"imported":false`)
	for _, refused := range []string{`"as":"Us"`, `"against":"none"`, `"as":"Us","against":"import"`, `"as":"Us","against":"them"`, `"as":"counterparty","against":"none"`} {
		r.want("POST "+turns, `{"id":"ann:t1",`+refused+`}`, 400)
	}
	r.want("POST "+d.path+"/comments", d.commentOnBuyer("ann:2", "PRIVILEGED", false), 200)
	r.want("POST "+d.path+"/comments", d.commentOnBuyer("ann:3", "Agreed?", true), 200)
	r.want("POST "+d.path+"/replace", d.replacement("bot:1", "suggest", "Buyer", "Purchaser"), 202)
	r.want("GET "+d.path+"/next-turn?as=Us&against=none", "", 200, `"changes":[]`, `"text":"Agreed?"`, `"withheld":{"suggestions":1,"comments":1}`)

	first := `{"id":"ann:t1","as":"Us","against":"none"}`
	answer := r.want("POST "+turns, first, 201).body
	d.sites[1].want("POST "+turns, first, 200, answer)
	d.sites[1].want("POST "+turns, strings.Replace(first, "Us", "We", 1), 409, "id_reused")
	d.sites[2].want("GET "+turns+"/nothing/docx", "", 404)
	sent := d.sites[2].want("GET "+turns+"/ann:t1/docx", "", 200).body
	wantInFile(t, sent, map[string]bool{"Agreed?": true, "PRIVILEGED": false, "Purchaser": false, "<w:ins": false})

	reply, theirs := "POST "+turns+"/ann:t1/reply?id=", edited(t, sent, " 30 ", " "+trackedSixty+" ", "writing", "person")
	r.want(reply, theirs, 400)
	r.want(reply+"r1", "not a file", 400)
	r.want(reply+"r1", theirs[:len(theirs)/2], 400)
	r.want(reply+"r1", edited(t, theirs, `name="Quillmesh-`, `name="Quillmesh-OTHER`), 422, "not_a_reply")
	ownCopy := r.want("GET "+d.path+"/docx?internal=true", "", 200).body
	r.want(reply+"r1", ownCopy, 422, "not_a_reply", "our own copy")
	r.want("POST "+turns+"/nothing/reply?id=r1", theirs, 404)
	r.want("POST "+d.path+"/which-turn", theirs, 200, `"turn":"ann:t1","how":"mark"`)
	counts := `"suggestions":2,"untracked":1,"comments":0`
	d.sites[1].want(reply+"r1", theirs, 201, counts)
	d.sites[2].want(reply+"r1", theirs, 200, counts)
	d.sites[2].want(reply+"r1", sent, 409, "id_reused")
	r.want("GET "+turns+"?fresh=true", "", 200, `"by":"ann"`, `"replies":[{"id":"r1"`, counts, `"needs_against":false`)
	r.want("GET "+d.path+"/structure", "", 200, `"structured":false`)
	r.want("GET "+d.path+"/suggestions?untracked=true", "", 200, `"author":"Counterparty"`, `"old":"writing","new":"person"}],"theirs":true,"untracked":true}]`)

	var listed struct {
		Version     string
		Suggestions []struct{ ID string }
	}
	json.Unmarshal([]byte(r.want("GET "+d.path+"/suggestions?words=60", "", 200, `"author":"Olga"`).body), &listed)
	counter, request := "POST "+d.path+"/suggestions/"+listed.Suggestions[0].ID+"/counter", fmt.Sprintf(`{"id":"ann:9","base":%q,"text":"45"}`, listed.Version)
	r.want(counter, request, 200)
	d.sites[1].want("GET "+d.path+"/next-turn", "", 200, `{"author":"Us","ours":true`, `"old":"60","new":"45"`, `{"author":"Counterparty","ours":false`)
	d.sites[1].want(counter, request, 200, `"duplicate":true`)
	d.sites[1].want(counter, strings.Replace(request, "ann:9", "ann:10", 1), 409, "already_decided")
	r.want("POST "+turns, `{"id":"ann:t2","as":"Olga"}`, 400)
	r.want("POST "+turns, fmt.Sprintf(`{"id":"ann:t2","version":%q}`, d.base), 409, "outdated")
	r.want("POST "+d.path+"/replace", d.replacement("cy:1", "merge", "30", "20"), 200)
	r.want("POST "+turns, `{"id":"ann:t2"}`, 409, "unsettled")
	r.want("POST "+turns, `{"id":"ann:t2","force":true}`, 201)
	r.want("GET "+turns+"?limit=1", "", 200, `"next":"ann:t1"`)
	r.want("GET "+turns+"?after=ann:t1", "", 200, `"turns":[{"id":"ann:t2"`)
	r.want("GET "+turns+"/ann:t1/docx", "", 200, sent)
	r.want("POST "+d.path+"/which-turn", r.want("GET "+d.path+"/docx", "", 200).body, 200, `{"how":"unknown"`)

	linked := `</w:t></w:r><w:fldSimple w:instr="HYPERLINK https://b.example"><w:r><w:t>print</w:t></w:r></w:fldSimple><w:r><w:t>`
	r.want(reply+"r2", edited(t, sent, "writing", linked), 409, "unsettled", "person")
	r.want(reply+"r2&replace=true", edited(t, sent, "writing", linked), 201)
	r.want("GET "+d.path+"/suggestions?untracked=true&fresh=true", "", 200, `"change":"added","text":"HYPERLINK \"https://b.example\""`)
}

// checkRacingReplies has every site receive one file at once, twice under one ID and once under another.
func checkRacingReplies(t *testing.T, d reviewed) {
	turns := d.path + "/turns"
	d.sites[0].want("POST "+turns, `{"id":"t","as":"Us","against":"none"}`, 201)
	theirs := edited(t, d.sites[0].want("GET "+turns+"/t/docx", "", 200).body, "writing", "person")
	var racing sync.WaitGroup
	for i, r := range d.sites {
		racing.Go(func() {
			for r.do(fmt.Sprintf("POST %s/t/reply?id=r%d", turns, i%2), theirs).StatusCode == 503 {
			}
		})
	}
	racing.Wait()
	for _, r := range d.sites {
		listed := r.want("GET "+d.path+"/suggestions?fresh=true", "", 200).body
		replies := r.want("GET "+turns, "", 200, `"suggestions":1`, `"suggestions":0`).body
		if strings.Count(listed, "person") != 1 || strings.Count(replies, `"untracked"`) != 2 {
			t.Errorf("something is doubled or missing: %s %s", listed, replies)
		}
	}
}

func checkOwnImportIsInternal(t *testing.T, d reviewed) {
	r, draft := d.sites[0], d.path+"-draft"
	r.want("POST "+d.path+"/comments", d.commentOnBuyer("ann:2", "FALLBACK", true), 200)
	r.want("POST "+d.path+"/replace", d.replacement("bot:1", "suggest", "writing", "UNDECIDED"), 202)
	r.want("PUT "+draft+"/docx", r.want("GET "+d.path+"/docx?fresh=true", "", 200).body, 201)
	wantReview := func(query string, isWanted bool) {
		wantInFile(t, r.want("GET "+draft+"/docx?fresh=true"+query, "", 200).body, map[string]bool{"FALLBACK": isWanted, "UNDECIDED": isWanted, "writing": true})
	}
	wantReview("", true)
	r.want("POST "+draft+"/turns", `{"id":"t","as":"Us","against":"none"}`, 201)
	wantReview("", false)
	wantReview("&internal=true", true)
	r.want("GET "+draft+"/comments?fresh=true", "", 200, `"external":false`)
	r.want("POST "+draft+"/turns", `{"id":"u","against":"import"}`, 400, "imported file was ours")
	r.want("GET "+draft+"/next-turn/docx?against=import", "", 400)
}

// checkCommentsInDoubt receives the export of another document, which has a few of our paragraphs.
func checkCommentsInDoubt(t *testing.T, d reviewed) {
	r, other, comments := d.sites[0], d.path+"-other", d.path+"/comments"
	var listed struct {
		Version, Text string
		Comments      []struct{ ID string }
	}
	ask := func(request, body string, status int) {
		json.Unmarshal([]byte(r.want(request, body, status).body), &listed)
	}
	ask("GET "+d.path+"?fresh=true", "", 200)
	r.want("POST "+d.path+"/edits", fmt.Sprintf(`{"id":"ann:7","base":%q,"patches":[{"at":0,"insert":%q}]}`, listed.Version, strings.Repeat("Acme sells.\n", 9)), 200)
	ask("PUT "+other, "", 201)
	ask("POST "+other+"/edits", fmt.Sprintf(`{"id":"zed:1","base":%q,"patches":[{"at":0,"insert":%q}]}`, listed.Version, "Zed sells.\n"+listed.Text), 200)
	for i, words := range []string{"SHARED", "ANSWERED", "STRAY"} {
		ask("POST "+other+"/comments", fmt.Sprintf(`{"id":%q,"base":%q,"from":%d,"to":9,"text":%[1]q,"external":true,"author":"zed"}`, words, listed.Version, i), 200)
	}
	r.want("POST "+d.path+"/turns", `{"id":"t","as":"Us","against":"none"}`, 201)
	r.want("POST "+d.path+"/turns/t/reply?id=r", r.want("GET "+other+"/docx", "", 200).body, 201, `"comments":3`)
	d.wantComments(`"text":"STRAY","external":false,"from_file":true,"revision":1,"in_doubt":true`)
	ask("GET "+comments, "", 200)
	shared, answered, stray := listed.Comments[0].ID, listed.Comments[1].ID, listed.Comments[2].ID

	r.want("PATCH "+comments+"/"+url.PathEscape(shared), `{"author":"ann","external":true}`, 200)
	r.want("PATCH "+comments+"/"+url.PathEscape(stray), `{"author":"ann","external":true,"text":"Ours"}`, 403)
	r.want("DELETE "+comments+"/"+url.PathEscape(stray), "", 403)
	r.want("POST "+comments, fmt.Sprintf(`{"id":"ann:8","reply_to":%q,"text":"No.","external":true}`, answered), 200)
	r.want("POST "+comments, fmt.Sprintf(`{"id":"ann:9","reply_to":%q,"text":"Whose?"}`, stray), 200)
	wantInFile(t, r.want("GET "+d.path+"/next-turn/docx", "", 200).body, map[string]bool{"SHARED": true, "ANSWERED": true, "STRAY": false})
}
