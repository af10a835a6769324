package observe

import (
	"bytes"
	"context"
	"errors"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/lab/judge"
	"github.com/lantern-trust/lantern/internal/lab/record"
	"github.com/lantern-trust/lantern/internal/log/logclient"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/window"
)

const checkpointInterval = time.Second

// followCheckpoint notes each log that the source's checkpoint vouches for, and demands its last entries.
func (s *source) followCheckpoint(ctx context.Context) {
	for last := []byte(nil); pace.For(ctx, checkpointInterval); {
		call, cancel := context.WithTimeout(ctx, fetchTimeout)
		if note, err := s.client.UncheckedCheckpoint(call); err == nil && !bytes.Equal(note, last) {
			last = note
			s.takeCheckpoint(call, note)
		}
		cancel()
	}
}

func (s *source) takeCheckpoint(ctx context.Context, note []byte) {
	now := time.Now()
	log, err := s.openCheckpoint(ctx, note)
	if err != nil {
		s.failed(err)
		return
	}
	if s.ledger.noteCheckpoint(log, now) {
		s.Record.Write("checkpoint", record.Document{Time: now, Source: s.name, Raw: note})
	}
	last := api.Tile{Level: api.EntryLevel, Index: log.End / bundle.Width, Width: int(log.End % bundle.Width)}
	if s.liar || last.Width == 0 {
		return
	}
	if _, err = s.client.Raw(ctx, last.Path(), bundle.MaxSize, func([]byte) error { return nil }); errors.Is(err, logclient.ErrMissing) {
		// It may have lost its disk between the two calls.
		if again, _ := s.client.UncheckedCheckpoint(ctx); bytes.Equal(again, note) {
			s.violations.Addf(judge.Partial, "%s serves a checkpoint of size %d without its last entries: %v", s.name, log.End, err)
		}
	}
}

// openCheckpoint tries each policy, since a checkpoint names none.
func (s *source) openCheckpoint(ctx context.Context, note []byte) (log mtc.Subtree, err error) {
	for {
		chain := s.chain.Load()
		for p := range chain.Policy().History() {
			if log.End, log.Hash, err = window.VerifyCheckpoint(p, note); err == nil {
				return log, nil
			}
		}
		if unlearned := s.learn(ctx, chain); errors.Is(unlearned, logclient.ErrMissing) && !errors.Is(unlearned, logclient.ErrNotYet) {
			return log, &logclient.WrongError{Path: api.PathCheckpoint, Served: note, Err: err}
		} else if unlearned != nil {
			return log, unlearned
		}
	}
}

// noteCheckpoint reports whether no source had shown this log before.
func (l *ledger) noteCheckpoint(log mtc.Subtree, now time.Time) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	_, known := l.checkpoints[log]
	if !known {
		l.checkpoints[log] = now
	}
	return !known
}

// checkUnseen demands that no checkpoint reached into batch n before its close, unless that is instant.
// Watching must have ended.
func (o *Observer) checkUnseen(n uint64) {
	if o.newest().At(n).Instant {
		return
	}
	head := o.ledger.batch(n).head()
	for log, seen := range o.ledger.checkpoints {
		if early := o.policy.Close(n).Sub(seen); head.Start < log.End && log.End <= head.End && early > judge.ClockSlack {
			o.violations.Addf(judge.Early, "batch %d is not instant, and a checkpoint had its entries %v before its close", n, early)
		}
	}
}
