package problem

import (
	"cmp"
	"errors"
	"iter"
	"maps"
)

// statusOf has plain numbers, since the core imports this package and must not import net/http.
var statusOf = map[Code]int{
	BadRequest:       400,
	Unauthenticated:  401,
	Forbidden:        403,
	ProviderBarred:   403,
	NoSuchMatter:     404,
	HoldLimit:        403,
	NoSuchDocument:   404,
	LedgerExpired:    410,
	NoSuchVersion:    404,
	NotFound:         404,
	MethodNotAllowed: 405,
	IDReused:         409,
	Unsettled:        409,
	NotAReply:        422,
	Changed:          412,
	AlreadyDecided:   409,
	Outdated:         409,
	Exists:           409,
	NameTaken:        409,
	LegalHold:        409,
	LimitTooLow:      409,
	FormatOff:        409,
	VersionTooOld:    410,
	TooLarge:         413,
	OutOfRange:       422,
	NoMatch:          422,
	Ambiguous:        422,
	NoHeadroom:       429,
	Internal:         500,
	ProviderFailed:   502,
	CutOff:           503,
	Behind:           503,
	Recovering:       503,
	SignOnDown:       503,
	Overloaded:       503,

	PreconditionRequired: 428,
}

// Codes yields them all.
func Codes() iter.Seq[Code] { return maps.Keys(statusOf) }

// Status is the code's status in HTTP.
func (c Code) Status() int { return cmp.Or(statusOf[c], statusOf[Internal]) }

// IsRefusal reports whether an error tells its client that nothing was applied or charged. Any other leaves that unknown.
func IsRefusal(err error) bool {
	p, ok := errors.AsType[*Error](err)
	return ok && p.Code.Status() < 500
}
