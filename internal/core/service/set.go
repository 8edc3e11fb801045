package service

import (
	"cmp"
	"fmt"

	"quillmesh.dev/quillmesh/internal/core/dedup"
	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/entry"
	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/setting"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/problem"
)

// ClusterShard keeps the settings that belong to no document.
const ClusterShard = pool.LimitShard

// Get asks for a setting of a document or, with no Doc, of the cluster.
// It first makes sure that it has every change, if it soon can. With Fresh it gives no answer otherwise.
type Get struct {
	Doc   string
	Kind  setting.Kind
	Fresh bool
}

// Set changes a setting. A budget is answered once it binds every site.
type Set struct {
	Doc    string
	Kind   setting.Kind
	Value  setting.Value
	Author text.Author // of a title, which is also an edit
	Fence
	// Nonce stands in for a missing Key, so that a node can send the change again after a handoff. Without it the replica draws one.
	Nonce uint64
	// UseChecked says that a fresh count has found more spent or held than the limit that is to be set.
	// Without it, a limit that seems too low by the other shards' last reports is not refused, but answered with CheckUse.
	UseChecked bool
}

var errNotAdopted = problem.New(problem.Behind, "this budget is set, and binds once every site has heard of it or an absent one has been dropped: "+
	"send the same request again, to any site")

func (get *Get) try(s *Service, c *call) *problem.Error {
	d := s.state.Docs.Get(get.Doc)
	if get.Doc != "" && d == nil {
		return s.refuseMissing(c, get.Doc)
	}
	soonSure := s.config.Log.Heard() != 0 && s.now().Sub(c.arrived) < s.config.Patience/3
	if !s.sureFor(c) && (get.Fresh || soonSure) {
		return s.awaitNews(c, errUnsure)
	}
	last, _ := s.register(get.Doc, get.Kind)
	a := Answer{ETag: s.etag(get.Doc, get.Kind), Value: last.Value()}
	switch get.Kind { // These are older than their registers.
	case setting.Title:
		a.Summaries = []document.Summary{d.Summary()}
		a.Value.Text = a.Summaries[0].Title
	case setting.Budget:
		use := s.state.Account.Budget(s.PoolInputs(), pool.SpenderOf(get.Doc, ""))
		a.Budget, a.Value.Numbers = &use, [2]int64{use.Doc, use.Agent}
	case setting.LegalHold:
		a.Value = setting.Flag(d.OnLegalHold())
	case setting.Limit:
		a.Value.Numbers[0] = s.state.Account.StandingLimit()
	}
	return s.answer(c, a)
}

func (set *Set) try(s *Service, c *call) *problem.Error {
	if why := s.config.Format.On().Require(set.Kind.Feature()); why != nil {
		return s.refuse(c, why)
	}
	edit := set.asEdit(s, c)
	c.key = s.signer.key(edit, mesh.Vector{})
	switch found, same, why := s.findDecision(c, set.Doc, edit.ID, c.key); {
	case why != nil:
		return s.awaitNews(c, why)
	case same:
		return set.answer(s, c, edit.ID)
	case found:
		return s.refuse(c, errKeyReused)
	}
	if set.Kind == setting.Limit {
		if known, why := s.repeatRefusal(c, set.Fence, set.tooLow(s)); known {
			return why
		}
	}
	d := s.state.Docs.Get(set.Doc)
	if set.Doc != "" && d == nil {
		return s.refuseMissing(c, set.Doc)
	}
	if !s.matches(set.Fence, set.Doc, set.Kind) {
		return s.refuseOnceFresh(c, errChanged(set.Kind))
	}
	if may, why := s.mayLogChange(c, set.Doc); !may {
		return why
	}
	if set.Kind == setting.Title {
		return s.setTitle(c, d, edit)
	}
	e := &entry.Entry{Kind: entry.Set, Doc: set.Doc, Setting: setting.Register{Kind: set.Kind, Tag: c.key, Numbers: set.Value.Numbers}}
	e.Edit.ID, e.Edit.Key = edit.ID, c.key
	if request, ofPool := set.poolRequest(); ofPool {
		return set.changePool(s, c, e, request)
	}
	return s.decideSetting(c, e)
}

// asEdit gives a change its ID, and the content by which a retry is told from another change. Their hash is the version that it makes.
func (set *Set) asEdit(s *Service, c *call) *Edit {
	if set.Key != "" {
		c.nonce = s.hashOf(set.Key)
	} else if c.nonce == 0 {
		c.nonce = cmp.Or(set.Nonce, s.config.Random())
	}
	edit := &Edit{Doc: set.Doc, ID: review.UniqueID(review.Set, set.Kind.String(), c.nonce), Digest: fmt.Sprintf("%q %v %q", set.Doc, set.Value.Numbers, set.Value.Text)}
	if set.Kind == setting.Title {
		edit.ID, edit.Author, edit.Pins = review.UniqueID(review.Titled, "", c.nonce), set.Author, []text.Pin{document.TitlePin(set.Value.Text)}
	}
	return edit
}

// answer is for every copy of a change that has been applied.
func (set *Set) answer(s *Service, c *call, id string) *problem.Error {
	a := Answer{ETag: etagOf(c.key), Value: set.Value}
	switch d := s.state.Docs.Get(set.Doc); {
	case set.Doc != "" && d == nil:
		return s.refuseMissing(c, set.Doc)
	case set.Kind == setting.Title:
		made, sure := s.state.Archive.Made(dedup.Key{Doc: set.Doc, ID: id}, s.state.Applied())
		if !sure {
			return s.awaitNews(c, errLookingUp)
		}
		d.Show()
		a.Version = s.versionOf(d, made)
	case set.Kind == setting.Budget && !s.state.Account.BudgetBinds(pool.SpenderOf(set.Doc, "")):
		s.steerFor(c, pool.Request{Kind: pool.AwaitBudget, Spender: pool.SpenderOf(set.Doc, "")})
		return s.awaitNews(c, errNotAdopted)
	}
	return s.answer(c, a)
}

func (s *Service) setTitle(c *call, d *document.Document, edit *Edit) *problem.Error {
	c.size = document.SizeOf(edit.body())
	if fits, why := s.checkFit(c, d, edit, d.VersionAt(d.Version())); !fits {
		return why
	}
	e := s.entryOf(c, d, edit, d.Version())
	why := s.decideSetting(c, e)
	if c.logged {
		s.chargeTime(c, edit, e)
	}
	return why
}

func (set *Set) poolRequest() (request pool.Request, ofPool bool) {
	switch numbers := set.Value.Numbers; set.Kind {
	case setting.Budget:
		return pool.Request{Kind: pool.SetBudget, Spender: pool.SpenderOf(set.Doc, ""), Limits: pool.Limits{Doc: numbers[0], Agent: numbers[1]}}, true
	case setting.Limit:
		return pool.Request{Kind: pool.SetLimit, Tokens: numbers[0]}, true
	}
	return pool.Request{}, false
}

// changePool logs a change together with what it does to the pool. It gathers the tokens before it asks for the decider's role,
// and keeps them meanwhile. Otherwise two sites could take the role from each other for ever.
func (set *Set) changePool(s *Service, c *call, e *entry.Entry, request pool.Request) *problem.Error {
	op, verdict := s.state.Account.Admit(s.PoolInputs(), request)
	switch {
	case verdict == pool.Invalid:
		return s.refuse(c, errInvalid)
	case verdict == pool.Empty && !set.UseChecked:
		return s.answer(c, Answer{CheckUse: true})
	case verdict == pool.Empty && set.Key != "":
		return s.logRefusal(c, set.tooLow(s))
	case verdict == pool.Empty:
		return s.refuse(c, errLimitTooLow)
	case verdict != pool.Paid:
		return s.awaitTokens(c, request, verdict)
	case !s.mayDecide():
		s.steerFor(c, request)
	}
	e.Op = op
	return s.decideSetting(c, e)
}

func (set *Set) tooLow(s *Service) refusal {
	return s.refusalOf(set.Fence, set.Doc, set.Value, errLimitTooLow)
}
