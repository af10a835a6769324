package serving

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/storage/disk"
)

const (
	// traceTime, from when its client began to wait, outlasts a balancer's tries of a call.
	traceTime = time.Minute
	// Traces have one part in tracesPart of the memory. Each takes traceCost, beside its answer.
	tracesPart = 8
	traceCost  = 192
)

// A trace is what is needed to serve a repeat of a call that has no visit any more.
type trace struct {
	Digest digest    `cbor:"1,keyasint"`
	Stamp  stamp     `cbor:"2,keyasint"`
	Began  time.Time `cbor:"3,keyasint"`
	Lost   bool      `cbor:"4,keyasint"` // so the repeat needs no stamp
	Kept   *answer   `cbor:"5,keyasint"`
}

// trace needs a call that acts once to be settled.
func (v *visit) trace(lost bool) *trace {
	return &trace{Digest: v.digest, Stamp: v.stamp, Began: v.began, Lost: lost, Kept: v.kept}
}

func (t *trace) cost() int64 { return traceCost + int64(t.Kept.size())*3/2 }

func (t *trace) expired() bool { return time.Since(t.Began).Abs() > traceTime }

// traces drops the oldest when it has no room.
type traces struct {
	room   int64
	byCall map[digest]*trace
	queue  []*trace // also those that were taken
}

func (ts *traces) add(t *trace) {
	ts.byCall[t.Digest], ts.queue, ts.room = t, append(ts.queue, t), ts.room-t.cost()
	for len(ts.queue) > 0 && (ts.room < 0 || ts.queue[0].expired()) {
		old := ts.queue[0]
		ts.queue[0], ts.queue, ts.room = nil, ts.queue[1:], ts.room+old.cost()
		if ts.byCall[old.Digest] == old {
			delete(ts.byCall, old.Digest)
		}
	}
}

// take returns the trace that a call may repeat, or nil.
func (ts *traces) take(d digest, s stamp) *trace {
	t := ts.byCall[d]
	if t == nil || t.expired() || !t.Lost && !s.matches(t.Stamp) {
		return nil
	}
	delete(ts.byCall, d)
	return t
}

// drain returns the traces of all calls, none of which can then be repeated here.
func (s *spent) drain() (all []*trace) {
	s.mu.Lock()
	visits, left := s.visits, s.traces.byCall
	s.visits, s.traces.byCall = map[digest]*visit{}, map[digest]*trace{}
	s.mu.Unlock()
	for _, t := range left {
		all = append(all, t)
	}
	ctx, cancel := context.WithTimeout(context.Background(), stopTime)
	defer cancel()
	for _, v := range visits {
		if v.settled != nil {
			select {
			case <-v.settled:
			case <-ctx.Done():
			}
		}
		if v.settled == nil || pace.IsClosed(v.settled) { // or else it may yet act
			all = append(all, v.trace(!pace.IsClosed(v.over) || v.lost))
		}
	}
	return all
}

// Save keeps the calls that may be repeated for the next core. It follows Stop.
func (c *Clients) Save(d disk.Disk, path string) error {
	all := c.spent.drain()
	if len(all) == 0 {
		return nil
	}
	data, err := cbor.Marshal(all)
	if err != nil {
		return err
	}
	sum := digestOf("", data)
	return d.Replace(path, filepath.Dir(path), 0o600, sum[:], data)
}

// Resume takes over what Save has kept, before any worker comes. It removes the file, which must not serve twice.
func (c *Clients) Resume(d disk.Disk, path string) error {
	data, err := os.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	if err = errors.Join(err, os.Remove(path), d.SyncDir(filepath.Dir(path))); err != nil {
		return err
	}
	var sum digest
	if data = data[copy(sum[:], data):]; sum != digestOf("", data) {
		return errors.New(path + " is damaged")
	}
	var all []*trace
	decoder, _ := cbor.DecOptions{MaxArrayElements: 1<<31 - 1}.DecMode() // the options are valid
	if err := decoder.Unmarshal(data, &all); err != nil {
		return err
	}
	c.spent.mu.Lock()
	defer c.spent.mu.Unlock()
	for _, t := range all {
		c.spent.traces.add(t)
	}
	return nil
}
