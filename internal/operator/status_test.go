package operator

import (
	"errors"
	"log/slog"
	"testing"

	"golang.org/x/sync/semaphore"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/protocol/lane/lanetest"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/node"
	"github.com/lantern-trust/lantern/request"
)

func TestNothingIsPendingAtANodeThatTheLogHasPassed(t *testing.T) {
	log, r := logtest.New(t), lanetest.Request(0, 0)
	p := log.Author.Policy
	parcel, err := message.Parse(p, message.Join(message.Parcel, lanetest.Parcel(0, 0, r)))
	logtest.Must(t, err)
	s := &session{Operator: &Operator{store: log.Store}, ctx: t.Context(), queries: make(chan func()), lookups: semaphore.NewWeighted(1)}
	s.node, err = node.Restore(node.Config{Policy: p, Self: 1, Log: slog.New(slog.DiscardHandler)}, p.Start, node.Saved{},
		func(_ uint64, add func(*message.Message)) error { add(parcel); return nil })
	logtest.Must(t, err)
	s.view.Store(&node.Summary{})
	find := func() finding {
		go func() { (<-s.queries)() }()
		l := &lookup{session: s, ids: []request.ID{r.ID(p)}, findings: make([]finding, 1)}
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
