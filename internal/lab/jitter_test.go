package lab

import (
	"testing"
	"time"
)

func TestAJitterLastsAndWandersOverItsWholeRange(t *testing.T) {
	const most = 30 * time.Millisecond
	j, thirds := jitter{most, 1}, map[time.Duration]int{}
	for i := range 300 {
		from := time.Unix(1e9, 0).Add(time.Duration(i) * jitterLasts)
		if first, last := j.at(from), j.at(from.Add(jitterLasts-1)); first != last {
			t.Fatalf("the delay changed from %v to %v within one period", first, last)
		}
		thirds[j.at(from)/(most/3)]++
	}
	if len(thirds) != 3 || min(thirds[0], thirds[1], thirds[2]) < 70 {
		t.Errorf("the draws in each third of the range: %v", thirds)
	}
}

func TestOnlyLinksBetweenSitesHaveJitter(t *testing.T) {
	b := &board{wires: map[pair]*wire{}}
	defer b.Close()
	c := &Cluster{board: b, config: Config{Jitter: time.Second}}
	c.Nodes = Group{{Name: "a", Site: Sites[0]}, {Name: "b", Site: Sites[0]}, {Name: "c", Site: Sites[1], site: 1}}
	if err := c.addLinks(); err != nil {
		t.Fatal(err)
	}
	for p, w := range b.wires {
		if between := p.From == "c" || p.To == "c"; (w.jitter.most == time.Second) != between {
			t.Errorf("%v has a jitter of %v", p, w.jitter.most)
		}
	}
}
