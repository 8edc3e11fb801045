package api

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/identity/access"
	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/node/policy"
	"quillmesh.dev/quillmesh/internal/ops/tokens"
	"quillmesh.dev/quillmesh/internal/problem"
	"quillmesh.dev/quillmesh/internal/wire"
)

type capRequest struct {
	Limit *int64 `json:"limit" null:"counts" jsonschema:"tokens a day; 0 pauses, and null removes the cap"`
}

type listedCap struct {
	ID       string    `json:"id" jsonschema:"agent:NAME, matter:ID, or agent:* for each agent with no cap of its own"`
	Limit    *int64    `json:"limit" null:"counts" jsonschema:"null if there is none"`
	Day      time.Time `json:"day,omitzero"`
	Used     int64     `json:"used" jsonschema:"what is spent or held today; for agent:*, by the agent under it that has used most"`
	Conflict bool      `json:"conflict,omitzero" jsonschema:"changes have raced, and this is the lowest of them until the next"`
	Partial  bool      `json:"partial,omitzero" jsonschema:"a wall or a restriction may keep some of it from the caller, so used has only the charges that the caller may see"`
}

func listedCapOf(state access.CapState, use tokens.CapUse) listedCap {
	listed := listedCap{state.ID, nil, use.Day.UTC(), use.Used[state.ID], state.Conflict, false}
	if state.Limit != tokens.NoLimit {
		listed.Limit = &state.Limit
	}
	return listed
}

type capAnswer struct {
	listedCap
	Stale bool `json:"stale"`
}

type capsAnswer struct {
	Caps  []listedCap `json:"caps"`
	Next  string      `json:"next,omitzero" jsonschema:"the after of the next page; absent on the last"`
	Stale bool        `json:"stale"`
}

// maxLabel is the most bytes in the name of a capped agent, or of a priced model.
const maxLabel = 256

// isLabel is true of more than names to sign in with, since without security an edit's author is whatever it says.
func isLabel(name string) bool {
	return name != "" && len(name) <= maxLabel && utf8.ValidString(name) && !strings.ContainsFunc(name, unicode.IsControl)
}

// capIn checks the ID in a call's path.
func (s *server) capIn(c *call) (id string, err error) {
	id = c.r.PathValue("id")
	agent, isAgent := strings.CutPrefix(id, pool.AgentPrefix)
	if matter, isMatter := strings.CutPrefix(id, pool.MatterPrefix); isMatter {
		err = checkMatterID(matter)
	} else if !isAgent {
		err = problem.New(problem.BadRequest, "a cap's ID must be agent:NAME, agent:* or matter:ID")
	} else if id != pool.EachAgent {
		login := text.LoginOf(agent)
		id, err = pool.AgentPrefix+login, s.checkMaySpend(login)
	}
	return id, cmp.Or(err, s.require(wire.Caps))
}

// checkMaySpend refuses a name under which nobody could ever spend, lest a cap on it be thought to bind.
func (s *server) checkMaySpend(agent string) error {
	if err := auth.CheckName(agent); err != nil && s.Verifier != nil {
		return problem.New(problem.BadRequest, "%v", err)
	}
	if !isLabel(agent) || strings.ContainsAny(agent, "*/") {
		return problem.New(problem.BadRequest, "an agent's name must be text of up to %d bytes that has no * or /", maxLabel)
	}
	return nil
}

// checkCapOf lets an agent know of the caps that bind it by name, and a team of its matter's.
func (c *call) checkCapOf(id string) error {
	if matter, isMatter := strings.CutPrefix(id, pool.MatterPrefix); isMatter {
		return c.checkSpendOf(matter)
	}
	if c.isOwnCap(id) {
		return nil
	}
	return c.checkSpendOf("")
}

func (c *call) isOwnCap(id string) bool {
	return pool.InLowerCase(id) == pool.InLowerCase(pool.AgentPrefix+c.who.name())
}

func (s *server) cap(c *call) error {
	id, err := s.capIn(c)
	if err != nil {
		return err
	}
	if err := c.checkCapOf(id); err != nil {
		return err
	}
	q, state, use := c.query(), s.policy.Access().Cap(id), tokens.CapUse{}
	if !q.Has("used") || q.flag("used") {
		use, err = tokens.CapUseOp.Do(&c.req, []string{state.ID, id}) // Just after an upgrade, this spelling may have a count that the cap's lacks.
	}
	if err = cmp.Or(q.err, err); err != nil {
		return err
	}
	c.setETag(state.Changes.Version())
	listed := []listedCap{listedCapOf(state, use)}
	listed[0].Used = max(listed[0].Used, use.Used[id])
	if err := s.keepToVisibleUse(c, listed); err != nil {
		return err
	}
	return c.reply(capAnswer{listed[0], c.stale()})
}

var capParameters = []parameter{freshParameter, {"used", "boolean", "false gives no day, and a used of 0, and so answers even if the site cannot tell that"}}

var capsParameters = slices.Concat(listParameters, []parameter{{"prefix", "string", "only those whose IDs begin with this, such as agent:"}, freshParameter})

func (s *server) caps(c *call) error {
	q := c.query()
	limit, prefix := q.pageSize(), q.Get("prefix")
	if err := cmp.Or(q.err, s.require(wire.Caps)); err != nil {
		return err
	}
	rights := s.policy.Access()
	states := rights.Caps(q.Get("after"), limit+1, func(id string) bool {
		matter, isMatter := strings.CutPrefix(id, pool.MatterPrefix)
		return strings.HasPrefix(id, prefix) && !(isMatter && rights.HidesCharge(c.who.grant(), "", matter))
	})
	var answer capsAnswer
	if len(states) > limit {
		states, answer.Next = states[:limit], states[limit-1].ID
	}
	var ids []string
	for _, state := range states {
		ids = append(ids, state.ID)
	}
	use, err := tokens.CapUseOp.Do(&c.req, ids)
	if err = cmp.Or(err, c.chargeAnswer(len(ids)*rowBytes)); err != nil {
		return err
	}
	for _, state := range states {
		answer.Caps = append(answer.Caps, listedCapOf(state, use))
	}
	if err := s.keepToVisibleUse(c, answer.Caps); err != nil {
		return err
	}
	answer.Stale = c.stale()
	return c.reply(answer)
}

func (s *server) setCap(c *call) error {
	var request struct {
		Limit givenCap `json:"limit"`
	}
	if err := s.decode(c, &request); err != nil {
		return err
	}
	if !request.Limit.given {
		return problem.New(problem.BadRequest, `give limit: {"limit": 0} pauses, and {"limit": null} removes the cap`)
	}
	limit, limitErr := request.Limit.checked("limit")
	id, err := s.capIn(c)
	if err = cmp.Or(limitErr, err); err != nil {
		return err
	}
	if c.detail = fmt.Sprint(id, ": ", limit); limit == tokens.NoLimit {
		c.detail = id + ": removed"
	}
	setting := access.Setting{Key: access.Key{Kind: access.OfCap, Name: id}, Cap: limit}
	outcome, err := c.changePolicySetting(policy.Request{Setting: &setting})
	if err != nil {
		return err
	}
	return c.replyWaiting(outcome)
}
