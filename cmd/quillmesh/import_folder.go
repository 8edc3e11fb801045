package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"quillmesh.dev/quillmesh/client"
)

// A folderImport keeps no record of its own. A document's name ends with a hash of its file's path and bytes,
// so one that exists was made from that very file, by whichever run.
type folderImport struct {
	client         *client.Client
	prefix, folder string
	parallel       int
	timeout        time.Duration // for each file; 0 is none

	names                      folderNames
	pace                       pace
	imported, earlier, refused atomic.Int64
}

var errNoFiles = errors.New("has no files")

var prefixForm = regexp.MustCompile(`^[a-z0-9][a-z0-9._-]{0,63}$`)

func (f *folderImport) run(ctx context.Context) error {
	if !prefixForm.MatchString(f.prefix) {
		return fmt.Errorf("%q cannot begin the documents' names: use up to 64 of a-z, 0-9, '.', '_' and '-', with a letter or a digit first", f.prefix)
	}
	if f.parallel < 1 {
		return errors.New("--parallel must be at least 1")
	}
	paths, err := f.list(ctx)
	if err != nil {
		return err
	}
	total := len(paths) + int(f.refused.Load())
	if total == 0 {
		return fmt.Errorf("%s %w", f.folder, errNoFiles)
	}
	if err := f.nameFolders(ctx, paths); err != nil {
		return err
	}
	progress := rate.Sometimes{Interval: 2 * time.Second}
	workers, working := errgroup.WithContext(ctx)
	workers.SetLimit(f.parallel)
	for i := 0; i < len(paths) && working.Err() == nil; i++ {
		progress.Do(func() { fmt.Fprintln(os.Stderr, f.counts(total)) })
		workers.Go(func() error { return f.importFile(working, paths[i]) })
	}
	err = cmp.Or(workers.Wait(), ctx.Err())
	fmt.Fprintln(os.Stderr, f.counts(total))
	if err != nil {
		return fmt.Errorf("%w\nRun the same command again to go on", err)
	}
	if f.refused.Load() > 0 {
		return errors.New("the files that are listed were not imported. Mend them, and run the same command again")
	}
	return nil
}

func (f *folderImport) counts(total int) string {
	return fmt.Sprintf("Of %d files: %d imported, %d there already, %d refused.", total, f.imported.Load(), f.earlier.Load(), f.refused.Load())
}

// refuse lists a file on the standard output, which has nothing else.
func (f *folderImport) refuse(path string, why error) {
	f.refused.Add(1)
	fmt.Printf("%q: %s\n", path, strings.ReplaceAll(why.Error(), "\n", " "))
}

// list gives the paths within the folder, without hidden files and those by which Word marks another as open.
func (f *folderImport) list(ctx context.Context) (paths []string, err error) {
	root, err := filepath.EvalSymlinks(f.folder)
	if err != nil {
		return nil, err
	}
	err = filepath.WalkDir(root, func(whole string, entry fs.DirEntry, unreadable error) error {
		path, _ := filepath.Rel(root, whole) // It lies within.
		hidden := path != "." && isHidden(filepath.Base(path))
		switch {
		case unreadable != nil:
			f.refuse(path, unreadable)
		case hidden && entry.IsDir():
			return fs.SkipDir
		case !hidden && !entry.IsDir():
			paths = append(paths, path)
		}
		return ctx.Err()
	})
	return paths, err
}

func isHidden(name string) bool { return strings.HasPrefix(name, ".") || strings.HasPrefix(name, "~$") }

// nameFolders settles each folder's prefix, and tells of those that someone who raises a wall could not guess.
func (f *folderImport) nameFolders(ctx context.Context, paths []string) error {
	documents, err := f.documents(ctx)
	if err != nil {
		return err
	}
	var notices []string
	f.names, notices = nameFolders(f.prefix, paths, documents, func(path string) ([]byte, error) {
		return readWordFile(filepath.Join(f.folder, path))
	})
	for _, notice := range notices {
		fmt.Fprintln(os.Stderr, notice)
	}
	return nil
}

// documents gives, in order, the names that have the prefix already.
func (f *folderImport) documents(ctx context.Context) (names []string, err error) {
	const pageSize = 1000
	start := f.prefix + "."
	for after := start; strings.HasPrefix(after, start); {
		var page []string
		asking, cancel := withTimeout(ctx, f.timeout)
		page, after, err = f.client.List(asking, after, pageSize)
		cancel()
		if err != nil {
			return nil, err
		}
		names = append(names, page...)
	}
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, start) }), nil
}

func withTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	if timeout > 0 {
		return context.WithTimeout(ctx, timeout)
	}
	return context.WithCancel(ctx)
}

// importFile gives an error only if the other files would fare no better.
func (f *folderImport) importFile(ctx context.Context, path string) error {
	file, err := readWordFile(filepath.Join(f.folder, path))
	if err != nil {
		f.refuse(path, err)
		return nil
	}
	if err := f.pace.wait(ctx); err != nil {
		return err
	}
	interrupted := ctx.Err
	ctx, cancel := withTimeout(ctx, f.timeout)
	defer cancel()
	doc, found, err := f.find(ctx, path, file)
	count := &f.earlier
	if client.Code(err) == client.NoSuchDocument {
		count, err = &f.imported, f.create(ctx, doc, file)
	} else if err != nil {
		return err
	}
	if err == nil && found.Title == "" {
		err = f.client.IfMatch(found.ETag).SetTitle(ctx, doc, titleOfImport(path))
	}
	switch refusal, refused := errors.AsType[*client.Error](err); {
	case err == nil || client.Code(err) == client.Changed: // Somebody has just given it a title.
		count.Add(1)
	case interrupted() != nil, refused && (refusal.Status == http.StatusUnauthorized || refusal.Status == http.StatusForbidden):
		return err
	default:
		f.refuse(path, err)
	}
	return nil
}

// find looks for a file's document under each name that a run may have given it. If there is none, it returns the name
// to give it now.
func (f *folderImport) find(ctx context.Context, path string, file []byte) (doc string, found client.Summary, err error) {
	names := []string{formerNameOfImport(f.prefix, path, file), f.names.nameOf(path, file)}
	for _, doc = range slices.Compact(names) {
		asked := time.Now()
		found, err = f.client.Describe(ctx, doc)
		f.pace.note(time.Since(asked))
		if client.Code(err) != client.NoSuchDocument {
			break
		}
	}
	return doc, found, err
}

func (f *folderImport) create(ctx context.Context, doc string, file []byte) error {
	_, err := f.client.ImportWord(ctx, doc, file)
	if client.Code(err) == client.Exists {
		return nil // An attempt whose answer was lost has made it, or another run.
	}
	return err
}

// largestWordFile is the most that a node takes.
const largestWordFile = 32 << 20

func readWordFile(path string) ([]byte, error) {
	switch info, err := os.Stat(path); {
	case err != nil:
		return nil, err
	case !info.Mode().IsRegular():
		return nil, errors.New("it is not a file: import a linked folder by itself")
	case !isWordFile(path):
		return nil, errors.New("it is not a .docx: convert it in Word")
	case info.Size() > largestWordFile:
		return nil, fmt.Errorf("it has over %d MiB: split it", largestWordFile>>20)
	}
	return os.ReadFile(path)
}

// A pace makes an import give way. The question that is asked before each file goes where an edit does: through its shard's
// queue, and to another site. So whatever it takes beyond its quickest, people's edits are waiting too.
type pace struct {
	mu               sync.Mutex
	quickest, latest time.Duration
}

func (p *pace) note(took time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.quickest, p.latest = min(cmp.Or(p.quickest, took), took), took
}

// rest is ten times the latest delay.
func (p *pace) rest() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return min(10*(p.latest-p.quickest), 10*time.Second)
}

func (p *pace) wait(ctx context.Context) error {
	select {
	case <-time.After(p.rest()):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
