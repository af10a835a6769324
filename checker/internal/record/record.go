// Package record streams the lines of a run's record, as internal/lab/record.md
// describes it.
package record

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
)

const (
	blockSize = 1 << 20
	maxLine   = 256 << 20
)

// A File is one process's part of a record.
type File struct {
	Path  string
	Run   *Line // its first line
	Whole bool  // the last Scan found an end line, with the right count
}

// Find returns the *.jsonl and *.jsonl.gz files at or below the paths.
func Find(paths ...string) (files []*File, err error) {
	visit := func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(strings.TrimSuffix(path, ".gz"), ".jsonl") {
			return err
		}
		f := &File{Path: path}
		files = append(files, f)
		return f.readRun()
	}
	for _, path := range paths {
		if err := filepath.WalkDir(path, visit); err != nil {
			return nil, err
		}
	}
	if len(files) == 0 {
		return nil, fmt.Errorf("no *.jsonl file in %s", strings.Join(paths, ", "))
	}
	return files, nil
}

func (f *File) readRun() error {
	var first []byte
	err := f.blocks(func(block []byte) bool {
		first, _, _ = bytes.Cut(block, []byte("\n"))
		return false
	})
	if err != nil {
		return err
	}
	f.Run = new(Line)
	if json.Unmarshal(first, f.Run) != nil || f.Run.Type != "run" || f.Run.Version != 1 {
		return fmt.Errorf("%s does not start with a run line of version 1", f.Path)
	}
	return nil
}

// blocks yields the file as runs of whole lines. It drops a torn last line.
func (f *File) blocks(yield func([]byte) bool) error {
	file, err := os.Open(f.Path)
	if err != nil {
		return err
	}
	defer file.Close()
	var r io.Reader = file
	if strings.HasSuffix(f.Path, ".gz") {
		if r, err = gzip.NewReader(file); err != nil {
			return fmt.Errorf("%s: %w", f.Path, err)
		}
	}
	s := bufio.NewScanner(r)
	s.Buffer(make([]byte, blockSize), maxLine)
	s.Split(func(data []byte, _ bool) (int, []byte, error) {
		if n := bytes.LastIndexByte(data, '\n') + 1; n > 0 {
			return n, data[:n], nil
		}
		return 0, nil, nil
	})
	for s.Scan() && yield(bytes.Clone(s.Bytes())) {
	}
	if err := s.Err(); err != nil {
		return fmt.Errorf("%s: %w", f.Path, err)
	}
	return nil
}

// Handlers has a function for each type of line that is wanted.
type Handlers map[string]func(*Line)

// Scan passes each line of the files to the handler for its type. Handlers are
// called from every core, and in no order.
func Scan(files []*File, handlers Handlers) error {
	errs := make([]error, len(files))
	cores := make(chan struct{}, runtime.GOMAXPROCS(0))
	var readers sync.WaitGroup
	for i, f := range files {
		readers.Go(func() { errs[i] = f.scan(handlers, cores) })
	}
	readers.Wait()
	return errors.Join(errs...)
}

func (f *File) scan(handlers Handlers, cores chan struct{}) error {
	var (
		workers  sync.WaitGroup
		once     sync.Once
		badLine  error
		lines    int
		lastLine []byte
	)
	err := f.blocks(func(block []byte) bool {
		first := lines + 1
		lines += bytes.Count(block, []byte("\n"))
		lastLine = block[bytes.LastIndexByte(block[:len(block)-1], '\n')+1:]
		cores <- struct{}{}
		workers.Go(func() {
			if i, err := handlers.dispatch(block); err != nil {
				once.Do(func() { badLine = fmt.Errorf("%s:%d: %w", f.Path, first+i, err) })
			}
			<-cores
		})
		return true
	})
	workers.Wait()
	var end Line
	f.Whole = json.Unmarshal(lastLine, &end) == nil && end.Type == "end" && end.Lines == lines-1
	return errors.Join(err, badLine)
}

// dispatch handles a block's lines, and returns how many it got through.
func (h Handlers) dispatch(block []byte) (done int, err error) {
	for text := range bytes.Lines(block) {
		kind, err := typeOf(text)
		if err != nil {
			return done, err
		}
		if handle := h[kind]; handle != nil {
			var line Line
			if err := json.Unmarshal(text, &line); err != nil {
				return done, err
			}
			handle(&line)
		}
		done++
	}
	return done, nil
}

// typeOf returns a line's type, without parsing the line if the type comes first.
func typeOf(text []byte) (string, error) {
	if rest, ok := bytes.CutPrefix(text, []byte(`{"type":"`)); ok {
		kind, _, _ := bytes.Cut(rest, []byte(`"`))
		return string(kind), nil
	}
	var line struct{ Type string }
	err := json.Unmarshal(text, &line)
	return line.Type, err
}
