package ooxml

import (
	"bufio"
	"cmp"
	"io"
)

const pipeBytes = 256 << 10

// beside has another goroutine write to w, so that packing a part takes no time from making it. Finish must be called, and waits for that.
func beside(w io.Writer) (_ *bufio.Writer, finish func() error) {
	r, pipe := io.Pipe()
	copied := make(chan error)
	go func() {
		_, err := io.CopyBuffer(w, r, make([]byte, pipeBytes))
		r.CloseWithError(err)
		copied <- err
	}()
	buffered := bufio.NewWriterSize(pipe, pipeBytes)
	return buffered, func() error { return cmp.Or(buffered.Flush(), pipe.Close(), <-copied) }
}

// OpenAhead is Open for a long part, which another goroutine unpacks meanwhile. Stop must be called.
func (a *Archive) OpenAhead(name string) (_ io.Reader, stop func() error) {
	part, err := a.Open(name)
	pipe, w := io.Pipe()
	go func() {
		if buffered := bufio.NewWriterSize(w, pipeBytes); err == nil {
			_, err = buffered.ReadFrom(part)
			err = cmp.Or(buffered.Flush(), err)
		}
		w.CloseWithError(err)
	}()
	return bufio.NewReaderSize(pipe, pipeBytes), pipe.Close
}

// StreamAhead is Stream with OpenAhead.
func (a *Archive) StreamAhead(name string) (_ *Stream, stop func() error) {
	r, stop := a.OpenAhead(name)
	return &Stream{source: r, mayGrow: a.affordStream}, stop
}
