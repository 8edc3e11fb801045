// Package problem holds the errors that a client may be told, with the contract's stable codes.
package problem

import (
	"errors"
	"fmt"
)

// Code is the same over HTTP and MCP. Clients branch on it, never on the text.
type Code string

const (
	BadRequest      Code = "bad_request"
	Unauthenticated Code = "unauthenticated"
	Forbidden       Code = "forbidden"
	NoSuchDocument  Code = "no_such_document"
	IDReused        Code = "id_reused"
	VersionTooOld   Code = "version_too_old"
	TooLarge        Code = "too_large"
	OutOfRange      Code = "out_of_range"
	NoHeadroom      Code = "no_headroom"
	CutOff          Code = "cut_off"
	Behind          Code = "behind"
	Recovering      Code = "recovering"
	Overloaded      Code = "overloaded"
	AlreadyDecided  Code = "already_decided"
	Outdated        Code = "outdated"
	Unsettled       Code = "unsettled"
	NotAReply       Code = "not_a_reply"
	Changed         Code = "changed"
	FormatOff       Code = "format_off"
	NoSuchMatter    Code = "no_such_matter"
	ProviderBarred  Code = "provider_barred"

	PreconditionRequired Code = "precondition_required"
)

// Codes beyond the contract's.
const (
	NotFound         Code = "not_found"
	NoSuchVersion    Code = "no_such_version"
	LedgerExpired    Code = "ledger_expired"
	MethodNotAllowed Code = "method_not_allowed"
	Exists           Code = "exists"
	NameTaken        Code = "name_taken"
	LimitTooLow      Code = "limit_too_low"
	HoldLimit        Code = "hold_limit"
	LegalHold        Code = "legal_hold"
	NoMatch          Code = "no_match"
	Ambiguous        Code = "ambiguous"
	SignOnDown       Code = "sign_on_down"
	ProviderFailed   Code = "provider_failed"
	Internal         Code = "internal"
)

// Error refuses a request. Its detail says what to do next.
type Error struct {
	Code   Code
	Detail string
	Cap    string // The ID of the cap that refused it, if one did.
}

func New(code Code, format string, args ...any) *Error {
	return &Error{Code: code, Detail: fmt.Sprintf(format, args...)}
}

func (e *Error) Error() string { return string(e.Code) + ": " + e.Detail }

// Has reports whether err is, or wraps, an Error with the code.
func Has(err error, code Code) bool {
	p, ok := errors.AsType[*Error](err)
	return ok && p.Code == code
}
