package express

import (
	"bytes"
	"errors"
	"net/http"
	"net/url"
	"strconv"
	"strings"
)

const (
	maxHead = 4 << 10
	maxBody = 8 << 10
	// maxLines bounds the map of headers, which a connection keeps.
	maxLines = 32

	alphanumeric = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789"
)

var (
	errIncomplete = errors.New("more of the request is to come")
	errUnusual    = errors.New("the request is for net/http")

	inPath  = setOf(alphanumeric + "/._-")
	inName  = setOf(alphanumeric + "-")
	inHost  = setOf(alphanumeric + ".-:[]")
	inValue = setOf(alphanumeric + " !\"#$%&'()*+,-./:;<=>?@[\\]^_`{|}~")
)

type byteSet [256]bool

func setOf(members string) (set *byteSet) {
	set = new(byteSet)
	for _, b := range []byte(members) {
		set[b] = true
	}
	return set
}

// spells reports whether s is made of the set's bytes, and is not empty.
func (set *byteSet) spells(s string) bool {
	for i := range len(s) {
		if !set[s[i]] {
			return false
		}
	}
	return s != ""
}

// request is an http.Request and its parts, reused for a whole connection.
type request struct {
	http.Request
	size   int // of head and body
	url    url.URL
	values []string
	body   body
}

type body struct{ bytes.Reader }

func (*body) Close() error { return nil }

// parse reads the request at the start of data. It accepts only a narrow form, about
// whose meaning and end no two readers of HTTP could differ.
func (r *request) parse(data []byte) error {
	const method = "POST /"
	end := bytes.Index(data[:min(len(data), maxHead)], []byte("\r\n\r\n"))
	switch {
	case !strings.HasPrefix(method, string(data[:min(len(data), len(method))])), end < 0 && len(data) >= maxHead:
		return errUnusual
	case end < 0:
		return errIncomplete
	}
	line, headers, _ := strings.Cut(string(data[len(method)-1:end+2]), "\r\n")
	path, plain := strings.CutSuffix(line, " HTTP/1.1")
	if !plain || !inPath.spells(path) {
		return errUnusual
	}
	r.reset(path)
	for ; plain && headers != ""; plain = r.addHeader(line) {
		line, headers, _ = strings.Cut(headers, "\r\n")
	}
	if !plain || r.Host == "" || r.ContentLength == 0 {
		return errUnusual
	}
	r.size = end + 4 + int(r.ContentLength)
	if len(data) < r.size {
		return errIncomplete
	}
	r.body.Reset(data[end+4 : r.size])
	return nil
}

func (r *request) reset(path string) {
	header := r.Header
	if clear(header); header == nil {
		header = http.Header{}
	}
	r.url, r.values = url.URL{Path: path}, r.values[:0]
	r.Request = http.Request{
		Method: http.MethodPost, URL: &r.url, RequestURI: path, Proto: "HTTP/1.1", ProtoMajor: 1, ProtoMinor: 1,
		Header: header, Body: &r.body,
	}
}

// addHeader reports whether the line is plain.
func (r *request) addHeader(line string) bool {
	name, value, _ := strings.Cut(line, ":")
	name, value = http.CanonicalHeaderKey(name), strings.Trim(value, " ")
	if !inName.spells(name) || !inValue.spells(value) || r.Header[name] != nil || len(r.Header) == maxLines {
		return false
	}
	switch name {
	case "Transfer-Encoding", "Trailer", "Expect", "Upgrade", "Pragma":
		return false
	case "Connection":
		if !strings.EqualFold(value, "keep-alive") {
			return false
		}
	case "Host":
		first := r.Host == ""
		r.Host = value
		return first && inHost.spells(value)
	case "Content-Length":
		length, err := strconv.ParseUint(value, 10, 16)
		r.ContentLength = int64(length)
		if err != nil || length > maxBody {
			return false
		}
	}
	n := len(r.values)
	r.values = append(r.values, value)
	r.Header[name] = r.values[n : n+1 : n+1]
	return true
}
