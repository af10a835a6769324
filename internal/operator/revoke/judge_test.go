package revoke

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"log/slog"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/lab/history"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/log/nameindex"
	"github.com/lantern-trust/lantern/internal/operator/origins"
	"github.com/lantern-trust/lantern/internal/operator/origins/originstest"
	"github.com/lantern-trust/lantern/internal/protocol/order/ordertest"
	"github.com/lantern-trust/lantern/internal/validate"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/revocation"
)

// A world is a judge with real stores, on fake time.
type world struct {
	*testing.T
	*Judge
	*originstest.Script
	author *history.Author
	keys   *ordertest.Keeper
	calls  atomic.Int64    // by the archive, to peers
	site   request.Verdict // what every challenge comes to
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func key(name string) []byte { return ordertest.NewKey(name).SPKI }

func inWorld(t *testing.T, test func(*world)) {
	inWorldOf(t, policy.Policy{Period: time.Minute, WindowLength: 32, Instant: true}, test)
}

func inWorldOf(t *testing.T, shape policy.Policy, test func(*world)) {
	synctest.Test(t, func(t *testing.T) {
		shape.Start = time.Now()
		p, keys := policytest.New(shape, 7)
		w := &world{T: t, Script: originstest.New(t, p), author: &history.Author{Policy: p, Keys: keys}, keys: ordertest.NewKeeper()}
		store, logger := w.Store, slog.New(slog.DiscardHandler)
		w.Judge = New(Options{
			Log: store, Accounts: w.keys, Now: time.Now, Logger: logger,
			Names:    must(nameindex.Open(t.TempDir(), true, store, logger)),
			Board:    sure(OpenBoard(nil, filepath.Join(t.TempDir(), NoticeFile), store, logger)),
			Validate: func(job validate.Job) { job.Done(w.site) },
			Origins:  Origins{Slices: func() *origins.Origins { return w.Slices }},
		})
		ctx, cancel := context.WithCancel(t.Context())
		var running sync.WaitGroup
		for _, run := range []func(context.Context) error{w.Judge.Run, w.Names.Run} {
			running.Go(func() { _ = run(ctx) })
		}
		defer running.Wait()
		defer cancel()
		time.Sleep(p.Period / 2)
		test(w)
	})
}

func (w *world) Open() uint64 { return w.Store.Count() }

// next publishes the open batch at its close.
func (w *world) next() {
	time.Sleep(w.Policy.Period / 2)
	w.Close()
	time.Sleep(w.Policy.Period / 2)
}

func (w *world) decision(indexes ...uint64) *request.Request {
	return naming(&request.Request{Batch: w.Open(), Method: request.Approval, Revocation: new(request.Revocation)}, indexes...)
}

func (w *world) order(owner, subject string, names ...string) *request.Request {
	return &request.Request{Batch: w.Open(), Method: request.HTTP01, Account: key(owner), Key: key(subject), Names: names}
}

func (w *world) issue(owner, subject string, names ...string) (*request.Request, uint64) {
	r := w.order(owner, subject, names...)
	defer w.next()
	return r, w.Enter(r)
}

// revocation returns what an honest client would send.
func (w *world) revocation(signer string, of *request.Request, index uint64, keys ...mtc.Hash) *request.Request {
	return &request.Request{
		Batch: w.Open(), Method: request.Signature, Account: key(signer), Key: of.Key, Names: of.Names,
		Revocation: must(w.Origin(index)).Revocation(keys...),
	}
}

func (w *world) submit(r *request.Request) <-chan request.Verdict {
	verdicts := make(chan request.Verdict, 1)
	w.Submit(validate.Job{ID: r.ID(w.Policy), Request: r, Need: func() validate.Need { return validate.Urgent }, Done: func(v request.Verdict) { verdicts <- v }})
	return verdicts
}

// want checks for a yes if detail is empty, and otherwise for a final no that has it.
func (w *world) want(r *request.Request, detail string) {
	w.Helper()
	select {
	case v := <-w.submit(r):
		if v.Yes() != (detail == "") || v.Yes() == v.Final || !strings.Contains(v.Detail, detail) {
			w.Errorf("got %+v, want %q", v, detail)
		}
	case <-time.After(time.Second):
		w.Errorf("no verdict, want %q", detail)
	}
}

func naming(r *request.Request, indexes ...uint64) *request.Request {
	r.Revocation.List = (&api.Origin{Indexes: indexes}).Revocation().List
	return r
}

func TestWhoMayRevoke(t *testing.T) {
	inWorld(t, func(w *world) {
		site, index := w.issue("owner", "site", "a.test", "b.test")
		thief, thiefs := w.issue("thief", "site", "thief.test") // Anyone can have another's key certified.
		w.want(w.revocation("site", site, index), "")
		w.want(w.revocation("owner", site, index), "")
		w.want(w.revocation("thief", site, index), "neither")
		w.want(naming(w.revocation("thief", thief, thiefs), index, thiefs), "not made for one request")
		w.want(naming(w.revocation("thief", thief, thiefs), index), "not made for the origin")
		w.want(naming(w.revocation("thief", thief, thiefs), 1<<21), "no entry")

		forged := w.revocation("thief", site, index)
		forged.Key = key("thief")
		w.want(forged, "not a request for this key")
		forged = w.revocation("thief", site, index)
		forged.Method, forged.Names = request.HTTP01, site.Names[:1]
		w.want(forged, "not a request for this key and these names")
		forged.Names = site.Names
		w.want(forged, "")
		w.site = request.Refusal(request.Unauthorized, 0, "404")
		w.want(forged, "404")
		forged.Revocation.Origin = request.ID{}
		w.want(forged, "404")

		w.changeKey("owner", "heir")
		w.want(w.revocation("heir", site, index), "")
		w.want(w.revocation("owner", site, index), "another key")
		w.keys.Add(ordertest.NewKey("heir").Deactivate(ordertest.NewKey("owner").Thumbprint))
		w.want(w.revocation("heir", site, index), "deactivated")
	})
}

func TestAWarrantShowsRecentControlOfAllNames(t *testing.T) {
	inWorld(t, func(w *world) {
		before, _ := w.issue("heir", "one", "a.test", "b.test")
		site, index := w.issue("owner", "site", "a.test", "b.test")
		part, _ := w.issue("heir", "two", "a.test")
		failed := w.order("heir", "three", "a.test", "b.test")
		whole, _ := w.issue("heir", "four", "a.test", "b.test", "c.test")
		with := func(signer string, warrant *request.Request) *request.Request {
			r := w.revocation(signer, site, index)
			r.Revocation.Warrant = warrant.ID(w.Policy)
			return r
		}
		w.want(with("heir", whole), "")
		w.want(with("thief", whole), "another account's")
		w.want(with("heir", before), "older")
		w.want(with("heir", part), "not shown control")
		w.want(with("heir", failed), "has no certificate")
		found := func(signer string) request.ID { return must(w.Warrant(w.revocation(signer, site, index), index)) }
		for range WarrantLife - 1 {
			w.next()
		}
		w.want(with("heir", whole), "") // long after the index of IDs has dropped it
		w.want(with("heir", failed), "has no certificate")
		if found("heir") != whole.ID(w.Policy) || found("thief") != (request.ID{}) {
			w.Errorf("the log has the warrants %v and %v", found("heir"), found("thief"))
		}
		w.next()
		w.want(with("heir", whole), "older")
	})
}

func TestARevocationNamesEveryOldEntry(t *testing.T) {
	inWorld(t, func(w *world) {
		site, one := w.issue("owner", "site", "a.test")
		two := w.Enter(site)
		w.want(naming(w.revocation("site", site, one), one), "") // The slicer adds one that is so new.
		for range 2 * w.Policy.Lifetime {
			w.wantTogether(one, two)
			w.next()
		}
		w.want(w.revocation("site", site, two), "")
		w.want(naming(w.revocation("site", site, one), one), "leaves out")
	})
}

// wantTogether checks that each of some entries leads to them all.
func (w *world) wantTogether(indexes ...uint64) {
	w.Helper()
	for _, index := range indexes {
		if got := must(w.Origin(index)).Indexes; !slices.Equal(got, indexes) {
			w.Errorf("entry %d leads to %v, want %v", index, got, indexes)
		}
	}
}

func TestACertificateForAListedKeysNegatedPointIsToBeRenewed(t *testing.T) {
	inWorld(t, func(w *world) {
		negated := w.order("other", "site", "b.test")
		negated.Key = revocation.Negated(negated.Key)
		twin := w.Enter(negated)
		_, sound := w.issue("other", "sound", "c.test")
		site, index := w.issue("owner", "site", "a.test")
		w.Grant(w.revocation("site", site, index, sha256.Sum256(site.Key)))
		w.next()
		if must(w.RenewEarly(twin)).IsZero() || !must(w.RenewEarly(sound)).IsZero() {
			w.Errorf("it is to be renewed at %v, and a sound one at %v", must(w.RenewEarly(twin)), must(w.RenewEarly(sound)))
		}
	})
}

func TestAListedKeyIsRefusedForEver(t *testing.T) {
	inWorld(t, func(w *world) {
		_, twin := w.issue("other", "site", "b.test")
		site, index := w.issue("owner", "site", "a.test")
		w.Grant(w.revocation("site", site, index))
		w.next()
		w.want(w.revocation("site", site, index), "already revoked")
		if !must(w.RenewEarly(twin)).IsZero() {
			w.Error("another certificate of a sound key is to be renewed")
		}
		listing := w.revocation("site", site, index, sha256.Sum256(site.Key))
		w.want(listing, "")
		w.Grant(listing)
		w.next()
		if at := must(w.RenewEarly(twin)); at.IsZero() || at.After(time.Now()) {
			w.Error("another certificate of the key is not to be renewed now")
		}
		for range w.Policy.WindowLength {
			w.next()
		}
		w.want(w.order("owner", "site", "c.test"), "compromised")
		w.want(w.order("owner", "new", "c.test"), "")
		w.want(&request.Request{Batch: w.Open(), Method: request.Approval, Revocation: &request.Revocation{List: listing.Revocation.List}}, "already revoked")
	})
}

func TestOnlyAQuorumsNoticeIsPosted(t *testing.T) {
	inWorld(t, func(w *world) {
		_, index := w.issue("owner", "site", "a.test")
		post := func(from time.Time, approvers int) error {
			d := &request.Decision{List: revocation.New([]revocation.Range{revocation.One(index)}, nil)}
			if !from.IsZero() {
				d.RenewFrom, d.RenewBy = from, from.Add(time.Hour)
			}
			for i, k := range w.author.Keys[:approvers] {
				if err := d.Approve(w.Policy, i+1, k.Cosign); err != nil {
					w.Fatal(err)
				}
			}
			return w.Board.take(must(json.Marshal(api.Notice{Decision: d.Marshal()})))
		}
		now := time.Now()
		if post(now, 4) == nil || post(time.Time{}, 5) == nil || w.Board.Notice() != nil {
			w.Fatal("it takes four approvals, or a revocation")
		}
		if post(now, 5) != nil || post(now, 6) != nil || post(now.Add(-time.Hour), 5) == nil {
			w.Fatal("it refuses the notice or its repeat, or takes an older one")
		}
		w.Board = sure(OpenBoard(nil, w.Board.path, w.Judge.Log, w.Logger))
		if at := must(w.RenewEarly(index)); at.Before(now) || !at.Before(now.Add(time.Hour)) {
			w.Errorf("after a restart, renewal is at %v", at)
		}
	})
}

func TestADecisionGetsAYes(t *testing.T) {
	inWorld(t, func(w *world) {
		_, index := w.issue("owner", "site", "a.test")
		w.want(w.decision(index), "")
	})
}

// The judge is not asked about the decision, as if it had restarted since its yes.
func TestWhatADecisionLeavesOverIsRevoked(t *testing.T) {
	inWorld(t, func(w *world) {
		site, spared := w.order("owner", "site", "a.test"), w.order("owner", "spared", "b.test")
		one := w.Enter(site)
		w.Enter(spared)
		w.next()
		two := w.Enter(site)
		w.Enter(spared)
		w.next()
		for range 6 {
			w.next()
		}
		submitted := make(chan *request.Request, 10)
		go func() {
			_ = w.Sweep(w.Context(), func(_ context.Context, requests []*request.Request) ([]*request.Receipt, error) {
				for _, r := range requests {
					submitted <- r
				}
				return nil, nil
			})
		}()
		time.Sleep(w.Policy.Period/4 + time.Second)
		w.Grant(w.decision(one))
		time.Sleep(w.Policy.Period / 4) // and no window comes
		if len(submitted) != 1 {
			w.Fatalf("%d revocations follow the decision", len(submitted))
		}
		r := <-submitted
		if w.want(r, ""); request.NewVerifier(w.Policy).Verify(r, r.ID(w.Policy)) != nil {
			w.Error("the proof is bad")
		}
		w.want(w.revocation("thief", spared, two+1), "neither")
		w.Grant(r)
		w.next()
		w.next()
		if revoked := w.Judge.Log.Revoked(); !revoked.HasIndex(two) || revoked.Count() != 2 || len(submitted) > 0 {
			w.Errorf("%v are revoked, and %d more are asked for", slices.Collect(revoked.Ranges()), len(submitted))
		}
	})
}

func TestAnAccountRevokesLongAfterItsOutcomeWasOwed(t *testing.T) {
	inWorldOf(t, policy.Policy{Period: 2 * time.Hour, WindowLength: 120}, func(w *world) {
		site, index := w.issue("owner", "site", "a.test")
		for range 100 { // over eight days
			w.next()
		}
		w.want(w.revocation("owner", site, index), "")
		for signer, want := range map[string]string{"owner": "", "thief": "neither"} {
			untold := w.revocation(signer, site, index)
			untold.Revocation.Origin = request.ID{}
			w.want(untold, want)
		}
	})
}
