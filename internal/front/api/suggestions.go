package api

import (
	"cmp"
	"net/http"
	"net/url"
	"regexp"
	"strconv"
	"strings"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/formats/redline"
	"quillmesh.dev/quillmesh/internal/ops/docs"
	"quillmesh.dev/quillmesh/internal/ops/reviews"
	"quillmesh.dev/quillmesh/internal/problem"
)

const maxReason = 2000 // bytes

var errLongReason = problem.New(problem.BadRequest, "reason must be at most %d bytes", maxReason)

var modes = map[string]review.Mode{"": review.Merge, "merge": review.Merge, "suggest": review.Suggest, "if_unchanged": review.IfUnchanged}

// mode is for terms that newEdit has checked.
func (t editTerms) mode() review.Mode { return modes[t.Mode] }

func (who caller) checkMode(doc string, t editTerms) error {
	mode, known := modes[t.Mode]
	switch {
	case !known:
		return problem.New(problem.BadRequest, "mode must be merge, suggest or if_unchanged")
	case len(t.Reason) > maxReason:
		return errLongReason
	case mode != review.Suggest && who.onlySuggests(doc):
		return problem.New(problem.Forbidden, `this credential may only suggest: send "mode": "suggest"`)
	}
	return nil
}

// proposalOf is for an edit that is given by its patches.
func proposalOf(edit docs.Edit, mode review.Mode) reviews.Proposal {
	edit.Digest = docs.Digest(mode, edit.Base, edit.Patches)
	return reviews.Proposal{Edit: edit, Mode: mode}
}

// proposeReplacement guards all the quoted words, and changes only those that differ.
func (s *server) proposeReplacement(c *call, edit docs.Edit, request replaceRequest) error {
	at, found, failure := s.locate(c, request)
	if problem.IsRefusal(failure) {
		at = maxOffset // Only a retry can succeed now, and that is known by its digest.
	} else if failure != nil {
		return failure
	}
	edit.Digest = docs.Digest(request.mode(), request.Base, request.Old, request.New, request.From, request.To)
	edit.Patches = []docs.Patch{{At: at, Delete: utf8.RuneCountInString(found.Old), Insert: *found.New}}
	changes := redline.CompareInSteps(found.Old, *found.New, trimSteps)
	err := s.propose(c, reviews.Proposal{Edit: edit, Mode: request.mode(), Trimmed: trimmed(found.Old, *found.New, changes)})
	if failure != nil && problem.Has(err, problem.OutOfRange) {
		return failure
	}
	return err
}

// trimSteps bounds the search for small differences, to some tens of milliseconds. Larger ones are as exact.
const trimSteps = 10_000_000

// trimmed returns patches that turn old into new, given the changes between them. They always change something inside the old words,
// so that a rival which quotes the same words is outdated, even if this one only adds to their end or leaves them as they are.
func trimmed(old, new string, changes []redline.Change) []docs.Patch {
	var patches []docs.Patch
	length := utf8.RuneCountInString(old)
	for _, c := range changes {
		p := docs.Patch{At: c.At, Delete: utf8.RuneCountInString(c.Deleted), Insert: c.Inserted}
		patches = append(patches, p)
	}
	for _, p := range patches {
		if p.Delete > 0 || 0 < p.At && p.At < length {
			return patches
		}
	}
	// All that is left is inserts at the two ends, or nothing.
	if len(patches) == 1 && patches[0].At == length {
		last := old[strings.LastIndexByte(old[:len(old)-1], ' ')+1:]
		words := utf8.RuneCountInString(last)
		return []docs.Patch{{At: length - words, Delete: words, Insert: last + patches[0].Insert}}
	}
	if len(patches) == 1 {
		first, _, _ := strings.Cut(old, " ")
		first = cmp.Or(first, " ")
		return []docs.Patch{{Delete: utf8.RuneCountInString(first), Insert: patches[0].Insert + first}}
	}
	return []docs.Patch{{Delete: length, Insert: new}}
}

func (s *server) propose(c *call, proposal reviews.Proposal) error {
	result, err := reviews.ProposeOp.Do(&c.req, proposal)
	if err != nil {
		return err
	}
	s.recordWording(c, c.doc, &result)
	c.begin()
	c.w.WriteHeader(statusOfState(result.State))
	c.w.Write(append(appendProposed([]byte{'{'}, proposal.Edit.ID, s.otherOwner(c.doc), result), "}\n"...))
	return nil
}

func statusOfState(state reviews.State) int {
	if state == reviews.Applied {
		return http.StatusOK
	}
	return http.StatusAccepted
}

// appendProposed writes the fields of an ackAnswer, without the braces.
func appendProposed(b []byte, id, owner string, result reviews.Proposed) []byte {
	b = appendAck(b, id, owner, result.Ack, result.State)
	if current := result.Current; current != nil {
		b = strconv.AppendInt(append(b, `,"current":{"from":`...), int64(current.From), 10)
		b = strconv.AppendInt(append(b, `,"to":`...), int64(current.To), 10)
		b = append(appendQuoted(append(b, `,"text":`...), current.Text), '}')
	}
	return b
}

// reviewPage begins a page of suggestions or comments.
type reviewPage struct {
	Version     string `json:"version" jsonschema:"that the offsets refer to; the same for all the pages of a list"`
	Stale       bool   `json:"stale"`
	StalenessMS int64  `json:"staleness_ms"`
	Next        string `json:"next,omitzero" jsonschema:"the after of the next page; absent on the last"`
}

// reviewListing reads the query of such a list. Its after is a version, as for a read, or else a version and a place in its list.
func (c *call) reviewListing() (reviews.ReviewListing, error) {
	q := c.query()
	read := q.read(c.doc)
	listing := reviews.ReviewListing{
		Doc: c.doc, After: read.After, At: read.At, Fresh: read.Fresh, Caller: c.who.name(),
		// open leaves out the outdated ones. Off because the contract lists all that are undecided; turn it on to list what can be accepted. Not
		// measured; no journal entry.
		Limit: q.pageSize(), Range: review.Everywhere, Author: q.Get("author"), OnlyOpen: q.flag("open"),
		MarkNames: c.who.credential != nil, Untracked: q.flag("untracked"), Words: q.Get("words"),
		ChecksStructure: q.flag("check_structure"),
	}
	if read.Range != nil {
		listing.Range = review.Range(*read.Range)
	}
	if version, place, isNext := strings.Cut(read.After, "."); isNext {
		skip, err := strconv.Atoi(place)
		if err != nil || skip < 0 || version == "" {
			q.refuse("after must be the next of the page before, or a version")
		}
		listing.After, listing.At, listing.Skip = "", version, skip
	}
	return listing, q.err
}

func (c *call) pageOf(listing reviews.ReviewListing, page reviews.ReviewPage, items int) reviewPage {
	seen := c.stateOf(docs.Text{Staleness: page.Staleness})
	answer := reviewPage{Version: page.Version, Stale: seen.Stale, StalenessMS: seen.StalenessMS}
	if page.More {
		answer.Next = page.Version + "." + strconv.Itoa(listing.Skip+items)
	}
	return answer
}

type suggestionsAnswer struct {
	reviewPage
	Suggestions []reviews.Suggestion `json:"suggestions"`
}

func (s *server) suggestions(c *call) error {
	listing, err := c.reviewListing()
	if err != nil {
		return err
	}
	found, err := reviews.SuggestionsOp.Do(&c.req, listing)
	if err == nil {
		err = c.chargePage(found.Bytes)
	}
	if err != nil {
		return err
	}
	return s.replyWithIDs(c, suggestionsAnswer{c.pageOf(listing, found.ReviewPage, len(found.List)), found.List})
}

type decisionAnswer struct {
	State   string `json:"state" jsonschema:"accepted or rejected"`
	Version string `json:"version"`
}

type rejectRequest struct {
	Reason string `json:"reason,omitzero" jsonschema:"why, for the suggestion's author, who finds it in the history"`
	Author string `json:"author,omitzero" jsonschema:"in place of the query's"`
}

// rejectionOf reads a body that may be left out.
func (s *server) rejectionOf(c *call) (request rejectRequest, err error) {
	var b body
	defer s.release(&b)
	if err := s.readBody(c, &b, maxOtherBody); err != nil || len(b.bytes) == 0 {
		return request, err
	}
	if err = unmarshal(b.bytes, &request); len(request.Reason) > maxReason {
		return request, errLongReason
	}
	return request, err
}

// decide serves the route that asks for one of the two verdicts.
func (s *server) decide(verdict review.Act) func(*call) error {
	return func(c *call) error {
		id, reviewer, err := c.subjectAndActor()
		var rejection rejectRequest
		if err == nil && verdict == review.Rejected {
			rejection, err = s.rejectionOf(c)
		}
		if err == nil && rejection.Author != "" {
			reviewer, err = c.who.actor(rejection.Author)
		}
		if err != nil {
			return err
		}
		onlyOwn := c.who.onlySuggests(c.doc)
		decided, err := reviews.DecideOp.Do(&c.req, reviews.Decision{Doc: c.doc, Suggestion: id, Verdict: verdict, Reviewer: reviewer, Reason: rejection.Reason, OnlyOwn: onlyOwn, MarkNames: c.who.credential != nil})
		if err != nil {
			return err
		}
		return c.reply(decisionAnswer{string(verdict), decided.Version})
	}
}

// revertsNumber follows a revert's ID in those of its suggestions, which may thus be longer than a client's.
var revertsNumber = regexp.MustCompile(`(.)` + review.RevertInfix + `[0-9]{1,4}$`)

// pathlikeID finds the IDs that a ServeMux would take for part of the path, however a client encodes them.
var pathlikeID = regexp.MustCompile(`^(/v1/docs/[^/]+/(?:suggestions|comments)/)(\.\.?|%2[Ff])(/(?:accept|reject|resolve|reopen)|)$`)

// idShield is put before those. It is in no ID. A browser, which would clean the path itself, sends it too.
const idShield = "\x00"

func shieldID(u *url.URL) {
	if parts := pathlikeID.FindStringSubmatch(u.EscapedPath()); parts != nil {
		u.RawPath = parts[1] + url.PathEscape(idShield) + parts[2] + parts[3]
		u.Path, _ = url.PathUnescape(u.RawPath) // It was escaped properly before.
	}
}

// subjectAndActor is for a route that acts on the {id} in its path, and has no body.
func (c *call) subjectAndActor() (id string, actor docs.Author, err error) {
	id = strings.TrimPrefix(c.r.PathValue("id"), idShield)
	if err := checkID(revertsNumber.ReplaceAllString(id, "$1")); err != nil {
		return "", actor, err
	}
	actor, err = c.who.actor(c.r.URL.Query().Get("author"))
	return id, actor, err
}
