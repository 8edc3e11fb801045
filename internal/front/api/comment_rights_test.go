package api

import (
	"fmt"
	"testing"

	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

func TestOnlyAPersonSharesACommentAndAnyEditorCanWithdrawOne(t *testing.T) {
	t.Parallel()
	c := labtest.StartWithClient(t, lab.Config{Secure: true, Delays: &lab.Delays{}})
	as := map[string]string{
		"ann": c.Credential("ann", auth.Editor), "bob": c.Credential("bob", auth.Editor), "root": c.Admin,
		"bot": c.Credential("bot", auth.Agent), "rival": c.Credential("rival", auth.Agent), "eve": c.Credential("eve", auth.Reader),
	}
	asked := 0
	do := func(who, request, body string, status int) labtest.Reply {
		t.Helper()
		asked++
		return c.Want(status, c.Do(c.Nodes[asked%3], as[who], request, body))
	}
	const doc, shares, withholds = " /v1/docs/deal", `{"external":true}`, `{"id":"1","external":false}`
	const comments = doc + "/comments"
	empty := do("ann", "PUT"+doc, "", 201).Version
	base := do("ann", "POST"+doc+"/edits", `{"id":"ann:0","base":"`+empty+`","patches":[{"at":0,"insert":"Pay."}]}`, 200).Version
	comment := func(id, words string, external bool) string {
		return fmt.Sprintf(`{"id":%q,"base":%q,"from":0,"to":3,"text":%q,"external":%t}`, id, base, words, external)
	}
	goesOut := func(doc string, words map[string]bool) string {
		t.Helper()
		file := do("ann", "GET"+doc+"/docx?fresh=true", "", 200).Body
		wantInFile(t, file, words)
		return file
	}

	do("ann", "POST"+comments, comment("ann:1", "Agreed?", true), 200)
	do("bot", "POST"+comments, comment("bot:1", "Our floor is 5", true), 403)
	do("bot", "POST"+comments, `{"id":"bot:1","reply_to":"ann:1","text":"Our floor is 5","external":true}`, 403)
	do("bot", "POST"+comments, comment("bot:1", "Our floor is 5", false), 200)
	do("bot", "POST"+comments, `{"id":"bot:2","reply_to":"ann:1","text":"Or 4"}`, 200)
	for _, id := range []string{"/bot:1", "/bot:2"} {
		do("bot", "PATCH"+comments+id, shares, 403)
		do("ann", "PATCH"+comments+id, `{"text":"Mine"}`, 403)
		do("rival", "DELETE"+comments+id, "", 403)
		do("eve", "DELETE"+comments+id, "", 403)
	}
	file := goesOut(doc, map[string]bool{"Agreed?": true, "Our floor": false, "Or 4": false})
	do("bob", "DELETE"+comments+"/bot:2", "", 200)
	do("root", "DELETE"+comments+"/bot:1", "", 200)
	do("bot", "PATCH"+comments+"/bot:1", `{"text":"Again"}`, 404)

	do("bot", "PATCH"+comments+"/ann:1", withholds, 403)
	do("eve", "PATCH"+comments+"/ann:1", withholds, 403)
	do("bob", "PATCH"+comments+"/ann:1", `{"text":"Mine","external":false}`, 403)
	do("bob", "DELETE"+comments+"/ann:1", "", 403)
	for _, editor := range []string{"bob", "root"} { // Both use one ID for their change.
		do(editor, "PATCH"+comments+"/ann:1", withholds, 200)
		goesOut(doc, map[string]bool{"Agreed?": false})
		do(editor, "PATCH"+comments+"/ann:1", shares, 403)
		do("ann", "PATCH"+comments+"/ann:1", shares, 200)
		do(editor, "PATCH"+comments+"/ann:1", withholds, 200) // a late retry
		goesOut(doc, map[string]bool{"Agreed?": true})
	}

	// One from a file has no author to share it again.
	const imported = doc + "-imported/comments/word-comment:1"
	do("ann", "PUT"+doc+"-imported/docx", file, 201)
	do("ann", "DELETE"+imported, "", 403)
	do("bot", "PATCH"+imported, withholds, 403)
	do("bob", "PATCH"+imported, withholds, 200)
	goesOut(doc+"-imported", map[string]bool{"Agreed?": false})
	do("ann", "PATCH"+imported, shares, 200)
	goesOut(doc+"-imported", map[string]bool{"Agreed?": true})
}
