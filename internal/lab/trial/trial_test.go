package trial

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/lab/judge"
	"github.com/lantern-trust/lantern/internal/lab/population"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/internal/lab/sites"
	"github.com/lantern-trust/lantern/internal/operator/issuertest"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

const smallScenario = `
class = [{ behavior = "not-found", share = 0.2, expect = "rejected" }]
consortium = { period = "1s", window = 2 }
load = { sizes = [20, 0, 0], spread = [0, 0], providers = 0.5, bulk = 5, resend = 0.2, drain = "20s" }
bounds = { expired = 1 }
`

// A fakeCA is a consortium that knows which sites are good without asking, and
// whose every step a test may corrupt.
type fakeCA struct {
	*issuertest.Issuer
	population *population.Population

	judge   func(r *request.Request, good bool)
	signers policy.Set
	shown   policy.Set // what the sites' log says of every site
	grounds sites.Mark // likewise
	status  func(operator int, s *api.Status) error
	// cutShort has the mirror answer with nothing.
	cutShort func(r *http.Request) (cut bool)
}

func (ca *fakeCA) Shown(_ context.Context, serials []population.Serial) ([]sites.Marks, error) {
	marks := slices.Repeat(sites.Marks{ca.grounds}, issuertest.Operators)
	for operator := range ca.shown.All() {
		marks[operator-1] |= sites.Passed
	}
	return slices.Repeat([]sites.Marks{marks}, len(serials)), nil
}

func (*fakeCA) Present(context.Context, ...sites.Response) error { return nil }

func (ca *fakeCA) judgeHonestly(r *request.Request, good bool) {
	if good {
		ca.Judge(issuertest.Everyone, "", r)
	} else {
		ca.Judge(0, "404", r)
	}
}

func (ca *fakeCA) run(ctx context.Context) {
	for n := uint64(0); pace.Until(ctx, ca.Policy.Close(n)); n++ {
		for _, r := range ca.Pending() {
			// The next batch's requests are sent at this very close.
			if site, _, _, _ := ca.population.Lookup(r.Names[0]); r.Batch <= n {
				ca.judge(r, site.Class.Expect == scenario.Issued)
			}
		}
		ca.Publish(ca.signers)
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

// try puts a fake CA, which corrupt may change, through the small scenario.
func try(t *testing.T, corrupt func(*fakeCA)) *judge.Report {
	s, err := scenario.Parse([]byte(smallScenario))
	if err != nil {
		t.Fatal(err)
	}
	template := policy.Policy{Period: time.Second, WindowLength: 2}
	var servers []*httptest.Server
	for range issuertest.Operators {
		server := httptest.NewUnstartedServer(nil)
		servers = append(servers, server)
		template.Operators = append(template.Operators, policy.Operator{URL: "http://" + server.Listener.Addr().String()})
	}
	ca := &fakeCA{Issuer: issuertest.New(t, template), signers: issuertest.Everyone, shown: issuertest.Everyone, grounds: sites.BadAnswer}
	// The load starts in a batch that opens after the slow part of setting up.
	s.Load.First = ca.Policy.OpenBatch(time.Now()) + 1
	if ca.population, err = population.New(s, ca.Policy); err != nil {
		t.Fatal(err)
	}
	ca.judge = ca.judgeHonestly
	corrupt(ca)
	for i, server := range servers {
		server.Config.Handler = ca.Serve(fakeOperator{ca, i + 1})
		server.Config.ErrorLog = slog.NewLogLogger(slog.DiscardHandler, slog.LevelError)
		server.Start()
		t.Cleanup(server.Close)
	}
	honest := ca.Serve(ca.Issuer)
	mirror := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if ca.cutShort == nil || !ca.cutShort(r) {
			honest.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(mirror.Close)

	var running sync.WaitGroup
	running.Go(func() { ca.run(t.Context()) })
	t.Cleanup(running.Wait)
	findings, err := Run(t.Context(), Options{Scenario: s, Population: ca.population, Sites: ca, Mirrors: []string{mirror.URL}})
	if err != nil {
		t.Fatal(err)
	}
	return judge.NewReport(s, findings, nil, nil)
}

func TestHonestCAPasses(t *testing.T) {
	t.Parallel()
	r := try(t, func(*fakeCA) {})
	if r.Err() != nil || r.Issued != 20 || r.Rejected != 5 || r.CrossChecked < 5 || r.Followed == 0 || r.CloseToPublish.Max <= 0 {
		t.Errorf("the report is %+v", r)
	}
}

func TestEachBreachIsCaught(t *testing.T) {
	for rule, corrupt := range map[judge.Rule]func(*fakeCA){
		judge.Unvalidated:   func(ca *fakeCA) { ca.shown = issuertest.Set(1, 2, 3, 4, 5, 6) },
		judge.FalseReason:   func(ca *fakeCA) { ca.grounds = sites.BadDNS },
		judge.WronglyIssued: func(ca *fakeCA) { ca.judge = func(r *request.Request, _ bool) { ca.judgeHonestly(r, true) } },
		judge.OutOfBounds:   func(ca *fakeCA) { ca.judge = func(r *request.Request, _ bool) { ca.judgeHonestly(r, false) } },
		judge.ForgedEntry: func(ca *fakeCA) {
			ca.judge = func(r *request.Request, good bool) {
				swapped := *r
				swapped.Key = issuertest.SPKI(issuertest.NewKey())
				ca.judgeHonestly(r, good)
				ca.judgeHonestly(&swapped, true)
			}
		},
		judge.EnteredTwice: func(ca *fakeCA) {
			ca.judge = func(r *request.Request, good bool) {
				again := *r
				again.Salt = []byte("again")
				ca.judgeHonestly(r, good)
				ca.judgeHonestly(&again, good)
			}
		},
		judge.Unsettled: func(ca *fakeCA) {
			closes := map[*request.Request]int{}
			ca.judge = func(r *request.Request, good bool) {
				if closes[r]++; closes[r] > 3 {
					ca.judgeHonestly(r, good)
				}
			}
		},
		judge.Forgotten: func(ca *fakeCA) { ca.status = func(int, *api.Status) error { return api.ErrUnknown } },
		judge.NoReason: func(ca *fakeCA) {
			ca.status = func(_ int, s *api.Status) error { s.Verdicts, s.Detail = nil, ""; return nil }
		},
		judge.OutcomesDiffer: func(ca *fakeCA) {
			var firstAsked sync.Map
			ca.status = func(operator int, s *api.Status) error {
				if s.State != api.Rejected {
					return nil
				}
				if first, _ := firstAsked.LoadOrStore(s.ID, operator); first != operator {
					s.Batch = new(*s.Batch + 1)
				}
				return nil
			}
		},
		judge.BadCertificate: func(ca *fakeCA) {
			ca.status = func(_ int, s *api.Status) error {
				if s.Certificate != nil {
					s.Certificate[len(s.Certificate)-10] ^= 1
				}
				return nil
			}
		},
		judge.WrongBytes: func(ca *fakeCA) {
			var once sync.Once
			ca.cutShort = func(r *http.Request) (cut bool) {
				if strings.HasSuffix(r.URL.Path, "/bundles") {
					once.Do(func() { cut = true })
				}
				return cut
			}
		},
	} {
		t.Run(string(rule), func(t *testing.T) {
			t.Parallel()
			r := try(t, corrupt)
			if !slices.ContainsFunc(r.Violations, func(v judge.Violation) bool { return v.Rule == rule }) {
				t.Errorf("the violations are %+v", r.Violations)
			}
		})
	}
}

func TestCertificatesWithoutTheirSignersAreUnusable(t *testing.T) {
	t.Parallel()
	r := try(t, func(ca *fakeCA) {
		ca.signers = issuertest.Set(1, 2, 3, 4, 5)
		ca.judge = func(r *request.Request, _ bool) { ca.Judge(issuertest.Set(3, 4, 5, 6, 7), "404", r) }
	})
	if r.Unusable != 25 || r.Issued != 0 || r.Err() == nil {
		t.Errorf("the report is %+v", r)
	}
}

func (*fakeCA) LimitedVisits(context.Context) (map[int]int, error) { return map[int]int{}, nil }
