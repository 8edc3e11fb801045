package client

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"
)

// The codes that a program is most likely to act on. docs/api.md lists them all.
const (
	NoSuchDocument = "no_such_document"
	NoSuchMatter   = "no_such_matter"
	ProviderBarred = "provider_barred"
	Exists         = "exists"
	IDReused       = "id_reused"
	VersionTooOld  = "version_too_old"
	OutOfRange     = "out_of_range"
	TooLarge       = "too_large"
	NoHeadroom     = "no_headroom"
	HoldLimit      = "hold_limit"
	NoMatch        = "no_match"
	Ambiguous      = "ambiguous"
	AlreadyDecided = "already_decided"
	Unsettled      = "unsettled"
	NotAReply      = "not_a_reply"
	WordsChanged   = "outdated"
	FormatOff      = "format_off" // it needs an upgrade that is not finished
	Changed        = "changed"    // it is no longer as it was read: for a setting, see ETag

	PreconditionRequired = "precondition_required" // it would lift a restriction or a limit without having said so
)

// Error is a node's refusal.
type Error struct {
	Status     int           `json:"status"`
	Code       string        `json:"code"`
	Detail     string        `json:"detail"`
	Matches    []Match       `json:"matches"` // the first places that an Ambiguous quotation matches
	Cap        string        `json:"cap"`     // the ID of the cap that refused it
	RetryAfter time.Duration `json:"-"`
	// Uncertain is true when an earlier attempt at this request got no clear answer, and so may yet
	// take effect. Send it again under the same ID, rather than redoing it under a new one.
	Uncertain bool `json:"-"`

	isTooOld bool `json:"-"` // the node, for this request
}

func (e *Error) Error() string {
	if e.Code == "" {
		return fmt.Sprintf("HTTP %d %s", e.Status, http.StatusText(e.Status))
	}
	return e.Code + ": " + e.Detail
}

// Code returns the stable code of the refusal in err, or "" if it holds none.
func Code(err error) string {
	if e, ok := errors.AsType[*Error](err); ok {
		return e.Code
	}
	return ""
}

func readError(response *http.Response) *Error {
	e := &Error{}
	json.NewDecoder(io.LimitReader(response.Body, 1<<20)).Decode(e) // A proxy's page leaves only the status.
	e.Status = response.StatusCode
	if seconds, err := strconv.Atoi(response.Header.Get("Retry-After")); err == nil {
		e.RetryAfter = time.Duration(seconds) * time.Second
	}
	return e
}

// final returns the refusal in err if asking again, or elsewhere, would not change it.
func final(err error) *Error {
	if e, ok := errors.AsType[*Error](err); ok && e.Status < 500 {
		return e
	}
	return nil
}
