// Package dashboard has a real Prometheus scrape a cluster, and runs the queries of deploy/dashboard.json.
package dashboard

import (
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

// scraping is what docs/operations.md advises.
const scraping = `
global: {scrape_interval: 2s}
scrape_configs:
  - job_name: quillmesh
    scheme: https
    tls_config: {ca_file: ca.pem}
    authorization: {credentials_file: credential}
    static_configs: [{targets: [%s]}]
`

type prometheus struct {
	labtest.Client
	address string
}

func (p prometheus) must(err error) {
	p.Helper()
	if err != nil {
		p.Fatal(err)
	}
}

func startPrometheus(c labtest.Client) prometheus {
	address, err := c.FreeAddress()
	p, dir := prometheus{c, address}, c.TempDir()
	p.must(err)
	targets := strings.ReplaceAll(strings.Join(c.Nodes.URLs(), ", "), "https://", "")
	for name, content := range map[string]string{
		"prometheus.yml": fmt.Sprintf(scraping, targets), "ca.pem": string(c.CA), "credential": c.Credential("prometheus", auth.Reader),
	} {
		p.must(os.WriteFile(dir+"/"+name, []byte(content), 0o600))
	}
	server := exec.Command(labtest.Tool(c.T, "prometheus"), "--config.file=prometheus.yml", "--storage.tsdb.path=data", "--web.listen-address="+address, "--log.level=warn")
	server.Dir, server.Stderr = dir, os.Stderr
	p.must(c.RunBeside(server))
	return p
}

// A series is one line of a panel.
type series struct {
	Metric map[string]string
	Value  [2]any
}

func (s series) number() float64 {
	number, _ := strconv.ParseFloat(s.Value[1].(string), 64)
	return number
}

// query gives the series that have a number, and none while Prometheus starts.
func (p prometheus) query(expression string) (found []series) {
	expression = strings.NewReplacer("$instance", ".*", "$__rate_interval", "5m").Replace(expression)
	response, err := http.PostForm("http://"+p.address+"/api/v1/query", url.Values{"query": {expression}})
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	var answer struct {
		Error string
		Data  struct{ Result []series }
	}
	if json.NewDecoder(response.Body).Decode(&answer) == nil && response.StatusCode/100 == 4 {
		p.Fatalf("%s: %s", expression, answer.Error)
	}
	for _, s := range answer.Data.Result {
		if !math.IsNaN(s.number()) {
			found = append(found, s)
		}
	}
	return found
}

func TestEveryPanelShowsWhatTheClusterDid(t *testing.T) {
	const oneWay = 30 * time.Millisecond
	delays := lab.Triangle(oneWay, oneWay, oneWay)
	c := labtest.StartWithClient(t, lab.Config{Secure: true, Delays: &delays, PoolPeriod: 1000 * 24 * time.Hour})
	p, node := startPrometheus(c), c.Nodes[0]
	var dashboard struct {
		Panels []struct {
			Title   string
			Targets []struct{ Expr, LegendFormat string }
		}
	}
	content, err := os.ReadFile("../../../deploy/dashboard.json")
	p.must(err)
	p.must(json.Unmarshal(content, &dashboard))

	base, edits := c.Want(201, c.Do(node, c.Admin, "PUT /v1/docs/merger", "")).Version, 0
	edit := func(credential, name string, tokens int) {
		edits++
		body := fmt.Sprintf(`{"id":"%s:%d","base":%q,"tokens":%d,"patches":[{"at":0,"insert":"x"}]}`, name, edits, base, tokens)
		c.Want(200, c.Do(node, credential, "POST /v1/docs/merger/edits", body))
	}
	edit(c.Credential("drafter", auth.Agent), "drafter", 700)
	edit(c.Credential("checker", auth.Agent), "checker", 50)

	// A rate needs work between two scrapes, so this goes on working while it waits.
	shown := map[string]float64{} // by panel and legend
	look := func() (empty string) {
		edit(c.Admin, "root", 0)
		c.Do(node, c.Admin, "GET /v1/docs/absent", "")
		for _, panel := range dashboard.Panels {
			for _, target := range panel.Targets {
				found := p.query(target.Expr)
				if len(found) == 0 {
					return panel.Title
				}
				for _, s := range found {
					legend := target.LegendFormat
					for label, value := range s.Metric {
						legend = strings.ReplaceAll(legend, "{{"+label+"}}", value)
					}
					if shown[panel.Title+": "+legend] = s.number(); strings.Contains(legend, "{{") {
						t.Fatalf("%s has the legend %s", panel.Title, legend)
					}
				}
			}
		}
		return ""
	}
	isRight := func() bool {
		return shown["Nodes ready: "] == 3 && shown["Today's pool: spent"] == 750 &&
			shown["Today's spend by agent: drafter"] == 700 && shown["Today's spend by agent: checker"] == 50 &&
			shown["Acknowledgement of an edit: median"] > 0.05 && shown["Errors by route: read refused"] > 0 // An edit takes a round trip at least.
	}
	for deadline := time.Now().Add(2 * time.Minute); ; time.Sleep(time.Second) {
		if empty := look(); empty == "" && isRight() {
			break
		} else if time.Now().After(deadline) {
			t.Fatalf("the first empty panel is %q, and the rest show %v", empty, shown)
		}
	}
	checkWhoSeesWhat(c)
}

// checkWhoSeesWhat holds that the metrics tell nobody more than the API would.
func checkWhoSeesWhat(c labtest.Client) {
	node, walled := c.Nodes[0], c.Credential("walled", auth.Reader)
	if raised := c.Do(node, c.Admin, "PUT /v1/admin/walls/w", `{"docs":["merger"],"names":["walled"]}`); raised.Status/100 != 2 {
		c.Fatal(raised)
	}
	c.Eventually("the wall", func() bool { return c.Do(node, walled, "GET /v1/docs/merger", "").Status == 403 })
	for who, caller := range map[string]struct {
		credential     string
		routes, agents bool
	}{
		"a stranger":      {"", false, false},
		"a narrow reader": {c.Issue(auth.Grant{Name: "narrow", Role: auth.Reader, Docs: []string{"none"}}), true, false},
		"a walled reader": {walled, true, false},
		"a reader of all": {c.Credential("wide", auth.Reader), true, true},
	} {
		page := c.Want(200, c.Do(node, caller.credential, "GET /metrics", "")).Body
		routes, agents := strings.Contains(page, `route="raiseWall"`), strings.Contains(page, "drafter")
		if routes != caller.routes || agents != caller.agents || strings.Contains(page, "merger") {
			c.Errorf("%s sees routes: %v, agents: %v, the document: %v", who, routes, agents, strings.Contains(page, "merger"))
		}
	}
}
