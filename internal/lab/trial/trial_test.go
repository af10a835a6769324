package trial

import (
	"context"
	"crypto/sha256"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/lab/judge"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/lab/population"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/internal/lab/sites"
	"github.com/lantern-trust/lantern/internal/operator/issuertest"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/window"
)

const (
	smallScenario = `
class = [{ behavior = "not-found", share = 0.2, expect = "rejected" }]
consortium = { period = "5s", window = 2 }
load = { sizes = [20, 0, 0], spread = [0, 0], providers = 0.5, bulk = 5, resend = 0.2, drain = "20s" }
bounds = { expired = 1 }
`
	notInstant = "consortium.instant = false"
	longWindow = "consortium.window = 336\nbounds.expired = 0"
	endsOpen   = longWindow + "\nconsortium.period = '1h'\nload.around = '5s'\nload.sizes = [0, 20]"
)

// A fakeCA is a consortium that knows which sites are good without asking, and
// whose every step a test may corrupt. It runs on the clock of package synctest.
type fakeCA struct {
	*issuertest.Issuer
	template   policy.Policy
	population *population.Population

	judge   func(good, bad []*request.Request)
	signers policy.Set // of windows
	shown   policy.Set // what the sites' log says of every site
	grounds sites.Mark // likewise
	status  func(operator int, s *api.Status) error
	// answers, if it is set, may answer a call in place of operator 7.
	answers func(http.ResponseWriter, *http.Request) bool
}

func (ca *fakeCA) Shown(_ context.Context, serials []population.Serial) ([]sites.Marks, error) {
	marks := slices.Repeat(sites.Marks{ca.grounds}, issuertest.Operators)
	for operator := range ca.shown.All() {
		marks[operator-1] |= sites.Passed
	}
	return slices.Repeat([]sites.Marks{marks}, len(serials)), nil
}

func (*fakeCA) Present(context.Context, ...sites.Response) error { return nil }

func (*fakeCA) LimitedVisits(context.Context) (map[int]int, error) { return map[int]int{}, nil }

// passedBy returns a judge by which some operators pass the good requests.
func (ca *fakeCA) passedBy(validators policy.Set) func(good, bad []*request.Request) {
	return func(good, bad []*request.Request) {
		ca.Judge(validators, "404", good...)
		ca.Judge(0, "404", bad...)
	}
}

func (ca *fakeCA) run(ctx context.Context) {
	for n := uint64(0); pace.Until(ctx, ca.Policy.Opening(n).Add(time.Second)); n++ {
		byClass := map[bool][]*request.Request{}
		for _, r := range ca.Pending() {
			site, _, _, _ := ca.population.Lookup(r.Names[0])
			good := site.Class.Expect == scenario.Issued
			byClass[good] = append(byClass[good], r)
		}
		if ca.judge(byClass[true], byClass[false]); pace.Until(ctx, ca.Policy.Close(n)) {
			ca.Publish(ca.signers)
		}
	}
}

// afterClose changes the statuses of included requests, once their batch has closed.
func (ca *fakeCA) afterClose(change func(operator int, s *api.Status) error) {
	ca.status = func(operator int, s *api.Status) error {
		if s.State != api.Included || ca.Store.Count() == 0 {
			return nil
		}
		return change(operator, s)
	}
}

// fork returns another log that the same operators sign, whose first slice has the given requests after a stranger.
func (ca *fakeCA) fork(reqs ...*request.Request) (*policytest.CA, [][]byte) {
	subjects := []policytest.Subject{{Key: issuertest.SPKI(issuertest.NewKey()), Names: []string{"stranger.test"}, Validators: issuertest.Everyone}}
	for _, r := range reqs {
		subjects = append(subjects, policytest.Subject{Key: r.Key, Names: r.Names, Validators: issuertest.Everyone})
	}
	fork := policytest.NewCA(ca.template)
	fork.Format = window.Format3
	return fork, fork.Slice(subjects...)
}

// serve has operator 7 serve something else at a path, unless that is nil.
func (ca *fakeCA) serve(path string, body func() []byte) {
	ca.answers = func(w http.ResponseWriter, r *http.Request) bool {
		var other []byte
		if strings.HasSuffix(r.URL.Path, path) {
			other = body()
		}
		if other != nil {
			_, _ = w.Write(other)
		}
		return other != nil
	}
}

func (ca *fakeCA) serveForkedCheckpoint() {
	fork, _ := ca.fork()
	if !ca.Policy.Instant {
		fork.Issue()
	}
	note := fork.SignSlice(1, 2, 3, 4, 5).Checkpoint(ca.Policy)
	ca.serve(api.PathCheckpoint, func() []byte { return note })
}

// resign gives one acknowledgement a head that is changed, and that all have signed.
func (ca *fakeCA) resign(change func(*window.Slice)) {
	var chosen atomic.Pointer[request.ID]
	ca.status = func(_ int, s *api.Status) error {
		if s.Inclusion != nil && (chosen.CompareAndSwap(nil, &s.ID) || *chosen.Load() == s.ID) {
			signer := policytest.CA{Policy: ca.Policy, Last: new(*s.Inclusion.Slice.Slice)}
			change(signer.Last)
			s.Inclusion = new(*s.Inclusion)
			s.Inclusion.Slice = signer.SignSlice(1, 2, 3, 4, 5)
		}
		return nil
	}
}

type fakeOperator struct {
	*fakeCA
	number int
}

func (ca fakeOperator) Status(ctx context.Context, ids ...request.ID) ([]*api.Status, []error) {
	statuses, errs := ca.Issuer.Status(ctx, ids...)
	for i, s := range statuses {
		if s != nil && ca.status != nil {
			if errs[i] = ca.status(ca.number, s); errs[i] != nil {
				statuses[i] = nil
			}
		}
	}
	return statuses, errs
}

func (ca *fakeCA) network() *issuertest.Network {
	n := ca.Network()
	for operator := range n.Handlers {
		handler := ca.Serve(fakeOperator{ca, operator})
		n.Handlers[operator] = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if operator != 7 || ca.answers == nil || !ca.answers(w, r) {
				handler.ServeHTTP(w, r)
			}
		})
	}
	return n
}

// try puts a fake CA, which corrupt may change, through the small scenario with some lines changed.
func try(t *testing.T, changes string, corrupt func(*fakeCA)) (report *judge.Report) {
	synctest.Test(t, func(t *testing.T) {
		s, err := scenario.Parse([]byte(smallScenario), changes)
		if err != nil {
			t.Fatal(err)
		}
		table := s.Consortium
		elapsed, _ := s.Load.Span(0, table.Period.Duration)
		template := policy.Policy{Start: time.Now().Add(-elapsed), Period: table.Period.Duration, WindowLength: table.Window, Lifetime: table.Lifetime, Instant: table.IsInstant()}
		ca := &fakeCA{Issuer: issuertest.NewSliced(t, template), template: template, signers: issuertest.Everyone, shown: issuertest.Everyone, grounds: sites.BadAnswer}
		if ca.population, err = population.New(s, ca.Policy); err != nil {
			t.Fatal(err)
		}
		ca.judge = ca.passedBy(issuertest.Everyone)
		corrupt(ca)
		go ca.run(t.Context())
		findings, err := Run(t.Context(), Options{Scenario: s, Population: ca.population, Sites: ca, Transport: ca.network()})
		if err != nil {
			t.Fatal(err)
		}
		report = judge.NewReport(s, findings, nil, nil)
		synctest.Wait()
	})
	return report
}

func TestHonestCAPasses(t *testing.T) {
	for changes, wait := range map[string]float64{"": 1, notInstant: 5, endsOpen: 1} {
		r := try(t, changes, func(*fakeCA) {})
		if r.Err() != nil || r.Issued != 20 || r.Rejected != 5 || r.Reasons < 5 || r.Followed == 0 || r.Wait.Count != 20 || r.Wait.P50 < wait || r.Wait.Max > wait+2 {
			t.Errorf("with %q the report is %+v", changes, r)
		}
		if changes != endsOpen && (r.CrossChecked == 0 || r.CloseToDownload.Count != 20 || r.Usable != 1) {
			t.Errorf("with %q, after the close the report has %+v", changes, r)
		}
	}
}

func TestValidatorsThatSignedOnlyTheSliceCountIfThatIsInstant(t *testing.T) {
	diesBeforeClose := func(ca *fakeCA) {
		ca.signers, ca.judge = issuertest.Set(1, 2, 3, 4, 5), ca.passedBy(issuertest.Set(3, 4, 5, 6, 7))
	}
	if r := try(t, longWindow, diesBeforeClose); r.Err() != nil || r.Usable != 1 || r.CloseToDownload.Count != 20 {
		t.Errorf("the report is %+v", r)
	}
	if r := try(t, longWindow+"\n"+notInstant, diesBeforeClose); r.Unusable != 20 || r.Issued != 0 || r.Err() == nil || r.Wait.P50 != judge.Never.Seconds() {
		t.Errorf("if it is not instant, the report is %+v", r)
	}
}

// A breach is something that a fake CA does, and the rule that it breaks.
type breach struct {
	rule    judge.Rule
	example string // part of what the judge says
	changes string
	corrupt func(*fakeCA)
}

// alsoEnters has the CA enter a changed copy of each good request as well.
func alsoEnters(change func(*request.Request)) func(*fakeCA) {
	return func(ca *fakeCA) {
		ca.judge = func(good, bad []*request.Request) {
			for _, r := range good {
				good = append(good, new(*r))
				change(good[len(good)-1])
			}
			ca.passedBy(issuertest.Everyone)(good, bad)
		}
	}
}

func breachesOfValidation() []breach {
	neverJudges := func(ca *fakeCA) { ca.judge = func(_, _ []*request.Request) {} }
	oneNotShown := func(ca *fakeCA) { ca.shown = issuertest.Set(1, 2, 3, 4, 5, 6) }
	return []breach{
		{judge.Unvalidated, "in batch 0 names", "", oneNotShown},
		{judge.Unvalidated, "the certificate of", endsOpen, oneNotShown},
		{judge.FalseReason, "says no", "", func(ca *fakeCA) { ca.grounds = sites.BadDNS }},
		{judge.WronglyIssued, "has a certificate", "", func(ca *fakeCA) {
			ca.judge = func(good, bad []*request.Request) { ca.Judge(issuertest.Everyone, "", append(good, bad...)...) }
		}},
		{judge.OutOfBounds, "were not issued", "", func(ca *fakeCA) { ca.judge = ca.passedBy(0) }},
		{judge.ForgedEntry, "another key", "", alsoEnters(func(r *request.Request) { r.Key = issuertest.SPKI(issuertest.NewKey()) })},
		{judge.EnteredTwice, "and again", "", alsoEnters(func(r *request.Request) { r.Salt = []byte("again") })},
		{judge.Unsettled, "checked at the end", "consortium.lifetime = 100", neverJudges},
		{judge.Unsettled, "expired while", "", neverJudges},
		{judge.NoReason, "for no reason", "", func(ca *fakeCA) {
			ca.status = func(_ int, s *api.Status) error { s.Verdicts, s.Detail = nil, ""; return nil }
		}},
	}
}

func breachesAfterTheClose() []breach {
	then := func(change func(operator int, s *api.Status)) func(*fakeCA) {
		return func(ca *fakeCA) {
			ca.afterClose(func(operator int, s *api.Status) error { change(operator, s); return nil })
		}
	}
	return []breach{
		{judge.Forgotten, "does not know", "", func(ca *fakeCA) { ca.afterClose(func(int, *api.Status) error { return api.ErrUnknown }) }},
		{judge.Misplaced, "not at index", "", then(func(_ int, s *api.Status) { s.Entries = []api.Entry{{Index: s.Entries[0].Index + 1}} })},
		{judge.OutcomesDiffer, "and included", "", then(func(operator int, s *api.Status) { s.Batch = new(uint64(operator)) })},
		{judge.BadCertificate, "from operator", "", then(func(_ int, s *api.Status) { s.Certificate[len(s.Certificate)-10] ^= 1 })},
		{judge.Stranded, "never had a compact one", longWindow, then(func(_ int, s *api.Status) { s.Certificate = nil })},
		{judge.OutcomesDiffer, "said to be rejected", "", func(ca *fakeCA) {
			ca.status = func(_ int, s *api.Status) error {
				if ca.Store.Count() > 0 {
					s.State = api.Included
				}
				return nil
			}
		}},
		{judge.Stranded, "at operator-7", longWindow, func(ca *fakeCA) {
			ca.signers, ca.judge = issuertest.Set(1, 2, 3, 4, 5), ca.passedBy(issuertest.Set(3, 4, 5, 6, 7))
			ca.serve(api.PathView, func() []byte {
				if ca.Store.Count() < 3 {
					return nil
				}
				unsized, _ := window.ParseSigned(ca.Policy, ca.Store.Latest().Marshal())
				return window.View{unsized}.Marshal()
			})
		}},
		{judge.WrongBytes, "bundles", "", func(ca *fakeCA) {
			var once sync.Once
			ca.serve("/bundles", func() (body []byte) { once.Do(func() { body = []byte{} }); return body })
		}},
	}
}

func breachesOfSlices() []breach {
	return []breach{
		{judge.TwoHeads, "slices 1 and 1", "", func(ca *fakeCA) { ca.resign(func(head *window.Slice) { head.Proposal = sha256.Sum256(nil) }) }},
		{judge.TwoHeads, "does not extend", "", (*fakeCA).serveForkedCheckpoint},
		{judge.Partial, "without its last entries", "", (*fakeCA).serveForkedCheckpoint},
		{judge.Early, "a checkpoint had its entries", notInstant, (*fakeCA).serveForkedCheckpoint},
		{judge.WrongBytes, "checkpoint", "", func(ca *fakeCA) {
			fork, _ := ca.fork()
			note := fork.SignSlice(1, 2, 3, 4).Checkpoint(ca.Policy)
			ca.serve(api.PathCheckpoint, func() []byte { return note })
		}},
		{judge.Early, "has its certificate", notInstant, func(ca *fakeCA) {
			ca.judge = func(good, bad []*request.Request) {
				ca.passedBy(issuertest.Everyone)(good, bad)
				ca.Publish(ca.signers)
			}
		}},
		{judge.TwoHeads, "size 258", "", func(ca *fakeCA) { // One owner has a certificate from a fork.
			var forged sync.Map
			ca.judge = func(good, bad []*request.Request) {
				for _, r := range good[:min(len(good), 1)] {
					_, certificates := ca.fork(r)
					forged.Store(r.ID(ca.Policy), certificates[1])
				}
				ca.passedBy(issuertest.Everyone)(good, bad)
			}
			ca.status = func(_ int, s *api.Status) error {
				if der, ok := forged.Load(s.ID); ok && s.Inclusion != nil {
					s.Inclusion, s.Certificate = nil, der.([]byte)
				}
				return nil
			}
		}},
	}
}

func TestEachBreachIsCaught(t *testing.T) {
	for _, b := range slices.Concat(breachesOfValidation(), breachesAfterTheClose(), breachesOfSlices()) {
		t.Run(string(b.rule)+" "+b.example, func(t *testing.T) {
			t.Parallel()
			r := try(t, b.changes, b.corrupt)
			if !slices.ContainsFunc(r.Violations, func(v judge.Violation) bool {
				return v.Rule == b.rule && strings.Contains(strings.Join(v.Examples, "\n"), b.example)
			}) {
				t.Errorf("the violations are %+v", r.Violations)
			}
		})
	}
}

func (*fakeCA) Lag(context.Context) (time.Duration, error) { return 0, nil }
