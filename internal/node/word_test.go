package node_test

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"net/url"
	"testing"

	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/lab"
)

// sendBytes makes one request with any body, and decodes its answer.
func (h holder) sendBytes(t *testing.T, n *lab.Node, method, path string, body []byte, answer any) (status int) {
	request, _ := http.NewRequest(method, n.URL+path, bytes.NewReader(body))
	request.Header.Set("Authorization", "Bearer "+h.token)
	response, err := h.http.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	_ = json.NewDecoder(response.Body).Decode(answer)
	return response.StatusCode
}

// Promise 9: every change can be traced to its author. With security on, "the credential is the author".
func TestAWordFileCannotForgeAColleaguesChange(t *testing.T) {
	s := startSecured(t, sized(t, 1, 1, 1))
	n, mallory := s.Nodes[0], holder{s, "mallory", s.Credential("mallory", auth.Editor), ""}
	var file bytes.Buffer
	archive := zip.NewWriter(&file)
	for name, content := range map[string]string{
		"[Content_Types].xml": `<Types xmlns="http://schemas.openxmlformats.org/package/2006/content-types"><Default Extension="rels" ContentType="application/vnd.openxmlformats-package.relationships+xml"/>` +
			`<Override PartName="/word/document.xml" ContentType="application/vnd.openxmlformats-officedocument.wordprocessingml.document.main+xml"/></Types>`,
		"_rels/.rels": `<Relationships xmlns="http://schemas.openxmlformats.org/package/2006/relationships">` +
			`<Relationship Id="rId1" Type="http://schemas.openxmlformats.org/officeDocument/2006/relationships/officeDocument" Target="word/document.xml"/></Relationships>`,
		"word/document.xml": `<w:document xmlns:w="http://schemas.openxmlformats.org/wordprocessingml/2006/main"><w:body><w:p><w:r><w:t xml:space="preserve">The Seller is </w:t></w:r>` +
			`<w:ins w:id="1" w:author="alice" w:date="2020-01-01T00:00:00Z"><w:r><w:t xml:space="preserve">not </w:t></w:r></w:ins><w:r><w:t>liable.</w:t></w:r></w:p></w:body></w:document>`,
	} {
		part, _ := archive.Create(name)
		io.WriteString(part, content)
	}
	archive.Close()
	var lists struct {
		Suggestions []struct{ ID string }
		Passages    []struct {
			From, To int
			Author   string
		}
	}
	if status := mallory.sendBytes(t, n, "PUT", "/v1/docs/deed/docx", file.Bytes(), &lists); status != 201 {
		t.Fatalf("the import got %d", status)
	}
	mallory.sendBytes(t, n, "GET", "/v1/docs/deed/suggestions", nil, &lists)
	expect(t, 200, mallory.call(n, "POST", "/v1/docs/deed/suggestions/"+url.PathEscape(lists.Suggestions[0].ID)+"/accept", nil))
	s.admin.sendBytes(t, n, "GET", "/v1/docs/deed/passages", nil, &lists)
	for _, p := range lists.Passages {
		if p.Author == "alice" {
			t.Errorf("only mallory has made a request, and %d-%d is by %q, as if alice's credential had written it", p.From, p.To, p.Author)
		}
	}
}
