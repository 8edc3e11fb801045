package cluster

import (
	"reflect"
	"strings"
	"testing"
	"time"
)

const example = `
pool_period = "1h"
node = [
  {site = "varnholm", name = "a", peer = "v.example:7501", url = "https://v.example:7401"},
  {site = "kestrel-bay", name = "a", peer = "k.example:7501", listen = "10.0.0.2:80"},
  {site = "northmoor", name = "n1", peer = "n.example:7501", url = "https://n.example:7401"},
]`

func TestFileFillsInWhatItLeavesOut(t *testing.T) {
	c, err := Parse([]byte(example))
	if err != nil {
		t.Fatal(err)
	}
	n, err := c.Find("", "n1")
	if err != nil || n.Listen != ":7401" || n.PeerListen != ":7501" || c.PoolLimit != DefaultLimit || c.PoolPeriod != time.Hour {
		t.Fatalf("got %+v and %#v, %v", c, n, err)
	}
	if _, err := c.Find("", "a"); err == nil {
		t.Error("found one of two nodes called a")
	}
	if n, _ := c.Find("kestrel-bay", "a"); n.Listen != "10.0.0.2:80" {
		t.Errorf("kestrel-bay/a listens on %q", n.Listen)
	}
}

func TestBadFilesSayWhy(t *testing.T) {
	for _, c := range []struct{ old, new, want string }{
		{`pool_period`, `pool_perod`, "unknown setting"},
		{`"1h"`, `"0s"`, "pool period"},
		{`pool_period = "1h"`, `pool_limit = -1`, "pool limit"},
		{`"northmoor"`, `"varnholm"`, "three sites"},
		{`"kestrel-bay"`, `"varnholm"`, "named twice"},
		{`"n1"`, `"n/1"`, "without '/'"},
		{`k.example:7501`, `k.example`, "HOST:PORT"},
		{`n.example:7401`, `n.example`, "url with a port"},
	} {
		_, err := Parse([]byte(strings.Replace(example, c.old, c.new, 1)))
		if err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("with %s: got %v, want %q", c.new, err, c.want)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(example))
	f.Fuzz(func(t *testing.T, content []byte) {
		c, err := Parse(content)
		if err != nil {
			return
		}
		content, err = c.Encode()
		if err != nil {
			t.Fatal(err)
		}
		if again, err := Parse(content); err != nil || !reflect.DeepEqual(c, again) {
			t.Fatalf("%+v came back as %+v, %v", c, again, err)
		}
	})
}

func FuzzParsePeer(f *testing.F) {
	f.Add("kestrel-bay/k1=[::1]:7502")
	f.Fuzz(func(t *testing.T, flag string) {
		if n, err := ParsePeer(flag); err == nil && n.String()+"="+n.Peer != flag {
			t.Fatalf("%q read as %#v", flag, n)
		}
	})
}
