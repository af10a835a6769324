package history

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/internal/operator/keys"
	"github.com/lantern-trust/lantern/internal/operator/origins"
	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/order/account"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/internal/storage/accountstore"
	"github.com/lantern-trust/lantern/internal/storage/datadir"
	"github.com/lantern-trust/lantern/internal/storage/wal"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/window"
)

const (
	sliceEntries = 4096 // the most in one made-up slice
	saltSize     = 57   // that of an ACME order
)

// A Past is a history with the ACME request of each entry, and accounts: all that an operator keeps for longer than
// a request's lifetime, but for its observations.
type Past struct {
	Batches  uint64
	Entries  int // in each batch
	Accounts int
	Seed     uint64
	// Keys has the kind of each request's key, and of its account's, in turn.
	Keys []string
}

// Write fills an operator's new data directory. The same past gives every operator the same log.
func (past Past) Write(ctx context.Context, dir *datadir.Dir, p *policy.Policy, k []*keys.Keys) error {
	if i := slices.IndexFunc(past.Keys, func(kind string) bool { return keyForms[kind].random == 0 }); i >= 0 {
		return fmt.Errorf("a history can have no keys of the kind %q", past.Keys[i])
	}
	if err := errors.Join(os.MkdirAll(dir.Recent, 0o700), os.MkdirAll(dir.Requests, 0o700), os.MkdirAll(dir.ACME, 0o700)); err != nil {
		return err
	}
	a := &Author{Policy: p, Keys: k, Seed: past.Seed}
	changes, toIndex, toLog := make(chan func() *apply.Change, runtime.GOMAXPROCS(0)), make(chan step, 4), make(chan step, 4)
	g, ctx := errgroup.WithContext(ctx)
	g.Go(func() error { past.draft(ctx, a, changes); return nil })
	g.Go(func() error { return decide(ctx, p, changes, toIndex, toLog) })
	g.Go(func() error { return writeRequests(dir, p, toIndex) })
	g.Go(func() error { return a.writeLog(dir, toLog) })
	g.Go(func() error { return past.writeAccounts(ctx, dir.ACME) })
	return g.Wait()
}

// draft sends each slice's change in order, less the indexes of its records. It makes several at once.
func (past Past) draft(ctx context.Context, a *Author, changes chan<- func() *apply.Change) {
	defer close(changes)
	var number uint64
	send := func(batch uint64, at time.Time, first, end int) {
		number++
		c, done := &apply.Change{Rules: seal.CurrentRules, Number: number, Batch: batch, Time: at}, make(chan struct{})
		go func() {
			defer close(done)
			for i := first; i < end; i++ {
				c.Records = append(c.Records, past.record(a, batch, i))
			}
		}()
		select {
		case changes <- func() *apply.Change { <-done; return c }:
		case <-ctx.Done():
		}
	}
	for batch := uint64(0); batch < past.Batches && ctx.Err() == nil; batch++ {
		at := a.Policy.Opening(batch)
		for first := 0; first < past.Entries; first += sliceEntries {
			at = at.Add(a.Policy.Tick())
			send(batch, at, first, min(first+sliceEntries, past.Entries))
		}
		send(batch, a.Policy.Close(batch), 0, 0)
	}
}

func (past Past) record(a *Author, batch uint64, i int) apply.Record {
	site, random, kind := a.Site(batch, i), randomFor(^past.Seed, batch, i), past.Keys[i%len(past.Keys)]
	r := &request.Request{
		Batch: batch, Method: request.ACME, Account: wholeKey(random, accountKind(kind)), Key: wholeKey(random, kind),
		Names: slices.Sorted(slices.Values(site.Names)), Salt: appendRandom(nil, random, saltSize),
	}
	return apply.Record{Request: r, ID: r.ID(a.Policy), Door: pick(random, a.Policy.Operators...).Number, Stamp: batch, Validators: site.Validators}
}

type step struct {
	before, after *apply.State
	change        *apply.Change
}

func decide(ctx context.Context, p *policy.Policy, changes <-chan func() *apply.Change, stores ...chan<- step) (err error) {
	for _, store := range stores {
		defer close(store)
	}
	s := step{after: apply.Found(p)}
	for next := range changes {
		s.before, s.change = s.after, next()
		for i := range s.change.Records {
			s.change.Records[i].Index = s.before.Size() + uint64(i)
		}
		if s.after, err = s.before.Next(s.change); err != nil {
			return err
		}
		for _, store := range stores {
			select {
			case store <- s:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	}
	return ctx.Err()
}

func writeRequests(dir *datadir.Dir, p *policy.Policy, steps <-chan step) (err error) {
	index, err := origins.Open(p, wal.Dir(dir.Recent), wal.Dir(dir.Requests))
	if err != nil {
		return err
	}
	defer func() { err = cmp.Or(err, index.Close()) }()
	const keptBehind = 4 // batches, beyond a lifetime
	for s := range steps {
		horizon := s.after.Batch() - min(s.after.Batch(), p.Lifetime+keptBehind)
		if err := index.Append(horizon, origins.Slice{Head: s.after.Head(), Change: s.change, Opening: s.after.Opening()}); err != nil {
			return err
		}
	}
	return nil
}

// writeLog also leaves the write-ahead log from which a core goes on after the last window.
func (a *Author) writeLog(dir *datadir.Dir, steps <-chan step) (err error) {
	store, err := logstore.Open(dir.Log, a.Policy, logstore.Config{}, slog.New(slog.DiscardHandler))
	if err != nil {
		return err
	}
	open, err := store.OpenLog()
	if err != nil {
		return err
	}
	defer func() { err = cmp.Or(err, open.Release()) }()
	var (
		last   *apply.State
		signed *window.Signed
	)
	for s := range steps {
		if !s.after.Head().Closes() {
			err = open.Append(s.after.Batch(), s.after.Frontier(), s.after.Entries())
		} else if signed, err = a.Sign(s.after.Window(), a.Policy.Members()); err == nil {
			last, err = s.after, cmp.Or(open.Close(signed.Window, s.before.Frontier().Before()), store.Publish(signed))
		}
		if err != nil {
			return err
		}
	}
	if last == nil {
		return nil
	}
	promises, err := wal.Open(wal.Dir(dir.WAL), wal.Skip)
	if err != nil {
		return err
	}
	entry := func(kind message.Kind, body []byte) wal.Entry {
		return wal.Entry{Batch: last.Number() + 1, Tag: uint8(kind), Data: message.Join(kind, body)}
	}
	return cmp.Or(promises.Commit([]wal.Entry{entry(message.SliceSnapshot, last.Marshal()), entry(message.SliceSigned, signed.SignedSlice().Marshal())}), promises.Close())
}

// writeAccounts makes accounts with no contacts, half of them with RSA keys.
func (past Past) writeAccounts(ctx context.Context, dir string) (err error) {
	store, err := accountstore.Open(nil, dir, nil)
	if err != nil {
		return err
	}
	defer func() { err = cmp.Or(err, store.Close()) }()
	const together = 20_000
	for first := 0; first < past.Accounts && ctx.Err() == nil; first += together {
		records := make([]account.Record, min(together, past.Accounts-first))
		for i := range records {
			records[i].Key = wholeKey(randomFor(past.Seed, past.Batches, first+i), []string{"p256", "rsa2048"}[i%2])
			if records[i].ID, err = request.Thumbprint(records[i].Key); err != nil {
				return err
			}
		}
		if err := store.Commit(records, nil); err != nil {
			return err
		}
	}
	return ctx.Err()
}
