package store

import (
	"context"
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

// From release 0.3.1 on, a sample has an open hold, and a second cluster that ran with security on.
// That one's keys are not kept: a store does not depend on them.

func sampleRights(stamp string) string { return filepath.Join(stamp, "rights") }

func rightsAnswers(stamp string) string {
	return filepath.Join("testdata", sampleRights(stamp), "answers.json")
}

func writeHold(ctx context.Context, n *lab.Node) {
	ask(ctx, n, "POST", "/v1/docs/contract/reservations", `{"id": "agent:9", "tokens": 2000, "ttl_ms": 600000}`)
}

// sampleOpened is the time at which a sample is started again. A hold is still open then.
func sampleOpened(stamp string) time.Time {
	if _, err := os.Stat(rightsAnswers(stamp)); err == nil {
		return sampleTaken.Add(5 * time.Minute)
	}
	return sampleTaken.Add(time.Hour)
}

func startSecure(t *testing.T, binary string, now time.Time, fill func(*lab.Node)) labtest.Client {
	c := labtest.Client{T: t, Cluster: clusterAt(t, lab.Config{Binary: binary, Secure: true}, now)}
	for _, n := range c.Nodes {
		fill(n)
	}
	must(0, c.Nodes.Start())
	labtest.WaitReady(t, c.Nodes)
	c.HTTP = &http.Client{Transport: &http.Transport{TLSClientConfig: c.TLS, DisableKeepAlives: true}}
	c.Admin = c.Credential("root", auth.Administrator)
	return c
}

func writeRights(t *testing.T, stamp string) {
	c := startSecure(t, *sampleBuild, sampleTaken, func(*lab.Node) {})
	for i, step := range [][2]string{
		{"PUT /v1/docs/acme.lease", ""},
		{"PUT /v1/admin/walls/standing",
			`{"docs": ["acme.*"], "names": ["walled"], "groups": ["rivals"], "reason": "Acts for Brill."}`},
		{"PUT /v1/admin/walls/lifted", `{"docs": ["acme.lease"], "names": ["unwalled"]}`},
		{"DELETE /v1/admin/walls/lifted", ""},
		{"PUT /v1/docs/acme.lease/shares/standing", `{"name": "invited", "role": "reader"}`},
		{"PUT /v1/docs/acme.lease/shares/ended", `{"name": "uninvited", "role": "editor"}`},
		{"DELETE /v1/docs/acme.lease/shares/ended", ""},
		{"POST /v1/admin/revocations", `{"name": "mallory"}`},
	} {
		if reply := c.Do(c.Nodes[i%len(c.Nodes)], c.Admin, step[0], step[1]); reply.Status/100 != 2 {
			t.Fatalf("%s gets %v", step[0], reply)
		}
	}
	must(0, os.MkdirAll(filepath.Dir(rightsAnswers(stamp)), 0o755))
	must(0, os.WriteFile(rightsAnswers(stamp), must(json.MarshalIndent(readRights(c, c.Nodes[0]), "", " ")), 0o644))
	for _, n := range c.Nodes {
		backup := c.Want(http.StatusOK, c.Do(n, c.Admin, "GET /v1/admin/disk", ""))
		must(0, os.WriteFile(sampleOf(sampleRights(stamp), n), []byte(backup.Body), 0o644))
	}
	c.Nodes.Kill()
	for _, n := range c.Nodes {
		packFiles(n, sampleFiles(sampleRights(stamp), n))
	}
}

func readRights(c labtest.Client, n *lab.Node) map[string]any {
	reads := map[string]any{}
	for _, path := range []string{"/v1/admin/walls", "/v1/docs/acme.lease/shares", "/v1/admin/revocations"} {
		reply := c.Want(http.StatusOK, c.Do(n, c.Admin, "GET "+path+"?fresh=true", ""))
		reads[path] = lasting(decoded([]byte(reply.Body)).(map[string]any))
	}
	return reads
}

func TestWallsAndSharesOfReleasedFormatsStillBind(t *testing.T) {
	t.Parallel()
	samples := must(filepath.Glob(rightsAnswers(stampPrefix + "*")))
	if len(samples) == 0 {
		t.Fatal("there is no sample")
	}
	for _, file := range samples {
		stamp := filepath.Base(filepath.Dir(filepath.Dir(file)))
		start := func(t *testing.T, fill func(*lab.Node)) labtest.Client {
			c := startSecure(t, labtest.Binary(t, "faults"), sampleOpened(stamp), fill)
			for _, n := range c.Nodes {
				if got := readRights(c, n); !includes(got, decoded(must(os.ReadFile(file)))) {
					t.Errorf("%s does not give the answers in %s, but\n%s", n, file, must(json.Marshal(got)))
				}
			}
			return c
		}
		t.Run(stamp+" restored", func(t *testing.T) {
			t.Parallel()
			start(t, func(n *lab.Node) {
				runCommand(t.Context(), n, "disk", "restore", sampleOf(sampleRights(stamp), n), n.Data)
			})
		})
		t.Run(stamp, func(t *testing.T) {
			t.Parallel()
			checkRights(start(t, func(n *lab.Node) { unpackSample(sampleRights(stamp), n) }))
		})
	}
}

func checkRights(c labtest.Client) {
	for _, reader := range []struct {
		name, scope string
		want        int
	}{
		{"walled", "*", http.StatusForbidden}, {"unwalled", "*", http.StatusOK},
		{"invited", "brill.*", http.StatusOK}, {"uninvited", "brill.*", http.StatusForbidden},
	} {
		credential := c.Issue(auth.Grant{Name: reader.name, Role: auth.Editor, Docs: []string{reader.scope}})
		for _, n := range c.Nodes {
			if reply := c.Do(n, credential, "GET /v1/docs/acme.lease", ""); reply.Status != reader.want {
				c.Errorf("%s answers %s with %v", n, reader.name, reply)
			}
		}
	}
}
