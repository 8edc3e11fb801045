package seal

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// prefix is in the one place that is memory, and that every user may write to.
const prefix = "/dev/shm/quillmesh-seal-"

// clockSlack is more than two readings of the clocks differ by, and less than it takes to go back to a snapshot.
const clockSlack = time.Second

func pathOf(dir string) string {
	sum := sha256.Sum256([]byte(dir))
	return fmt.Sprintf("%s%d-%x", prefix, os.Geteuid(), sum[:12])
}

// Open takes the seal of a data directory, which must exist. If there is none, or it cannot be trusted, it begins a blank one.
func Open(dir string) (*Seal, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	f, err := lock(pathOf(dir), os.O_CREATE)
	if err != nil {
		return nil, err
	}
	p, err := mapPage(f, dir)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", f.Name(), err), os.Remove(f.Name()), f.Close())
	}
	// The page stays mapped, since a late handoff may still break a replica's seal.
	return &Seal{page: p, path: f.Name(), release: f.Close}, nil
}

// Remove does to a data directory's seal what a reboot does.
func Remove(dir string) error {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return err
	}
	return os.RemoveAll(pathOf(dir))
}

// openOwn opens a file that only this user can have written.
func openOwn(path string, flags int) (*os.File, error) {
	f, err := os.OpenFile(path, flags|os.O_RDWR|unix.O_NOFOLLOW, 0o600)
	if err != nil {
		return nil, err
	}
	var stat unix.Stat_t
	if err := unix.Fstat(int(f.Fd()), &stat); err != nil || int(stat.Uid) != os.Geteuid() || stat.Mode != unix.S_IFREG|0o600 || stat.Nlink != 1 {
		return nil, errors.Join(fmt.Errorf("%s is not a file of this user's alone", path), err, f.Close())
	}
	return f, nil
}

// lock proves that the last process to have the file has ended.
func lock(path string, flags int) (*os.File, error) {
	f, err := openOwn(path, flags)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(f.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("another process has %s: %w", path, err), f.Close())
	}
	return f, nil
}

// mapPage empties a file that is not as its last process left it.
func mapPage(locked *os.File, dir string) (*page, error) {
	const size = int(unsafe.Sizeof(page{}))
	// A mapping of the locked file would keep the lock, and the kernel may free a mapping well after its process has ended.
	f, err := os.OpenFile(fmt.Sprint("/proc/self/fd/", locked.Fd()), os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	now, err := originOf(f)
	if err != nil {
		return nil, err
	}
	if h := readHeader(f); h.Version != version || !h.Origin.sameAs(now) {
		if _, err := f.WriteAt(make([]byte, size), 0); err != nil { // This also finds out whether there is room.
			return nil, err
		}
	}
	if err := f.Truncate(int64(size)); err != nil { // An earlier build's is shorter.
		return nil, err
	}
	memory, err := unix.Mmap(int(f.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, err
	}
	// On a tmpfs, writing to a page that has been read leaves the ctime alone. Anywhere else the seal will just not be trusted.
	sha256.Sum256(memory)
	p := (*page)(unsafe.Pointer(&memory[0]))
	p.Version = version
	copy(p.Dir[:], dir)
	p.Origin, err = originOf(f)
	return p, err
}

// readHeader is zero for a file that is too short.
func readHeader(f *os.File) (h header) {
	_ = binary.Read(f, binary.NativeEndian, &h)
	return h
}

func originOf(f *os.File) (origin, error) {
	var stat unix.Stat_t
	var monotonic unix.Timespec
	bootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	err = errors.Join(err, unix.Fstat(int(f.Fd()), &stat), unix.ClockGettime(unix.CLOCK_MONOTONIC, &monotonic))
	o := origin{Inode: stat.Ino, Changed: stat.Ctim.Nano(), BootedAt: time.Now().UnixNano() - monotonic.Nano()}
	copy(o.BootID[:], bootID)
	return o, err
}

func (o origin) sameAs(now origin) bool {
	clockMoved := time.Duration(now.BootedAt - o.BootedAt).Abs()
	return o.Inode == now.Inode && o.Changed == now.Changed && o.BootID == now.BootID && clockMoved < clockSlack
}

// sweep removes this user's seals that no process has, if their data directories are gone, or their disks have been copied to this seal's.
func (s *Seal) sweep(lineage uint64) {
	paths, _ := filepath.Glob(fmt.Sprintf("%s%d-*", prefix, os.Geteuid()))
	for _, path := range leftOver(slices.DeleteFunc(paths, func(path string) bool { return path == s.path }), lineage) {
		if f, err := lock(path, 0); err == nil {
			os.Remove(path)
			f.Close()
		}
	}
}

// orphansKept bounds the seals whose data directories are missing. One is also missing while a copy is being put in its place.
const orphansKept = 64

func leftOver(paths []string, lineage uint64) (found []string) {
	orphans := map[string]int64{} // when each was begun
	for _, path := range paths {
		h := peek(path)
		dir := unix.ByteSliceToString(h.Dir[:])
		switch {
		case pathOf(dir) != path:
		case isMissing(filepath.Dir(dir)), lineage != 0 && h.Run.Lineage == lineage:
			found = append(found, path)
		case isMissing(dir):
			orphans[path] = h.Origin.Changed
		}
	}
	oldestFirst := slices.SortedFunc(maps.Keys(orphans), func(a, b string) int { return cmp.Compare(orphans[a], orphans[b]) })
	return append(found, oldestFirst[:max(0, len(orphans)-orphansKept)]...)
}

// peek takes no lock, which could keep a node that is starting from its seal.
func peek(path string) header {
	f, err := openOwn(path, 0)
	if err != nil {
		return header{}
	}
	defer f.Close()
	return readHeader(f)
}

func isMissing(path string) bool {
	_, err := os.Stat(path)
	return errors.Is(err, fs.ErrNotExist)
}
