package store

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/wire"
)

// The format is the name of an empty file, so that it is known before Pebble replays or deletes
// anything, and has no content to damage.
const (
	stampPrefix = "format-"
	stamp       = stampPrefix + wire.Format
)

// Every record of these formats still means what it did, so such a store needs only a new stamp. That keeps out the builds that would misread what follows.
var earlierStamps = []string{stampPrefix + "8", stampPrefix + "9", stampPrefix + "10", stampPrefix + "11"}

// ErrOtherFormat means that another build wrote the store. It is not damage, and the store is left as it was.
var ErrOtherFormat = errors.New("this build cannot read that data, and has left it alone")

// checkFormat stamps a store that holds nothing yet, or has one of the earlier stamps.
func (s *Store) checkFormat() error {
	names, err := s.fs.List(s.root)
	if err != nil || slices.Contains(names, stampPrefix+s.format) {
		return err
	}
	for _, earlier := range earlierStamps {
		if slices.Contains(names, earlier) {
			return errors.Join(s.fs.Rename(filepath.Join(s.root, earlier), filepath.Join(s.root, stamp)), syncDir(s.fs, s.root))
		}
	}
	found := "does not say its format"
	if i := slices.IndexFunc(names, isStamp); i >= 0 {
		found = "has format " + strings.TrimPrefix(names[i], stampPrefix)
	} else if !s.holdsData() {
		return errors.Join(writeFile(s.fs, filepath.Join(s.root, stamp), strings.NewReader("")), syncDir(s.fs, s.root))
	}
	return fmt.Errorf("%w: it %s, and this build has format %s. Use the build that wrote it, or see Upgrade in docs/operations.md",
		ErrOtherFormat, found, wire.Format)
}

func isStamp(name string) bool { return strings.HasPrefix(name, stampPrefix) }
