package survey

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/log/logclient"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/protocol/evidence"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/revocation"
	"github.com/lantern-trust/lantern/window"
)

// A stage is seven operators that say what a test has set. Index 0 is unused.
type stage struct {
	ca, fork policytest.CA // they differ in batch 3
	first    []byte        // the view after batch 0
	servers  [8]*httptest.Server
	health   [8]api.Health
	views    [8][]byte
	proofs   [][]byte
}

// newStage has published batches 0 to 3, and batch 4 closed overdue ago.
func newStage(t *testing.T, overdue time.Duration) *stage {
	s := new(stage)
	template := policy.Policy{Start: time.Now().Add(-5*time.Hour - overdue).Truncate(time.Second)}
	for n := 1; n <= 7; n++ {
		s.servers[n] = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			switch r.URL.Path {
			case api.PathHealth:
				_ = json.NewEncoder(w).Encode(s.health[n])
			case api.PathEvidence:
				_ = json.NewEncoder(w).Encode(api.Evidence{Evidence: s.proofs})
			default:
				if s.views[n] == nil {
					w.WriteHeader(http.StatusServiceUnavailable)
				}
				_, _ = w.Write(s.views[n])
			}
		}))
		t.Cleanup(s.servers[n].Close)
		template.Operators = append(template.Operators, policy.Operator{URL: s.servers[n].URL})
	}
	s.ca = *policytest.NewCA(template)
	s.ca.Issue()
	s.first = s.ca.View().Marshal()
	s.ca.Issue()
	s.ca.Issue()
	s.fork = s.ca
	s.fork.Issue(policytest.Subject{Key: []byte("\x30\x05\x30\x00\x03\x01\x00"), Names: []string{"a.test"}, Validators: 0b111110})
	s.ca.Issue()
	for n := 1; n <= 7; n++ {
		s.views[n], s.health[n] = s.ca.View().Marshal(), api.Health{Operator: n, Policy: s.ca.Policy.Hash(), Published: 4}
		for peer := range s.ca.Policy.Members().All() {
			if peer != n {
				s.health[n].Peers = append(s.health[n].Peers, api.Peer{Operator: peer, Up: true, Verdicts: 1000})
			}
		}
	}
	return s
}

// accuse has some operators say that operator 1's clock and verdicts are off.
func (s *stage) accuse(by ...int) {
	for _, n := range by {
		s.health[n].Peers[0].ClockOffset, s.health[n].Peers[0].Disagreements = -time.Minute, 400
	}
}

func (s *stage) stall(operators ...int) {
	for _, n := range operators {
		s.health[n].OldestSeal = api.StallAfter + time.Duration(n)*time.Second
	}
}

// restart leaves every operator catching up, with some windows on its disk.
func (s *stage) restart(published uint64) {
	for n := range s.views {
		s.views[n], s.health[n].Recovering, s.health[n].Published = nil, true, published
	}
}

func TestReports(t *testing.T) {
	for name, c := range map[string]struct {
		overdue  time.Duration
		change   func(*stage)
		healthy  bool
		warnings int
		text     string
	}{
		"all well":      {0, func(*stage) {}, true, 0, "signed by 1, 2, 3, 4, 5, 6, 7"},
		"late":          {11 * time.Minute, func(*stage) {}, false, 7, "batch 4 closed 11m"},
		"two out":       {0, func(s *stage) { s.servers[1].Close(); s.health[2].Recovering = true }, true, 3, "no spare"},
		"links down":    {0, func(s *stage) { s.health[1].Peers[0].Up, s.health[1].Peers[1].Up = false, false }, true, 2, "no spare"},
		"all restarted": {0, func(s *stage) { s.restart(4) }, false, 7, "Next    batch 4 closed"},
		"all rebuilt":   {0, func(s *stage) { s.restart(0) }, false, 7, "no operator can say which batches are published"},
		"three out": {0, func(s *stage) {
			s.views[1], s.health[2].Peers, s.health[3].Policy[0] = s.first, nil, ^s.health[3].Policy[0]
		}, false, 3, "and 4 are ready, with 1 more"},
		"four signatures": {0, func(s *stage) { s.views[4] = window.View{s.ca.Sign(1, 2, 3, 4)}.Marshal() }, true, 1, "operator 4 is wrong"},
		"fork": {0, func(s *stage) {
			s.views[7] = s.fork.View().Marshal()
		}, false, 0, "the log has forked"},
		"not signing": {0, func(s *stage) {
			for n := range s.views {
				s.views[n] = window.View{s.ca.Sign(1, 2, 3, 4, 5, 6)}.Marshal()
			}
		}, true, 1, "operator 7 has signed neither"},
		"proof": {0, func(s *stage) {
			a, b := s.ca.Sign(1, 2, 3, 4, 5).Marshal(), s.fork.Sign(3, 4, 5, 6, 7).Marshal()
			s.health[1].Evidence, s.proofs = 2, [][]byte{[]byte("forged"), evidence.New(message.Join(message.Window, a), message.Join(message.Window, b))}
		}, false, 3, "operator 4 signed conflicting windows for batch 3"},
		"stalled":         {0, func(s *stage) { s.stall(1, 2, 3) }, false, 3, "Problem: issuance has stalled: requests have waited 11s"},
		"two say stalled": {0, func(s *stage) { s.stall(1, 2) }, true, 2, "operator 2 is stalled"},
		"full":            {0, func(s *stage) { s.health[1].BatchFull, s.health[2].BatchFull, s.health[3].BatchFull = true, true, true }, false, 0, "reached its capacity"},
		"slander":         {0, func(s *stage) { s.accuse(2, 3) }, true, 0, "Healthy"},
		"accused":         {0, func(s *stage) { s.accuse(2, 3, 4, 5) }, true, 2, "operator 1 has a clock that is 1m0s behind"},
		"evidence":        {0, func(s *stage) { s.health[5].Evidence = 1 }, true, 1, "operator 5 claims evidence of lying, and shows none"},
		"too much evidence": {0, func(s *stage) {
			s.health[5].Evidence, s.proofs = 1, [][]byte{make([]byte, 13<<20)}
		}, true, 1, "operator 5 claims evidence of lying, which could not be fetched"},
		"failing":  {0, func(s *stage) { s.health[5].Failing = "disk" }, true, 1, "operator 5 is failing: its own disk"},
		"impaired": {0, func(s *stage) { s.health[5].Problems = []string{"short of disk"} }, true, 1, "operator 5 is impaired: short of disk\nIssuing, with warnings."},
		"three impaired": {0, func(s *stage) {
			for n := range 3 {
				s.health[1+n].Problems = []string{"short of disk"}
			}
		}, false, 3, "only 4 have nothing broken"},
		"workers": {0, func(s *stage) {
			s.health[5].Workers = []api.Worker{
				{Name: "w1", State: api.WorkerOK, Roles: []string{"check", "serve"}}, {Name: "w2", State: api.WorkerMissing},
				{Name: "\x1b[2J", State: api.WorkerFailing, Roles: []string{"\x1b"}, Why: "\x1b"},
			}
		}, true, 2, "5 w1    ok       check, serve\n5 w2    missing  -\n"},
		"upgraded": {0, func(s *stage) { s.health[2].Release, s.health[5].Release = "v2", "v2" }, true, 0, "Release: v2 (at 2, 5)"},
		"escapes":  {0, func(s *stage) { s.health[6].Allowances = []string{"\x1b[2J\nProblem: x"} }, true, 0, "Problem: x (at 6)"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t, c.overdue)
			c.change(s)
			r, err := Take(t.Context(), s.ca.Policy, nil)
			if err != nil {
				t.Fatal(err)
			}
			var out strings.Builder
			if err := r.WriteText(&out); err != nil {
				t.Fatal(err)
			}
			text := out.String()
			if r.Healthy != c.healthy || len(r.Warnings) != c.warnings || !strings.Contains(text, c.text) || strings.Contains(text, "\x1b") {
				t.Errorf("want healthy %t, %d warnings and %q, got:\n%s", c.healthy, c.warnings, c.text, text)
			}
		})
	}
}

func TestMembershipIsReported(t *testing.T) {
	before := policytest.NewCA(policy.Policy{}).Policy
	after, err := before.Amend(policytest.Amendment(before, policytest.Evict(4)), 0)
	if err != nil {
		t.Fatal(err)
	}
	for text, in := range map[string]*policy.Policy{"Operator 4 (operator-4) leaves.": before, "only 6 of the 7 seats are filled": after} {
		r := &Report{Healthy: true}
		r.describeMembership(in, after)
		var out strings.Builder
		if err := r.WriteText(&out); err != nil || !strings.Contains(out.String(), text) || strings.Contains(out.String(), "Healthy.") {
			t.Errorf("want %q, and not plain health, in:\n%s", text, &out)
		}
	}
}

// By the clock, the amendment has been in force for a day.
func TestTheOperatorsAreThoseOfTheFirstUnpublishedBatch(t *testing.T) {
	l := logtest.NewWithPolicy(t, policy.Policy{WindowLength: logtest.WindowLength, Start: time.Now().Add(-24 * time.Hour).Truncate(time.Second)}, 1)
	founding := l.Policy()
	l.Amend(policytest.Evict(7))
	mirror := []string{logtest.Serve(t, l.Handler)}
	for _, want := range []struct {
		operators int
		onItsWay  bool
	}{{7, true}, {6, true}, {6, false}} {
		r, err := Take(t.Context(), founding, mirror)
		logtest.Must(t, err)
		if len(r.Operators) != want.operators || (r.Amendment != nil) != want.onItsWay {
			t.Errorf("with %d windows: %d operators, and amendment %v", l.Count(), len(r.Operators), r.Amendment)
		}
		l.Append(0, logtest.Everyone)
	}
}

func TestAMirrorWithGapsIsNotOK(t *testing.T) {
	s := newStage(t, 0)
	mirror := logtest.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != api.PathHealth {
			_, _ = w.Write(s.views[1])
			return
		}
		w.WriteHeader(http.StatusServiceUnavailable)
		_, _ = w.Write([]byte(`{"problem": "it lacks 3 live batches"}`))
	}))
	r, err := Take(t.Context(), s.ca.Policy, []string{mirror})
	if err != nil || r.Mirrors[0].State != Impaired || len(r.Warnings) != 1 {
		t.Errorf("got %+v, %v", r, err)
	}
}

func TestStaleMirror(t *testing.T) {
	s := newStage(t, 0)
	mirror := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(s.first) }))
	defer mirror.Close()
	r, err := Take(t.Context(), s.ca.Policy, []string{mirror.URL, s.servers[1].URL})
	if err != nil || r.Mirrors[0].State != Behind || r.Mirrors[1].State != OK {
		t.Errorf("got %+v, %v", r, err)
	}
}

func TestASourceWhoseViewIsTooLargeForTheLinkIsReached(t *testing.T) {
	l := logtest.New(t, 1)
	log, err := logclient.New(logtest.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == api.PathView {
			<-r.Context().Done()
		} else {
			l.Handler.ServeHTTP(w, r)
		}
	})), l.Policy(), http.DefaultClient)
	logtest.Must(t, err)
	read := func() (s Source) {
		ctx, cancel := context.WithTimeout(t.Context(), 6*time.Second)
		defer cancel()
		s.read(ctx, log)
		return s
	}
	if s := read(); s.State != Unreachable {
		t.Errorf("with no list to make its view large, it is %+v", s)
	}
	l.Revoke(1, revocation.New([]revocation.Range{revocation.One(0)}, nil))
	if s := read(); s.State == Unreachable || s.Serves == nil || *s.Serves != 1 || s.Error == "" {
		t.Errorf("it is %+v", s)
	}
}

func TestANewcomerThatHasNotStartedGetsAWarning(t *testing.T) {
	l := logtest.New(t, 1)
	l.Amend(policytest.Evict(7), policytest.Admit(8))
	r, err := Take(t.Context(), l.Policy(), []string{logtest.Serve(t, l.Handler)})
	logtest.Must(t, err)
	if all := strings.Join(r.Warnings, "\n"); !strings.Contains(all, "operator 8, which joins with batch 3, is unreachable") {
		t.Error(all)
	}
}
