package gateway

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/text/unicode/norm"

	"quillmesh.dev/quillmesh/internal/problem"
)

// Both providers' tokenizers work on bytes, so a text has at most one token for each byte. The JSON around
// a message is longer than the tokens that mark it off. So the request's length bounds its input, provided that
// all of it is text, and that it asks for nothing that the provider would fetch, generate or run by itself.
// Thinking that is replayed is the one thing that is longer than it looks: see thoughts.go.

const (
	// DefaultCap is the cap on the output of a request that gives none.
	DefaultCap = 4096
	// framingTokens is for what a provider puts around any conversation, and preambleTokens
	// for the instructions that it adds about tools, a format or thinking.
	framingTokens  = 16
	preambleTokens = 1024

	maxTokens    = 1 << 40
	maxModelName = 128
	// maxNames bounds the memory in which a request is searched for a name that comes twice.
	maxNames = 250_000
)

// bounded is a request whose cost has a bound.
type bounded struct {
	body          []byte // what the provider is sent
	model         string
	asked         tariff
	streamed      bool
	usageUnasked  bool // the gateway has asked for the stream's usage, and the agent has not
	capSupplied   bool // by the gateway
	additions     []addition
	choices       int64     // how many answers are asked for
	replayed      []thought // whose hidden tokens input does not count
	input, output int64
	probabilities int64 // that the answer lists for each of its tokens
}

func (b bounded) tokens() int64 { return b.input + b.output }

// fields are the members of a request. Those that are null are left out.
type fields map[string]jsontext.Value

// A check refuses a field whose cost has no bound, or adds to the bound.
type check func(jsontext.Value, *bounded) error

func cannotBound(format string, args ...any) error {
	return problem.New(problem.BadRequest, "Quillmesh must know the most that a call can cost before it is made, and cannot for "+format+": leave that out", args...)
}

func malformed(err error) error {
	if p, ok := err.(*problem.Error); ok {
		return p
	}
	return problem.New(problem.BadRequest, "mend the request's JSON: %.300s", err.Error())
}

// bound checks a request, and rewrites it so that the provider reads just what was checked.
func (d *Dialect) bound(body []byte) (b bounded, err error) {
	f, err := d.checkFields(body, &b)
	if err == nil {
		err = f.read("model", &b.model)
	}
	if err == nil {
		err = f.read("stream", &b.streamed)
	}
	if err == nil {
		err = d.limit(f, &b)
	}
	if err == nil {
		b.body, err = json.Marshal(f, json.Deterministic(true))
	}
	if err != nil {
		return b, malformed(err)
	}
	if b.model == "" || len(b.model) > maxModelName {
		return b, problem.New(problem.BadRequest, "model must be a name of 1 to %d bytes", maxModelName)
	}
	b.asked = tariffAskedIn(f)
	b.input += framingTokens + int64(len(b.body)+normalGrowth(b.body))
	return b, nil
}

func (d *Dialect) checkFields(body []byte, b *bounded) (fields, error) {
	if hasTooManyNames(body) {
		return nil, problem.New(problem.BadRequest, "a request may have %d fields in all: send fewer messages or tools", maxNames)
	}
	if !jsontext.Value(body).IsValid() || jsontext.Value(body).Kind() != '{' { // That also refuses a name that comes twice.
		return nil, problem.New(problem.BadRequest, "the request must be one JSON object, in UTF-8, that gives no field twice")
	}
	f, decoder := fields{}, jsontext.NewDecoder(bytes.NewBuffer(body))
	_, _ = decoder.ReadToken() // The opening brace.
	for decoder.PeekKind() == '"' {
		var name string
		var value jsontext.Value
		err := json.UnmarshalDecode(decoder, &name)
		if err == nil {
			err = json.UnmarshalDecode(decoder, &value)
		}
		check, known := d.fields[name]
		switch {
		case err != nil:
			return nil, err
		case value.Kind() == 'n':
			continue
		case !known:
			return nil, cannotBound("the field %.40q", name)
		case check != nil:
			if err := check(value, b); err != nil {
				return nil, err
			}
		}
		f[name] = value
	}
	return f, nil
}

func hasTooManyNames(body []byte) bool {
	const shortestField = len(`"":0,`)
	if len(body) < maxNames*shortestField {
		return false
	}
	decoder := jsontext.NewDecoder(bytes.NewBuffer(body), jsontext.AllowDuplicateNames(true))
	for names := 0; names <= maxNames; {
		if _, err := decoder.ReadToken(); err != nil {
			return false
		}
		if kind, tokens := decoder.StackIndex(decoder.StackDepth()); kind == '{' && tokens%2 == 1 {
			names++
		}
	}
	return true
}

// read leaves into as it is if the field is absent.
func (f fields) read(name string, into any) error {
	if f[name] == nil {
		return nil
	}
	return json.Unmarshal(f[name], into)
}

func (f fields) set(name string, value any) {
	f[name], _ = json.Marshal(value) // Numbers and plain objects cannot fail.
}

// count reads a number, and gives 0 if the field is absent.
func (f fields) count(name string, least, most int64) (n int64, err error) {
	if err := f.read(name, &n); err != nil || f[name] != nil && (n < least || n > most) {
		return 0, problem.New(problem.BadRequest, "%s must be a whole number from %d to %d", name, least, most)
	}
	return n, nil
}

// each checks the elements of an array one at a time, so that a long one takes no memory. Anything but an array is text, or will be refused by the provider.
func each[T any](array jsontext.Value, check func(T) error) error {
	if array.Kind() == '{' {
		return cannotBound("an object in the place of text or a list")
	}
	if array.Kind() != '[' {
		return nil
	}
	decoder := jsontext.NewDecoder(bytes.NewBuffer(array))
	_, err := decoder.ReadToken()
	for err == nil && decoder.PeekKind() != ']' {
		var element T
		if err = json.UnmarshalDecode(decoder, &element); err == nil {
			err = check(element)
		}
	}
	return err
}

func isGiven(value jsontext.Value) bool { return value != nil && value.Kind() != 'n' }

type typed struct {
	Type string `json:"type"`
}

// onlyTypes checks an array whose elements must have one of some types.
func onlyTypes(array jsontext.Value, what string, types ...string) error {
	return each(array, func(element typed) error {
		if !slices.Contains(types, element.Type) {
			return cannotBound("%s of the type %.40q", what, element.Type)
		}
		return nil
	})
}

// onlyNames checks an array whose objects may have only some names. A provider might take any other for one that has a cost.
func onlyNames(array jsontext.Value, what string, names ...string) error {
	if array.Kind() != '[' {
		return nil
	}
	const inElement = 2
	decoder := jsontext.NewDecoder(bytes.NewBuffer(array))
	for {
		token, err := decoder.ReadToken()
		if err != nil || decoder.StackDepth() == 0 {
			return err
		}
		if decoder.StackDepth() != inElement || token.Kind() != '"' {
			continue
		}
		if name := token.String(); !slices.Contains(names, name) && decoder.PeekKind() != 'n' {
			return cannotBound("the field %.40q of %s", name, what)
		}
		if err := decoder.SkipValue(); err != nil {
			return err
		}
	}
}

// onlyText is the check of a list of parts that must be text.
func onlyText(parts jsontext.Value, what string, types ...string) error {
	return cmp.Or(onlyTypes(parts, what, types...), onlyNames(parts, what, "type", "text", "refusal", "citations", "cache_control", "prompt_cache_breakpoint"))
}

// onlyTools is the check of a list of tools. A tool that the provider runs by itself adds input without bound.
func onlyTools(types []string, names ...string) check {
	return func(tools jsontext.Value, b *bounded) error {
		b.input += preambleTokens
		return cmp.Or(onlyTypes(tools, "a tool", types...), onlyNames(tools, "a tool", names...))
	}
}

func addsPreamble(_ jsontext.Value, b *bounded) error {
	b.input += preambleTokens
	return nil
}

// normalGrowth is how much longer a request becomes if its provider normalizes it, as some tokenizers do.
// One character can become eighteen. The request has been marshalled here, so it spells none of those as an escape.
func normalGrowth(body []byte) (growth int) {
	for rest := body; len(rest) > 0; {
		if rest[0] < 0x80 {
			rest = rest[1:]
			continue
		}
		p := norm.NFKC.Properties(rest)
		growth += max(len(p.Decomposition())-p.Size(), 0)
		rest = rest[max(p.Size(), 1):]
	}
	return growth
}
