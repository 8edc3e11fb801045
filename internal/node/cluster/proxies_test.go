package cluster

import (
	"fmt"
	"maps"
	"testing"
)

const threeNodes = `
[[node]]
site = "a"
name = "a1"
peer = "a1:1"
url = "https://a1:2"
public_url = "http://a.example.com:8080"
[[node]]
site = "b"
name = "b1"
peer = "b1:1"
url = "https://b1:2"
[[node]]
site = "c"
name = "c1"
peer = "c1:1"
url = "https://c1:2"
`

func TestProxiesAreReadAndWrittenAgain(t *testing.T) {
	content := []byte(`public_url = "HTTPS://Firm.example.com:443/"` + "\n" + `trusted_proxies = ["10.0.0.0/24", "::1"]` + threeNodes)
	for range 2 {
		c, err := Parse(content)
		if err == nil {
			content, err = c.Encode()
		}
		if err == nil {
			err = c.SetPublicURL("c=https://c.example.com")
		}
		want := map[string]string{"a/a1": "http://a.example.com:8080", "b/b1": "https://firm.example.com", "c/c1": "https://c.example.com"}
		if err != nil || !maps.Equal(c.PublicURLs(), want) || fmt.Sprint(c.Proxies()) != "[10.0.0.0/24 ::1/128]" {
			t.Fatal(c.PublicURLs(), c.Proxies(), err)
		}
		if c.SetPublicURL("d=https://d.example.com") == nil {
			t.Fatal("an unknown site got a public URL")
		}
	}
}

func TestProxiesThatCannotBeAreRefused(t *testing.T) {
	for _, line := range []string{
		`public_url = "firm.example.com"`, `public_url = "https://firm.example.com/quillmesh"`, `public_url = "https://ann@firm.example.com"`,
		`public_url = "https://firm.example.com?x"`, `public_url = "https://"`, `public_url = "ftp://firm.example.com"`, `public_url = "https://*.example.com"`,
		`trusted_proxies = ["nginx"]`, `trusted_proxies = ["10.0.0.0/33"]`, `trusted_proxies = [""]`,
	} {
		if _, err := Parse([]byte(line + threeNodes)); err == nil {
			t.Errorf("%s is taken", line)
		}
	}
}
