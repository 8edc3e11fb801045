package api

import (
	"bytes"
	"crypto/rand"
	"errors"
	"net/http"
	"runtime"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// replyWithPage is reply for a page of a list. The encoder would hold each string's JSON whole for as long as the client took to read it.
func (c *call) replyWithPage(answer any, more ...*json.Marshalers) error {
	c.begin()
	w := &pieceWriter{ResponseWriter: c.w}
	writeJSON(w, answer, json.WithMarshalers(json.JoinMarshalers(append(more, json.MarshalToFunc(w.setAside))...)))
	runtime.KeepAlive(answer) // The node counts its words until it is collected.
	return nil
}

// standIn takes the place of a long string in the encoder. No client ever sees it, so no text has it.
var standIn = rand.Text()

// pieceWriter puts long strings back in the encoder's output, a piece at a time. It relies on the encoder writing whole tokens.
type pieceWriter struct {
	http.ResponseWriter
	aside []string
}

func (w *pieceWriter) setAside(e *jsontext.Encoder, s string) error {
	if len(s) <= textPiece {
		return errors.ErrUnsupported // It is encoded as usual.
	}
	w.aside = append(w.aside, s)
	return e.WriteToken(jsontext.String(standIn))
}

func (w *pieceWriter) Write(encoded []byte) (int, error) {
	rest := encoded
	for len(w.aside) > 0 {
		before, after, found := bytes.Cut(rest, []byte(standIn))
		if !found {
			break
		}
		if err := writeInPieces(w.ResponseWriter, before, w.aside[0]); err != nil {
			return 0, err
		}
		rest, w.aside = after, w.aside[1:]
	}
	_, err := w.ResponseWriter.Write(rest)
	return len(encoded), err
}

// writeInPieces writes some JSON, and then the inside of a string.
func writeInPieces(w http.ResponseWriter, before []byte, text string) error {
	for b := bytes.Clone(before); ; b = b[:0] {
		b, text = appendPiece(b, text)
		if _, err := w.Write(b); err != nil || text == "" {
			return err
		}
	}
}
