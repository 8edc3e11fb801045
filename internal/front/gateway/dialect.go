package gateway

import (
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"quillmesh.dev/quillmesh/internal/problem"
)

// Dialect is one provider's API.
type Dialect struct {
	Name  string
	Route string // what follows a document's path

	path                 string // what follows the provider's base URL
	keyHeader, keyPrefix string
	passedHeaders        []string // of the agent's request

	// fields are those that a request may have, each with its check if it needs one. One that is not listed might cost anything.
	fields map[string]check
	// limit finds a request's cap on its output, and supplies one if need be.
	limit func(fields, *bounded) error
	// newMeter reads the usage from one answer.
	newMeter   func(bounded) meter
	errorShape func(status int, code problem.Code, detail string) any
}

// Dialects lists every dialect.
var Dialects = []*Dialect{OpenAI, Anthropic}

// KeyVariable is the environment variable that holds the provider's key.
func (d *Dialect) KeyVariable() string { return "QUILLMESH_" + strings.ToUpper(d.Name) + "_KEY" }

// ErrorBody is an error in the provider's own shape, which its SDK understands. It has our stable code too.
func (d *Dialect) ErrorBody(status int, code problem.Code, detail string) []byte {
	body, _ := json.Marshal(d.errorShape(status, code, detail), json.Deterministic(true), jsontext.AllowInvalidUTF8(true))
	return body
}

// A meter reads the usage in one answer.
type meter interface {
	// whole takes an answer that was not streamed.
	whole(body []byte)
	// event takes the data of the next event of a stream, and says what to do with that event.
	event(data []byte) step
	// usage is all the tokens in and out, cached and reasoning tokens included. It is false until the provider has said its last word on them.
	usage() (tokens int64, final bool)
}

type step int

const (
	pass step = iota
	hide      // the gateway asked for this event, and the agent did not
	last
)

// addUp is false if a count is absurd.
func addUp(counts ...int64) (sum int64, ok bool) {
	for _, n := range counts {
		if n < 0 || n > maxTokens {
			return 0, false
		}
		sum += n
	}
	return sum, true
}
