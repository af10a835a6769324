package sim

import (
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/tally"
	"github.com/lantern-trust/lantern/policy"
)

// An alibi has the faults of a run so far, each with the time until which it may be felt.
type alibi struct {
	impaired [maxOperators + 1]time.Duration // an operator may have been unable to validate
	away     [maxOperators + 1]time.Duration // it was stopped or paused
	troubled [maxOperators + 1][maxOperators + 1]time.Duration
}

// impair notes that for a while, a process may fail to validate a request in time.
func (r *run) impair(p *process, d time.Duration) {
	r.impaired[p.number] = max(r.impaired[p.number], r.now+d)
}

// miss notes that a process is away for a while, and then has to catch up.
func (r *run) miss(p *process, d time.Duration) {
	r.away[p.number] = max(r.away[p.number], r.now+d+r.policy.Patience)
}

func (r *run) noteTrouble(t *trouble, d time.Duration) {
	for from, receivers := range t.to {
		for to := range (receivers &^ set(from)).All() {
			r.troubled[from][to] = max(r.troubled[from][to], r.now+d+r.policy.Patience)
		}
	}
}

// excuses reports whether a good request may be rejected by a cut. The faults in its
// lifetime must be more than f operators can answer for. Even then no crash, pause or partition
// is an excuse by itself: one of the reporters must have been a liar, forgetful, or unable to validate.
func (r *run) excuses(s *site, list *tally.List) bool {
	if r.calm || s == r.probe || s.made > r.storm {
		return false
	}
	var unable, away policy.Set
	for _, p := range r.processes {
		if !p.honest() || p.forgetful || r.impaired[p.number] > s.made {
			unable = unable.With(p.number)
		}
		if p.life == nil || p.firstRelease || r.away[p.number] > s.made {
			away = away.With(p.number)
		}
	}
	if unable&list.Reporters == 0 || r.fewAnswerFor(unable|away, s.made) {
		return false
	}
	r.Counts["good requests rejected with an excuse"]++
	return true
}

// fewAnswerFor reports whether some f operators, the faulty among them, have an end of each
// path that has been in trouble since a time.
func (r *run) fewAnswerFor(faulty policy.Set, since time.Duration) bool {
	if faulty.Len() > r.policy.Faults() {
		return false
	}
	for from := range (r.everyone &^ faulty).All() {
		for to := range (r.everyone &^ faulty).All() {
			if r.troubled[from][to] > since {
				return r.fewAnswerFor(faulty.With(from), since) || r.fewAnswerFor(faulty.With(to), since)
			}
		}
	}
	return true
}
