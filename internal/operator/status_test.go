package operator

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/base/source"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/operator/archive"
	"github.com/lantern-trust/lantern/internal/protocol/lane/lanetest"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/node"
	"github.com/lantern-trust/lantern/internal/protocol/tally"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

func TestNothingIsPendingAtANodeThatTheLogHasPassed(t *testing.T) {
	log, r := logtest.New(t), lanetest.Request(0, 0)
	p := log.Author.Policy
	parcel, err := message.Parse(p, message.Join(message.Parcel, lanetest.Parcel(0, 0, r)))
	logtest.Must(t, err)
	s := &session{Operator: &Operator{store: log.Store}, ctx: t.Context(), queries: make(chan func()), lookups: source.NewTurns(1)}
	s.node, err = node.Restore(node.Config{Policy: p, Self: 1, Log: slog.New(slog.DiscardHandler)}, p.Start, node.Saved{},
		func(_ uint64, add func(*message.Message)) error { add(parcel); return nil })
	logtest.Must(t, err)
	s.view.Store(&node.Summary{})
	find := func() finding {
		go func() { (<-s.queries)() }()
		l := &lookup{session: s, queue: (*session).inPublicTurn, ids: []request.ID{r.ID(p)}, findings: make([]finding, 1)}
		_, _, err := l.find(t.Context(), []int{0})
		logtest.Must(t, err)
		return l.findings[0]
	}
	if f := find(); f.pending == nil {
		t.Fatalf("before its batch: %+v", f)
	}
	log.Append(1, p.Members())
	if f := find(); !errors.As(f.err, new(*api.RetryError)) {
		t.Errorf("once the log serves its batch: %+v", f)
	}
}

func TestAnOrdersLookUpDoesNotWaitForThePublics(t *testing.T) {
	log := logtest.New(t)
	synctest.Test(t, func(t *testing.T) {
		const sources, turn = 100, time.Second
		p := log.Author.Policy
		ctx, end := context.WithCancel(t.Context())
		defer end()
		s := &session{Operator: &Operator{store: log.Store}, ctx: ctx, queries: make(chan func()), lookups: source.NewTurns(1)}
		var err error
		s.node, err = node.Restore(node.Config{Policy: p, Self: 1, Log: slog.New(slog.DiscardHandler)}, p.Start, node.Saved{},
			func(uint64, func(*message.Message)) error { return nil })
		logtest.Must(t, err)
		s.view.Store(&node.Summary{Confirmed: math.MaxUint64})
		s.session.Store(s)
		go func() { (<-s.queries)(); (<-s.queries)() }()
		var flood sync.WaitGroup
		for i := range sources {
			flood.Go(func() { _ = s.lookups.Do(ctx, source.Of(fmt.Sprintf("192.0.2.%d:1", i)), func() { time.Sleep(turn) }) })
		}
		synctest.Wait()
		began := time.Now()
		_, errs := clerk{Operator: s.Operator}.Status(ctx, lanetest.Request(0, 0).ID(p))
		if took := time.Since(began); !errors.Is(errs[0], api.ErrUnknown) || took > 5*turn {
			t.Errorf("after %v: %v", took, errs[0])
		}
		end()
		flood.Wait()
	})
}

// Operator 7 skips the first entry's window, and signs the next.
func TestTheCertificateIsOfAnEntryWithAStandaloneForm(t *testing.T) {
	log := logtest.New(t)
	p := log.Author.Policy
	seventh := policy.Set(0).With(7)
	log.Append(1, p.Members()&^seventh)
	log.Append(1, p.Members())
	entry := func(batch uint64, yes policy.Set) archive.Result {
		return archive.Result{Batch: batch, Outcome: tally.Outcome{State: tally.Included, Finding: tally.Finding{Yes: yes}}}
	}
	d := describer{session: &session{Operator: &Operator{store: log.Store, policy: p}}}
	results := []archive.Result{entry(0, seventh.With(1).With(2).With(3).With(4)), entry(1, p.Members())}
	for entries, want := range map[int]uint64{1: 0, 2: 1} {
		// Each entry has its own key here, so only the wanted one can make a certificate.
		s, err := d.settled(&request.Request{Key: log.Author.Site(want, 0).Key}, results[:entries], false)
		logtest.Must(t, err)
		_, err = mtc.ParseCertificate(s.Certificate)
		logtest.Must(t, err)
	}
}
