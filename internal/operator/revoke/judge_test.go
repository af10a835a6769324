package revoke

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"log/slog"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/lab/history"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/internal/log/nameindex"
	"github.com/lantern-trust/lantern/internal/operator/archive"
	"github.com/lantern-trust/lantern/internal/protocol/order/account"
	"github.com/lantern-trust/lantern/internal/protocol/order/ordertest"
	"github.com/lantern-trust/lantern/internal/protocol/tally"
	"github.com/lantern-trust/lantern/internal/protocol/tally/tallytest"
	"github.com/lantern-trust/lantern/internal/storage/wal"
	"github.com/lantern-trust/lantern/internal/validate"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/revocation"
	"github.com/lantern-trust/lantern/window"
)

const five, seven policy.Set = 0b111110, 0b11111110

// A world is a judge with a real log and archive, on fake time.
type world struct {
	*testing.T
	*Judge
	*tallytest.Script
	author  *history.Author
	dir     string
	records records
	site    request.Verdict // what every challenge comes to
	mu      sync.Mutex      // for Stored
}

type records map[string]account.Record

func (r records) Record(id string) (account.Record, error) {
	record := r[id]
	record.ID = id
	return record, nil
}

// Asked has the other operators know no more.
func (records) Asked(_, _ string) bool { return true }

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func key(name string) []byte { return ordertest.NewKey(name).SPKI }

func inWorld(t *testing.T, test func(*world)) {
	inWorldOf(t, policy.Policy{Period: time.Minute, WindowLength: 32}, test)
}

func inWorldOf(t *testing.T, shape policy.Policy, test func(*world)) {
	synctest.Test(t, func(t *testing.T) {
		p, keys := policytest.New(policy.Policy{Lifetime: 3, Start: time.Now(), Period: shape.Period, WindowLength: shape.WindowLength}, 7)
		w := &world{T: t, Script: tallytest.New(p), author: &history.Author{Policy: p, Keys: keys}, dir: t.TempDir(), records: records{}}
		logger := slog.New(slog.DiscardHandler)
		store := must(logstore.Open(t.TempDir(), p, logstore.Config{}, logger))
		w.Judge = New(Options{
			Log: store, Accounts: w.records, Now: time.Now, Logger: logger,
			Names:    must(nameindex.Open(t.TempDir(), true, store, logger)),
			Board:    sure(OpenBoard(nil, filepath.Join(t.TempDir(), NoticeFile), store, logger)),
			Validate: func(job validate.Job) { job.Done(w.site) },
			Archive: must(archive.Open(archive.Options{
				Policy: p, Self: 1, Dir: w.dir, Log: store, Logger: logger, Read: w.read, Peer: func(int) *http.Client { panic("no list is missing") },
			})),
		})
		ctx, cancel := context.WithCancel(t.Context())
		var running sync.WaitGroup
		for _, run := range []func(context.Context) error{w.Judge.Run, w.Archive.Run, w.Names.Run} {
			running.Go(func() { _ = run(ctx) })
		}
		defer running.Wait()
		defer cancel()
		time.Sleep(p.Period / 2)
		test(w)
	})
}

func (w *world) read(name mtc.Hash) ([]byte, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.Stored[name] == nil {
		return nil, wal.ErrNotFound
	}
	return w.Stored[name], nil
}

func (w *world) Say(r *request.Request, yes policy.Set) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.Script.Say(r, yes)
}

func (w *world) tally() *tally.Result {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.Close()
}

func (w *world) publish(r *tally.Result) {
	if err := errors.Join(w.Judge.Log.StageRevocations(r.Window.Number, r.Revocations), w.author.Publish(w.Judge.Log, r.Window, r.Bundles, seven)); err != nil {
		w.Fatal(err)
	}
}

// next publishes a batch, and returns the index of its first entry.
func (w *world) next() uint64 {
	r := w.tally()
	time.Sleep(w.Policy.Period / 2)
	w.publish(r)
	time.Sleep(w.Policy.Period / 2)
	return r.Window.Head().Start
}

func (w *world) order(owner, subject string, names ...string) *request.Request {
	return &request.Request{Batch: w.Open(), Method: request.HTTP01, Account: key(owner), Key: key(subject), Names: names}
}

func (w *world) issue(owner, subject string, names ...string) (*request.Request, uint64) {
	r := w.order(owner, subject, names...)
	w.Say(r, seven)
	return r, w.next()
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
	w.Submit(validate.Job{ID: r.ID(w.Policy), Request: r, Batch: r.Batch, Need: func() validate.Need { return validate.Urgent }, Done: func(v request.Verdict) { verdicts <- v }})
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
		w.want(naming(w.revocation("thief", thief, thiefs), index, thiefs), "not made for the origin")
		w.want(naming(w.revocation("thief", thief, thiefs), 1<<20), "no entry")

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
		w.want(forged, "the origin must be")

		old, successor := must(request.Thumbprint(key("owner"))), must(request.Thumbprint(key("heir")))
		w.records[old] = account.Record{Ends: []account.End{{Next: key("heir")}}}
		w.want(w.revocation("heir", site, index), "")
		w.want(w.revocation("owner", site, index), "another key")
		w.records[successor] = account.Record{Ends: []account.End{{}}}
		w.want(w.revocation("heir", site, index), "deactivated")

		renew := func(r *request.Request) (verdict request.Verdict) {
			verdict = request.Refusal(request.ServerInternal, 0, "no verdict")
			must(0, w.decide(validate.Job{ID: r.ID(w.Policy), Request: r, CAAOnly: true, Done: func(v request.Verdict) { verdict = v }}))
			return verdict
		}
		for signer, want := range map[string]bool{"owner": true, "heir": true, "thief": false} {
			if v := renew(w.revocation(signer, site, index)); v.Yes() != want {
				w.Errorf("asked to renew a yes for %s, it says %+v", signer, v)
			}
		}
		forged.Revocation = w.revocation("thief", site, index).Revocation
		if v := renew(forged); !v.Yes() {
			w.Errorf("asked to renew a yes for a challenge that has since been taken down, it says %+v", v)
		}
		w.want(w.revocation("thief", site, index), "neither")
	})
}

func TestAWarrantShowsRecentControlOfAllNames(t *testing.T) {
	inWorld(t, func(w *world) {
		before, _ := w.issue("heir", "one", "a.test", "b.test")
		site, index := w.issue("owner", "site", "a.test", "b.test")
		part, _ := w.issue("heir", "two", "a.test")
		failed := w.order("heir", "three", "a.test", "b.test")
		w.Say(failed, 0)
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
		if found("heir") != whole.ID(w.Policy) || found("thief") != (request.ID{}) {
			w.Errorf("the log has the warrants %v and %v", found("heir"), found("thief"))
		}
		w.next()
		w.want(with("heir", whole), "older")
	})
}

func TestARevocationNamesEveryOldEntry(t *testing.T) {
	for _, format := range []window.Format{window.Format1, window.Format2} {
		inWorld(t, func(w *world) {
			w.Format = format
			site := w.order("owner", "site", "a.test")
			w.Say(site, five)
			one := w.next()
			w.Absent = 1 << 1
			w.Say(site, seven)
			two := w.next()
			if format == window.Format1 {
				w.want(w.revocation("site", site, one), "upgraded")
			}
			w.Format = window.Format2
			other, others := w.issue("owner", "other", "a.test")
			for _, index := range []uint64{one, two} {
				if got := must(w.Origin(index)).Indexes; !slices.Equal(got, []uint64{one, two}) {
					w.Errorf("in format %d, entry %d leads to %v", format, index, got)
				}
			}
			w.want(w.revocation("site", site, two), "")
			if format == window.Format1 {
				w.want(w.revocation("owner", site, one), "no account is on record")
				stranger := naming(w.revocation("other", other, others), one)
				stranger.Revocation.Origin = request.ID{}
				w.want(stranger, "for another key")
				return
			}
			w.want(naming(w.revocation("site", site, one), one), "leaves out")
			groups, unread, err := archive.Reentered(w.dir, w.Judge.Log, w.Judge.Log.Latest().Window, 0)
			if len(groups) != 1 || !slices.Equal(groups[0], []uint64{one, two}) || unread != nil || err != nil {
				w.Errorf("a draft finds %v, %v, %v", groups, unread, err)
			}
		})
	}
}

func TestACertificateForAListedKeysNegatedPointIsToBeRenewed(t *testing.T) {
	inWorld(t, func(w *world) {
		negated := w.order("other", "site", "b.test")
		negated.Key = revocation.Negated(negated.Key)
		w.Say(negated, seven)
		twin := w.next()
		_, sound := w.issue("other", "sound", "c.test")
		site, index := w.issue("owner", "site", "a.test")
		w.Say(w.revocation("site", site, index, sha256.Sum256(site.Key)), seven)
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
		w.Say(w.revocation("site", site, index), seven)
		w.next()
		w.want(w.revocation("site", site, index), "already revoked")
		if !must(w.RenewEarly(twin)).IsZero() {
			w.Error("another certificate of a sound key is to be renewed")
		}
		listing := w.revocation("site", site, index, sha256.Sum256(site.Key))
		w.want(listing, "")
		w.Say(listing, seven)

		// The operator is three windows behind, and must not say yes until it has the list.
		missed := []*tally.Result{w.tally(), w.tally(), w.tally()}
		verdicts := w.submit(w.order("owner", "site", "c.test"))
		if time.Sleep(3 * w.Policy.Period); len(verdicts) > 0 {
			w.Fatalf("without the list it says %+v", <-verdicts)
		}
		for _, r := range missed {
			w.publish(r)
		}
		if v := <-verdicts; v.Problem != request.BadPublicKey {
			w.Errorf("with the list it says %+v", v)
		}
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
		w.Say(w.order("owner", "site", "a.test"), five)
		list := revocation.New([]revocation.Range{revocation.One(w.next())}, nil)
		w.want(&request.Request{Batch: w.Open(), Method: request.Approval, Revocation: &request.Revocation{List: list}}, "")
	})
}

// The judge is not asked about the decision, as if it had restarted since its yes.
func TestWhatADecisionLeavesOverIsRevoked(t *testing.T) {
	inWorld(t, func(w *world) {
		site, spared := w.order("owner", "site", "a.test"), w.order("owner", "spared", "b.test")
		w.Say(site, five)
		w.Say(spared, five)
		one := w.next()
		list := revocation.New([]revocation.Range{revocation.One(one)}, nil)
		w.Absent = 1 << 1
		w.Say(site, seven)
		w.Say(spared, seven)
		two := w.next()
		for range 6 {
			w.next()
		}
		submitted := make(chan *request.Request, 10)
		go func() {
			_ = w.Sweep(w.Context(), func(_ context.Context, requests []*request.Request) ([]*request.HeldReceipt, error) {
				for _, r := range requests {
					submitted <- r
				}
				return nil, nil
			})
		}()
		decision := &request.Request{Batch: w.Open(), Method: request.Approval, Revocation: &request.Revocation{List: list}}
		w.Say(decision, seven)
		w.next()
		if len(submitted) != 1 {
			w.Fatalf("%d revocations follow the decision", len(submitted))
		}
		r := <-submitted
		if w.want(r, ""); request.NewVerifier(w.Policy).Verify(r, r.ID(w.Policy)) != nil {
			w.Error("the proof is bad")
		}
		w.want(w.revocation("thief", spared, two+1), "neither")
		w.Say(r, seven)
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
		untold := w.revocation("site", site, index)
		untold.Revocation.Origin = request.ID{}
		w.want(untold, "the origin must be")
	})
}
