// Package record writes down what a run's clients, sites and observers saw, as
// JSON Lines. The lines carry raw signed bytes, so that a checker which shares
// no code with the lab can test the promises. internal/lab/record.md is the reference.
package record

import (
	"bufio"
	"cmp"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/population"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/policy"
)

// Version is that of the format.
const Version = 1

// flushEvery keeps a file up to date for a reader that follows it.
const flushEvery = 20 * time.Millisecond

// A Writer writes one file of a record. It is safe for concurrent use. A nil
// Writer records nothing.
type Writer struct {
	every int

	mu    sync.Mutex
	file  *os.File
	out   *bufio.Writer
	lines int
	fresh time.Time // when out was last flushed
	err   error     // the first failure
}

// Create starts the file dir/part.jsonl, which must not exist. Of each batch's
// sites it keeps about one in every. It returns nil if dir is empty.
func Create(dir, part string, every int) (*Writer, error) {
	if dir == "" {
		return nil, nil
	}
	if every < 1 {
		return nil, fmt.Errorf("cannot record one site in %d", every)
	}
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(filepath.Join(dir, part+".jsonl"), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return nil, fmt.Errorf("starting a record: %w", err)
	}
	return &Writer{every: every, file: file, out: bufio.NewWriterSize(file, 1<<20)}, nil
}

// UniqueName returns a name for the file of one of several processes, which may
// be on different machines, so that their files can be put in one directory.
func UniqueName(role string) string { return role + "-" + strings.ToLower(rand.Text()[:8]) }

// Begin describes the run. It comes once in each file.
func (w *Writer) Begin(s *scenario.Scenario, p *policy.Policy, mirrors []string) {
	if w == nil {
		return
	}
	w.Write("run", struct {
		Time       time.Time `json:"time"`
		Version    int       `json:"version"`
		Scenario   string    `json:"scenario"`
		Policy     string    `json:"policy"`
		FirstBatch uint64    `json:"first_batch"`
		Batches    int       `json:"batches"`
		Stops      bool      `json:"stops,omitempty"`
		Open       bool      `json:"open,omitempty"`
		Every      int       `json:"every"`
		Liars      []int     `json:"liars,omitempty"`
		Mirrors    []string  `json:"mirrors,omitempty"`
	}{time.Now(), Version, s.Name, string(p.Marshal()), s.Load.First, s.Load.Batches, s.Load.StopAfter.Duration > 0, s.Load.EndsOpen(), w.every, s.Lying(), mirrors})
}

// Keeps reports whether the lines about a site belong in the record.
func (w *Writer) Keeps(serial population.Serial) bool {
	// Scattered, since classes and shards of the load also go by the index.
	const golden = 0x9e3779b97f4a7c15
	return w != nil && (uint64(serial)*golden>>32)%uint64(w.every) == 0
}

// KeepsAll reports whether the record has every site.
func (w *Writer) KeepsAll() bool { return w != nil && w.every == 1 }

// Write adds a line: the members of a struct, after a "type" member. A failure
// is reported by Close.
func (w *Writer) Write(kind string, members any) {
	if w == nil {
		return
	}
	object, err := json.Marshal(members)
	w.mu.Lock()
	defer w.mu.Unlock()
	if err == nil {
		_, err = fmt.Fprintf(w.out, "{\"type\":%q,%s\n", kind, object[1:])
	}
	if err == nil && time.Since(w.fresh) > flushEvery {
		w.fresh, err = time.Now(), w.out.Flush()
	}
	w.lines++
	w.err = cmp.Or(w.err, err)
}

// Close ends the file with a line that shows it to be whole. Nothing may be
// written meanwhile.
func (w *Writer) Close() error {
	if w == nil {
		return nil
	}
	w.Write("end", struct {
		Time  time.Time `json:"time"`
		Lines int       `json:"lines"`
	}{time.Now(), w.lines})
	if err := errors.Join(cmp.Or(w.err, w.out.Flush()), w.file.Close()); err != nil {
		return fmt.Errorf("writing the record: %w", err)
	}
	return nil
}
