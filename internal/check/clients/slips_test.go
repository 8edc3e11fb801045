package clients

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

// A strictSetting is a setting at its strictest, with what a GET of its path must go on showing.
type strictSetting struct {
	path, body string
	shows      []string
	// lifts are the bodies that ask for less, each with what a GET then shows.
	lifts map[string]string
}

var strictSettings = map[string]strictSetting{
	"setMatter": {
		"/v1/matters/$name", `{"title":"Sale","client":"Acme","team":[{"name":"ann","role":"reader"}],"restricted":true,"providers":["openai"]}`,
		[]string{`"restricted":true`, `"providers":["openai"]`},
		map[string]string{`{"restricted":false,"providers":["openai"]}`: `"restricted":false`, `{"restricted":true,"providers":[]}`: `"providers":[]`},
	},
	"setBudget": {
		"$doc/budget", `{"limit":9,"agent_limit":5}`, []string{`"limit":9`, `"agent_limit":5`},
		map[string]string{`{"limit":null,"agent_limit":5}`: `{"agent_limit":5,`, `{"limit":9,"agent_limit":null}`: `{"limit":9,"day"`},
	},
	"setCap": {"/v1/pool/caps/matter:$name", `{"limit":9}`, []string{`"limit":9`}, map[string]string{`{"limit":null}`: `"limit":null`}},
	"setPrices": {
		"/v1/pool/prices/$name", `{"prices":[{"from":"2027-01-01T00:00:00Z","input":3,"cache_read":3,"cache_write":3,"output":15}]}`,
		[]string{`"input":3,"cache_read":3,"cache_write":3,"output":15`},
		map[string]string{`{"prices":[{"from":"2027-01-01T00:00:00Z","input":3,"cache_read":0,"cache_write":3,"output":15}]}`: `"cache_read":0`},
	},
	"refile": {"$doc/matter", `{"matter":"acme"}`, []string{`"matter":"acme"`}, nil},
}

// A slip is a body that differs from a strictSetting's in one field.
type slip struct {
	Route string          `json:"route"`
	Name  string          `json:"name"`
	Body  json.RawMessage `json:"body"`

	isMisspelt bool
	shows      []string
	isMeant    bool // it asks for less, and must succeed
}

// slipsIn gives the value with each field at any depth left out, null and misspelt.
func slipsIn(value any, add func(changed any, isMisspelt bool)) {
	switch value := value.(type) {
	case []any:
		for i, item := range value {
			slipsIn(item, func(changed any, isMisspelt bool) {
				add(slices.Replace(slices.Clone(value), i, i+1, changed), isMisspelt)
			})
		}
	case map[string]any:
		for _, name := range slices.Sorted(maps.Keys(value)) {
			without := maps.Clone(value)
			delete(without, name)
			with := func(name string, field any) any {
				changed := maps.Clone(without)
				changed[name] = field
				return changed
			}
			add(without, false)
			add(with(name[1:], value[name]), true)
			if !strings.HasSuffix(name, "limit") { // A null asks for no cap.
				add(with(name, nil), false)
			}
			slipsIn(value[name], func(changed any, isMisspelt bool) { add(with(name, changed), isMisspelt) })
		}
	}
}

// A sender gives "ok", or the code of the refusal, for each slip.
type sender struct {
	name, lacks string
	send        func(s *scene, slips []slip) []string
}

func TestNoSlipWidensASetting(t *testing.T) {
	c := labtest.StartWithClient(t, lab.Config{Delays: &lab.Delays{}})
	c.Want(200, c.Do(c.Nodes[0], c.Admin, "PUT /v1/matters/acme", "{}"))
	for _, by := range []sender{{"api", "", sendPlainly}, {"go", "", sendByGo}, {"typescript", "", sendByTypeScript}, {"python", "setBudget", sendByPython}} {
		t.Run(by.name, func(t *testing.T) {
			s := newScene(t, c, route{}, 0)
			s.facts.URLs = c.Nodes.URLs()
			slips := s.prepareSlips(by)
			for i, outcome := range by.send(s, slips) {
				sent := slips[i]
				s.Doc = sent.Name
				now := s.ask("GET " + strictSettings[sent.Route].path + "?fresh=true").Body
				switch {
				case slices.ContainsFunc(sent.shows, func(part string) bool { return !strings.Contains(now, part) }):
					t.Errorf("%s gets %s, and leaves %s", sent.Body, outcome, now)
				case !slices.Contains([]string{"ok", "bad_request", "precondition_required"}, outcome), sent.isMeant && outcome != "ok",
					sent.isMisspelt && by.name == "api" && outcome != "bad_request":
					t.Errorf("%s gets %s", sent.Body, outcome)
				}
			}
		})
	}
}

// prepareSlips gives each slip a strict setting of its own.
func (s *scene) prepareSlips(by sender) (slips []slip) {
	for route, setting := range strictSettings {
		if route == by.lacks {
			continue
		}
		add := func(next slip) {
			s.Doc = fmt.Sprint(by.name, len(slips))
			next.Route, next.Name = route, s.Doc
			s.Want(201, s.ask("PUT $doc"))
			s.Want(200, s.ask("PUT "+setting.path+" "+setting.body))
			slips = append(slips, next)
		}
		var body any
		s.must(json.Unmarshal([]byte(setting.body), &body))
		slipsIn(body, func(changed any, isMisspelt bool) {
			encoded, err := json.Marshal(changed)
			s.must(err)
			add(slip{Body: encoded, isMisspelt: isMisspelt, shows: setting.shows})
		})
		for body, shows := range setting.lifts {
			add(slip{Body: []byte(body), shows: []string{shows}, isMeant: true})
		}
	}
	return slips
}

func sendPlainly(s *scene, slips []slip) (outcomes []string) {
	for _, sent := range slips {
		s.Doc = sent.Name
		outcomes = append(outcomes, cmp.Or(s.ask("PUT "+strictSettings[sent.Route].path+" "+string(sent.Body)).Code, "ok"))
	}
	return outcomes
}

// sendByGo leaves a field at its zero value for a slip. For what is meant, it does what the client's comments say.
func sendByGo(s *scene, slips []slip) (outcomes []string) {
	c, err := client.New(client.Config{URLs: s.facts.URLs, CA: s.CA, Credential: s.Token})
	s.must(err)
	defer c.Close()
	for _, sent := range slips {
		outcome := "ok"
		if err := sendOneByGo(s, c, sent); err != nil {
			outcome = client.Code(err)
		}
		outcomes = append(outcomes, outcome)
	}
	return outcomes
}

func sendOneByGo(s *scene, c *client.Client, sent slip) error {
	ctx := s.Context()
	var given struct {
		client.MatterSettings
		client.Limits
		Matter string
		Prices []client.Price
	}
	if sent.isMeant && sent.Route == "setMatter" {
		matter, _, err := c.Matter(ctx, sent.Name)
		s.must(err)
		given.MatterSettings = client.SettingsOf(matter)
	}
	s.must(json.Unmarshal(sent.Body, &given))
	switch {
	case sent.Route == "setMatter":
		if given.Providers != nil && len(*given.Providers) == 0 {
			*given.Providers = nil // as a list is to which nothing was appended
		}
		return failure(c.SetMatter(ctx, sent.Name, given.MatterSettings))
	case sent.Route == "setBudget" && sent.isMeant:
		budget, err := c.FreshBudget(ctx, sent.Name)
		return cmp.Or(err, c.IfMatch(budget.ETag).SetBudget(ctx, sent.Name, given.Limits))
	case sent.Route == "setBudget":
		return c.SetBudget(ctx, sent.Name, given.Limits)
	case sent.Route == "refile":
		return failure(c.Refile(ctx, sent.Name, given.Matter))
	case sent.Route == "setCap" && sent.isMeant:
		return failure(c.SetCap(ctx, "matter:"+sent.Name, given.Limit))
	case sent.Route == "setPrices" && given.Prices != nil:
		given.Prices[0].ZeroIsFree = sent.isMeant
		return failure(c.SetPrices(ctx, sent.Name, given.Prices))
	}
	return &client.Error{Code: "bad_request"} // A limit and a list of prices are arguments, which cannot be left out.
}

func sendByTypeScript(s *scene, slips []slip) []string {
	return s.outcomesOf(s.program("node", bundleOf(s.T, "slips.ts")), slips)
}

func sendByPython(s *scene, slips []slip) []string {
	return s.outcomesOf(s.program(pythonFor(s.T), root+"/clients/python/tests/slips.py"), slips)
}

func (s *scene) outcomesOf(program *exec.Cmd, slips []slip) []string {
	told, err := json.Marshal(map[string]any{"urls": s.facts.URLs, "credential": s.Token, "slips": slips})
	s.must(err)
	program.Env = append(program.Env, "SCENE="+string(told))
	said, err := program.CombinedOutput()
	outcomes := strings.Fields(string(said))
	if err != nil || len(outcomes) != len(slips) {
		s.Fatalf("%v: %s", err, said)
	}
	return outcomes
}
