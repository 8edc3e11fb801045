package api

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"reflect"
	"strconv"
	"sync"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"quillmesh.dev/quillmesh/internal/core/structure/operation"
	"quillmesh.dev/quillmesh/internal/ops/docs"
	"quillmesh.dev/quillmesh/internal/wire"
)

// parser reads an edit token by token, without reflection. The tokenizer refuses bad
// syntax, bad UTF-8, lone surrogates and repeated names. After the first error every
// read gives zero and every loop ends, so parseEdit checks once.
type parser struct {
	input  bytes.Buffer // the tokenizer reads a bytes.Buffer in place
	tokens jsontext.Decoder
	err    error
}

var parsers = sync.Pool{New: func() any { return new(parser) }}

// parseEdit checks only the JSON and its types. The edit shares no memory with body.
func parseEdit(body []byte) (editRequest, error) {
	edit, err := parseFields(body, false)
	return edit.editRequest, err
}

// parseBatchedEdit is parseEdit for an edit that names its document.
func parseBatchedEdit(item []byte) (batchedEdit, error) { return parseFields(item, true) }

func parseFields(body []byte, withDoc bool) (edit batchedEdit, err error) {
	p := parsers.Get().(*parser)
	p.input, p.err = *bytes.NewBuffer(body), nil
	p.tokens.Reset(&p.input)

	for p.open('{', "an edit must be an object"); p.more('}'); {
		switch name := p.name(); string(name) {
		case "doc":
			if withDoc {
				edit.Doc = p.text("doc")
			} else {
				p.value()
			}
		case "id":
			edit.ID = p.text("id")
		case "base":
			edit.Base = p.text("base")
		case "tokens":
			edit.Tokens, _ = p.number("tokens")
		case "reservation":
			edit.Reservation = p.text("reservation")
		case "author":
			edit.Author = p.text("author")
		case "mode":
			edit.Mode = p.text("mode")
		case "reason":
			edit.Reason = p.text("reason")
		case "compared":
			edit.Compared = p.flag("compared")
		case "patches":
			if p.tokens.PeekKind() == 'n' {
				p.value()
				break
			}
			for p.open('[', "patches must be an array"); p.more(']'); {
				patch, copied := p.patch()
				if copied != nil && edit.copies == nil {
					edit.copies = map[int]*operation.Copy{}
				}
				if copied != nil {
					edit.copies[len(edit.Patches)] = copied
				}
				edit.Patches = append(edit.Patches, patch)
			}
		default:
			if withDoc {
				p.skipUnknown(name, reflect.TypeFor[batchedEdit]())
			} else {
				p.skipUnknown(name, reflect.TypeFor[editRequest]())
			}
		}
	}
	if _, err := p.tokens.ReadToken(); err != io.EOF {
		p.fail(errors.New("something follows the object"))
	}

	if p.err != nil {
		return batchedEdit{}, malformed(p.err)
	}
	if len(body) <= smallBody { // or the pool would keep a large one alive
		parsers.Put(p)
	}
	return edit, nil
}

func (p *parser) patch() (_ docs.Patch, copied *operation.Copy) {
	var (
		at, deleted int64
		placed      bool
		inserted    string
	)
	for p.open('{', "a patch must be an object"); p.more('}'); {
		switch name := p.name(); string(name) {
		case "at":
			at, placed = p.number("at")
		case "delete":
			deleted, _ = p.number("delete")
		case "insert":
			inserted = p.text("insert")
		case "copy":
			copied = p.copy()
		case "slice":
			if p.value() != nil { // Passing over it would make a deletion of a move.
				p.fail(errors.New("a patch can have a slice only in POST /v1/docs/{doc}/structure: send it there, or use copy"))
			}
		default:
			p.skipUnknown(name, reflect.TypeFor[describedPatch]())
		}
	}
	if !placed {
		p.fail(errors.New("a patch needs at"))
	}
	return docs.Patch{At: int(at), Delete: int(deleted), Insert: inserted}, copied
}

func (p *parser) copy() *operation.Copy {
	v := p.value()
	if v == nil {
		return nil
	}
	copied := new(operation.Copy)
	p.fail(cmp.Or(json.Unmarshal(v, copied), unknownFields{}.check(v, copied)))
	return copied
}

// skipUnknown passes over the value of a field that the given type lacks.
func (p *parser) skipUnknown(name []byte, of reflect.Type) {
	p.fail(checkUnknownField(string(name), fieldsOf(of).names))
	p.value()
}

func (p *parser) fail(err error) {
	if p.err == nil {
		p.err = err
	}
}

func (p *parser) open(want jsontext.Kind, otherwise string) {
	token, err := p.tokens.ReadToken()
	if err != nil {
		p.fail(err)
	} else if token.Kind() != want {
		p.fail(errors.New(otherwise))
	}
}

// more reports whether an object or array goes on, and reads its end if not.
func (p *parser) more(end jsontext.Kind) bool {
	if p.err != nil {
		return false
	}
	if p.tokens.PeekKind() != end {
		return true
	}
	_, err := p.tokens.ReadToken()
	p.fail(err)
	return false
}

// value returns the next value's JSON, or nil for null or an error.
func (p *parser) value() jsontext.Value {
	v, err := p.tokens.ReadValue()
	p.fail(err)
	if p.err != nil || v.Kind() == 'n' {
		return nil
	}
	return v
}

func (p *parser) name() []byte { return p.unquote(p.value(), "a name") }

func (p *parser) text(field string) string { return wire.String(p.unquote(p.value(), field)) }

func (p *parser) flag(field string) bool {
	v := p.value()
	if v != nil && v.Kind() != 't' && v.Kind() != 'f' {
		p.fail(fmt.Errorf("%s must be true or false", field))
	}
	return v.Kind() == 't'
}

func (p *parser) unquote(v jsontext.Value, field string) []byte {
	switch {
	case v == nil:
		return nil
	case v.Kind() != '"':
		p.fail(fmt.Errorf("%s must be a string", field))
		return nil
	case bytes.IndexByte(v, '\\') < 0:
		return v[1 : len(v)-1]
	}
	plain, err := jsontext.AppendUnquote(make([]byte, 0, len(v)), v)
	p.fail(err)
	return plain
}

func (p *parser) number(field string) (n int64, present bool) {
	v := p.value()
	if v == nil {
		return 0, false
	}
	n, err := strconv.ParseInt(string(v), 10, 64)
	if err != nil {
		p.fail(fmt.Errorf("%s must be a whole number that fits in 63 bits", field))
	}
	return n, true
}
