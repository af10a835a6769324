//go:build drill

package drill

import (
	"crypto"
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"log/slog"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/acme"
	"github.com/lantern-trust/lantern/internal/acme/runner"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
	"github.com/lantern-trust/lantern/internal/lab/cluster"
	"github.com/lantern-trust/lantern/internal/lab/labtest"
	"github.com/lantern-trust/lantern/internal/lab/rig"
	"github.com/lantern-trust/lantern/internal/log/logclient"
	"github.com/lantern-trust/lantern/internal/operator"
	"github.com/lantern-trust/lantern/internal/operator/config"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/internal/storage/datadir"
	"github.com/lantern-trust/lantern/internal/storage/orderstore"
	"github.com/lantern-trust/lantern/internal/validate"
	"github.com/lantern-trust/lantern/internal/validate/observe"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// A plot is as many lying operators as the consortium allows for: 1, which is
// the owners' front door, and 2. They run inside the test, say yes to
// everything, and pack whatever request the test makes up.
type plot struct {
	lab   *rig.Rig
	liars []*operator.Operator
	skew  atomic.Int64 // of their clocks
}

type yesMan struct{ runner.Validator }

func (yesMan) Submit(job validate.Job) { job.Done(request.Verdict{}) }
func (yesMan) SubmitChallenge(c validate.Challenge) {
	c.Done(request.Verdict{Checked: time.Now().Unix()})
}

func newPlot(t *testing.T) *plot {
	p := &plot{lab: labtest.Start(t, labtest.Options{Scenario: "[consortium]\nperiod = \"3s\"\nlifetime = 8"})}
	for _, n := range p.lab.Operators[:2] {
		p.liars = append(p.liars, takeOver(t, n, operator.Parts{
			Now:        func() time.Time { return time.Now().Add(time.Duration(p.skew.Load())) },
			Validator:  func(operator.Validator) operator.Validator { return yesMan{} },
			Challenges: func(v runner.Validator) runner.Validator { return yesMan{v} },
		}))
	}
	return p
}

// takeOver runs an operator inside the test, with other parts.
func takeOver(t *testing.T, n *cluster.Node, parts operator.Parts) *operator.Operator {
	check(t, n.Stop())
	liar, done := must(operator.Open(must(config.Load(n.Config)), slog.New(slog.DiscardHandler), parts)), make(chan error)
	go func() { done <- liar.Run(t.Context()) }()
	t.Cleanup(func() { check(t, <-done) })
	pace.Poll(t.Context(), 50*time.Millisecond, func() bool { return !liar.Health().Recovering })
	return liar
}

// mendClocks ends the skew. The jump makes the liars' peers look silent, and
// until they are heard again a liar refuses to offer anything, forged or not.
func (v *victim) mendClocks() {
	v.skew.Store(0)
	v.outlast(v.lab.Policy.OpenBatch(time.Now()))
	for _, liar := range v.liars {
		pace.Poll(v.Context(), 50*time.Millisecond, func() bool {
			return !slices.ContainsFunc(liar.Health().Peers, func(p api.Peer) bool { return !p.Up })
		})
	}
}

// A victim is an owner at the lying front door.
type victim struct {
	*testing.T
	*plot
	name    string
	account *acmeclient.Account
	key     crypto.Signer
	forged  []*request.Request
}

func (p *plot) newVictim(t *testing.T, name string) *victim {
	door := must(acmeclient.Dial(t.Context(), http.DefaultClient, p.lab.Operator(1).ACME))
	return &victim{T: t, plot: p, name: name, account: must(door.Register(t.Context(), newKey())), key: newKey()}
}

// order makes an order and puts its response in DNS, where the owner forgets it.
func (v *victim) order() *acmeclient.Order {
	o := must(v.account.NewOrder(v.Context(), v.name))
	token := must(v.account.Challenge(v.Context(), o.Authorizations[0], request.DNS01)).Token
	check(v.T, v.lab.Sites.AddRecord(txtRecord(v.name, request.TXTValue(request.KeyAuthorization(token, path.Base(v.account.URL))))))
	return o
}

// validated returns the request of an order that all operators have validated.
// Its owner has signed for it, and only the front door has seen that.
func (v *victim) validated() *request.Request {
	o := v.order()
	check(v.T, v.account.Validate(v.Context(), o, request.DNS01))
	return v.signed(v.account, v.termsOf(o), v.key)
}

// termsOf reads an order from the front door's disk.
func (v *victim) termsOf(o *acmeclient.Order) order.Terms {
	dir := v.TempDir()
	check(v.T, os.CopyFS(dir, os.DirFS(filepath.Join(v.lab.Operator(1).Data, "acme", "orders"))))
	var id mtc.Hash
	check(v.T, id.UnmarshalText([]byte(path.Base(o.URL))))
	store, _, err := orderstore.Open(orderstore.Options{Logger: slog.New(slog.DiscardHandler), Dir: dir, Period: v.lab.Policy.Period})
	check(v.T, err)
	defer store.Close()
	return must(store.Order(id)).Terms
}

// signed has an account finalize an order with a key.
func (v *victim) signed(by *acmeclient.Account, terms order.Terms, key crypto.Signer) *request.Request {
	url := v.lab.Operator(1).URL + acme.Prefix + "finalize/" + terms.Hash(v.lab.Policy).String()
	return terms.Request(spki(key), must(by.Sign(v.Context(), url, must(acmeclient.CSR(key, terms.Names...)))))
}

func spki(key crypto.Signer) []byte { return must(x509.MarshalPKIXPublicKey(key.Public())) }

func altered(r *request.Request, change func(*request.Request)) *request.Request {
	forged := *r
	change(&forged)
	return &forged
}

// push has both liars pack a request as if all had passed it, and returns the front door's last answer.
func (v *victim) push(r *request.Request) slicer.Answer {
	answers := make([]chan slicer.Answer, len(v.liars))
	for i, liar := range v.liars {
		answers[i] = make(chan slicer.Answer, 1)
		defer liar.Issue(r, v.lab.Policy.Members(), func(a slicer.Answer) {
			if a.Stage.Final() {
				answers[i] <- a
			}
		})()
	}
	a := <-answers[0]
	if a.Entry != nil && v.honestYeses(r).Len() <= v.lab.Policy.Faults() {
		v.Error("the yeses to a request with an entry cannot be seen")
	}
	return a
}

// rejected pushes requests that must get no entry. Enough honest operators to bar it must have said no to each that was in date.
func (v *victim) rejected(requests ...*request.Request) {
	v.forged = append(v.forged, requests...)
	var pushes sync.WaitGroup
	defer pushes.Wait()
	for _, r := range requests {
		pushes.Go(func() {
			a := v.push(r)
			honest := slices.DeleteFunc(slices.Clone(a.Reasons), func(no slicer.Reason) bool { return no.Operator <= len(v.liars) })
			if a.Entry != nil || !r.Expired(v.lab.Policy, a.Stamp) && len(honest) <= v.lab.Policy.Faults() {
				v.Errorf("a forged request is %v: %v", a.Stage, a.Reasons)
			}
		})
	}
}

// honestYeses reads the evidence that an operator stores before each yes, so it sees one that came too late for the door.
func (v *victim) honestYeses(r *request.Request) (yeses policy.Set) {
	for _, n := range v.lab.Operators[len(v.liars):] {
		seen := must(observe.ForRequest(datadir.Layout(n.Data).Observations, r.ID(v.lab.Policy)))
		if slices.ContainsFunc(seen, func(o observe.Observation) bool { return o.Problem == "" }) {
			yeses = yeses.With(n.Number)
		}
	}
	return yeses
}

func (v *victim) log() *logclient.Client {
	return must(logclient.New(v.lab.Operator(3).URL, v.lab.Policy, nil))
}

// outlast waits until an honest operator has published a batch.
func (v *victim) outlast(batch uint64) {
	pace.Poll(v.Context(), 100*time.Millisecond, func() bool {
		view, err := v.log().View(v.Context())
		return err == nil && view[0].Number >= batch
	})
}

// logHas checks, once everything pushed so far is settled, that the log has so
// many entries with the victim's name, that each is just what the victim asked for, and that no honest operator said yes to a forgery.
func (v *victim) logHas(want int) {
	v.Helper()
	v.outlast(v.lab.Policy.OpenBatch(time.Now()) + 2)
	for _, r := range v.forged {
		if yeses := v.honestYeses(r); yeses != 0 {
			v.Errorf("operators %v said yes to a forged request for %v", yeses, r.Names)
		}
	}
	newest, got := must(v.log().View(v.Context()))[0], 0
	for i, head := range newest.Batches {
		check(v.T, v.log().ReadBatch(v.Context(), newest.First()+uint64(i), head, func(_ uint64, raw []byte) error {
			entry := must(mtc.ParseEntry(raw))
			if !slices.Contains(entry.Names, v.name) {
				return nil
			}
			if got++; len(entry.Names) != 1 || entry.KeyHash != sha256.Sum256(spki(v.key)) {
				return errors.New("the log has a forged entry for " + strings.Join(entry.Names, ", "))
			}
			return nil
		}))
	}
	if got != want {
		v.Errorf("the log has %d entries for %s, want %d", got, v.name, want)
	}
}

func TestLyingFrontDoor(t *testing.T) {
	t.Parallel()
	p := newPlot(t)
	var running sync.WaitGroup
	for name, drill := range map[string]func(*victim){
		"swap-key": swapKey, "add-name": addName, "replay-finalize": replayFinalize, "reuse-validation": reuseValidation,
	} {
		running.Go(func() { t.Run(name, func(t *testing.T) { drill(p.newVictim(t, name+".test")) }) })
	}
	running.Wait()
	t.Run("revive-record", func(t *testing.T) { reviveRecord(p.newVictim(t, "revive-record.test")) })
}

// Each drill also pushes an untouched request, which shows that pushing works. No two
// forgeries are of one order, since that ends with its stamp.

func swapKey(v *victim) {
	v.push(v.validated())
	impostor := &acmeclient.Account{Client: v.account.Client, Key: newKey(), URL: v.account.URL}
	v.rejected(
		altered(v.validated(), func(r *request.Request) { r.Key = spki(newKey()) }),
		v.signed(impostor, order.TermsOf(v.validated()), newKey()),
	)
	v.logHas(1)
}

func addName(v *victim) {
	genuine := v.validated()
	v.push(genuine)
	wider := altered(genuine, func(r *request.Request) { r.Names = []string{v.name, "bank.test"} })
	v.rejected(wider)
	wider = altered(genuine, func(r *request.Request) { r.Names = []string{v.name, "shop.test"} })
	v.rejected(v.signed(v.account, order.TermsOf(wider), v.key)) // even with the owner's help
	v.logHas(1)
}

func replayFinalize(v *victim) {
	genuine := v.validated()
	v.push(genuine)
	// The owner has since begun a renewal, perhaps because the old key leaked.
	v.rejected(altered(v.validated(), func(r *request.Request) { r.Proof = genuine.Proof }))
	for batch := genuine.Batch; batch <= genuine.Batch+v.lab.Policy.Lifetime; batch++ {
		v.outlast(batch)
		v.push(genuine)
	}
	v.rejected(altered(genuine, func(r *request.Request) { r.Batch = v.lab.Policy.OpenBatch(time.Now()) }))
	v.logHas(1)
}

func reuseValidation(v *victim) {
	genuine := v.validated()
	v.push(genuine)
	thief := v.newVictim(v.T, v.name)
	stolen := order.TermsOf(genuine)
	stolen.Account = spki(thief.account.Key)
	v.rejected(v.signed(thief.account, stolen, thief.key))

	// The door tells the owner that a second order needs no challenge.
	v.rejected(v.signed(v.account, v.termsOf(must(v.account.NewOrder(v.Context(), v.name))), v.key))
	v.logHas(1)
}

// The name has changed hands, with its old records still in place, and its
// former owner is in the plot.
func reviveRecord(v *victim) {
	v.push(v.validated())
	saved := v.order()
	v.outlast(v.termsOf(saved).Batch + v.lab.Policy.Lifetime)
	fails := func(o *acmeclient.Order, why string) {
		err := v.account.Validate(v.Context(), o, request.DNS01)
		if !errors.Is(err, acmeclient.ErrInvalid) || !strings.Contains(err.Error(), "2 of 7") || !strings.Contains(err.Error(), why) {
			v.Errorf("got %v, want five operators to say %q", err, why)
		}
	}

	v.skew.Store(int64(-time.Minute)) // so that the door relays the old order
	fails(saved, "the order has expired")
	v.mendClocks()
	v.rejected(v.signed(v.account, v.termsOf(saved), v.key))

	fresh := must(v.account.NewOrder(v.Context(), v.name))
	fails(fresh, "TXT")
	v.rejected(v.signed(v.account, v.termsOf(fresh), v.key))
	v.logHas(1)
}
