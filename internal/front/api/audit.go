package api

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/go-json-experiment/json"

	"quillmesh.dev/quillmesh/internal/identity/signon"
	"quillmesh.dev/quillmesh/internal/node/audit"
	"quillmesh.dev/quillmesh/internal/ops/dispatch"
	"quillmesh.dev/quillmesh/internal/ops/reviews"
	"quillmesh.dev/quillmesh/internal/problem"
)

// AuditLog is what the API needs of an *audit.Log.
type AuditLog interface {
	Add(audit.Record)
	Save(r audit.Record, patience time.Duration) error
	SaveAnywhere(r audit.Record, patience time.Duration) error
	AwaitCaughtUp(context.Context) error
	MayLack() bool
	Lines(after string, limit int) ([]audit.Line, error)
	Credentials(after string, limit int) (found []audit.Credential, next string, err error)
}

// action is what the audit log calls a use of a route: a verb in snake_case, such as "set_limit".
type action string

const (
	// opens is for a route that shows any of a document's words.
	opens action = audit.Opened
	// unaudited is for a route that shows no words, and either changes nothing or leaves its own trace in the document's history.
	unaudited action = "-"
)

// anonymous is who did what was done with no credential, or with one that this cluster did not sign.
const anonymous = "(anonymous)"

// How long a call waits for its record to reach the disk. One that is essential then goes on, and any other is refused.
const (
	essentialWait = 500 * time.Millisecond
	actWait       = 2 * time.Second
)

// outcomeAction is the action of a record that follows an act's own, if that act was refused or may not have been done.
const outcomeAction action = "outcome"

// serveAudited records a call before the first byte of its answer, or earlier if it changes something.
// A reader may keep what it got of an answer that was broken off, and a change whose outcome is unknown may have been made.
func (s *server) serveAudited(as action, c *call, serve func(*call) error) error {
	if as == unaudited {
		return serve(c)
	}
	c.reads = c.r.Method == http.MethodGet || c.r.Method == http.MethodHead || as == opens
	c.announce = func(patience time.Duration) error {
		if c.reads || c.isEssential {
			return s.audit.SaveAnywhere(c.record(as), patience)
		}
		return s.audit.Save(c.record(as), patience)
	}
	err := serve(c)
	switch recorded := c.announce == nil; {
	case err == nil && recorded && c.isRepeat: // Otherwise the log's last word on a setting could be one that has been replaced.
		c.detail = strings.TrimSpace(string(as)+" "+c.detail) + ": a repeat of an earlier request, and no new change"
		_ = s.audit.SaveAnywhere(c.record(outcomeAction), essentialWait)
	case err == nil && !(c.reads && c.out.lapse != nil):
		c.announceOnce()
	case c.reads || c.needs.open():
	case recorded:
		c.detail = strings.TrimSpace(string(as)+" "+c.detail) + ": " + outcomeOf(err)
		_ = s.audit.SaveAnywhere(c.record(outcomeAction), essentialWait)
	case answerFor(err).Status >= 500:
		c.detail = strings.TrimSpace(c.detail + " (outcome unknown)")
		c.announceOnce()
	}
	return err
}

func outcomeOf(err error) string {
	if answer := answerFor(err); answer.Status < 500 {
		return "refused with " + string(answer.Code)
	}
	return "unknown"
}

// BeforeChange is the dispatch.Gate. It puts a call in the audit log before it takes effect, with the detail that its handler has set.
// Unless the call shuts someone out or repairs the cluster, it is refused for want of a record.
func (c *call) BeforeChange(effect dispatch.Effect) error {
	switch {
	case !c.changes && !c.needs.shutsOut && !c.needs.risky:
		return fmt.Errorf("%s asked for a change, though its right and its method let it only read", c.r.Pattern)
	case effect == dispatch.Repairs || c.needs.shutsOut:
		c.announceOnce()
		return nil
	}
	return c.announceWithin(actWait)
}

// announceOnce is for a call that goes on whether or not any disk takes its record in time.
func (c *call) announceOnce() {
	c.isEssential = true
	_ = c.announceWithin(essentialWait)
}

func (c *call) announceWithin(patience time.Duration) error {
	announce := c.announce
	if c.announce = nil; announce == nil {
		return nil
	}
	return announce(patience)
}

// recordQuoting is for an answer to an edit that shows some of a document's words.
func (s *server) recordQuoting(c *call, doc string) error {
	r := c.record(opens)
	r.Doc = doc
	return s.audit.SaveAnywhere(r, essentialWait)
}

// recordWording leaves the present words out of an outdated edit's answer, if showing them cannot be recorded.
func (s *server) recordWording(c *call, doc string, result *reviews.Proposed) {
	if result.Current != nil && s.recordQuoting(c, doc) != nil {
		result.Current = nil
	}
}

func (c *call) record(what action) audit.Record {
	r := audit.Record{Who: cmp.Or(c.who.name(), anonymous), Action: string(what), Doc: c.doc, From: c.r.RemoteAddr, Detail: c.detail}
	if g := c.issued; g != nil {
		r.Who, r.Credential = g.Name, &audit.Credential{
			ID: g.ID, Name: g.Name, RealName: g.RealName, Role: string(g.Role), Docs: g.Docs, Reads: g.Reads, Groups: g.Groups,
			SignOn: g.SignOn, Issued: g.Issued.UTC(), Expires: g.Expires.UTC(), After: g.After, Follows: g.Follows(),
		}
	}
	return r
}

// recordRefusal ignores the errors that are not about who the caller is. It waits for the disk once, so that a kill loses no refusal that was answered.
func (s *server) recordRefusal(c *call, errs ...error) {
	var records []audit.Record
	for _, err := range errs {
		if r, isOfAccess := s.refusalOf(c, err); isOfAccess {
			records = append(records, r)
		}
	}
	for i, r := range records {
		if i < len(records)-1 {
			s.audit.Add(r)
		} else {
			_ = s.audit.SaveAnywhere(r, essentialWait)
		}
	}
}

// refusalOf copies nothing that a stranger chose but a document's name.
func (s *server) refusalOf(c *call, err error) (_ audit.Record, isOfAccess bool) {
	p, ok := errors.AsType[*problem.Error](err)
	if !ok || p.Code.Status() != http.StatusUnauthorized && p.Code.Status() != http.StatusForbidden {
		return audit.Record{}, false
	}
	r := c.record(audit.Refused)
	r.Detail = string(p.Code) + ": " + cmp.Or(c.r.Pattern, "a page of another origin")
	if denied, ok := errors.AsType[*documentDenied](err); ok {
		r.Doc = denied.doc
	}
	if c.who.credential == nil && s.Verifier != nil {
		r.Who = cmp.Or(s.Verifier.NameOf(tokenOf(c.r, true)), anonymous)
	}
	if refusal, ok := errors.AsType[*signon.Refusal](err); ok {
		r.Who = refusal.Name
	}
	return r, true
}

// auditMedia is ledgerMedia with other lines.
const auditMedia media = "audit"

var auditParameters = []parameter{
	{"since", "string", "only what was done from this time on, in RFC 3339"},
	{"after", "string", "the next of the last line that was read"},
	{"limit", "integer", "at most so many lines; all if absent"},
	{"who", "string", "only this name's"},
	{"doc", "string", "only about this document, with the searches that showed it"},
	{"action", "string", "only this action"},
	endMarkParameter,
}

func (s *server) awaitAudit(c *call) error {
	ctx, cancel := c.req.Deadline()
	defer cancel()
	err := s.audit.AwaitCaughtUp(ctx)
	if s.audit.MayLack() {
		c.w.Header().Set(staleHeader, "true")
	}
	return err
}

// longestSilence is how long a search or a backup may find nothing before it sends something, so that its client goes on waiting.
const longestSilence = time.Second

func (s *server) readAudit(c *call) error {
	q := c.query()
	limit, after := q.number("limit", maxOffset, 1, maxOffset), q.Get("after")
	if q.Has("since") {
		since, err := time.Parse(time.RFC3339, q.Get("since"))
		if err != nil {
			q.refuse("since must be a time in RFC 3339")
		}
		after = cmp.Or(after, audit.PlaceAt(since))
	}
	if q.err != nil {
		return q.err
	}
	heard := time.Now()
	if err := s.awaitAudit(c); err != nil {
		return err
	}
	lines, err := s.audit.Lines(after, usualPage)
	if err != nil {
		return err
	}
	wanted := func(key, value string) bool { return !q.Has(key) || q.Get(key) == value }
	isAboutDoc := func(r audit.Record) bool {
		return wanted("doc", r.Doc) || r.Action == string(searches) && slices.Contains(strings.Fields(r.Detail), q.Get("doc"))
	}
	return c.download("the audit log", string(ledgerMedia), func(to io.Writer) error {
		out := bufio.NewWriterSize(to, textPiece)
		for len(lines) > 0 && limit > 0 && !c.lapsed() && c.r.Context().Err() == nil {
			for _, line := range lines {
				if limit > 0 && (!q.Has("who") || strings.EqualFold(q.Get("who"), line.Who)) && isAboutDoc(line.Record) && wanted("action", line.Action) {
					limit--
					json.MarshalWrite(out, line)
					out.WriteByte('\n')
				}
			}
			if lines, err = s.audit.Lines(lines[len(lines)-1].Next, usualPage); err != nil {
				return err
			}
			if len(lines) > 0 && limit > 0 && time.Since(heard) > longestSilence {
				if out.Buffered() == 0 {
					out.WriteByte('\n')
				}
				out.Flush()
				_ = c.flush()
				heard = time.Now()
			}
		}
		return cmp.Or(c.lapse(), out.Flush())
	})
}

type credentialsAnswer struct {
	Credentials []listedCredential `json:"credentials"`
	Next        string             `json:"next,omitzero" jsonschema:"the after of the next page; absent on the last"`
}

type listedCredential struct {
	audit.Credential
	Revoked bool `json:"revoked"`
}

func (s *server) listCredentials(c *call) error {
	q := c.query()
	limit := q.pageSize()
	if q.err != nil {
		return q.err
	}
	if err := s.awaitAudit(c); err != nil {
		return err
	}
	found, next, err := s.audit.Credentials(q.Get("after"), limit)
	if err != nil {
		return err
	}
	answer := credentialsAnswer{Next: next}
	for _, credential := range found {
		answer.Credentials = append(answer.Credentials, listedCredential{credential, s.Verifier != nil && s.isRevoked(credential)})
	}
	return c.reply(answer)
}

// isRevoked goes by the date only where nodes do, or where an earlier build's record does not say.
func (s *server) isRevoked(c audit.Credential) bool {
	if c.Follows || !c.After.IsZero() {
		return s.Verifier.RevokedFollowing(c.ID, c.Name, c.After)
	}
	return s.Verifier.Revoked(c.ID, c.Name, c.Issued)
}
