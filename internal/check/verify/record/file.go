package record

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"
)

const suffix = ".jsonl.zst"

// A Writer appends events to one file of a record. It is safe for concurrent use.
type Writer struct {
	mu   sync.Mutex
	file *os.File
	zip  *zstd.Encoder
	err  error
}

// Create starts one part of a recorder's record in dir. It never overwrites evidence.
func Create(dir string, recorder int, part string) (*Writer, error) {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	path := filepath.Join(dir, fmt.Sprintf("r%d-%s%s", recorder, part, suffix))
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return nil, err
	}
	zip, err := zstd.NewWriter(file, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(2))
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &Writer{file: file, zip: zip}, nil
}

// Write appends an event. Close reports any failure.
func (w *Writer) Write(event Event) {
	line, err := json.Marshal(event)
	w.mu.Lock()
	defer w.mu.Unlock()
	if err == nil {
		_, err = w.zip.Write(append(line, '\n'))
	}
	if w.err == nil {
		w.err = err
	}
}

// Close finishes the file.
func (w *Writer) Close() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	return errors.Join(w.err, w.zip.Close(), w.file.Close())
}

// File is one part of one recorder's record.
type File struct {
	Path     string
	Recorder int
	Part     string
}

// Find lists the files of the record in and under dirs.
func Find(dirs ...string) ([]File, error) {
	var files []File
	for _, dir := range dirs {
		err := filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
			if err != nil {
				return err
			}
			f := File{Path: path}
			if ok, _ := filepath.Match("r*-*"+suffix, entry.Name()); ok {
				_, err = fmt.Sscanf(entry.Name()[:len(entry.Name())-len(suffix)], "r%d-%s", &f.Recorder, &f.Part)
				files = append(files, f)
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return files, nil
}

// Each calls visit with the file's events, in order.
func (f File) Each(visit func(Event)) error {
	file, err := os.Open(f.Path)
	if err != nil {
		return err
	}
	defer file.Close()
	zip, err := zstd.NewReader(file, zstd.WithDecoderConcurrency(2))
	if err != nil {
		return err
	}
	defer zip.Close()
	for lines := bufio.NewReaderSize(zip, 1<<20); ; {
		events, err := decodeBatch(lines)
		if err != nil {
			return fmt.Errorf("%s: %w", f.Path, err)
		}
		if len(events) == 0 {
			return nil
		}
		for _, event := range events {
			visit(event)
		}
	}
}

// decodeBatch decodes the next few megabytes on several cores, since JSON is half the cost of judging.
func decodeBatch(r *bufio.Reader) ([]Event, error) {
	const batchBytes, workers = 8 << 20, 4
	var lines [][]byte
	for size := 0; size < batchBytes; {
		line, err := r.ReadBytes('\n')
		if err == io.EOF && len(line) == 0 {
			break
		} else if err != nil {
			return nil, err
		}
		lines, size = append(lines, line), size+len(line)
	}
	events := make([]Event, len(lines))
	var group errgroup.Group
	for worker := range workers {
		group.Go(func() (err error) {
			for i := worker; i < len(lines) && err == nil; i += workers {
				err = json.Unmarshal(lines[i], &events[i])
			}
			return err
		})
	}
	return events, group.Wait()
}
