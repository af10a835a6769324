package load

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/client"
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

	mu   sync.RWMutex
	ends map[population.Serial]*[2]string // by byAudit and byClient
}

const (
	byAudit = iota
	byClient
)

const (
	endIssued   = "issued"
	endRejected = "rejected"
)

// follow starts a follower, if the site is one of the few.
func (l *Load) follow(ctx context.Context, site *population.Site, r *request.Request) {
	serial, f := site.Serial, &l.followers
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
		l.recordObtained(serial, outcome.Certificate, outcome.Err)
		end := endIssued
		if _, rejected := errors.AsType[*client.RejectedError](outcome.Err); rejected {
			end = endRejected
		} else if _, unusable := errors.AsType[*client.UnusableError](outcome.Err); unusable {
			end = "" // true when it is said, even if the missing signer comes back later
		} else if outcome.Err != nil {
			end = outcome.Err.Error()
		}
		f.note(serial, byClient, end)
	})
}

func (l *Load) recordObtained(serial population.Serial, der []byte, err error) {
	if l.Record.Keeps(serial) {
		l.Record.Write("obtained", record.Obtained{Time: time.Now(), Site: serial, Certificate: der, Error: record.Text(err)})
	}
}

// note keeps how a site ended, if it is followed. Each side has its own element.
func (f *followers) note(serial population.Serial, side int, end string) {
	f.mu.RLock()
	defer f.mu.RUnlock()
	if ends := f.ends[serial]; ends != nil {
		ends[side] = end
	}
}

// await waits for the followers, and calls stop, which ends their context.
func (f *followers) await(stop func()) {
	defer stop()
	defer time.AfterFunc(followerGrace, stop).Stop()
	f.running.Wait()
}

// compare returns how many outcomes it could compare.
func (f *followers) compare(v *judge.Violations) (compared int) {
	for serial, ends := range f.ends {
		if ends[byAudit] == "" || ends[byClient] == "" {
			continue
		}
		if compared++; ends[byAudit] != ends[byClient] {
			v.Addf(judge.OutcomesDiffer, "site %d was %s, but its own client ended with: %s", serial, ends[byAudit], ends[byClient])
		}
	}
	return compared
}
