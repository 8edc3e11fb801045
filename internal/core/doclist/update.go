package doclist

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"sort"

	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/wire"
)

// Sizes are in lines. None bears on the answers, so each build may have its own.
type Sizes struct {
	Least  int // for which a shard gets an index. A round of tidying is worth while after so many have been saved.
	Volume int // the most in one, up to 16,384
}

// UsualSizes make about 2,000 volumes of ten million documents. One takes some 20 ms to write.
var UsualSizes = Sizes{Least: 256, Volume: 8192}

// looseShare is the part of a volume that must be loose for it to be rewritten. Every search reads the loose lines.
const looseShare = 32

// Update is the index's part of one batch. No other that saves or erases the shard's records may be committed until that has been.
// Its methods are called in the order in which they stand here.
type Update struct {
	x       Index
	batch   *kv.Batch
	built   string
	erased  []string // sorted
	volumes []volumeSize
	written map[string]bool // by bound
}

type volumeSize struct {
	bound string
	lines int
}

// Update begins one, for a batch that erases some documents.
func (x Index) Update(batch *kv.Batch, erased []string) (*Update, error) {
	built, err := x.builtThrough(x.Disk)
	u := &Update{x: x, batch: batch, built: built, written: map[string]bool{}}
	u.erased = slices.DeleteFunc(slices.Sorted(slices.Values(erased)), func(name string) bool { return !isListed(name) })
	return u, err
}

func (x Index) volumes(disk kv.Reader) (volumes []volumeSize, err error) {
	sizes := x.sizes()
	err = disk.Scan(sizes, sizes.End(), func(key, row []byte) bool {
		lines, _ := binary.Uvarint(row)
		volumes = append(volumes, volumeSize{sizes.NameOf(key), int(lines)})
		return true
	})
	return volumes, err
}

// volumeOf is len(u.volumes) for a name that none covers yet.
func (u *Update) volumeOf(name []byte) int {
	return sort.Search(len(u.volumes), func(i int) bool { return u.volumes[i].bound >= string(name) })
}

func (u *Update) isErased(l line) bool {
	i := sort.Search(len(u.erased), func(i int) bool { return u.erased[i] >= string(l.name) })
	return i < len(u.erased) && u.erased[i] == string(l.name)
}

// Progress is how far a round of tidying has come. The zero value begins one.
type Progress struct {
	Unfinished bool
	after      string
}

// Tidy takes one step of a round, which builds the volumes or, once they are built, merges loose lines into them.
// However large the shard is, a step writes no more than two volumes' worth.
func (u *Update) Tidy(from Progress, sizes Sizes) (Progress, error) {
	if u.built != beyondNames {
		more, err := u.build(sizes)
		return Progress{Unfinished: more}, err
	}
	var err error
	if u.volumes, err = u.x.volumes(u.x.Disk); err != nil {
		return Progress{}, err
	}
	counts, loose := make([]int, len(u.volumes)+1), u.x.loose()
	err = u.x.Disk.Keys(loose.Named(justAfter(from.after)), loose.End(), func(key []byte) bool {
		counts[u.volumeOf(key[len(loose):])]++
		return true
	})
	var due []int
	for i, v := range u.volumes {
		if counts[i] >= max(v.lines/looseShare, sizes.Least/4, 1) {
			due = append(due, i)
		}
	}
	if len(due) == 0 || err != nil {
		return Progress{}, err
	}
	if due[0] > 0 {
		from.after = max(from.after, u.volumes[due[0]-1].bound)
	}
	last, err := u.merge(u.volumes[due[0]].bound, from.after, sizes)
	return Progress{len(due) > 1 || counts[due[0]] > sizes.Volume, last}, err
}

// LacksVolumes reports whether there are some to be built.
func (x Index) LacksVolumes(sizes Sizes) (bool, error) {
	built, err := x.builtThrough(x.Disk)
	if built != "" || err != nil {
		return built != beyondNames, err
	}
	lines, err := x.linesOfRecords("", sizes.Least)
	return len(lines) == sizes.Least, err
}

func (x Index) linesOfRecords(after string, most int) (lines []line, err error) {
	err = x.Records(x.Disk, justAfter(after), func(e Entry) bool {
		if isListed(e.Name) {
			lines = append(lines, lineOf(e))
		}
		return len(lines) < most
	})
	return lines, err
}

func (u *Update) build(sizes Sizes) (more bool, err error) {
	most := max(sizes.Volume*7/8, sizes.Least) // It leaves room to grow.
	lines, err := u.x.linesOfRecords(u.built, most)
	if err != nil || u.built == "" && len(lines) < sizes.Least {
		return false, err
	}
	u.built = beyondNames
	if more = len(lines) == most; more {
		u.built = string(lines[most-1].name)
	}
	u.x.putVolume(u.batch, u.built, slices.DeleteFunc(lines, u.isErased))
	u.batch.Set(u.x.built(), []byte(u.built))
	return more, nil
}

// merge moves a volume's loose lines beyond a name into it, or as many as a step may, and returns the name of the last.
func (u *Update) merge(bound, after string, sizes Sizes) (last string, err error) {
	var lines []line
	loose := u.x.loose()
	err = scanLines(u.x.Disk, loose.Named(justAfter(after)), loose.Named(justAfter(bound)), func(l line) bool {
		lines = append(lines, l.clone())
		return len(lines) < sizes.Volume
	})
	older, lastErr := u.x.readVolume(bound)
	if err = errors.Join(err, lastErr); err != nil || len(lines) == 0 {
		return bound, err
	}
	last = string(lines[len(lines)-1].name)
	u.batch.DeleteRange(loose.Named(justAfter(after)), loose.Named(justAfter(last)))
	lines = slices.DeleteFunc(mergeLines(lines, older), u.isErased)
	for pieces := (len(lines) + sizes.Volume - 1) / sizes.Volume; pieces > 1; pieces-- {
		n := len(lines) / pieces
		u.x.putVolume(u.batch, string(lines[n-1].name), lines[:n])
		lines = lines[n:]
	}
	u.x.putVolume(u.batch, bound, lines)
	u.written[bound] = true
	return last, nil
}

// mergeLines takes two lists that are sorted by name.
func mergeLines(newer, older []line) []line {
	lines := make([]line, 0, len(newer)+len(older))
	for _, l := range newer {
		for len(older) > 0 && bytes.Compare(older[0].name, l.name) <= 0 {
			if !bytes.Equal(older[0].name, l.name) {
				lines = append(lines, older[0])
			}
			older = older[1:]
		}
		lines = append(lines, l)
	}
	return append(lines, older...)
}

// Erase takes the erased documents out of whatever Tidy has left alone.
func (u *Update) Erase() (err error) {
	if len(u.erased) == 0 || u.built == "" {
		return nil
	}
	if u.volumes, err = u.x.volumes(u.x.Disk); err != nil {
		return err
	}
	for _, name := range u.erased {
		u.batch.Delete(u.x.loose().Named(name))
		i := u.volumeOf([]byte(name))
		if i == len(u.volumes) || u.written[u.volumes[i].bound] {
			continue
		}
		bound := u.volumes[i].bound
		lines, err := u.x.readVolume(bound)
		if err != nil {
			return err
		}
		if u.written[bound] = true; slices.ContainsFunc(lines, u.isErased) {
			u.x.putVolume(u.batch, bound, slices.DeleteFunc(lines, u.isErased))
		}
	}
	return nil
}

// Put must be called for every record that the batch saves.
func (u *Update) Put(e Entry) {
	if e.Name <= u.built && isListed(e.Name) {
		row := make(wire.Writer, 0, len(e.Name)+len(e.Title)+16)
		lineOf(e).write(&row)
		u.batch.Set(u.x.loose().Named(e.Name), row)
	}
}
