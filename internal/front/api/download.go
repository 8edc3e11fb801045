package api

import (
	"cmp"
	"crypto/rand"
	"io"
	"net/http"

	"quillmesh.dev/quillmesh/internal/front/conns"
)

// A download is an answer whose length is not known when it begins. A proxy may speak HTTP/1.0 to the node, in which
// such an answer ends when its connection closes. So a download shows its own end, and one that breaks off resets its
// connection.

// endMarkHeader gives the line with which a whole download ends, if the request asked for one.
const endMarkHeader = "Quillmesh-End-Mark"

var endMarkParameter = parameter{"end_mark", "boolean",
	"end a whole answer with one more line, which the header " + endMarkHeader + " gives"}

// download answers with what write writes. An error is a refusal until the answer has begun, and then breaks it off.
func (c *call) download(what, contentType string, write func(io.Writer) error) error {
	q, mark := c.query(), ""
	if q.flag(endMarkParameter.name) {
		mark = rand.Text()
		c.w.Header().Set(endMarkHeader, mark)
	}
	if q.err != nil {
		return q.err
	}
	c.beginFile(contentType)
	c.w.Header().Set("X-Accel-Buffering", "no") // or nginx would hold back what is flushed, and spool the rest to its disk
	unfinished := conns.ResetUnlessFinished(c.r)
	defer unfinished.Abandon()

	out := &patientWriter{w: c.w}
	err := cmp.Or(write(out), c.r.Context().Err())
	if err == nil && mark != "" {
		_, err = io.WriteString(out, mark+"\n")
	}
	if err == nil && c.out.begun {
		err = c.flush()
	}
	if err != nil && c.out.begun {
		breakOff(what, err)
	}
	unfinished.Finish()
	return err
}

// flush sends what has been written, so that the client goes on waiting.
func (c *call) flush() error { return http.NewResponseController(c.w).Flush() }
