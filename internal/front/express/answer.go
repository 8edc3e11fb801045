package express

import (
	"bytes"
	"cmp"
	"maps"
	"net/http"
	"strconv"
	"time"
)

// answer is a ResponseWriter that keeps everything, so that it can go in one write.
type answer struct {
	header http.Header
	status int
	body   []byte
	under  http.ResponseWriter // while net/http still has the connection
}

func (a *answer) Header() http.Header { return a.header }

func (a *answer) WriteHeader(status int) { a.status = cmp.Or(a.status, status) }

func (a *answer) Write(b []byte) (int, error) {
	a.WriteHeader(http.StatusOK)
	a.body = append(a.body, b...)
	return len(b), nil
}

// SetReadDeadline is for http.ResponseController. In the lane, the body has already been read.
func (a *answer) SetReadDeadline(deadline time.Time) error {
	if a.under == nil {
		return nil
	}
	return http.NewResponseController(a.under).SetReadDeadline(deadline)
}

func (a *answer) copyTo(w http.ResponseWriter) {
	maps.Copy(w.Header(), a.header)
	w.WriteHeader(cmp.Or(a.status, http.StatusOK))
	w.Write(a.body)
}

// moveTo writes the answer as HTTP/1.1, and empties it for the next.
func (a *answer) moveTo(out *bytes.Buffer, now time.Time) {
	status := cmp.Or(a.status, http.StatusOK)
	b := strconv.AppendInt(append(out.AvailableBuffer(), "HTTP/1.1 "...), int64(status), 10)
	b = append(append(b, ' '), http.StatusText(status)...)
	b = now.UTC().AppendFormat(append(b, "\r\nDate: "...), http.TimeFormat)
	b = strconv.AppendInt(append(b, "\r\nContent-Length: "...), int64(len(a.body)), 10)
	out.Write(append(b, "\r\n"...))
	a.header.Write(out)
	out.WriteString("\r\n")
	out.Write(a.body)

	clear(a.header)
	a.status, a.body = 0, a.body[:0]
}
