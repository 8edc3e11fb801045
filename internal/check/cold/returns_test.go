//go:build long

package cold

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

var (
	seed   = flag.Uint64("seed", 1, "of the work and the faults")
	rounds = flag.Int("rounds", 2, "of faults")
	// It also checks returns during an upgrade. Off because that takes two minutes; turn it on after a change to snapshots or records.
	// See journal/measurements/check-of-cold-documents.md.
	upgrade = flag.Bool("upgrade", false, "also begin with the last release")
)

// manyNew is enough for a snapshot to leave them out.
const manyNew = 1100

// known is what has been acknowledged of a document.
type known struct {
	text, title, matter string
	versions            []string
	isHeld, isErased    bool
}

// ledger does random work in one shard, and knows what every site must then say.
type ledger struct {
	*testing.T
	*lab.Cluster
	random     *rand.Rand
	docs       map[string]*known
	numbers    int
	isUpgraded bool
}

func newLedger(t *testing.T, binary string) *ledger {
	near := lab.Triangle(4*time.Millisecond, 8*time.Millisecond, 12*time.Millisecond)
	l := &ledger{T: t, random: rand.New(rand.NewPCG(*seed, 0)), docs: map[string]*known{}}
	l.Cluster = labtest.Start(t, lab.Config{Binary: binary, Secure: true, Delays: &near})
	return l
}

func (l *ledger) must(err error) {
	if l.Helper(); err != nil {
		l.Fatal(err)
	}
}

func (l *ledger) clientOf(name string, role auth.Role, nodes ...*lab.Node) *client.Client {
	c, err := client.New(client.Config{URLs: lab.Group(nodes).URLs(), CA: l.CA, Credential: l.Credential(name, role)})
	l.must(err)
	l.Cleanup(c.Close)
	return c
}

func (l *ledger) newName() string {
	for ; ; l.numbers++ {
		if name := fmt.Sprintf("m%d.%s-%d", l.random.IntN(6), kinds[l.random.IntN(len(kinds))], l.numbers); mesh.ShardOf(name) == 0 && l.docs[name] == nil {
			return name
		}
	}
}

// work makes some documents, and does one thing to each of some older ones.
func (l *ledger) work(at lab.Group, created, changed int) {
	names := slices.Sorted(maps.Keys(l.docs))
	l.random.Shuffle(len(names), func(a, b int) { names[a], names[b] = names[b], names[a] })
	names = names[:min(len(names), changed)]
	older := len(names)
	for range created {
		name := l.newName()
		l.docs[name], names = &known{matter: name[:2]}, append(names, name)
	}
	clients := []*client.Client{l.clientOf("admin", auth.Administrator, at...), l.clientOf("admin", auth.Administrator, at[len(at)-1], at[0])}
	stream := l.random.Uint64()
	ctx, cancel := context.WithTimeout(l.Context(), 3*time.Minute)
	defer cancel()
	l.must(inParallel(ctx, len(names), 64, func(ctx context.Context, i int) (err error) {
		random := rand.New(rand.NewPCG(stream, uint64(i)))
		c := clients[random.IntN(2)]
		if i >= older {
			_, err = c.Create(ctx, names[i])
		}
		if err == nil && (i < older || random.IntN(4) == 0) {
			err = l.change(ctx, c, names[i], random)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", names[i], err)
		}
		return nil
	}))
}

func (l *ledger) change(ctx context.Context, c *client.Client, name string, random *rand.Rand) error {
	k := l.docs[name]
	if k.isErased {
		return nil
	}
	d, err := c.Read(ctx, name, client.ReadOptions{Fresh: true})
	if err != nil || d.Text != k.text {
		return cmp.Or(err, fmt.Errorf("a fresh read gives %.80q, and not %.80q", d.Text, k.text))
	}
	switch n := random.IntN(20); {
	case n == 0 && !k.isHeld:
		k.isErased = true
		return c.Erase(ctx, name)
	case n == 1 && l.isUpgraded:
		k.matter = fmt.Sprint("m", random.IntN(6))
		_, err = c.Refile(ctx, name, k.matter)
	case n == 2:
		if k.isHeld = !k.isHeld; k.isHeld {
			return c.PlaceLegalHold(ctx, name)
		}
		return c.LiftLegalHold(ctx, name)
	case n < 7 && len(k.versions) > 0 && !k.isHeld:
		err, k.versions = c.DeleteVersion(ctx, name, k.versions[0]), k.versions[1:]
	case n < 7:
		k.versions = append(k.versions, fmt.Sprint("v", random.Uint32()))
		return c.NameVersion(ctx, name, k.versions[len(k.versions)-1], d.Version)
	case n < 14:
		k.title = paperOf(random.IntN(1000)).title
		return c.SetTitle(ctx, name, k.title)
	default:
		patch := client.Patch{Delete: min(len(k.text), random.IntN(3)), Insert: []string{"tenant ", "landlord "}[random.IntN(2)]}
		k.text = patch.Insert + k.text[patch.Delete:]
		_, err = c.Edit(ctx, name, client.Edit{Base: d.Version, Patches: []client.Patch{patch}})
	}
	return err
}

// setRules restricts one matter, and walls off another.
func (l *ledger) setRules() {
	c := l.clientOf("admin", auth.Administrator, l.Nodes...)
	for matter := range 6 {
		_, err := c.SetMatter(l.Context(), fmt.Sprint("m", matter), client.MatterSettings{
			Title: "A matter", Restricted: matter == 1, Team: []client.TeamMember{{Name: "admin", Role: "editor"}},
		})
		l.must(err)
	}
	l.must(c.RaiseWall(l.Context(), client.Wall{ID: "w", Docs: []string{"m3.*"}, Names: []string{"ann"}}))
}

// pushOut has the shard's logs forget all that came before, so that an old disk needs a snapshot. They wait for a site that has only just gone.
func (l *ledger) pushOut(at lab.Group) {
	name, c := l.newName(), l.clientOf("admin", auth.Administrator, at...)
	const edits = 1200
	filler := strings.Repeat("filler ", 300)
	l.docs[name] = &known{text: strings.Repeat(filler, edits), matter: name[:2]}
	version, err := c.Create(l.Context(), name)
	l.must(err)
	l.must(inParallel(l.Context(), edits, 64, func(ctx context.Context, _ int) error {
		_, err := c.Edit(ctx, name, client.Edit{Base: version, Patches: []client.Patch{{Insert: filler}}})
		return err
	}))
}

// bringBack starts a node beside more work, and may kill it on its way.
func (l *ledger) bringBack(n *lab.Node, kills int) {
	var pauses []time.Duration
	for range kills {
		pauses = append(pauses, time.Duration(500+l.random.IntN(2500))*time.Millisecond)
	}
	l.must(n.Start())
	var killer sync.WaitGroup
	defer killer.Wait()
	killer.Go(func() {
		for _, pause := range pauses {
			time.Sleep(pause)
			if err := n.Restart(); err != nil {
				l.Error(err)
			}
		}
	})
	l.work(l.Except(lab.Group{n}), 30, 150)
}

// check asks a node about its own copy.
func (l *ledger) check(n *lab.Node) {
	labtest.WaitReady(l, l.Nodes)
	c := l.clientOf("admin", auth.Administrator, n)
	ctx, cancel := context.WithTimeout(l.Context(), 3*time.Minute)
	defer cancel()
	for status := []byte{}; !backfilled.Match(status); time.Sleep(100 * time.Millisecond) {
		var err error
		status, err = c.Status(ctx)
		l.must(err)
	}
	listed := l.list(ctx, c, client.DocQuery{Limit: 1000, Fresh: true})
	names := slices.Sorted(maps.Keys(l.docs))
	l.must(inParallel(ctx, len(names), 32, func(ctx context.Context, i int) error {
		got, err := describe(ctx, c, names[i])
		want := *l.docs[names[i]]
		got.title, got.matter, want.versions = want.title, want.matter, slices.Sorted(slices.Values(want.versions))
		if err == nil && (got.isErased != want.isErased || !want.isErased && fmt.Sprint(got) != fmt.Sprint(want)) {
			err = fmt.Errorf("it has %+.80v, and not %+.80v", got, want)
		}
		if err != nil {
			return fmt.Errorf("%s at %s: %w", names[i], n, err)
		}
		return nil
	}))
	l.compare("all", listed, l.scan(client.DocQuery{}, false, nil))
	if l.isUpgraded {
		l.checkSearches(ctx, n, listed)
		l.checkWords(ctx, c)
	}
}

// checkWords relies on the node's index of changes having had a row for each record that it has taken from another.
func (l *ledger) checkWords(ctx context.Context, c *client.Client) {
	const word = "tenant"
	var got []client.Summary
	for q, more := (client.SearchQuery{Words: word}), true; more; {
		hits, err := c.SearchDocuments(ctx, q)
		if l.must(err); hits.Partial {
			time.Sleep(200 * time.Millisecond)
			continue
		}
		for _, hit := range hits.Matches {
			got = append(got, client.Summary{Name: hit.Doc, Title: l.docs[hit.Doc].title})
		}
		q.After, more = hits.Next, hits.Next != ""
	}
	lacks := func(doc client.Summary) bool { return !slices.Contains(strings.Fields(l.docs[doc.Name].text), word) }
	l.compare("the texts with a word", got, slices.DeleteFunc(l.scan(client.DocQuery{}, false, nil), lacks))
}

func describe(ctx context.Context, c *client.Client, name string) (k known, _ error) {
	d, err := c.Read(ctx, name, client.ReadOptions{Local: true})
	if client.Code(err) == client.NoSuchDocument {
		return known{isErased: true}, nil
	}
	if k.text = d.Text; err == nil {
		k.versions, err = c.VersionNames(ctx, name)
		slices.Sort(k.versions)
	}
	if err == nil {
		k.isHeld, err = c.OnLegalHold(ctx, name)
	}
	return k, err
}

func (l *ledger) checkSearches(ctx context.Context, n *lab.Node, all []client.Summary) {
	changed := map[string]time.Time{}
	for _, doc := range all {
		changed[doc.Name] = doc.Changed
	}
	callers := []*client.Client{l.clientOf("admin", auth.Administrator, n), l.clientOf("ann", auth.Reader, n)}
	for i := range 36 {
		title := paperOf(l.random.IntN(1000)).title
		from := l.random.IntN(8)
		q := client.DocQuery{
			Order: []string{"name", "changed", "title"}[i%3], Limit: 20 + l.random.IntN(400),
			Words:  []string{"", title, strings.ToValidUTF8(title[from:from+1+l.random.IntN(9)], ""), "MÜL", "e-1 draft"}[l.random.IntN(5)],
			Matter: []string{"", "", fmt.Sprint("m", l.random.IntN(6))}[l.random.IntN(3)],
		}
		l.compare(fmt.Sprintf("%+v for caller %d", q, i%2), l.list(ctx, callers[i%2], q), l.scan(q, i%2 == 1, changed))
	}
}

func (l *ledger) list(ctx context.Context, c *client.Client, q client.DocQuery) (docs []client.Summary) {
	for first := true; first || q.After != ""; first = false {
		page, err := c.FindPage(ctx, q)
		l.must(err)
		docs, q.After = append(docs, page.Docs...), page.Next
	}
	return docs
}

// scan is what a list must give.
func (l *ledger) scan(q client.DocQuery, isAnn bool, changed map[string]time.Time) (docs []client.Summary) {
	for name, k := range l.docs {
		lacks := func(word string) bool { return !strings.Contains(name+" "+strings.ToLower(k.title), word) }
		isHidden := isAnn && (k.matter == "m1" || k.matter == "m3" || name[:2] == "m3")
		if !k.isErased && !isHidden && cmp.Or(q.Matter, k.matter) == k.matter && !slices.ContainsFunc(strings.Fields(strings.ToLower(q.Words)), lacks) {
			docs = append(docs, client.Summary{Name: name, Title: k.title})
		}
	}
	heading := func(doc client.Summary) string { return strings.ToLower(cmp.Or(doc.Title, doc.Name)) }
	slices.SortFunc(docs, func(a, b client.Summary) int {
		order := map[string]int{"changed": changed[b.Name].Compare(changed[a.Name]), "title": strings.Compare(heading(a), heading(b))}[q.Order]
		return cmp.Or(order, strings.Compare(a.Name, b.Name))
	})
	return docs
}

func (l *ledger) compare(what string, got, want []client.Summary) {
	for i := range max(len(got), len(want)) {
		if i >= min(len(got), len(want)) || got[i].Name != want[i].Name || got[i].Title != want[i].Title {
			l.Fatalf("%s: %d rows, and a scan gives %d. From row %d: %v, and not %v", what, len(got), len(want), i, got[i:min(i+2, len(got))], want[i:min(i+2, len(want))])
		}
	}
}

// An absence is how a node comes to miss some work.
type absence int

const (
	onAnOldDisk absence = iota
	whileAway
	onAnEmptyDisk
)

// miss has a node miss some new documents, and some changes to older ones.
func (l *ledger) miss(n *lab.Node, how absence, created int) {
	at := l.Nodes
	if how == onAnOldDisk {
		l.must(n.SaveDisk("before"))
	} else {
		at = l.Except(lab.Group{n})
		n.Kill()
	}
	l.work(at, created, 250)
	l.pushOut(at)
	switch how {
	case onAnOldDisk:
		l.must(n.RestoreDisk("before"))
	case onAnEmptyDisk:
		l.must(n.Wipe())
	}
}

func TestASiteThatMissedAnImportHasEveryChangeAndListsAsAScanWould(t *testing.T) {
	t.Parallel()
	l := newLedger(t, "")
	l.isUpgraded = true
	l.setRules()
	l.work(l.Nodes, 300, 0)
	l.work(l.Nodes, 0, 300)
	l.pushOut(l.Nodes)
	for round := range *rounds {
		n := l.Nodes[l.random.IntN(3)]
		l.miss(n, []absence{onAnOldDisk, onAnOldDisk, whileAway, whileAway, onAnEmptyDisk}[round%5], []int{manyNew, 20}[round%2])
		l.bringBack(n, l.random.IntN(3))
		l.check(n)
	}
}

func TestASiteReturnsToDonorsOfTheLastReleaseAndOnADiskFromBeforeTheUpgrade(t *testing.T) {
	if !*upgrade {
		t.Skip("it needs -upgrade")
	}
	t.Parallel()
	l, newer := newLedger(t, labtest.OfBaseFormat(t)), labtest.Binary(t)
	l.work(l.Nodes, 300, 0)
	l.work(l.Nodes, 0, 300)
	for _, i := range l.random.Perm(3) {
		n := l.Nodes[i]
		l.miss(n, absence(l.random.IntN(2)), manyNew)
		n.Binary = newer
		l.bringBack(n, l.random.IntN(2))
		l.check(n)
	}
	n := l.Nodes[l.random.IntN(3)]
	l.must(n.SaveDisk("format 12"))
	l.work(l.Nodes, manyNew, 250)
	l.must(l.clientOf("admin", auth.Administrator, l.Nodes...).TurnOnFormat(l.Context(), int(wire.ListIndex.Format())))
	l.isUpgraded = true
	l.setRules()
	l.work(l.Nodes, manyNew, 250)
	l.pushOut(l.Nodes)
	l.must(n.RestoreDisk("format 12"))
	l.bringBack(n, l.random.IntN(2))
	for _, n := range l.Nodes {
		l.check(n)
	}
}
