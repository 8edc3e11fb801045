package api

import (
	"regexp"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"

	"quillmesh.dev/quillmesh/internal/node/audit"
)

// parameter is one key of a query. It is optional unless about ends in "; required".
type parameter struct{ name, kind, about string }

var (
	listParameters = []parameter{
		{"after", "string", "the next of the page before"},
		pageSizeParameter,
	}
	holdsParameters = slices.Concat(listParameters, []parameter{
		{"holder", "string", "only this name's holds; an administrator sees everyone's, and others only their own"},
	})
	readParameters = []parameter{
		{"from", "integer", "the start of a range, in code points"},
		{"to", "integer", "the end of a range, in code points"},
		{"after", "string", "a version that the text must include"},
		{"at", "string", "the exact version wanted"},
		{"fresh", "boolean", "include every edit acknowledged anywhere before now"},
	}
	reviewParameters = []parameter{
		{"from", "integer", "only those that begin here or later"},
		{"to", "integer", "only those that begin here or earlier"},
		{"after", "string", "the next of the page before, or a version that the list must include"},
		{"at", "string", "the exact version wanted"},
		{"fresh", "boolean", "include everything acknowledged anywhere before now"},
		pageSizeParameter,
	}
	suggestionsParameters = slices.Concat(reviewParameters, []parameter{
		{"author", "string", "only this author's"},
		{"open", "boolean", "leave out those that the deciding site has found outdated"},
		{"untracked", "boolean", "only those that the other side made without tracking them"},
		{"words", "string", "only those that would insert these words, in any case"},
	})
	conflictsParameters = slices.Concat(reviewParameters, []parameter{
		{"check_structure", "boolean", "find out words_only; a page then has one conflict"},
	})
	actorParameters = []parameter{{"author", "string", "who does this, for the history; with security on, only the credential's name"}}
	watchParameters = []parameter{
		{"since", "string", "the version to start from; without it a reset comes first. The header Last-Event-ID takes its place, or that of at"},
		{"after", "string", "a version that the site must have before the stream starts, and so one that a reset includes"},
		{"from", "integer", "the start of a range to follow, in code points; its events then have from, and their offsets count from there"},
		{"to", "integer", "the end of that range"},
		{"at", "string", "the version that from and to refer to; the newest if absent. It cannot go with since"},
		{"every", "integer", "the least time between two changes of a range, in ms; 100 if absent"},
		{"cursors", "boolean", "also send cursor events"},
		{"access_token", "string", "the credential, for a client that cannot set headers"},
	}
	outlineParameters = slices.Concat(readParameters, []parameter{
		{"depth", "integer", "the deepest level to list"},
		{"limit", "integer", "at most 10,000; 100 if absent"},
	})
	searchParameters = slices.Concat(readParameters, []parameter{
		{"q", "string", "the words to find; required"},
		{"case", "boolean", "match case"},
		{"limit", "integer", "at most 1,000; 10 if absent"},
		contextParameter,
	})
	redlineParameters = []parameter{
		{"from", "string", "@name, a version, or seen for the caller's place; required"},
		{"to", "string", "@name or a version; the newest text if absent"},
		contextParameter,
		meParameter,
		freshParameter,
	}
	dayParameters    = []parameter{{"day", "string", "the start of a pool day, in RFC 3339; today if absent"}}
	contextParameter = parameter{"context", "integer", "characters to give on each side, at most 1,000; 60 if absent"}
)

// header is the kind of a parameter that is a header, and not in the query.
const header = "header"

const ledgerMedia media = "application/x-ndjson"

type object = map[string]any

// openAPI needs no credential, so all who ask share one copy.
func (s *server) openAPI(c *call) error {
	description, err := s.description()
	if err == nil {
		c.begin()
		c.w.Write(description)
	}
	return err
}

func (s *server) encodeDescription() ([]byte, error) {
	return json.Marshal(describe(s.features()), json.Deterministic(true))
}

// describe builds the OpenAPI document from the routes, and the types that their handlers use.
func describe(features []feature) object {
	paths, schemas := map[string]object{}, newSchemas()
	var tags []object
	for _, f := range features {
		tags = append(tags, object{"name": f.title})
		for _, r := range f.routes {
			method, path, _ := strings.Cut(r.pattern, " ")
			if paths[path] == nil {
				paths[path] = object{}
			}
			operation := r.operation(schemas)
			operation["tags"] = []string{f.title}
			paths[path][strings.ToLower(method)] = operation
		}
	}
	return object{
		"tags":     tags,
		"openapi":  "3.1.0",
		"info":     object{"title": "Quillmesh", "version": "1", "summary": "One text and one token pool across three sites"},
		"servers":  []object{{"url": "/", "description": "The node, or the proxy, that served this description. Any node takes any request."}},
		"paths":    paths,
		"security": []object{{"credential": []string{}}},
		"components": object{
			"schemas":         schemas.named,
			"securitySchemes": object{"credential": object{"type": "http", "scheme": "bearer"}},
			"responses": object{"problem": object{
				"description": "After a 4xx nothing was applied or charged. After a 5xx send the same request again, to any site.",
				"content":     object{problemType[0]: object{"schema": schemas.of(problemAnswer{})}},
			}},
		},
	}
}

var pathParameter = regexp.MustCompile(`\{(\w+)\}`)

func (r route) operation(schemas schemas) object {
	var parameters []object
	for _, match := range pathParameter.FindAllStringSubmatch(r.pattern, -1) {
		parameters = append(parameters, object{"in": "path", "name": match[1], "required": true, "schema": object{"type": "string"}})
	}
	for _, p := range r.query {
		in, kind := "query", p.kind
		if kind == header {
			in, kind = header, "string"
		}
		required := strings.HasSuffix(p.about, "; required")
		parameters = append(parameters, object{"in": in, "name": p.name, "required": required, "description": p.about, "schema": object{"type": kind}})
	}
	responses := object{"default": object{"$ref": "#/components/responses/problem"}}
	switch r.answer.(type) {
	case nil:
		responses["204"] = object{"description": "Done"}
	case createAnswer, turnAnswer, replyAnswer:
		responses["201"] = object{"description": "Created", "content": schemas.content(r.answer)}
		responses["200"] = object{"description": "It existed", "content": schemas.content(r.answer)}
	case importAnswer:
		responses["201"] = object{"description": "Created", "content": schemas.content(r.answer)}
	case spreadAnswer, revokeAnswer:
		responses["200"] = object{"description": "Confirmed", "content": schemas.content(r.answer)}
		responses["202"] = object{"description": "With here: this site enforces it", "content": schemas.content(r.answer)}
	case ackAnswer:
		responses["200"] = object{"description": "Applied", "content": schemas.content(r.answer)}
		responses["202"] = object{"description": "Recorded as a suggestion", "content": schemas.content(r.answer)}
	default:
		responses["200"] = object{"description": "OK", "content": schemas.content(r.answer)}
	}

	operation := object{"operationId": r.id, "summary": r.summary, "parameters": parameters, "responses": responses}
	if notes, has := particulars[r.id]; has {
		operation["description"] = "- " + strings.Join(notes, "\n- ")
	}
	if r.request != nil {
		isOptional := r.request == any(rejectRequest{}) || r.request == any(legalHoldRequest{})
		operation["requestBody"] = object{"required": !isOptional, "content": schemas.content(r.request)}
	}
	if r.needs.open() {
		operation["security"] = []object{}
	} else {
		operation["x-roles"] = r.needs.Roles
	}
	return operation
}

func (s schemas) content(example any) object {
	switch m, isMedia := example.(media); {
	case m == ledgerMedia:
		return object{string(m): object{"schema": s.of(chargeAnswer{})}} // of each line
	case m == auditMedia:
		return object{string(ledgerMedia): object{"schema": s.of(audit.Line{})}}
	case m == watchMedia:
		return object{string(m): object{"x-events": s.ofWatchEvents()}}
	case isMedia:
		return object{string(m): object{}}
	}
	return object{jsonType[0]: object{"schema": s.of(example)}}
}
