package gateway

import (
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"quillmesh.dev/quillmesh/internal/problem"
)

// Dialect is one of a provider's APIs.
type Dialect struct {
	Name  string // the provider's
	Route string // what follows a document's path

	path                 string // what follows the provider's base URL
	keyHeader, keyPrefix string
	passedHeaders        []string // of the agent's request

	// fields are those that a request may have, each with its check if it needs one. One that is not listed might cost anything.
	fields map[string]check
	// limit finds a request's cap on its output, and supplies one if need be.
	limit func(fields, *bounded) error
	// capField is the field in which an agent is advised to give that cap.
	capField string
	// onlyCounts is set if the provider counts the input, and calls no model.
	onlyCounts bool
	// lateErrors are how the messages of errors begin that the provider gives after its model has worked.
	lateErrors []string
	// newMeter reads the usage from one answer.
	newMeter   func(bounded) meter
	errorShape func(status int, code problem.Code, detail string) map[string]any
}

// Dialects lists every dialect.
var Dialects = []*Dialect{OpenAI, Responses, ResponsesCount, Anthropic, AnthropicCount}

// KeyVariable is the environment variable that holds the provider's key.
func (d *Dialect) KeyVariable() string { return "QUILLMESH_" + strings.ToUpper(d.Name) + "_KEY" }

// ErrorBody is an error in the provider's own shape, which its SDK understands. It has our stable code too, and the cap that refused it.
func (d *Dialect) ErrorBody(status int, p problem.Error) []byte {
	shape := d.errorShape(status, p.Code, p.Detail)
	if p.Cap != "" {
		shape["cap"], shape["error"].(map[string]any)["cap"] = p.Cap, p.Cap
	}
	body, _ := json.Marshal(shape, json.Deterministic(true), jsontext.AllowInvalidUTF8(true))
	return body
}

// A meter reads the usage in one answer.
type meter interface {
	// whole takes an answer that was not streamed.
	whole(body []byte)
	// event takes the data of the next event of a stream, and says what to do with that event.
	event(data []byte) step
	reading() reading
}

type step int

const (
	pass step = iota
	hide      // the gateway asked for this event, and the agent did not
	last
)
