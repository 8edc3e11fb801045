package main

import (
	"archive/zip"
	"bytes"
	"fmt"
	"io"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/identity/auth"
)

func (t terminal) writeZip(files map[string]string) {
	var content bytes.Buffer
	archive := zip.NewWriter(&content)
	for name, text := range files {
		file, err := archive.Create(name)
		t.check(err)
		_, err = io.WriteString(file, text)
		t.check(err)
	}
	t.check(archive.Close())
	t.write("firm.zip", content.String())
}

func TestARestoreThatIsRefusedLeavesItsAdministratorOnNoTeam(test *testing.T) {
	test.Parallel()
	t := newSecureTerminal(test, test.TempDir())
	var matters string
	for i := range 2 * mattersAtOnce {
		matters += fmt.Sprintf(`{"id":"m%02d","restricted":true,"team":[{"name":"ann","role":"editor"}]}`, i)
	}
	t.writeZip(map[string]string{"manifest.json": `{"docs":{}}`, "matters.ndjson": matters})
	t.says("", "matter", "m40", "--editor", "bob")
	t.refuses("the matter m40", "restore", "firm.zip")
	if list := t.Do(t.Nodes[0], t.Admin, "GET /v1/matters?fresh=true", "").Body; !strings.Contains(list, "ann") || strings.Contains(list, "root") {
		test.Errorf("the matters are %s", list)
	}
}

func TestARestoreAsksAboutADocumentThatWasInTwoMatters(test *testing.T) {
	test.Parallel()
	t := newSecureTerminal(test, test.TempDir())
	t.writeZip(map[string]string{
		"manifest.json":  `{"docs":{"letter":""},"matters":2,"filings":{"letter":["bid","sale"]}}`,
		"matters.ndjson": `{"id":"bid","restricted":true,"team":[{"name":"ann","role":"editor"}]}{"id":"sale","restricted":true,"team":[{"name":"root","role":"editor"}]}`,
		"docs/letter":    "Privileged.",
	})
	t.refuses(`["bid" "sale"]`, "restore", "firm.zip")
	t.Want(404, t.Do(t.Nodes[0], t.Admin, "GET /v1/docs/letter?fresh=true", ""))
	t.Want(201, t.Do(t.Nodes[0], t.Admin, "PUT /v1/docs/letter", ""))
	t.refuses(`["bid" "sale"]`, "restore", "firm.zip")
	t.says("", "refile", "letter", "sale")
	t.says("Restored 1 documents", "restore", "firm.zip")
	t.says("Privileged.", "read", "letter")
}

// One filing fails, and another was made by a run that stopped before it had created the document.
func TestARestoreShowsNoRefiledNameOutsideItsMatter(test *testing.T) {
	test.Parallel()
	t := newSecureTerminal(test, test.TempDir())
	t.writeZip(map[string]string{
		"manifest.json":  `{"docs":{"offer":"","reply":"","stray":""},"matters":1,"filings":{"offer":["bid"],"reply":["sale"],"stray":["gone"]}}`,
		"matters.ndjson": `{"id":"bid","restricted":true,"team":[{"name":"root","role":"editor"}]}`,
		"docs/offer":     "Ten.", "docs/reply": "Twelve.", "docs/stray": "Eleven.",
	})
	t.Want(200, t.Do(t.Nodes[0], t.Admin, "PUT /v1/matters/sale", `{"restricted":true,"team":[{"name":"root","role":"editor"}]}`))
	t.Want(404, t.Do(t.Nodes[0], t.Admin, "PUT /v1/docs/reply/matter", `{"matter":"sale"}`))
	t.Want(200, t.Do(t.Nodes[0], t.Admin, "PUT /v1/docs/reply/matter", `{"matter":"sale","ahead":true}`))
	t.refuses("stray", "restore", "firm.zip")
	t.says("Ten.", "read", "offer")
	t.says("Twelve.", "read", "reply")
	list := t.Do(t.Nodes[0], t.Credential("eve", auth.Reader), "GET /v1/docs?fresh=true", "")
	if t.Want(200, list); strings.Contains(list.Body, "offer") || strings.Contains(list.Body, "reply") || strings.Contains(list.Body, "stray") {
		test.Errorf("an outsider lists %s", list.Body)
	}
}

// A restore that stops may leave a name filed ahead, which somebody later takes for a document of the matter in that name.
func TestANameThatWasFiledAheadIsCreatedOnlyWhereItsCreatorExpects(test *testing.T) {
	test.Parallel()
	t := newSecureTerminal(test, test.TempDir())
	ann := t.Credential("ann", auth.Editor)
	ask := func(status int, credential, request, body, says string) {
		test.Helper()
		answer := t.Do(t.Nodes[0], credential, request, body)
		if t.Want(status, answer); !strings.Contains(answer.Body, says) {
			test.Errorf("%s does not say %q: %s", request, says, answer.Body)
		}
	}
	ask(200, t.Admin, "PUT /v1/matters/misc", `{"title":"Open to all"}`, "")
	ask(200, t.Admin, "PUT /v1/matters/acme", `{"restricted":true,"team":[{"name":"ann","role":"editor"}]}`, "")
	for _, doc := range []string{"acme.offer", "acme.reply"} {
		ask(200, t.Admin, "PUT /v1/docs/"+doc+"/matter", `{"matter":"misc","ahead":true}`, "")
		ask(404, ann, "PUT /v1/docs/"+doc, "", "filed in the matter misc")
		ask(404, ann, "PUT /v1/docs/"+doc+"?matter=acme", "", "filed in the matter misc")
		ask(404, t.Admin, "GET /v1/docs/"+doc+"/matter", "", "filed in the matter misc")
	}
	ask(400, ann, "PUT /v1/docs/unfiled?matter=acme", "", "not filed in that matter")

	ask(200, t.Admin, "PUT /v1/docs/acme.offer/matter", `{"matter":"acme","ahead":true}`, "")
	ask(201, ann, "PUT /v1/docs/acme.offer", "", "")
	ask(403, t.Credential("eve", auth.Reader), "GET /v1/docs/acme.offer", "", "")
	ask(201, ann, "PUT /v1/docs/acme.reply?matter=misc", "", "")
	ask(200, ann, "PUT /v1/docs/acme.reply", "", "")
}
