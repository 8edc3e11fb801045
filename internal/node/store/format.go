package store

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"quillmesh.dev/quillmesh/internal/wire"
)

// The format is the name of an empty file, so that it is known before Pebble replays or deletes
// anything, and has no content to damage.
const stampPrefix = "format-"

var (
	baseFormat = strconv.Itoa(wire.BaseFormat)
	stamp      = stampOf(wire.BaseFormat)
)

func stampOf(format wire.Format) string { return stampPrefix + strconv.Itoa(int(format)) }

// formatAmong finds the stamp of a format that this build can write. It returns 0 if there is none.
func formatAmong(names []string) wire.Format {
	for format := wire.Format(wire.NewestFormat); format >= wire.BaseFormat; format-- {
		if slices.Contains(names, stampOf(format)) {
			return format
		}
	}
	return 0
}

// Format is the newest that anything in the store may have.
func (s *Store) Format() (wire.Format, error) {
	names, err := s.fs.List(s.root)
	return formatAmong(names), err
}

// RaiseFormat durably keeps out the builds that do not read a format. Calls must not overlap.
func (s *Store) RaiseFormat(to wire.Format) error {
	from, err := s.Format()
	if err != nil || from >= to {
		return err
	}
	return s.restamp(stampOf(from), stampOf(to))
}

// takeFormatOf prepares a store for another's rows.
func (s *Store) takeFormatOf(other *Store) error {
	format, err := other.Format()
	if err != nil {
		return err
	}
	return s.RaiseFormat(format)
}

func (s *Store) restamp(from, to string) error {
	return errors.Join(s.fs.Rename(filepath.Join(s.root, from), filepath.Join(s.root, to)), syncDir(s.fs, s.root))
}

// Every record of these formats still means what it did, so such a store needs only a new stamp. That keeps out the builds that would misread what follows.
var earlierStamps = []string{stampPrefix + "8", stampPrefix + "9", stampPrefix + "10", stampPrefix + "11"}

// ErrOtherFormat means that another build wrote the store. It is not damage, and the store is left as it was.
var ErrOtherFormat = errors.New("this build cannot read that data, and has left it alone")

// checkFormat stamps a store that holds nothing yet, or has one of the earlier stamps.
func (s *Store) checkFormat() error {
	names, err := s.fs.List(s.root)
	if err != nil || slices.Contains(names, stampPrefix+s.format) || formatAmong(names) != 0 {
		return err
	}
	for _, earlier := range earlierStamps {
		if slices.Contains(names, earlier) {
			return s.restamp(earlier, stamp)
		}
	}
	found := "does not say its format"
	if i := slices.IndexFunc(names, isStamp); i >= 0 {
		found = "has format " + strings.TrimPrefix(names[i], stampPrefix)
	} else if !s.holdsData() {
		return errors.Join(writeFile(s.fs, filepath.Join(s.root, stamp), strings.NewReader("")), syncDir(s.fs, s.root))
	}
	return fmt.Errorf("%w: it %s, and this build reads only up to format %d. Use the build that wrote it, or see Upgrade in docs/operations.md",
		ErrOtherFormat, found, wire.NewestFormat)
}

func isStamp(name string) bool { return strings.HasPrefix(name, stampPrefix) }
