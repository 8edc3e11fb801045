package apigen

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/google/jsonschema-go/jsonschema"
)

const referenceOpening = `# API reference

Every route, with its parameters and the fields of its bodies. [The HTTP API](api.md) explains what they mean, and has the errors.
[Permissions](permissions.md) says how scopes, walls and shares bear on each. [openapi.json](openapi.json) has the same for machines.
A name in **bold** is required, or always present.
`

func (api description) reference() []byte {
	var page strings.Builder
	fmt.Fprintf(&page, "<!-- %s -->\n%s", notice, referenceOpening)
	for _, tag := range api.Tags {
		fmt.Fprintf(&page, "\n## %s\n", tag.Name)
		for _, o := range api.operations() {
			if slices.Contains(o.Tags, tag.Name) {
				describeOperation(&page, o)
			}
		}
	}
	page.WriteString("\n## Types\n")
	for name, schema := range inOrder(api.Components.Schemas) {
		fmt.Fprintf(&page, "\n### %s\n", name)
		describeFields(&page, "field", withNested("", schema))
	}
	return []byte(page.String())
}

func describeOperation(page *strings.Builder, o operation) {
	fmt.Fprintf(page, "\n### `%s %s`\n\n%s.\n\n", o.method, o.path, o.Summary)
	fmt.Fprintf(page, "- Roles: %s\n", cmp.Or(strings.Join(o.Roles, ", "), "needs no credential"))
	if o.RequestBody.Content != nil {
		fmt.Fprintf(page, "- Body: %s\n", describeBody(o.RequestBody))
	}
	for status, response := range inOrder(o.Responses) {
		if status != "default" {
			fmt.Fprintf(page, "- %s: %s\n", status, describeBody(response))
		}
	}
	if o.Description != "" {
		fmt.Fprintf(page, "%s\n", o.Description)
	}
	var parameters []field
	for _, p := range o.Parameters {
		if p.In != "path" {
			about := &jsonschema.Schema{Type: p.Schema.Type, Description: strings.TrimSuffix(p.Description, "; required")}
			if p.In == "header" {
				about.Type = "header"
			}
			parameters = append(parameters, field{p.Name, p.Required, about})
		}
	}
	describeFields(page, "parameter", parameters)
}

func describeBody(b body) string {
	for media, content := range b.Content {
		switch {
		case b.json() != nil:
			return describeType(b.json())
		case content.Schema != nil:
			return fmt.Sprintf("`%s`, with a %s on each line", media, describeType(content.Schema))
		}
		return "`" + media + "`"
	}
	return "no body"
}

// withNested also gives the fields of objects that have no name of their own, as "outer.inner".
func withNested(prefix string, schema *jsonschema.Schema) (fields []field) {
	for _, f := range fieldsOf(schema) {
		f.name = prefix + f.name
		fields = append(append(fields, f), withNested(f.name+".", cmp.Or(f.Items, f.Schema))...)
	}
	return fields
}

func describeFields(page *strings.Builder, heading string, fields []field) {
	if len(fields) > 0 {
		fmt.Fprintf(page, "\n| %s | type | |\n| --- | --- | --- |\n", heading)
	}
	for _, f := range fields {
		name := "`" + f.name + "`"
		if f.required {
			name = "**" + name + "**"
		}
		fmt.Fprintf(page, "| %s | %s | %s |\n", name, describeType(f.Schema), strings.ReplaceAll(f.about(), "|", `\|`))
	}
}

func describeType(schema *jsonschema.Schema) string {
	switch {
	case schema.Ref != "":
		return fmt.Sprintf("[%s](#%s)", nameOf(schema), strings.ToLower(nameOf(schema)))
	case schema.Items != nil:
		return "list of " + describeType(schema.Items)
	case isMap(schema):
		return "map of " + describeType(schema.AdditionalProperties)
	case schema.Format == "date-time":
		return "time"
	}
	return cmp.Or(schema.Type, strings.Join(schema.Types, " or "), "any")
}
