package api

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"quillmesh.dev/quillmesh/internal/identity/access"
	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/ops/admin"
	"quillmesh.dev/quillmesh/internal/ops/docs"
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
	// wallBytesUnderWay is for those that have been let in, and may not yet count.
	wallBytesUnderWay = 4 << 20
)

var errWallsUnderWay = problem.New(problem.Overloaded, "too many walls are being raised at once: send this one again in a moment")

type shareRequest struct {
	Name  string    `json:"name,omitzero" jsonschema:"a person or an agent"`
	Group string    `json:"group,omitzero" jsonschema:"or a group"`
	Role  auth.Role `json:"role" jsonschema:"reader or editor; it never raises the role of a credential"`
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
	rule := access.Rule{Doc: c.doc, Role: request.Role, Names: strings.Fields(request.Name)}
	if request.Group != "" {
		rule.Groups = []string{request.Group}
	}
	// A share of a free name would give away whatever is later filed under it.
	if _, err := docs.ReadOp.Do(&c.req, docs.Read{Doc: c.doc, Range: &docs.Range{}}); err != nil {
		return err
	}
	return s.makeRule(c, rule)
}

func (s *server) raiseWall(c *call) error {
	var request wallRequest
	if err := s.decode(c, &request); err != nil {
		return err
	}
	rule := access.Rule{Docs: request.Docs, Names: request.Names, Groups: request.Groups, Reason: request.Reason}
	if !s.wallsUnderWay.Take(c.who.name(), rule.Weight()) {
		return errWallsUnderWay
	}
	defer s.wallsUnderWay.Give(c.who.name(), rule.Weight())
	return s.makeRule(c, rule)
}

func describeRule(r access.Rule) string {
	return fmt.Sprintf("%.1000s", fmt.Sprintf("%s: %s %s for names %s and groups %s", r.ID, cmp.Or(string(r.Role), "none of"), r.Docs, r.Names, r.Groups))
}

// makeRule offers a rule that this node already has once more, since that may not yet be on disk at two sites.
func (s *server) makeRule(c *call, rule access.Rule) error {
	rule.ID = c.r.PathValue("id")
	if err := checkName("share or wall", rule.ID); err != nil {
		return err
	}
	if err := rule.Check(); err != nil {
		return problem.New(problem.BadRequest, "%v", err)
	}
	known := s.policy.Access().Find(rule.Doc, rule.ID)
	same := slices.IndexFunc(known, func(k access.Change) bool { return !k.Lifts && k.Equal(rule) })
	own, all := s.policy.Access().CountShares(c.who.name())
	change := access.Change{Rule: rule, By: c.who.name(), At: time.Now().UTC()}
	switch {
	case same >= 0:
		change = known[same]
	case len(known) > 0:
		return problem.New(problem.IDReused, "%s was made with other terms, or has been lifted: choose a new ID", rule.ID)
	case !c.who.isAdministrator() && (own >= sharesPerName || all >= sharesInAll):
		return problem.New(problem.Forbidden, "a name may make %d shares, and all together %d: ask an administrator to make this one", sharesPerName, sharesInAll)
	case rule.Doc == "" && change.By != "" && s.policy.Access().WeighWalls(change.By) >= wallBytesPerName:
		return problem.New(problem.Forbidden, "this name's walls, with those that were lifted, have all the memory that one name's may: raise this one under another administrator's name")
	}
	return s.changeRules(c, change)
}

// liftRule ends a document's share, or a wall if the route has no document.
// Copies of a request take turns, so that the later ones offer the first's record again, and add none of their own.
func (s *server) liftRule(c *call) error {
	ctx, cancel := c.req.Deadline()
	defer cancel()
	endTurn, err := s.lifts.Take(ctx, c.who.name()+"\n"+c.doc+"\n"+c.r.PathValue("id"))
	if err != nil {
		return err
	}
	defer endTurn()
	changes, err := s.findRule(c)
	if err != nil {
		return err
	}
	for i, known := range changes {
		if !known.Lifts {
			changes[i] = access.Change{Rule: known.Rule, Lifts: true, By: c.who.name(), At: time.Now().UTC()}
		}
	}
	return s.changeRules(c, changes...)
}

// findRule says that there is no such rule only if the node can be sure.
func (s *server) findRule(c *call) ([]access.Change, error) {
	id := c.r.PathValue("id")
	if known := s.policy.Access().Find(c.doc, id); len(known) > 0 {
		return known, nil
	}
	ctx, cancel := c.req.Deadline()
	defer cancel()
	if err := s.policy.AwaitFresh(ctx); err != nil {
		return nil, err
	}
	if known := s.policy.Access().Find(c.doc, id); len(known) > 0 {
		return known, nil
	}
	return nil, problem.New(problem.NotFound, "there is no share or wall with that ID: see the list")
}

func (s *server) changeRules(c *call, changes ...access.Change) error {
	for _, change := range changes {
		c.detail = describeRule(change.Rule)
		if _, err := admin.ChangeRuleOp.Do(&c.req, change); err != nil {
			return err
		}
	}
	return c.replyNothing()
}

func (s *server) listRules(c *call) (page []access.Change, next string, err error) {
	q := c.query()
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
