package load

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/client"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/lab/judge"
	"github.com/lantern-trust/lantern/internal/lab/population"
	"github.com/lantern-trust/lantern/internal/lab/record"
	"github.com/lantern-trust/lantern/request"
)

const (
	followedEachBatch = 16
	// followerGrace is how long after the audit's end a client may still be
	// getting past operators that lie or hang.
	followerGrace = 2 * time.Minute
)

// followers are the few owners who also wait for their outcome as a real one
// does: with client.Wait, not knowing which operators lie. They must end up
// where the audit does, which asks only honest ones.
type followers struct {
	running sync.WaitGroup

	mu   sync.Mutex
	ends map[population.Serial]*[2]string // by byAudit and byClient
}

const (
	byAudit = iota
	byClient
)

const (
	endIssued   = "issued"
	endRejected = "rejected"
	endUnusable = "unusable"
)

// follow starts a follower, if the site is one of the few.
func (l *Load) follow(ctx context.Context, site *population.Site, r *request.Request) {
	serial, attempt, f := site.Serial, site.Attempt, &l.followers
	if serial.Index()%(1+l.Population.Count(serial.Batch())/followedEachBatch) != 0 {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.ends == nil {
		f.ends = make(map[population.Serial]*[2]string)
	}
	f.ends[serial] = new([2]string)
	f.running.Go(func() {
		outcome := l.client.Wait(ctx, r)[0]
		l.recordObtained(serial, attempt, outcome.Certificate, outcome.Err)
		end := endIssued
		if _, rejected := errors.AsType[*client.RejectedError](outcome.Err); rejected {
			end = endRejected
		} else if _, unusable := errors.AsType[*client.UnusableError](outcome.Err); unusable {
			end = endUnusable
		} else if outcome.Err != nil {
			end = outcome.Err.Error()
		}
		f.note(serial, byClient, end)
	})
}

func (l *Load) recordObtained(serial population.Serial, attempt int, der []byte, err error) {
	if l.Record.Keeps(serial) {
		_, rejected := errors.AsType[*client.RejectedError](err)
		l.Record.Write("obtained", record.Obtained{Time: time.Now(), Site: serial, Attempt: attempt, Certificate: der, Rejected: rejected, Error: record.Text(err)})
	}
}

// note keeps how a site ended, if it is followed.
func (f *followers) note(serial population.Serial, side int, end string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if ends := f.ends[serial]; ends != nil {
		ends[side] = end
	}
}

// await gives the followers time to learn the outcomes that the audit has.
func (f *followers) await(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, followerGrace)
	defer cancel()
	pace.Poll(ctx, pollInterval, func() bool {
		f.mu.Lock()
		defer f.mu.Unlock()
		for _, ends := range f.ends {
			if ends[byAudit] != "" && ends[byClient] == "" {
				return false
			}
		}
		return true
	})
}

// compare waits for the followers, whose context must have ended, and returns
// how many outcomes it could compare.
func (f *followers) compare(v *judge.Violations) (compared int) {
	f.running.Wait()
	for serial, ends := range f.ends {
		// A certificate that was unusable becomes usable if its signer comes back.
		if ends[byAudit] == "" || ends[byAudit] == endIssued && ends[byClient] == endUnusable {
			continue
		}
		if compared++; ends[byAudit] != ends[byClient] {
			v.Addf(judge.OutcomesDiffer, "site %d was %s, but its own client ended with: %s", serial, ends[byAudit], ends[byClient])
		}
	}
	return compared
}
