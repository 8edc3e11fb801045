package feed

import (
	"strconv"
	"time"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/structure/stored"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/wire"
)

// StaleAfter is the staleness beyond which a text is called stale.
const StaleAfter = time.Second

// Edit is one step of a change event.
type Edit struct {
	ID     string // empty in a catch-up
	Author text.Author
	text.Change
}

// These are about what an edit and a patch take in an event, beside the text.
const editBytes, patchBytes = 80, 48

// Size is about what the edit takes in an event, if nothing in it must be escaped.
func (e *Edit) Size() int {
	size := editBytes
	for _, p := range e.Patches {
		size += patchBytes + len(p.Insert)
	}
	return size
}

// ResetEvent tells a watcher to start over from a text.
func ResetEvent(version, content string) []byte {
	b := make([]byte, 0, EscapedLength(content)+2*len(version)+64)
	b = appendResumable(b, "reset", version)
	b = appendString(append(b, `,"text":`...), content)
	return append(b, "}\n\n"...)
}

// ChangeEvent tells a watcher to apply edits, in order, to reach a version.
func ChangeEvent(version string, edits []Edit) []byte {
	size := 64 + 2*len(version)
	for i := range edits {
		size += editBytes
		for _, p := range edits[i].Patches {
			size += patchBytes + EscapedLength(p.Insert)
		}
	}
	b := appendResumable(make([]byte, 0, size), "change", version)
	b = append(b, `,"edits":[`...)
	for i := range edits {
		if i > 0 {
			b = append(b, ',')
		}
		b = appendEdit(b, &edits[i])
	}
	return append(b, "]}\n\n"...)
}

func rangeResetEvent(version string, e Excerpt) []byte {
	b := appendResumable(make([]byte, 0, EscapedLength(e.Text)+2*len(version)+96), "reset", version)
	b = appendString(append(appendFrom(b, e.From), `,"text":`...), e.Text)
	return append(b, "}\n\n"...)
}

// appendRangeChange takes the edits as a JSON list without its brackets.
func appendRangeChange(b []byte, version string, from int, edits []byte) []byte {
	b = appendResumable(b, "change", version)
	b = append(appendFrom(b, from), `,"edits":[`...)
	return append(append(b, edits...), "]}\n\n"...)
}

func appendRangeStatus(b []byte, p place) []byte {
	b = appendHead(b, "status", p.Version)
	return appendStaleness(appendFrom(b, p.From), p.asOf)
}

func appendFrom(b []byte, from int) []byte {
	return strconv.AppendInt(append(b, `,"from":`...), int64(from), 10)
}

// appendStatus describes a text that holds every edit acknowledged before asOf.
func appendStatus(b []byte, version string, asOf time.Time) []byte {
	return appendStaleness(appendHead(b, "status", version), asOf)
}

// appendStaleness ends a status.
func appendStaleness(b []byte, asOf time.Time) []byte {
	if asOf.IsZero() {
		asOf = time.Unix(0, 0) // Nothing is known, so the bound is all of history.
	}
	ms := time.Since(asOf).Milliseconds() + 1
	b = strconv.AppendBool(append(b, `,"stale":`...), ms > StaleAfter.Milliseconds())
	b = strconv.AppendInt(append(b, `,"staleness_ms":`...), ms, 10)
	return append(b, "}\n\n"...)
}

// appendResumable begins an event that has its version as its ID, which an EventSource sends back when it reconnects.
func appendResumable(b []byte, event, version string) []byte {
	b = append(append(append(b, "id: "...), version...), '\n')
	return appendHead(b, event, version)
}

func appendHead(b []byte, event, version string) []byte {
	b = append(append(b, "event: "...), event...)
	return appendString(append(b, "\ndata: {\"version\":"...), version)
}

// appendSubject names an edit, and the lists that it changed. An accepted suggestion goes by its own ID.
// What only records or decides something gives that as its subject instead, so that an ID still stands for one change of the text.
func appendSubject(b []byte, e *Edit) []byte {
	act, id := review.ParseID(e.ID)
	field := `"id":`
	if act != review.Accepted && e.PinKinds&review.Kinds != 0 && len(e.Patches) == 0 {
		field = `"subject":`
	}
	if id != "" {
		b = append(appendString(append(b, field...), id), ',')
	}
	if act != "" {
		b = append(appendString(append(b, `"act":`...), string(act)), ',')
	}
	if e.PinKinds&review.SuggestionKinds != 0 {
		b = append(b, `"suggestions":true,`...)
	}
	if stored.ChangesStructure(e.Change) {
		b = append(b, `"structure":true,`...)
	}
	if e.PinKinds&review.CommentKinds != 0 {
		b = append(b, `"comments":true,`...)
	}
	return b
}

func appendEdit(b []byte, e *Edit) []byte {
	b = append(b, '{')
	b = appendSubject(b, e)
	if e.Author.Name != "" {
		b = append(appendString(append(b, `"author":`...), e.Author.Name), ',')
	}
	if e.Author.Agent {
		b = append(b, `"agent":true,`...)
	}
	if e.Overlap {
		b = append(b, `"overlap":true,`...)
	}
	b = append(b, `"patches":[`...)
	for i, p := range e.Patches {
		if i > 0 {
			b = append(b, ',')
		}
		b = strconv.AppendInt(append(b, `{"at":`...), int64(p.At), 10)
		if p.Delete > 0 {
			b = strconv.AppendInt(append(b, `,"delete":`...), int64(p.Delete), 10)
		}
		if p.Insert != "" {
			b = appendString(append(b, `,"insert":`...), p.Insert)
		}
		b = append(b, '}')
	}
	return append(b, "]}"...)
}

// EscapedLength is how many bytes a text takes in an event. It can be six times its own length.
func EscapedLength(s string) int {
	length := len(s)
	for i := range len(s) {
		switch c := s[i]; {
		case c == '"', c == '\\', c == '\n':
			length++
		case c < ' ':
			length += len(`\u0000`) - 1
		}
	}
	return length
}

// appendString quotes valid UTF-8 as JSON.
func appendString(b []byte, s string) []byte {
	const hex = "0123456789abcdef"
	b = append(b, '"')
	plain := 0
	for i := range len(s) {
		c := s[i]
		if c >= ' ' && c != '"' && c != '\\' {
			continue
		}
		b, plain = wire.Append(b, s[plain:i]), i+1
		switch c {
		case '"', '\\':
			b = append(b, '\\', c)
		case '\n':
			b = append(b, '\\', 'n')
		default:
			b = append(b, '\\', 'u', '0', '0', hex[c>>4], hex[c&15])
		}
	}
	return append(wire.Append(b, s[plain:]), '"')
}
