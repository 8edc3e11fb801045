package gateway

import (
	"bytes"
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"quillmesh.dev/quillmesh/internal/ops/tokens"
)

// A reading is what an answer has shown so far. Meters only gather these facts, and price alone judges them.
type reading struct {
	// counted is set once the provider has said its last word on the usage. Input includes cached tokens, and output those of reasoning.
	counted       bool
	input, output int64
	cached        cached // the part of the input
	tariff        tariff // as far as the answer says
	worked        bool   // the model has begun some output, if only reasoning
	answered      bool   // it has shown words, or called a tool
	turnedAway    bool   // the provider gave an error by which it refuses a call
	unbilled      bool   // the model declined, in a way that its provider does not bill if there was no output

	thoughts      []thought // that the answer has
	onlyReasoning bool      // all of the output was that
}

// cached is the tokens that a provider read from its cache, and those that it wrote there.
type cached struct {
	Read  int64 `json:"cached_tokens"`
	Write int64 `json:"cache_write_tokens"`
}

// An outcome is what a call costs, and why.
type outcome struct {
	name   string
	tokens int64
}

const (
	reported = "reported"
	refused  = "refused"
	unknown  = "unknown"
)

// believedExcess is more than any model reads and writes in one call. A usage that is further
// beyond its hold is a mistake, which would otherwise be withheld from the pool for years.
const believedExcess = 10_000_000

// price is the usage, if that can be true; nothing for a refusal before any output; and otherwise all that was held.
func (r reading) price(held int64) outcome {
	switch usage := r.input + r.output; {
	case r.unbilled && !r.worked && r.output == 0:
		return outcome{refused, 0}
	case r.hasUsage() && usage <= held+believedExcess:
		return outcome{reported, usage}
	case r.turnedAway && !r.worked && r.output == 0:
		return outcome{refused, 0}
	}
	return outcome{unknown, held}
}

// counts add up to the usage, whatever a provider says of its cache.
func (r reading) counts() tokens.Counts {
	read := min(max(r.cached.Read, 0), r.input)
	written := min(max(r.cached.Write, 0), r.input-read)
	return tokens.Counts{Input: r.input - read - written, CacheRead: read, CacheWrite: written, Output: r.output}
}

// cachedIn reads OpenAI's details of the input. Those that cannot be read must not cost the call its usage.
func cachedIn(details jsontext.Value) (c cached) {
	if json.Unmarshal(details, &c, lenient) != nil {
		return cached{}
	}
	return c
}

// hasUsage is false for the zeros that a proxy gives when it has no count: no call has no input, and no words come of no output.
func (r reading) hasUsage() bool {
	return r.counted && r.input > 0 && (r.output > 0 || !r.answered)
}

// count takes a usage as the provider's last word. Some providers count reasoning only in the total.
func (r *reading) count(input, output, total int64) {
	if r.counted = min(input, output) >= 0 && max(input, output) <= maxTokens; r.counted {
		r.input, r.output = input, max(output, min(total, maxTokens)-input)
	}
}

// A failure is an error of a provider's.
type failure struct {
	Type    string `json:"type"`
	Code    any    `json:"code"`
	Message string `json:"message"`
}

// failureIn finds the error that a body or an event tells of, or nil.
func failureIn(data []byte) *failure {
	var event struct {
		failure           // an event of Responses may be the error itself
		Error    *failure `json:"error"`
		Response struct {
			Error *failure `json:"error"`
		} `json:"response"`
	}
	if !bytes.Contains(data, []byte(`"error"`)) || json.Unmarshal(data, &event, lenient) != nil {
		return nil
	}
	found := cmp.Or(event.Error, event.Response.Error)
	if found == nil && event.Type == "error" {
		found = &event.failure
	}
	if found == nil || found.Type == "" && found.Code == nil && found.Message == "" {
		return nil
	}
	return found
}

// unknownOutcomes are the types and codes of the errors that would come with 408, 502 or 504. The model may have gone
// on behind those.
var unknownOutcomes = []string{"timeout", "timeout_error", "request_timeout", "gateway_timeout", "bad_gateway"}

// lateCodes are given for what a model has written, of which the answer then shows nothing.
var lateCodes = []string{"tool_use_failed", "json_validate_failed"}

func (f *failure) isAmong(names []string) bool {
	return slices.Contains(names, f.Type) || slices.Contains(names, fmt.Sprint(f.Code))
}

// turnsAway reports whether an error that came after the status 200 would have been a refusal with a status of its own.
func (d *Dialect) turnsAway(f *failure) bool {
	return f != nil && !d.isLate(f) && !f.isAmong(unknownOutcomes) && !f.hasUnknownStatus()
}

// hasUnknownStatus is for a router, which gives as its code the status that it got.
func (f *failure) hasUnknownStatus() bool {
	const lastStatus = 599
	status, err := strconv.Atoi(fmt.Sprint(f.Code))
	return err == nil && status <= lastStatus && !refuses(status, true)
}

// isLate reports whether the provider gives such an error after its model has worked.
func (d *Dialect) isLate(f *failure) bool {
	return f != nil && (f.isAmong(lateCodes) ||
		slices.ContainsFunc(d.lateErrors, func(start string) bool { return strings.HasPrefix(f.Message, start) }))
}

// isRefusal reports whether a status shows that the model did no billed work. A proxy's 502 or 504 does not: the model may have gone on behind it.
func isRefusal(status int, body []byte) bool {
	var answer struct {
		Error jsontext.Value `json:"error"`
	}
	return refuses(status, json.Unmarshal(body, &answer, lenient) == nil && answer.Error != nil)
}

func refuses(status int, isProvidersOwn bool) bool {
	const overloaded = 529
	switch status {
	case http.StatusRequestTimeout:
		return false
	case http.StatusServiceUnavailable, http.StatusInternalServerError, overloaded:
		return isProvidersOwn
	}
	return status < http.StatusInternalServerError
}
