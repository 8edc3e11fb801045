package client

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"

	"github.com/klauspost/compress/zstd"
)

// Behind a proxy, a download that was cut short can look like one that ended. So each must prove its end:
// an archive by its own format, and lines of text by the mark that we ask for. A Word file has a Content-Length.

// ErrBrokenOff means that a download began and did not end. Discard what was written, and ask again.
var ErrBrokenOff = errors.New("the download broke off")

var errNoEnd = fmt.Errorf("%w: its end is missing", ErrBrokenOff)

// download gives the answer to keep, which reads all of it.
func (c *Client) download(ctx context.Context, r request, keep func(*body) error) error {
	var answer *body
	r.method = http.MethodGet
	err := c.retry(ctx, func(node string) (err error) {
		answer, err = c.open(ctx, node, r)
		return err
	})
	if err != nil {
		return err
	}
	defer answer.Close()
	return keep(answer)
}

// downloading tells the node's failures from those of whatever it is copied to.
type downloading struct{ from io.Reader }

func (d downloading) Read(p []byte) (int, error) {
	n, err := d.from.Read(p)
	if err != nil && err != io.EOF {
		err = fmt.Errorf("%w: %w", ErrBrokenOff, err)
	}
	return n, err
}

func copyFile(to io.Writer) func(*body) error {
	return func(from *body) error {
		_, err := io.Copy(to, downloading{from})
		return err
	}
}

// copyZip wants the record that ends a zip without a comment.
func copyZip(to io.Writer) func(*body) error {
	const signature, recordBytes = "PK\x05\x06", 22
	return func(from *body) error {
		record, err := copyAllButLast(to, from, recordBytes)
		if err == nil && (len(record) < recordBytes || !bytes.HasPrefix(record, []byte(signature))) {
			return errNoEnd
		}
		if err == nil {
			_, err = to.Write(record)
		}
		return err
	}
}

// copyZstd unpacks the stream as it passes, since only that finds the end of its frame and tests its checksum.
func copyZstd(to io.Writer) func(*body) error {
	return func(from *body) error {
		out := bufio.NewWriter(to) // It keeps an error of the writer's, which is not the download's.
		unpacked, err := zstd.NewReader(io.TeeReader(from, out), zstd.WithDecoderConcurrency(1))
		if err != nil {
			return err
		}
		defer unpacked.Close()
		size, err := io.Copy(io.Discard, downloading{unpacked})
		if err == nil && size == 0 {
			err = errNoEnd
		}
		return cmp.Or(out.Flush(), err)
	}
}

// withEndMark asks for the line that copyLines looks for.
func withEndMark(query url.Values) url.Values {
	asked := url.Values{"end_mark": {"true"}}
	maps.Copy(asked, query)
	return asked
}

// copyLines leaves out the end mark. A node of release 0.3 announces none, and its answer is taken as it comes.
func copyLines(to io.Writer, from *body) error {
	if from.endMark == "" {
		return copyFile(to)(from)
	}
	mark := from.endMark + "\n"
	last, err := copyAllButLast(to, from, len(mark))
	if err == nil && string(last) != mark {
		return errNoEnd
	}
	return err
}

// copyAllButLast returns the last count bytes, or all if there are fewer.
func copyAllButLast(to io.Writer, from io.Reader, count int) (last []byte, err error) {
	w := &holdingBack{to: to, count: count}
	_, err = io.Copy(w, downloading{from})
	return w.held, err
}

type holdingBack struct {
	to    io.Writer
	count int
	held  []byte
}

func (w *holdingBack) Write(p []byte) (int, error) {
	w.held = append(w.held, p...)
	passed := max(len(w.held)-w.count, 0)
	if _, err := w.to.Write(w.held[:passed]); err != nil {
		return 0, err
	}
	w.held = append(w.held[:0], w.held[passed:]...)
	return len(p), nil
}

// lines returns a whole answer of lines. One that breaks off is asked for again.
func (c *Client) lines(ctx context.Context, r request) (*bytes.Buffer, error) {
	var all bytes.Buffer
	r.query = withEndMark(r.query)
	err := c.retry(ctx, func(node string) error {
		answer, err := c.open(ctx, node, r)
		if err != nil {
			return err
		}
		defer answer.Close()
		all.Reset()
		return copyLines(&all, answer)
	})
	return &all, err
}
