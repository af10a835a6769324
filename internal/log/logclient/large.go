package logclient

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/lantern-trust/lantern/bundle"
)

const (
	// smallBundle is the size, compressed or not, that a Reader with a Workshop keeps
	// buffers for. An ordinary bundle has a fifth of it.
	smallBundle = 250 << 10
	// largeBundle is more than 256 entries with the most and longest names take.
	largeBundle = 15 << 19
	// largeAtOnce is how many may be on their way. A source has one of these places
	// at most, so two that are slow on purpose leave one.
	largeAtOnce = 3
)

var errOversize = fmt.Errorf("the bundle is larger than %d bytes, which no operator makes", largeBundle)

// A Workshop has the memory for large bundles that Readers share, so that neither
// long names nor a lying source can make each of them take megabytes.
type Workshop struct {
	places chan struct{} // holds a token for each large bundle that is on its way

	mu    sync.Mutex // held while one is opened and visited
	tools sync.Pool  // of *tools, so that the collector takes them when they are idle
}

// NewWorkshop returns a Workshop, which takes about 50 MiB when it is busy.
func NewWorkshop() *Workshop {
	return &Workshop{
		places: make(chan struct{}, largeAtOnce),
		tools:  sync.Pool{New: func() any { return &tools{decoder: bundle.Decoder{Limit: largeBundle}} }},
	}
}

// NewReader returns a Reader that keeps little memory of its own.
func (w *Workshop) NewReader() *Reader {
	return &Reader{workshop: w, tools: tools{decoder: bundle.Decoder{Limit: smallBundle}}}
}

func (w *Workshop) use(work func(*tools) error) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	t := w.tools.Get().(*tools)
	defer w.tools.Put(t)
	return work(t)
}

// An intake reads one bundle from a source. Past smallBundle it waits for a place
// in the workshop, if there is one.
type intake struct {
	ctx      context.Context
	body     io.Reader
	source   *Client
	workshop *Workshop

	read int
	held []chan struct{}
	cut  error // the connection broke, or time ran out, which is nobody's lie
}

func (in *intake) Read(b []byte) (int, error) {
	if in.workshop != nil && in.read > smallBundle && in.held == nil {
		for _, places := range []chan struct{}{in.source.large, in.workshop.places} {
			select {
			case places <- struct{}{}:
				in.held = append(in.held, places)
			case <-in.ctx.Done():
				in.cut = in.ctx.Err()
				return 0, in.cut
			}
		}
	}
	if in.workshop != nil && in.read > largeBundle {
		return 0, errOversize
	}
	n, err := in.body.Read(b)
	if in.read += n; err != nil && !errors.Is(err, io.EOF) {
		in.cut = err
	}
	return n, err
}

func (in *intake) leave() {
	for _, places := range in.held {
		<-places
	}
}
