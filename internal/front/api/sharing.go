package api

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/identity/access"
	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/node/policy"
	"quillmesh.dev/quillmesh/internal/ops/admin"
	"quillmesh.dev/quillmesh/internal/problem"
)

// Every node keeps every share in memory for ever, so only administrators may make more than these.
const (
	sharesPerName = 2000
	sharesInAll   = 20_000
)

const (
	// Walls are kept for ever too. They have no bound in all, so that no administrator can keep another from raising one.
	wallBytesPerName = 32 << 20
	// wallBytesUnderWay is for those that have been let in, and may not yet count. The links carry no edit while a node takes one in.
	wallBytesUnderWay = 1 << 20
	// heaviestUnderWay is the most that one counts for there, so that the largest finds room beside another name's flood.
	heaviestUnderWay = wallBytesUnderWay / 3
)

var errWallsUnderWay = problem.New(problem.Overloaded, "too many walls are being raised at once: send this one again in a moment")

type shareRequest struct {
	Name  string    `json:"name,omitzero" jsonschema:"a person or an agent"`
	Group string    `json:"group,omitzero" jsonschema:"or a group"`
	Role  auth.Role `json:"role" jsonschema:"reader, suggester or editor; it never raises the role of a credential"`
}

type wallRequest struct {
	Docs   []string `json:"docs" jsonschema:"the matter: documents' names, and prefixes that end in *"`
	Names  []string `json:"names,omitempty" jsonschema:"people and agents to keep out, in upper or lower case"`
	Groups []string `json:"groups,omitempty"`
	Reason string   `json:"reason,omitzero"`
}

type madeRule struct {
	ID string    `json:"id"`
	By string    `json:"by"`
	At time.Time `json:"at"`
}

type listedShare struct {
	madeRule
	shareRequest
}

type listedWall struct {
	madeRule
	wallRequest
}

type sharesAnswer struct {
	Shares []listedShare `json:"shares"`
	Next   string        `json:"next,omitzero" jsonschema:"the after of the next page; absent on the last"`
	Stale  bool          `json:"stale"`
}

type wallsAnswer struct {
	Walls []listedWall `json:"walls"`
	Next  string       `json:"next,omitzero" jsonschema:"the after of the next page; absent on the last"`
	Stale bool         `json:"stale"`
}

func (s *server) share(c *call) error {
	var request shareRequest
	if err := s.decode(c, &request); err != nil {
		return err
	}
	rule := access.Rule{ID: c.r.PathValue("id"), Doc: c.doc, Role: request.Role, Filing: s.policy.Access().FilingOf(c.doc)}
	if name := strings.TrimSpace(request.Name); name != "" {
		rule.Names = []string{text.LoginOf(name)}
	}
	if request.Group != "" {
		rule.Groups = []string{request.Group}
	}
	// A share of a free name would give away whatever is later filed under it.
	if err := c.checkExists(); err != nil {
		return err
	}
	rule, err := s.spelledAsKnown(rule)
	if err == nil {
		_, err = s.makeRule(c, rule)
	}
	if err != nil {
		return err
	}
	return c.replyNothing()
}

func (s *server) raiseWall(c *call) error {
	var request wallRequest
	if err := s.decode(c, &request); err != nil {
		return err
	}
	for i, name := range request.Names {
		request.Names[i] = text.LoginOf(name)
	}
	rule := access.Rule{Docs: request.Docs, Names: request.Names, Groups: request.Groups, Reason: request.Reason}
	weight := min(rule.Weight(), heaviestUnderWay)
	if !s.wallsUnderWay.Take(c.who.name(), weight) {
		return errWallsUnderWay
	}
	defer s.wallsUnderWay.Give(c.who.name(), weight)
	outcome, err := s.makeRule(c, rule)
	if err != nil {
		return err
	}
	return c.replySpread(outcome, spreadOf(outcome))
}

// describeRule has all the terms, since a wall must be raised again from the audit log after a restore.
func describeRule(r access.Rule) string {
	return fmt.Sprintf("%s: %s %s for names %s and groups %q", r.ID, cmp.Or(string(r.Role), "none of"), r.Docs, r.Names, r.Groups)
}

// makeRule offers a rule that this node already has once more, since that may not yet be on disk at two sites.
// Under a new key that is a record of its own, so that a lift which was sent before it does not end the rule.
func (s *server) makeRule(c *call, rule access.Rule) (none admin.PolicyOutcome, _ error) {
	rule.ID = c.r.PathValue("id")
	if err := checkName("share or wall", rule.ID); err != nil {
		return none, err
	}
	if err := rule.Check(); err != nil {
		return none, problem.New(problem.BadRequest, "%v", err)
	}
	request, err := c.policyRequest()
	if err != nil {
		return none, err
	}
	request.Here = request.Here && rule.Doc == ""
	known := s.policy.Access().Find(rule.Doc, rule.ID)
	same := slices.IndexFunc(known, func(k access.Change) bool { return !k.Lifts && k.Equal(rule) })
	change := access.Change{Rule: rule, By: c.who.name(), At: time.Now().UTC(), Follows: s.policy.Access().RestrictionsOn(rule.Doc)}
	switch full := s.checkRoomForRule(c); {
	case same >= 0 && (request.Key == "" || full != nil) && !s.policy.Access().MayBeLate(known[same]):
		change, request.Fence = known[same], policy.Fence{}
	case same < 0 && len(known) > 0:
		return none, problem.New(problem.IDReused, "%s was made with other terms, or has been lifted: choose a new ID", rule.ID)
	case full != nil:
		return none, full
	}
	return changeRule(c, request, change)
}

// checkRoomForRule is for a share of the route's document, or a wall if it has none.
func (s *server) checkRoomForRule(c *call) error {
	switch own, all := s.policy.Access().CountShares(c.who.name()); {
	case !c.who.isAdministrator() && (own >= sharesPerName || all >= sharesInAll):
		return problem.New(problem.Forbidden, "a name may make %d shares, and all together %d: ask an administrator to make this one", sharesPerName, sharesInAll)
	case c.doc == "" && c.who.name() != "" && s.policy.Access().WeighWalls(c.who.name()) >= wallBytesPerName:
		return problem.New(problem.Forbidden, "this name's walls, with those that were lifted, have all the memory that one name's may: raise this one under another administrator's name")
	}
	return nil
}

// liftRule ends a document's share, or a wall if the route has no document.
// Copies of a request take turns, so that the later ones offer the first's record again, and add none of their own.
func (s *server) liftRule(c *call) error {
	request, err := c.policyRequest()
	if err != nil {
		return err
	}
	ctx, cancel := c.req.Deadline()
	defer cancel()
	freeSlot, err := s.lifts.Take(ctx, c.who.name()+"\n"+c.doc+"\n"+c.r.PathValue("id"))
	if err != nil {
		return err
	}
	defer freeSlot()
	changes, err := s.findRule(c, request.Key != "")
	if err != nil {
		return err
	}
	for _, change := range changes {
		var lift admin.PolicyRequest
		if !change.Lifts {
			change, lift.IfMatch = access.Change{Rule: change.Rule, Lifts: true, By: c.who.name(), At: time.Now().UTC()}, request.IfMatch
		}
		if _, err := changeRule(c, lift, change); err != nil {
			return err
		}
	}
	return c.replyNothing()
}

// findRule says that there is no such rule only if the node can be sure. With closes, it first sees to it that there never will be.
func (s *server) findRule(c *call, closes bool) ([]access.Change, error) {
	id := c.r.PathValue("id")
	if known := s.rulesUnder(c.doc, id); len(known) > 0 {
		return known, nil
	}
	ctx, cancel := c.req.Deadline()
	defer cancel()
	if err := s.policy.AwaitFresh(ctx); err != nil {
		return nil, err
	}
	unused := len(s.policy.Access().Find(c.doc, id)) == 0
	if closes && unused && checkName("share or wall", id) == nil && s.checkRoomForRule(c) == nil {
		closing := access.Change{Rule: access.Closing(c.doc, id), Lifts: true, By: c.who.name(), At: time.Now().UTC()}
		if _, err := changeRule(c, admin.PolicyRequest{}, closing); err != nil {
			return nil, err
		}
	}
	if known := s.rulesUnder(c.doc, id); len(known) > 0 {
		return known, nil
	}
	return nil, problem.New(problem.NotFound, "there is no share or wall with that ID: see the list")
}

// rulesUnder gives the last word on each rule that has been made under an ID.
func (s *server) rulesUnder(doc, id string) []access.Change {
	return slices.DeleteFunc(s.policy.Access().Find(doc, id), access.Change.IsClosing)
}

func changeRule(c *call, request admin.PolicyRequest, change access.Change) (admin.PolicyOutcome, error) {
	c.detail, request.Change = describeRule(change.Rule), &change
	return admin.ChangeRuleOp.Do(&c.req, request)
}

var rulesParameters = slices.Concat(listParameters, []parameter{freshParameter, {"id", "string", "only the one with this ID, and its ETag"}})

func (s *server) listRules(c *call) (page []access.Change, next string, err error) {
	q := c.query()
	if q.Has("id") {
		hasEnded := func(r access.Change) bool { return !s.policy.Access().Stands(r) }
		c.setETag(s.policy.Version(policy.RuleSubject(c.doc, q.Get("id"))))
		return slices.DeleteFunc(s.rulesUnder(c.doc, q.Get("id")), hasEnded), "", q.err
	}
	page, next = s.policy.Access().List(c.doc, q.Get("after"), q.pageSize())
	return page, next, q.err
}

func (s *server) shares(c *call) error {
	page, next, err := s.listRules(c)
	if err != nil {
		return err
	}
	answer := sharesAnswer{Next: next, Stale: c.stale()}
	for _, r := range page {
		answer.Shares = append(answer.Shares, listedShare{madeRule{r.ID, r.By, r.At}, shareRequest{first(r.Names), first(r.Groups), r.Role}})
	}
	return c.reply(answer)
}

func (s *server) walls(c *call) error {
	page, next, err := s.listRules(c)
	if err != nil {
		return err
	}
	answer := wallsAnswer{Next: next, Stale: c.stale()}
	for _, r := range page {
		answer.Walls = append(answer.Walls, listedWall{madeRule{r.ID, r.By, r.At}, wallRequest{r.Docs, r.Names, r.Groups, r.Reason}})
	}
	return c.reply(answer)
}
