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
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"quillmesh.dev/quillmesh/client"
)

// A folderImport keeps no record of its own. A document's name ends with a hash of its file's path and bytes,
// so one that exists was made from that very file, by whichever run.
type folderImport struct {
	nodes          *importNodes
	prefix, folder string
	within         string        // the folder's name, if it is one of several
	timeout        time.Duration // for each file; 0 is none

	names                      folderNames
	documents                  []string        // that had the prefix when the run began, in order
	untitled                   map[string]bool // of those
	imported, earlier, refused atomic.Int64
}

var errNoFiles = errors.New("has no files")

var prefixForm = regexp.MustCompile(`^[a-z0-9][a-z0-9._-]{0,63}$`)

func (f *folderImport) run(ctx context.Context) error {
	if !prefixForm.MatchString(f.prefix) {
		return fmt.Errorf("%q cannot begin the documents' names: use up to 64 of a-z, 0-9, '.', '_' and '-', with a letter or a digit first", f.prefix)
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
	began := time.Now()
	for _, path := range paths {
		leave, err := f.nodes.awaitRoom(working, sizeOf(filepath.Join(f.folder, path)))
		if err != nil {
			break
		}
		progress.Do(func() { fmt.Fprintln(os.Stderr, f.counts(total)+f.outlook(total, time.Since(began))) })
		workers.Go(func() error {
			defer leave()
			return f.importFile(working, path)
		})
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
	counts := fmt.Sprintf("Of %d files: %d imported, %d there already, %d refused.", total, f.imported.Load(), f.earlier.Load(), f.refused.Load())
	if f.within != "" {
		return fmt.Sprintf("%q: %s", f.within, counts)
	}
	return counts
}

// outlook goes by the files that this run has imported.
func (f *folderImport) outlook(total int, took time.Duration) string {
	imported := f.imported.Load()
	if imported == 0 {
		return ""
	}
	each, left := took/time.Duration(imported), int64(total)-imported-f.earlier.Load()-f.refused.Load()
	return fmt.Sprintf(" %.0f a second, and about %v to go.", 1/each.Seconds(), (each * time.Duration(left)).Round(time.Second))
}

// sizeOf is 0 for a file that cannot be read, which is refused later.
func sizeOf(path string) int64 {
	if info, err := os.Stat(path); err == nil {
		return info.Size()
	}
	return 0
}

// refuse lists a file on the standard output, which has nothing else.
func (f *folderImport) refuse(path string, why error) {
	f.refused.Add(1)
	fmt.Printf("%q: %s\n", filepath.Join(f.within, path), strings.ReplaceAll(why.Error(), "\n", " "))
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
	if err := f.listDocuments(ctx); err != nil {
		return err
	}
	var notices []string
	f.names, notices = nameFolders(f.prefix, paths, f.documents, func(path string) ([]byte, error) {
		return readWordFile(filepath.Join(f.folder, path))
	})
	for _, notice := range notices {
		fmt.Fprintln(os.Stderr, notice)
	}
	return nil
}

// listDocuments finds those that have the prefix already.
func (f *folderImport) listDocuments(ctx context.Context) error {
	start := f.prefix + "."
	f.untitled = map[string]bool{}
	// Most runs find few, and a list runs on past the prefix.
	for q := (client.DocQuery{After: start, Limit: 50, Fresh: true}); strings.HasPrefix(q.After, start); q.Limit = 1000 {
		asking, cancel := withTimeout(ctx, f.timeout)
		page, err := f.nodes.all[0].FindPage(asking, q)
		cancel()
		if err != nil {
			return err
		}
		for _, doc := range page.Docs {
			if strings.HasPrefix(doc.Name, start) {
				if f.documents = append(f.documents, doc.Name); doc.Title == "" {
					f.untitled[doc.Name] = true
				}
			}
		}
		q.After = page.Next
	}
	return nil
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
	doc, exists := f.find(path, file)
	if exists && !f.untitled[doc] {
		f.earlier.Add(1)
		return nil
	}
	node := f.nodes.nodeFor(doc)
	if err := node.pace.wait(ctx); err != nil {
		return err
	}
	interrupted := ctx.Err
	ctx, cancel := withTimeout(ctx, f.timeout)
	defer cancel()
	count := &f.earlier
	if !exists {
		count = &f.imported
		if _, err = node.ImportWord(ctx, doc, file); client.Code(err) == client.Exists {
			err = nil // An attempt whose answer was lost has made it, or another run.
		}
	}
	if err == nil {
		err = node.titleUnlessTitled(ctx, doc, titleOfImport(path))
	}
	switch refusal, refused := errors.AsType[*client.Error](err); {
	case err == nil || client.Code(err) == client.Changed: // Somebody has just given it a title.
		count.Add(1)
	case interrupted() != nil, refused && (refusal.Status == http.StatusUnauthorized || refusal.Status == http.StatusForbidden):
		return err
	case ctx.Err() != nil && !f.clusterAnswers(node): // Every other file would be listed too.
		return err
	default:
		f.refuse(path, err)
	}
	return nil
}

func (f *folderImport) clusterAnswers(node *importNode) bool {
	ctx, cancel := context.WithTimeout(context.Background(), min(f.timeout, usualTimeout))
	defer cancel()
	_, _, err := node.List(ctx, f.prefix, 1)
	return err == nil
}

// find looks for a file's document under each name that a run may have given it. If there is none, it returns the name
// to give it now.
func (f *folderImport) find(path string, file []byte) (doc string, exists bool) {
	for _, doc = range []string{formerNameOfImport(f.prefix, path, file), f.names.nameOf(path, file)} {
		if _, exists = slices.BinarySearch(f.documents, doc); exists {
			break
		}
	}
	return doc, exists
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
