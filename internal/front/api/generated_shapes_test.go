package api

import (
	"strings"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"quillmesh.dev/quillmesh/internal/check/apigen"
)

func billing(body any) []feature {
	return []feature{{"Billing", []route{{pattern: "POST /v1/invoices", needs: toAdminister, id: "invoice", answer: body}}}}
}

func TestEveryClientGetsTheWholeOfAnAwkwardType(t *testing.T) {
	type item struct {
		Type string `json:"type" jsonschema:"a media type,\nor */*"`
		From int64  `json:"from"`
	}
	type receipt struct{}
	type invoice struct {
		Paid     *time.Time        `json:"paid,omitzero"`
		ByMatter map[string][]item `json:"by_matter"`
		Caps     map[string]*int64 `json:"caps,omitzero"`
		Terms    *struct {
			Days int `json:"days,omitzero"`
		} `json:"terms,omitzero"`
		Seal    []byte   `json:"seal,omitzero"`
		Receipt *receipt `json:"receipt,omitzero"`
		VAT     string   `json:"vat-id,omitzero"`
		Checked bool     `json:"2fa,omitzero"`
	}
	files := derivedFiles(t, billing(invoice{}))
	for path, declarations := range map[string][]string{
		"client/rest/types.go": {
			"type Item struct { Type string `json:\"type\"` // a media type, or */* From int64 `json:\"from\"` }",
			"Paid time.Time", "ByMatter map[string][]Item", "Caps map[string]int64", "Terms *struct { Days int",
			"Seal []byte", "Receipt map[string]any", "VatID string", "X2fa bool",
		},
		"web/src/api/rest.ts": {
			`/** a media type, or *\/* */ type: string;`, "by_matter: { [key: string]: Item[] };",
			"caps?: { [key: string]: number };", "seal?: string;", "receipt?: object;", `"vat-id"?:`, `"2fa"?:`,
		},
		"clients/python/src/quillmesh/api.py": {
			`"by_matter": dict[str, list[Item]],`, `"caps": NotRequired[dict[str, int]],`, `"seal": NotRequired[str],`,
			`Invoice_Terms = TypedDict("Invoice_Terms", { "days": NotRequired[int], })`,
			`"terms": NotRequired[Invoice_Terms],`,
		},
		"docs/reference.md": {"| **`by_matter`** | map of list of [Item](#item) |"},
	} {
		wantDeclared(t, files, path, declarations)
	}
}

func wantDeclared(t *testing.T, files map[string][]byte, path string, declarations []string) {
	t.Helper()
	for _, declaration := range declarations {
		if !strings.Contains(strings.Join(strings.Fields(string(files[path])), " "), declaration) {
			t.Errorf("%s lacks %s", path, declaration)
		}
	}
}

func TestATypeMayNotHideANameThatThePythonClientNeeds(t *testing.T) {
	type calls struct {
		Count int `json:"count"`
	}
	description, err := json.Marshal(describe(billing(calls{})))
	if err != nil {
		t.Fatal(err)
	}
	if _, err := apigen.Files(description); err == nil || !strings.Contains(err.Error(), "schemaNames") {
		t.Errorf("got %v, want to be told where to rename it", err)
	}
}
