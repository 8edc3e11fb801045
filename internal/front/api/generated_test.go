package api

import (
	"go/ast"
	"go/importer"
	goparser "go/parser"
	"go/token"
	"go/types"
	"io"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"quillmesh.dev/quillmesh/internal/check/apigen"
	"quillmesh.dev/quillmesh/internal/check/generated"
)

func derivedFiles(t *testing.T, features []feature) map[string][]byte {
	description, err := json.Marshal(describe(features), json.Deterministic(true), jsontext.WithIndent(" "))
	if err != nil {
		t.Fatal(err)
	}
	files, err := apigen.Files(description)
	if err != nil {
		t.Fatal(err)
	}
	files["docs/openapi.json"] = append(description, '\n')
	return files
}

func TestGeneratedClientTypesAndReferenceAreCurrent(t *testing.T) {
	for path, content := range derivedFiles(t, newServer(t.Context(), newFakeNode(), Options{}).features()) {
		generated.Want(t, path, content)
	}
}

func TestANewRouteNeedsNoHandWrittenType(t *testing.T) {
	type invoiceLine struct {
		MatterID string `json:"matter_id" jsonschema:"whose work it was"`
		Cost     *int64 `json:"cost,omitzero"`
	}
	type invoiceRequest struct {
		Since time.Time `json:"since"`
	}
	type invoiceAnswer struct {
		Lines []invoiceLine `json:"lines"`
	}
	added := route{pattern: "POST /v1/invoices", needs: toAdminister, id: "invoice", summary: "Draw up an invoice",
		request: invoiceRequest{}, answer: invoiceAnswer{}}
	files := derivedFiles(t, append(newServer(t.Context(), newFakeNode(), Options{}).features(), feature{"Billing", []route{added}}))

	for path, declarations := range map[string][]string{
		"web/src/api/rest.ts": {
			"export interface InvoiceRequest { since: string; }", "export interface InvoiceAnswer { lines: InvoiceLine[]; }",
			"export interface InvoiceLine { cost?: number; /** whose work it was */ matter_id: string; }",
		},
		"clients/python/src/quillmesh/api.py": {
			`InvoiceRequest = TypedDict("InvoiceRequest", { "since": str, })`,
			`InvoiceLine = TypedDict("InvoiceLine", { "cost": NotRequired[int], "matter_id": str, }) ` +
				`InvoiceAnswer = TypedDict("InvoiceAnswer", { "lines": list[InvoiceLine], })`,
		},
		"docs/reference.md": {
			"## Billing ### `POST /v1/invoices` Draw up an invoice. - Roles: administrator - Body: [InvoiceRequest](#invoicerequest)",
			"| **`matter_id`** | string | whose work it was |",
		},
	} {
		wantDeclared(t, files, path, declarations)
	}

	const use = `
var (
	_        = InvoiceRequest{Since: time.Now()}
	_ *int64 = InvoiceAnswer{Lines: []InvoiceLine{{MatterID: "acme"}}}.Lines[0].Cost
)`
	positions := token.NewFileSet()
	source, err := goparser.ParseFile(positions, "types.go", string(files["client/rest/types.go"])+use, 0)
	if err == nil {
		_, err = (&types.Config{Importer: importer.ForCompiler(positions, "gc", exportsOf)}).Check("rest", positions, []*ast.File{source}, nil)
	}
	if err != nil {
		t.Errorf("the Go client's types: %v", err)
	}
}

// exportsOf asks the go command where a package's compiled types are, which a test that was built with -trimpath cannot know itself.
func exportsOf(path string) (io.ReadCloser, error) {
	file, err := exec.Command("go", "list", "-export", "-f", "{{.Export}}", path).Output()
	if err != nil {
		return nil, err
	}
	return os.Open(strings.TrimSpace(string(file)))
}
