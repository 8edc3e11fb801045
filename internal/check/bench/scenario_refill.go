package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/mesh"
)

func refill() *Scenario {
	s := newScenario("refill", "A wiped site is refilled with a 5 GB shard at Peak, through a broken connection: time and memory")
	size := s.Flags.Int64("megabytes", 5000, "of random text beside the contract, in its shard, after the best possible compression")
	named := s.Flags.Int("named", 0, "named versions of the contract")
	s.play = func(ctx context.Context, r *run) error {
		if r.lab == nil {
			return errors.New("this scenario counts and breaks the links itself, so it cannot be played with --site")
		}
		o, err := r.newOutage("wipe", lab.Northmoor)
		if err != nil {
			return err
		}
		p := r.steady(peakRate)
		if err := r.prepare(ctx, r.peakCast(), p); err != nil {
			return err
		}
		stored := append(r.randomDocuments(*size*1e6), r.namedVersions(*named)...)
		r.stage("filling the shard")
		if err := fewAtATime(ctx, stored, func(t storedText) error { return t.write(ctx) }); err != nil {
			return err
		}
		r.figure("filling_peak_mb", megabytes(r.largestMemory(ctx, r.sites).peak))
		if err := o.playRefill(ctx, *size*1e6/3); err != nil {
			return err
		}
		return r.checkStored(ctx, stored)
	}
	return s
}

// playRefill wipes the site and starts it. Once it has been sent so many bytes, its connections are broken.
func (o outage) playRefill(ctx context.Context, breakAfter int64) error {
	r := o.run
	victim := r.lab.Site(o.site.name)
	if _, err := o.begin(ctx); err != nil {
		return err
	}
	sent := func() int64 { return r.lab.Carried(r.lab.Except(victim), victim) }
	sentBefore := sent()
	back, err := o.comeBack(ctx)
	if err != nil {
		return err
	}
	copying, err := r.during(ctx, "while "+o.site.name+" is refilled", func() error {
		if err := o.breakConnections(ctx, func() bool { return sent()-sentBefore >= breakAfter }); err != nil {
			return err
		}
		_, err := r.awaitFullCopy(ctx, o.site)
		return err
	})
	if err != nil {
		return err
	}
	copying.away = o.site
	r.show(copying, back)
	r.figure("refilled_ms", millis(copying.to-back.from))
	r.figure("sent_mb", megabytes(sent()-sentBefore))
	r.figure("snapshot_mb", megabytes(r.readNode(ctx, r.docs[0].sender(o.site)).snapshot))
	r.figure("refilled_node_peak_mb", megabytes(r.largestMemory(ctx, o.site.nearest[:1]).peak))
	r.figure("donor_peak_mb", megabytes(r.largestMemory(ctx, o.site.nearest[1:]).peak))
	disk, err := diskBytes(victim)
	r.figure("disk_mb", megabytes(disk))
	return err
}

// breakConnections resets the site's connections when that is due, and refuses new ones for two seconds.
func (o outage) breakConnections(ctx context.Context, due func() bool) error {
	ctx, cancel := context.WithTimeout(ctx, 30*time.Minute)
	defer cancel()
	for !due() {
		if err := sleep(ctx, 10*time.Millisecond); err != nil {
			return err
		}
	}
	cluster := o.run.lab
	cluster.Isolate(cluster.Site(o.site.name), lab.Reset)
	defer cluster.Heal()
	return sleep(ctx, 2*time.Second)
}

// storedText is a text that is written once, before the wipe.
type storedText struct {
	name  string
	write func(context.Context) error
	// check returns an error unless the site has the text that was written.
	check func(context.Context, *client.Client) error
}

const (
	randomLength = 4 << 20 // characters in a random document
	// Each is one of 64, and so takes six bits however it is compressed.
	randomAlphabet = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789 ."
	randomBytes    = randomLength * 6 / 8
)

func randomText(seed uint64) string {
	random, text := rand.NewPCG(seed, 0), make([]byte, randomLength)
	for i := range text {
		text[i] = randomAlphabet[random.Uint64()%uint64(len(randomAlphabet))]
	}
	return string(text)
}

// randomDocuments all have names that put them in the contract's shard.
func (r *run) randomDocuments(bytes int64) (texts []storedText) {
	for n := uint64(0); int64(len(texts))*randomBytes < bytes; n++ {
		name := fmt.Sprintf("%s-random-%d", r.Doc, n)
		if mesh.ShardOf(name) != mesh.ShardOf(r.Doc) {
			continue
		}
		write := func(ctx context.Context) error {
			c := r.sites[n%2].client
			version, err := c.Create(ctx, name)
			if err == nil {
				_, err = c.Edit(ctx, name, client.Edit{ID: r.prefix + name, Base: version, Patches: []client.Patch{{Insert: randomText(n)}}})
			}
			return err
		}
		check := func(ctx context.Context, c *client.Client) error {
			doc, err := c.Read(ctx, name, client.ReadOptions{Local: true})
			if err == nil && doc.Text != randomText(n) {
				return fmt.Errorf("it has another text, of %d characters", doc.Length)
			}
			return err
		}
		texts = append(texts, storedText{name, write, check})
	}
	return texts
}

// namedVersions each name what the contract is when their turn comes.
func (r *run) namedVersions(count int) (texts []storedText) {
	for n := range count {
		name := fmt.Sprint("draft-", n)
		var named client.Document
		write := func(ctx context.Context) (err error) {
			c := r.sites[n%2].client
			if named, err = c.Read(ctx, r.Doc, client.ReadOptions{}); err != nil {
				return err
			}
			return c.NameVersion(ctx, r.Doc, name, named.Version)
		}
		check := func(ctx context.Context, c *client.Client) error {
			text, err := c.ReadNamed(ctx, r.Doc, name)
			if err == nil && text != named.Text {
				return fmt.Errorf("it has another text, of %d bytes", len(text))
			}
			return err
		}
		texts = append(texts, storedText{name, write, check})
	}
	return texts
}

// checkStored reads every text at every site.
func (r *run) checkStored(ctx context.Context, stored []storedText) error {
	r.stage("reading every text at every site")
	err := fewAtATime(ctx, stored, func(t storedText) error {
		for _, s := range r.sites {
			if err := t.check(ctx, s.client); err != nil {
				r.fail("stored text", "%s at %s: %v", t.name, s.name, err)
			}
		}
		return nil
	})
	r.figure("texts_compared", Number(len(stored)))
	r.figure("peak_mb", megabytes(r.largestMemory(ctx, r.sites).peak))
	return err
}

func fewAtATime(ctx context.Context, texts []storedText, do func(storedText) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(6)
	for i := 0; i < len(texts) && ctx.Err() == nil; i++ {
		group.Go(func() error {
			if err := do(texts[i]); err != nil {
				return fmt.Errorf("%s: %w", texts[i].name, err)
			}
			return nil
		})
	}
	return group.Wait()
}
