// Command probe adds to the record of a run on one machine, while it is being
// written. The lab's client asks one healthy operator about a request, after
// the batch is out. The probe asks every honest operator and worker all the time, and so
// also in the moments after one has come back from an old or empty disk. It also
// follows the view of every honest operator and mirror, and reads their batches.
package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/lantern-trust/lantern/checker/internal/format"
	"github.com/lantern-trust/lantern/checker/internal/record"
)

const (
	pause      = 20 * time.Millisecond
	sampleSize = 8
)

func main() {
	if len(os.Args) != 2 || os.Args[1] == "-h" || os.Args[1] == "--help" {
		fmt.Fprintln(os.Stderr, "usage: probe DIR\n\nFollows DIR/run.jsonl until its end line or a signal, and writes DIR/probe.jsonl.")
		os.Exit(2)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx, os.Args[1])
	stop()
	if err != nil && !errors.Is(err, context.Canceled) {
		fmt.Fprintln(os.Stderr, "probe:", err)
		os.Exit(1)
	}
}

type request struct {
	subject
	id string
}

type probe struct {
	mu           sync.Mutex
	acknowledged []request
	out          *bufio.Writer
	lines        int
}

func run(ctx context.Context, dir string) error {
	file, err := os.Open(filepath.Join(dir, "run.jsonl"))
	for errors.Is(err, fs.ErrNotExist) && rest(ctx) {
		file, err = os.Open(filepath.Join(dir, "run.jsonl"))
	}
	if err != nil {
		return err
	}
	defer file.Close()
	in := json.NewDecoder(growing{ctx, file})
	var first json.RawMessage
	var header record.Line
	if err := in.Decode(&first); err != nil {
		return err
	}
	if err := json.Unmarshal(first, &header); err != nil {
		return err
	}
	out, err := os.Create(filepath.Join(dir, "probe.jsonl"))
	if err != nil {
		return err
	}
	p := &probe{out: bufio.NewWriter(out)}
	p.write(first)
	err = p.askWhileFollowing(ctx, &header, in)
	p.write(map[string]any{"type": "end", "time": time.Now(), "lines": p.lines})
	return errors.Join(err, p.out.Flush(), out.Close())
}

func (p *probe) askWhileFollowing(ctx context.Context, header *record.Line, in *json.Decoder) error {
	policy, err := format.ParsePolicy(header.Policy)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	c := &crew{probe: p, header: header, policy: policy, published: map[int]*atomic.Uint64{}}
	defer c.running.Wait()
	defer cancel()
	c.joinOperators(ctx, 0)
	for i, url := range header.Mirrors {
		c.watch(ctx, fmt.Sprint("mirror-", i+1), url)
	}
	return p.follow(in, func(l *record.Line) { c.grow(ctx, l) })
}

// follow collects the acknowledged requests, until the record's end line.
func (p *probe) follow(in *json.Decoder, each func(*record.Line)) error {
	ids := map[subject]string{}
	for {
		var l record.Line
		if err := in.Decode(&l); err != nil || l.Type == "end" {
			return err
		}
		each(&l)
		about := subject{l.Site, l.Attempt}
		if l.ID != "" { // of a request, or of an ACME order's acknowledgement
			ids[about] = l.ID
		}
		if l.Type == "ack" && l.Error == "" && ids[about] != "" {
			p.mu.Lock()
			p.acknowledged = append(p.acknowledged, request{about, ids[about]})
			p.mu.Unlock()
		}
	}
}

// sample returns the newest acknowledged requests, and as many of any age.
func (p *probe) sample() []request {
	p.mu.Lock()
	defer p.mu.Unlock()
	all := p.acknowledged
	sample := slices.Clone(all[max(0, len(all)-sampleSize):])
	for range len(sample) {
		sample = append(sample, all[rand.N(len(all))])
	}
	return sample
}

// write adds a line. The writer keeps any error for Flush to report.
func (p *probe) write(line any) {
	p.mu.Lock()
	defer p.mu.Unlock()
	_ = json.NewEncoder(p.out).Encode(line)
	p.lines++
}

// growing reads a file that is still being written: at its end, it waits.
type growing struct {
	ctx  context.Context
	file *os.File
}

func (g growing) Read(b []byte) (int, error) {
	for {
		if n, err := g.file.Read(b); !errors.Is(err, io.EOF) {
			return n, err
		}
		if !rest(g.ctx) {
			return 0, g.ctx.Err()
		}
	}
}

// rest pauses, and reports whether to go on.
func rest(ctx context.Context) bool {
	time.Sleep(pause)
	return ctx.Err() == nil
}

// A subject is one attempt of one site.
type subject struct {
	site    uint64
	attempt int
}
