package api

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/front/gateway"
	"quillmesh.dev/quillmesh/internal/identity/access"
	"quillmesh.dev/quillmesh/internal/identity/latest"
	"quillmesh.dev/quillmesh/internal/node/policy"
	"quillmesh.dev/quillmesh/internal/ops/admin"
	"quillmesh.dev/quillmesh/internal/ops/docs"
	"quillmesh.dev/quillmesh/internal/problem"
	"quillmesh.dev/quillmesh/internal/wire"
)

type matterSettings struct {
	Title      string              `json:"title,omitzero"`
	Client     string              `json:"client,omitzero"`
	Team       []access.TeamMember `json:"team,omitzero"`
	Restricted *bool               `json:"restricted,omitzero" jsonschema:"nobody outside the team may read its documents; only false lifts that"`
	Providers  *[]string           `json:"providers,omitzero" jsonschema:"those that its documents' model calls may go to; all if absent, which needs If-Match if it has a list"`
}

type listedMatter struct {
	ID         string              `json:"id"`
	Title      string              `json:"title"`
	Client     string              `json:"client"`
	Team       []access.TeamMember `json:"team"`
	Restricted bool                `json:"restricted"`
	Providers  *[]string           `json:"providers,omitzero" jsonschema:"absent if all are allowed"`
	Conflict   bool                `json:"conflict,omitzero" jsonschema:"changes have raced, and this is the strictest of them until the next"`
}

func listedMatterOf(id string, m *policy.MatterState) listedMatter {
	listed := listedMatter{id, m.Title, m.Client, m.Team, m.Restricted, nil, m.Conflict}
	if m.Providers != nil {
		listed.Providers = &m.Providers
	}
	return listed
}

type matterAnswer struct {
	listedMatter
	Stale bool `json:"stale"`
}

type mattersAnswer struct {
	Matters []listedMatter `json:"matters"`
	Next    string         `json:"next,omitzero" jsonschema:"the after of the next page; absent on the last"`
	Stale   bool           `json:"stale"`
}

type waitingAnswer struct {
	Waiting []string `json:"waiting" jsonschema:"the sites that do not have it yet. They may serve old text under the old rights, and acknowledge nothing under them"`
}

var errNoSuchMatter = problem.New(problem.NoSuchMatter, "there is no such matter: an administrator creates one with PUT /v1/matters/{id}")

// checkMatterID leaves room for a dot and a document's own name.
func checkMatterID(id string) error {
	if len(id) > maxName-2 || strings.Contains(id, ".") || checkName("matter", id) != nil {
		return problem.New(problem.BadRequest, "a matter's ID must match [a-z0-9][a-z0-9_-]{0,%d}", maxName-3)
	}
	return nil
}

// matterIn checks the form of the ID in a call's path, and the caller's right to know of that matter.
func (s *server) matterIn(c *call) (id string, err error) {
	id = c.r.PathValue("id")
	if err := cmp.Or(checkMatterID(id), s.requireMatters()); err != nil {
		return "", err
	}
	c.matter = id
	return id, c.lapse()
}

func (s *server) requireMatters() error { return s.require(wire.Matters) }

func (s *server) require(feature wire.Feature) error {
	if off := s.node.Require(feature); off != nil {
		return off
	}
	return nil
}

// findMatter says that there is none only if the node can be sure.
func (s *server) findMatter(c *call, id string) (*policy.MatterState, error) {
	found, err := s.policy.Matter(id)
	if found != nil || err != nil {
		return found, err
	}
	if err := s.awaitCurrentPolicy(c); err != nil {
		return nil, err
	}
	if found, err = s.policy.Matter(id); found == nil && err == nil {
		err = errNoSuchMatter
	}
	return found, err
}

func (s *server) matter(c *call) error {
	id, err := s.matterIn(c)
	if err != nil {
		return err
	}
	found, err := s.findMatter(c, id)
	if err == errNoSuchMatter {
		c.setETag(latest.Changes{}.Version()) // For a PUT that must only create.
	}
	if err != nil {
		return err
	}
	c.setETag(found.Version)
	return c.reply(matterAnswer{listedMatterOf(id, found), c.stale()})
}

var mattersParameters = slices.Concat(listParameters, []parameter{
	{"client", "string", "only this client's"}, {"prefix", "string", "only those whose IDs begin with this"}, freshParameter,
})

// memberBytes is about the most that a member of a team takes in an answer.
const memberBytes = 512

func (s *server) matters(c *call) error {
	q := c.query()
	limit, client, prefix := q.pageSize(), q.Get("client"), q.Get("prefix")
	if err := cmp.Or(q.err, s.requireMatters()); err != nil {
		return err
	}
	ids := s.policy.Access().Matters(c.who.grant(), q.Get("after"), limit+1, func(id, itsClient string) bool {
		return strings.HasPrefix(id, prefix) && (client == "" || itsClient == client)
	})
	answer, members := mattersAnswer{Stale: c.stale()}, 0
	for _, id := range ids {
		const mostMembers = 20_000 // in a page
		if n := len(answer.Matters); n == limit || members >= mostMembers {
			answer.Next = answer.Matters[n-1].ID
			break
		}
		found, err := s.policy.Matter(id)
		if err != nil {
			return err
		}
		if found != nil && c.who.permitMatter(id) == nil { // A restriction may have come meanwhile.
			answer.Matters, members = append(answer.Matters, listedMatterOf(id, found)), members+len(found.Team)
		}
	}
	if err := c.chargeAnswer((len(answer.Matters) + members) * memberBytes); err != nil {
		return err
	}
	return c.reply(answer)
}

// maxMatterBody has room for the largest team, with the longest names.
const maxMatterBody = 512 << 10

func (s *server) setMatter(c *call) error {
	id := c.r.PathValue("id")
	var b body
	defer s.release(&b)
	var request *matterSettings
	if err := cmp.Or(checkMatterID(id), s.decodeLarge(c, &b, maxMatterBody, &request)); err != nil {
		return err
	}
	if request == nil { // That is what a program sends when it has lost its value.
		return problem.New(problem.BadRequest, "the body must be an object, with all the matter's settings")
	}
	for i, member := range request.Team {
		request.Team[i].Name = text.LoginOf(member.Name)
	}
	m := access.Matter{Title: request.Title, Client: request.Client, Team: request.Team, Restricted: request.Restricted != nil && *request.Restricted}
	if request.Providers != nil {
		m.Providers = append([]string{}, *request.Providers...)
	}
	if err := m.Check(); err != nil {
		return problem.New(problem.BadRequest, "%v", err)
	}
	if err := checkProviders(m.Providers); err != nil {
		return err
	}
	c.detail = describeMatter(id, m)
	if err := s.requireMatters(); err != nil {
		return err
	}
	setting := access.Setting{Key: access.Key{Kind: access.OfMatter, Name: id}, Matter: m}
	outcome, err := c.changePolicySetting(policy.Request{Setting: &setting, LiftsRestriction: request.Restricted != nil && !m.Restricted})
	if err != nil {
		return err
	}
	return c.replyWaiting(outcome)
}

func checkProviders(names []string) error {
	for i, name := range names {
		if !slices.ContainsFunc(gateway.Dialects, func(d *gateway.Dialect) bool { return d.Name == name }) || slices.Contains(names[:i], name) {
			return problem.New(problem.BadRequest, "providers may have %s and %s, each once", gateway.OpenAI.Name, gateway.Anthropic.Name)
		}
	}
	return nil
}

// describeMatter has all that decides a right, since a matter must be set again from the audit log after a restore.
func describeMatter(id string, m access.Matter) string {
	providers := "any"
	if m.Providers != nil {
		providers = fmt.Sprint(m.Providers)
	}
	var team []string
	for _, member := range m.Team {
		team = append(team, fmt.Sprint(cmp.Or(member.Name, fmt.Sprintf("group %q", member.Group)), " as ", member.Role))
	}
	return fmt.Sprintf("%s: restricted %t, providers %s, team: %s", id, m.Restricted, providers, strings.Join(team, ", "))
}

// changePolicySetting adds the request's fence.
func (c *call) changePolicySetting(request policy.Request) (admin.PolicyOutcome, error) {
	fence, err := c.fence()
	if err != nil {
		return admin.PolicyOutcome{}, err
	}
	request.Fence = policy.Fence{Key: fence.Key, IfMatch: fence.IfMatch}
	return admin.ChangeRuleOp.Do(&c.req, admin.PolicyRequest{Request: request})
}

func (c *call) replyWaiting(outcome admin.PolicyOutcome) error {
	c.setETag(outcome.Version)
	c.isRepeat = outcome.Repeated
	return c.reply(waitingAnswer{outcome.WaitingSites})
}

type filingRequest struct {
	Matter string `json:"matter"`
	Ahead  bool   `json:"ahead,omitzero" jsonschema:"the document need not exist yet, so that its name is never seen outside the matter; whoever creates it must then name the matter"`
}

type filingAnswer struct {
	Matter   string   `json:"matter" jsonschema:"empty if it is in none"`
	Conflict bool     `json:"conflict,omitzero" jsonschema:"refilings have raced, and it needs the rights of each matter until the next"`
	AlsoIn   []string `json:"also_in,omitempty" jsonschema:"the other matters of such a race"`
	Stale    bool     `json:"stale"`
}

func (c *call) checkExists() error {
	_, err := docs.ReadOp.Do(&c.req, docs.Read{Doc: c.doc, Range: &docs.Range{}})
	return err
}

// checkCreatorsMatter keeps a new document out of a matter that its creator does not expect, as when its name has been filed ahead.
func (s *server) checkCreatorsMatter(c *call) error {
	q := c.query()
	expected := cmp.Or(q.Get("matter"), access.MatterInName(c.doc))
	if q.err != nil || slices.Contains(s.policy.Access().MattersOf(c.doc), expected) {
		return q.err
	}
	err := s.checkExistsOrSayWhereFiled(c)
	if problem.Has(err, problem.NoSuchDocument) && s.policy.Access().RefiledIn(c.doc) == "" {
		return problem.New(problem.BadRequest, `this name is not filed in that matter, so nothing was created: have an administrator file it there with "ahead": true`)
	}
	return err
}

// checkExistsOrSayWhereFiled cannot tell a name that was filed ahead from that of a refiled document that has been erased.
func (s *server) checkExistsOrSayWhereFiled(c *call) error {
	err := c.checkExists()
	if matter := s.policy.Access().RefiledIn(c.doc); matter != "" && problem.Has(err, problem.NoSuchDocument) {
		return problem.New(problem.NoSuchDocument, "there is no such document, but its name is filed in the matter %s: unless it has been erased, "+
			`create it there with PUT and ?matter=%[1]s, or have an administrator file it elsewhere with "ahead": true`, matter)
	}
	return err
}

func (s *server) filing(c *call) error {
	if err := s.checkExistsOrSayWhereFiled(c); err != nil {
		return err
	}
	// The version is read first, so that it is never newer than the answer.
	c.setETag(s.policy.Access().Standing(access.Key{Kind: access.OfFiling, Name: c.doc}).Version())
	matters := s.policy.Access().MattersOf(c.doc)
	return c.reply(filingAnswer{matters[0], len(matters) > 1, matters[1:], c.stale()})
}

func (s *server) refile(c *call) error {
	var request filingRequest
	if err := s.decode(c, &request); err != nil {
		return err
	}
	if err := cmp.Or(checkMatterID(request.Matter), s.requireMatters()); err != nil {
		return err
	}
	missing := c.checkExists()
	if missing != nil && !(request.Ahead && problem.Has(missing, problem.NoSuchDocument)) {
		return missing
	}
	if _, err := s.findMatter(c, request.Matter); err != nil {
		return err
	}
	if c.detail = "into " + request.Matter; missing != nil {
		c.detail += ", ahead of its creation"
	}
	setting := access.Setting{Key: access.Key{Kind: access.OfFiling, Name: c.doc}, FiledIn: request.Matter}
	outcome, err := c.changePolicySetting(policy.Request{Setting: &setting})
	if err == nil {
		err = c.announceRefiling()
	}
	if err != nil {
		return err
	}
	return c.replyWaiting(outcome)
}
