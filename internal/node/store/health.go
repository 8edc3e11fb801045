package store

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrDamaged means that Pebble's files do not hold what was written to them. Call [Salvage].
var ErrDamaged = errors.New("the data on disk is damaged")

// SetAside renames the closed store in dir, so that the next Open starts empty,
// and returns its new path. Nothing is deleted.
func SetAside(dir string) (string, error) { return setAside(vfs.Default, dir) }

func setAside(disk vfs.FS, dir string) (string, error) {
	aside := filepath.Join(dir, "damaged-"+time.Now().UTC().Format(asideTime))
	if err := disk.Rename(rootIn(dir), aside); err != nil {
		return "", err
	}
	return aside, syncDir(disk, dir)
}

const asideTime = "20060102T150405.000"

// SetAsideAt reads the time in the name of a folder that SetAside made.
func SetAsideAt(folder string) (at time.Time, ok bool) {
	at, err := time.Parse("damaged-"+asideTime, filepath.Base(folder))
	return at, err == nil
}

// WasSetAside reports whether a damaged store has been set aside in dir, and is still there.
func WasSetAside(dir string) bool {
	entries, _ := os.ReadDir(dir)
	return slices.ContainsFunc(entries, func(e os.DirEntry) bool { return strings.HasPrefix(e.Name(), "damaged-") })
}

// Leftovers lists what dir holds of stores that were set aside, or whose restore was cut short.
func Leftovers(dir string) (paths []string) {
	entries, _ := os.ReadDir(dir)
	for _, e := range entries {
		if !strings.HasPrefix(e.Name(), "damaged-") && !strings.HasPrefix(e.Name(), "restoring-") {
			continue
		}
		parts, _ := os.ReadDir(filepath.Join(dir, e.Name()))
		for _, part := range parts {
			paths = append(paths, filepath.Join(dir, e.Name(), part.Name()))
		}
	}
	return paths
}

// RemoveLeftovers keeps the folders themselves, so that WasSetAside stays true.
func RemoveLeftovers(dir string) (err error) {
	for _, path := range Leftovers(dir) {
		err = errors.Join(err, os.RemoveAll(path))
	}
	return err
}

// health turns Pebble's many ways to fail into an error, ErrDamaged or a clear exit.
type health struct {
	fs     vfs.FS
	marker string
	die    func(error)

	noticing   sync.Once
	damage     error // set before damaged is closed
	damaged    chan struct{}
	flushError atomic.Pointer[error]
	lastLogged atomic.Int64
}

func newHealth(fs vfs.FS, root string, die func(error)) *health {
	return &health{fs: fs, marker: filepath.Join(root, "DAMAGED"), die: die, damaged: make(chan struct{})}
}

// exit is for a failed write to the WAL or the manifest, after which Pebble cannot go on.
func exit(err error) {
	slog.Error("the disk is full or failing, so this node stops; nothing acknowledged is lost: free space or replace the disk, then start it again", "error", err)
	os.Exit(1)
}

func (h *health) earlierDamage() error {
	if _, err := h.fs.Stat(h.marker); err == nil {
		return fmt.Errorf("%w: an earlier run wrote why in %s", ErrDamaged, h.marker)
	}
	return nil
}

// judge passes an error on, as ErrDamaged if it shows damage.
func (h *health) judge(err error) error {
	if err == nil {
		return nil
	}
	if pebble.IsCorruptionError(err) {
		err = fmt.Errorf("%w: %v", ErrDamaged, err)
	}
	if errors.Is(err, ErrDamaged) {
		h.noticing.Do(func() {
			slog.Error("found damage on disk", "error", err)
			writeFile(h.fs, h.marker, strings.NewReader(err.Error()+"\n")) // else it is found again
			h.damage = err
			close(h.damaged)
		})
	}
	return err
}

// judgeOpen blames the data for whatever the operating system is not to blame for:
// Pebble does not mark every malformed or missing file as corruption.
func (h *health) judgeOpen(err error) error {
	var errno syscall.Errno
	system := errors.As(err, &errno) && !errors.Is(err, fs.ErrNotExist)
	if system || strings.Contains(err.Error(), "lock held") || strings.Contains(err.Error(), "format major version") {
		return err
	}
	return fmt.Errorf("%w: %v", ErrDamaged, err)
}

// writable refuses a commit that would otherwise stall behind a failing flush.
func (h *health) writable() error {
	select {
	case <-h.damaged:
		return h.damage
	default:
	}
	if err := h.flushError.Load(); err != nil {
		return fmt.Errorf("the disk is full or failing: %w", *err)
	}
	return nil
}

// catch is deferred around Pebble's writes, which panic when they cannot begin a new WAL.
func (h *health) catch(result *error) {
	r := recover()
	if r == nil {
		return
	}
	err, isError := r.(error)
	if _, bug := r.(runtime.Error); bug || !isError {
		panic(r)
	}
	*result = err
	h.die(err)
}

func (h *health) listener() *pebble.EventListener {
	return &pebble.EventListener{
		BackgroundError: func(err error) { h.Errorf("%v", h.judge(err)) },
		DataCorruption: func(info pebble.DataCorruptionInfo) {
			h.judge(fmt.Errorf("%w: %s: %v", ErrDamaged, info.Path, info.Details))
		},
		FlushEnd: func(info pebble.FlushInfo) {
			if errno := syscall.Errno(0); errors.As(info.Err, &errno) {
				h.flushError.Store(&info.Err)
			} else {
				h.flushError.Store(nil)
			}
		},
	}
}

// Infof, Errorf and Fatalf are Pebble's logger.

func (h *health) Infof(string, ...any) {}

// Errorf logs once a second at most, because Pebble retries a failed flush without pause.
func (h *health) Errorf(format string, args ...any) {
	if now := time.Now().Unix(); h.lastLogged.Swap(now) != now {
		slog.Error("disk error", "error", fmt.Sprintf(format, args...))
	}
}

func (h *health) Fatalf(format string, args ...any) { h.die(fmt.Errorf(format, args...)) }
