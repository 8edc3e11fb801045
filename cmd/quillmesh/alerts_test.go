package main

import (
	"io"
	"net/http"
	"os"
	"regexp"
	"testing"
	"time"

	"filippo.io/age"

	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

// promtool tests the rules against made-up series, so it would not notice that a metric had been renamed.
func TestAlertsUseMetricsThatANodeHas(test *testing.T) {
	test.Parallel()
	key, err := age.GenerateHybridIdentity()
	terminal{T: test}.check(err)
	shipping := []string{"--backup-to", test.TempDir(), "--backup-key", key.Recipient().String()}
	cluster := labtest.Start(test, lab.Config{Delays: &lab.Delays{}, Secure: true, Flags: shipping})
	t, client := terminal{T: test}, http.Client{Transport: &http.Transport{TLSClientConfig: cluster.TLS}}
	credential := cluster.Credential("prometheus", auth.Reader)
	get := func(path string) string {
		request, _ := http.NewRequest(http.MethodGet, cluster.Nodes[0].URL+path, nil)
		request.Header.Set("Authorization", "Bearer "+credential)
		answer, err := client.Do(request)
		t.check(err)
		defer answer.Body.Close()
		body, err := io.ReadAll(answer.Body)
		t.check(err)
		return string(body)
	}
	get("/v1/docs/other") // Refusals are shown once there has been one.
	rules, err := os.ReadFile("../../deploy/alerts.yml")
	t.check(err)
	for _, name := range regexp.MustCompile(`quillmesh_\w+`).FindAllString(string(rules), -1) {
		for deadline := time.Now().Add(30 * time.Second); !regexp.MustCompile(`\n` + name + `[ {]`).MatchString(get("/metrics")); time.Sleep(100 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("a node has no metric %s", name)
			}
		}
	}
}
