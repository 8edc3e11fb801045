package doclist

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"quillmesh.dev/quillmesh/internal/kv"
)

// Shard is all that a search needs of a replica. It may be used on any goroutine, for as long as the replica's data stays on the disk.
type Shard struct {
	Index   Index
	Unsaved []Entry  // of the records that may be newer in memory than on the disk
	Erased  []string // the documents that the disk may still hold
}

// Search gathers the answer to a query from any number of shards. What it has found in one spares it work in the next.
type Search struct {
	names        Spans
	words, grams [][]byte
	order        Order
	after        *line // nil on the first page
	limit        int
	stopped      func() error

	mu   sync.Mutex
	best []*line              // in order, and no more than the limit
	last atomic.Pointer[line] // of those, once they fill the page
}

// NewSearch begins one, which gives up once stopped returns an error.
func NewSearch(q Query, stopped func() error) *Search {
	s := &Search{names: q.Names, order: q.Order % orders, limit: max(q.Limit, 1), stopped: stopped}
	for _, word := range q.Words {
		s.words = append(s.words, []byte(word))
	}
	s.grams = gramsOf(s.words)
	if q.After.Name != "" {
		s.after = new(placeOf(q.After))
	}
	if s.order == ByName {
		s.names = s.names.Without(Spans{{"", justAfter(q.After.Name)}})
	}
	return s
}

// Add searches one shard. Calls may overlap.
func (s *Search) Add(shard *Shard) error {
	if len(s.names) == 0 {
		return nil
	}
	view := shard.Index.Disk.View()
	defer view.Close()
	in := &shardSearch{Search: s, index: shard.Index, view: view, inMemory: map[string]bool{}}
	for _, name := range shard.Erased {
		in.inMemory[name] = true
	}
	for _, e := range shard.Unsaved {
		in.offerEntry(e)
		in.inMemory[e.Name] = true
	}
	built, err := in.index.builtThrough(view)
	if err == nil && built != "" {
		err = errors.Join(in.searchLoose(), in.searchVolumes())
	}
	if err == nil && built != beyondNames {
		err = in.searchRecords(justAfter(built))
	}
	return cmp.Or(s.stopped(), err)
}

// Found returns the page, in order. No Add may be under way.
func (s *Search) Found() []Entry {
	found := make([]Entry, len(s.best))
	for i, l := range s.best {
		found[i] = l.entry()
	}
	return found
}

func (s *Search) isBeforePage(l line) bool {
	return s.after != nil && s.order.compare(l, *s.after) <= 0
}

func (s *Search) isBeyondPage(l line) bool {
	last := s.last.Load()
	return last != nil && s.order.compare(l, *last) > 0
}

// goesOnFrom reports whether a name that does not sort before the given one can still get on the page.
func (s *Search) goesOnFrom(name []byte) bool {
	return string(name) < s.names[len(s.names)-1].To && (s.order != ByName || !s.isBeyondPage(line{name: name}))
}

func (s *Search) keep(l line) {
	s.mu.Lock()
	defer s.mu.Unlock()
	place := sort.Search(len(s.best), func(i int) bool { return s.order.compare(*s.best[i], l) > 0 })
	if place < s.limit {
		s.best = slices.Insert(s.best[:min(len(s.best), s.limit-1)], place, new(l.clone()))
	}
	if len(s.best) == s.limit {
		s.last.Store(s.best[s.limit-1])
	}
}

// shardSearch looks for each document in its newest place first: memory, the loose lines, and then a volume or its record.
type shardSearch struct {
	*Search
	index    Index
	view     kv.View
	inMemory map[string]bool

	looseNames []byte // that have been read, in order
	looseEnds  []int32

	byName, inOrder []line // the fences of one volume
}

func (in *shardSearch) offer(l line) {
	isWanted := !in.isBeyondPage(l) && !in.isBeforePage(l) && l.has(in.words) && in.names.has(l.name)
	if isWanted && !in.inMemory[string(l.name)] && !in.isLoose(l.name) {
		in.keep(l)
	}
}

func (in *shardSearch) offerEntry(e Entry) {
	if isListed(e.Name) {
		in.offer(lineOf(e))
	}
}

func (in *shardSearch) isLoose(name []byte) bool {
	_, found := sort.Find(len(in.looseEnds)-1, func(i int) int {
		return bytes.Compare(name, in.looseNames[in.looseEnds[i]:in.looseEnds[i+1]])
	})
	return found
}

func (in *shardSearch) searchLoose() error {
	loose := in.index.loose()
	in.looseEnds = append(in.looseEnds, 0)
	return scanLines(in.view, loose.Named(in.names[0].From), loose.End(), func(l line) bool {
		in.offer(l)
		in.looseNames = append(in.looseNames, l.name...)
		in.looseEnds = append(in.looseEnds, int32(len(in.looseNames)))
		return in.goesOnFrom(l.name)
	})
}

// searchRecords leaps over the names that may not be listed, once it has met some of them in a row.
func (in *shardSearch) searchRecords(from string) (err error) {
	const beforeLeap = 16
	for leaps := true; leaps && err == nil; {
		rest := in.names.from([]byte(from))
		if len(rest) == 0 {
			break
		}
		leaps = false
		passed := 0
		err = in.index.Records(in.view, max(from, rest[0].From), func(e Entry) bool {
			if passed++; in.names.Has(e.Name) {
				passed = 0
				in.offerEntry(e)
			}
			goesOn := in.goesOnFrom([]byte(e.Name)) && in.stopped() == nil
			from, leaps = e.Name, goesOn && passed == beforeLeap
			return goesOn && !leaps
		})
	}
	return err
}

func (in *shardSearch) searchVolumes() error {
	volumes, err := in.index.volumes(in.view)
	var from []byte
	for _, v := range volumes {
		if err != nil || !in.goesOnFrom(from) || in.stopped() != nil {
			break
		}
		to := []byte(justAfter(v.bound))
		if v.lines > 0 && in.names.meet(from, to) {
			err = in.searchVolume(v, from, to)
		}
		from = to
	}
	return err
}

// fewBlocks cost about as much to read as it would to rule them out.
const fewBlocks = 2

// searchVolume reads the blocks by name that can have a match, or else walks the volume in the page's order, whichever reads less.
func (in *shardSearch) searchVolume(v volumeSize, from, to []byte) (err error) {
	volume, blocks := in.index.volume(v.bound), (v.lines+blockLines-1)/blockLines
	candidates := slices.Repeat(lineSet{^uint64(0)}, blocks)
	first := in.names.from(from)[0]
	if isPartial := first.From > string(from) || first.To < string(to); isPartial || in.order == ByName {
		if in.byName, err = in.readFences(in.byName, ByName, v.bound, blocks); err != nil {
			return err
		}
		in.dropUnwanted(candidates, to)
	}
	toWalk := blocks
	if in.order != ByName && in.last.Load() != nil && candidates.blocks() > fewBlocks {
		if in.inOrder, err = in.readFences(in.inOrder, in.order, v.bound, blocks); err != nil {
			return err
		}
		from, to := in.blocksOnPage()
		if toWalk = to - from; toWalk <= fewBlocks {
			return in.walk(volume, func(int) bool { return true })
		}
	}
	for _, gram := range in.grams {
		if candidates.blocks() <= 1 {
			break
		}
		if err := candidates.keepThoseWith(gram, in.view, postingsOf(volume)); err != nil {
			return err
		}
	}
	if in.order == ByName || candidates.blocks() <= max(min(toWalk, blocks/2), fewBlocks) {
		return in.readBlocks(blocksOf(volume, ByName), candidates)
	}
	if toWalk == blocks {
		if in.inOrder, err = in.readFences(in.inOrder, in.order, v.bound, blocks); err != nil {
			return err
		}
	}
	homes, err := in.view.Get(homesOf(volume, in.order))
	if len(homes) != v.lines {
		return cmp.Or(err, damaged(errMiscounted))
	}
	wanted := candidates.inOrder(homes)
	return in.walk(volume, func(block int) bool { return wanted[byte(block)] })
}

var errMiscounted = errors.New("a volume's rows differ on how many lines it has")

func (in *shardSearch) readFences(fences []line, o Order, bound string, blocks int) ([]line, error) {
	row, err := in.view.Get(in.index.fences(o).Named(bound))
	if err == nil {
		fences, err = appendLines(fences[:0], row)
	}
	if err == nil && len(fences) != blocks {
		err = damaged(errMiscounted)
	}
	return fences, err
}

// dropUnwanted takes out the blocks whose names cannot get on the page. It is given the end of the volume's names.
func (in *shardSearch) dropUnwanted(candidates lineSet, end []byte) {
	for i, fence := range slices.Backward(in.byName) {
		if !in.names.meet(fence.name, end) || !in.goesOnFrom(fence.name) {
			candidates[i] = 0
		}
		end = fence.name
	}
}

// blocksOnPage gives the range of the blocks, in the page's order, that can have one of its lines.
func (in *shardSearch) blocksOnPage() (from, to int) {
	fences := in.inOrder
	from = max(sort.Search(len(fences), func(i int) bool { return !in.isBeforePage(fences[i]) })-1, 0)
	return from, sort.Search(len(fences), func(i int) bool { return in.isBeyondPage(fences[i]) })
}

func (in *shardSearch) walk(volume kv.Table, isWanted func(block int) bool) (err error) {
	blocks := blocksOf(volume, in.order)
	for i, _ := in.blocksOnPage(); i < len(in.inOrder) && !in.isBeyondPage(in.inOrder[i]) && err == nil; i++ {
		if isWanted(i) {
			err = in.readBlock(blocks, i, func(l line) bool {
				in.offer(l)
				return !in.isBeyondPage(l)
			})
		}
	}
	return err
}

func (in *shardSearch) readBlocks(blocks kv.Table, candidates lineSet) (err error) {
	for i, word := range candidates {
		if word != 0 && err == nil && (in.order != ByName || in.goesOnFrom(in.byName[i].name)) {
			err = in.readBlock(blocks, i, func(l line) bool {
				if word&1 != 0 {
					in.offer(l)
				}
				word >>= 1
				return word != 0
			})
		}
	}
	return err
}

var errNoBlock = errors.New("a volume lacks one of its blocks")

func (in *shardSearch) readBlock(blocks kv.Table, number int, visit func(line) bool) error {
	row, err := in.view.Get(blocks.Key(uint64(number)))
	if row == nil {
		return cmp.Or(err, damaged(errNoBlock))
	}
	return eachLine(row, visit)
}
