package store

import (
	"fmt"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/wal"
)

var errNotTorn = fmt.Errorf("%w: a commit in the write-ahead log cannot be read, and a later one shows that it had been synced", ErrDamaged)

// checkWAL tells damage in the newest log from a torn end. Pebble often cannot, and drops all that follows either without a word.
// Sound commits behind a bad one prove nothing by themselves, since a power cut may keep any sectors of the last write. So each says what was synced before it.
func (s *Store) checkWAL() (err error) {
	path, number := s.newestWAL()
	var last, lost uint64 // the last commit that Pebble will replay, and the first that it is known not to
	scavengeLog(s.readAroundErrors(path), func(c *loggedCommit) {
		if !c.whole || c.log != number {
			return
		}
		c.eachRow(func(kind pebble.InternalKeyKind, key, value []byte) {
			if kind != pebble.InternalKeyKindSet || len(key) == 0 || key[0] != linkSpace {
				return
			}
			l := readLink(value)
			switch {
			case lost != 0:
			case c.at == 0 || l.number == last+1:
				last = l.number
			case last != 0:
				lost = last + 1
			default:
				lost = max(l.number, 1) - 1
			}
			if lost != 0 && l.durable >= lost {
				err = errNotTorn
			}
		})
	})
	return err
}

func (s *Store) newestWAL() (path string, number uint32) {
	dir := filepath.Join(s.root, "db")
	names, _ := s.fs.List(dir) // Pebble will meet the same error.
	var newest wal.NumWAL
	for _, name := range names {
		if n, _, isLog := wal.ParseLogFilename(name); isLog && n >= newest {
			path, newest = filepath.Join(dir, name), n
		}
	}
	return path, uint32(newest)
}
