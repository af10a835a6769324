package acme

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
	"github.com/lantern-trust/lantern/internal/lab/knownbug"
	"github.com/lantern-trust/lantern/internal/limit"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/validate"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// A revoker gives one answer to everything that has no warrant.
type revoker struct {
	verdict request.Verdict
	renewAt time.Time
	unsure  error      // of when to renew
	warrant request.ID // that the log has
	tooOld  request.ID // to be a warrant
	listed  []byte     // a compromised key
	// refusing are the operators whose verdict is a final no. If the first is among them, so is its screen.
	refusing policy.Set
}

func (r *revoker) Origin(index uint64) (*api.Origin, error) {
	return &api.Origin{Indexes: []uint64{index}}, nil
}
func (r *revoker) Warrant(*request.Request, uint64) (request.ID, error) { return r.warrant, nil }
func (r *revoker) Screen(req *request.Request) request.Verdict {
	if id := req.Revocation.Warrant; id != (request.ID{}) && id != r.tooOld && !r.refusing.Has(1) {
		return request.Verdict{}
	}
	return r.verdict
}
func (r *revoker) RenewEarly(uint64) (time.Time, error) { return r.renewAt, r.unsure }

func (r *revoker) ScreenKey(spki []byte) request.Verdict {
	if bytes.Equal(spki, r.listed) {
		return request.Refusal(request.BadPublicKey, 0, "the key has been revoked as compromised")
	}
	return request.Verdict{}
}

func TestRevocation(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		o := w.finalized(a, "a.test")
		w.nextBatch()
		certificate := base64.RawURLEncoding.EncodeToString(must(a.Collect(w.ctx, o))[0])
		revoke := func(reason int) error {
			return errorOf(a.Post(w.ctx, a.Directory.RevokeCert, map[string]any{"certificate": certificate, "reason": reason}, nil))
		}
		w.refused(revoke(6), 400, typeBadRevocationReason, "superseded")
		w.revoker.verdict = request.Refusal(request.Unauthorized, 0, "not yours")
		owner := a
		a = w.owner()
		w.refused(revoke(0), 403, typeUnauthorized, "not yours")
		a = owner
		w.revoker.verdict = request.Refusal(request.AlreadyRevoked, 0, "")
		w.refused(revoke(0), 400, typeAlreadyRevoked)
		w.revoker.verdict = request.Verdict{Problem: request.ServerInternal, Detail: "fetching"}
		w.refused(revoke(0), 503, typeServerInternal, "fetching")

		// An account's word that the key is compromised does not list it.
		w.revoker.verdict, w.refusals = request.Verdict{}, 2
		w.ok(revoke(1))
		revocations := 0
		for _, r := range w.requests {
			if r.Revocation != nil && r.Revocation.List.Count() == 1 && len(r.Revocation.List.Keys()) == 0 {
				revocations++
			}
		}
		if revocations != 1 {
			t.Errorf("%d revocations of the certificate alone were submitted", revocations)
		}
	})
}

func TestAccountWithValidAuthorizationsRevokes(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a, mender := w.owner(), w.owner()
		o := w.finalized(a, "a.test", "b.test")
		w.nextBatch()
		payload := map[string]any{"certificate": base64.RawURLEncoding.EncodeToString(must(a.Collect(w.ctx, o))[0])}
		revoke := func() error { return errorOf(mender.Post(w.ctx, mender.Directory.RevokeCert, payload, nil)) }
		w.revoker.verdict = request.Refusal(request.Unauthorized, 0, "not yours")

		w.ready(mender, "a.test")
		must(mender.NewOrder(w.ctx, "b.test"))
		givenUp := w.ready(mender, "b.test")
		must(mender.Post(w.ctx, givenUp.Authorizations[0], map[string]string{"status": statusDeactivated}, nil))
		w.refused(revoke(), 403, typeUnauthorized, "valid authorizations")

		w.ready(mender, "b.test", "c.test")
		w.ok(revoke())
		if len(w.requests) != 1 {
			t.Fatalf("%d requests were submitted", len(w.requests))
		}
		for _, r := range w.requests {
			cited := must(order.CitedOrders(r))
			if len(cited) != 2 {
				t.Fatalf("the request cites %v", cited)
			}
			if at := w.operator(3).Orders.Store; order.CitesAnotherDoors(r, 1, at) || !order.CitesAnotherDoors(r, 2, at) {
				t.Error("a door that would not know of a deactivation may send it, or its own may not")
			}
			r.Proof = bytes.Replace(r.Proof, []byte(cited[0].String()), []byte(cited[1].String()), 1)
			if order.VerifyProof(w.policy, r) == nil {
				t.Error("a liar can send the same request with other orders")
			}
		}
	})
}

func TestAuthorizationRevokesAfterManyOtherOrders(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a, mender := w.owner(), w.owner()
		o := w.finalized(a, "a.test")
		w.nextBatch()
		payload := map[string]any{"certificate": base64.RawURLEncoding.EncodeToString(must(a.Collect(w.ctx, o))[0])}
		w.revoker.verdict = request.Refusal(request.Unauthorized, 0, "not yours")
		w.ready(mender, "a.test")
		for range warrantSearch {
			must(mender.NewOrder(w.ctx, "a.test", "b.test"))
		}
		w.ok(errorOf(mender.Post(w.ctx, mender.Directory.RevokeCert, payload, nil)))
	})
}

func TestOrderMayReplaceAnotherCAsCertificate(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		const theirs = "aYhba4dGQEHhs3uEe6CuLN4ByNQ.AIdlQyE"
		a, o := w.owner(), new(acmeclient.Order)
		must(a.Post(w.ctx, a.Directory.NewOrder, map[string]any{"identifiers": []identifier{{"dns", "a.test"}}, "replaces": theirs}, o))
		w.ok(a.Validate(w.ctx, o, request.DNS01))
		w.ok(a.Finalize(w.ctx, o, newKey()))
		if o.Replaces != theirs || w.validators(o.Request) != w.policy.Members() {
			t.Errorf("it replaces %q, and is validated by %v", o.Replaces, w.validators(o.Request))
		}
	})
}

func TestOneSourceListsOnlySoManyKeys(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a, key := w.owner(), newKey()
		o := w.ready(a, "a.test")
		w.ok(a.Finalize(w.ctx, o, key))
		w.nextBatch()
		payload := map[string]any{"certificate": base64.RawURLEncoding.EncodeToString(must(a.Collect(w.ctx, o))[0]), "reason": order.KeyCompromise}
		holder := &acmeclient.Account{Client: a.Client, Key: key}
		for range limit.KeysRevoked.Most {
			must(holder.Post(w.ctx, a.Directory.RevokeCert, payload, nil))
		}
		w.refused(errorOf(holder.Post(w.ctx, a.Directory.RevokeCert, payload, nil)), 429, typeRateLimited, "keys revoked")
	})
}

func TestNoRevocationWhileTooFewPassersAreUp(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a, mender := w.owner(), w.owner()
		o := w.finalized(a, "a.test")
		w.nextBatch()
		payload := map[string]any{"certificate": base64.RawURLEncoding.EncodeToString(must(a.Collect(w.ctx, o))[0])}
		revoke := func() error { return errorOf(mender.Post(w.ctx, mender.Directory.RevokeCert, payload, nil)) }
		w.revoker.verdict = request.Refusal(request.Unauthorized, 0, "not yours")

		w.sitesShow(operators(5), timedOut, 0)
		w.ready(mender, "a.test")
		w.stop(6)
		w.stop(7)
		time.Sleep(time.Minute)
		w.refused(revoke(), 503, typeServerInternal, "too few")
		w.start(6)
		w.ok(revoke())
	})
}

func TestRevocationSucceedsOnlyWithFiveYeses(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a, mender := w.owner(), w.owner()
		o := w.finalized(a, "a.test")
		w.nextBatch()
		payload := map[string]any{"certificate": base64.RawURLEncoding.EncodeToString(must(a.Collect(w.ctx, o))[0])}
		revoke := func() error { return errorOf(mender.Post(w.ctx, mender.Directory.RevokeCert, payload, nil)) }
		w.revoker.verdict = request.Refusal(request.Unauthorized, 0, "not yours")
		w.ready(mender, "a.test")

		w.revoker.refusing = operators(5, 6, 7)
		w.refused(revoke(), 403, typeUnauthorized, "4 of 7", "has not checked")
		w.revoker.refusing = operators(6, 7)
		w.stop(5)
		w.refused(revoke(), 503, typeServerInternal, "may not take effect")
		w.start(5)
		w.revoker.refusing = operators(1, 7) // The front door's own no is only one.
		w.ok(revoke())
	})
}

func TestCertificateWhoseOrderIsGoneStillLetsItsAccountRevoke(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a, mender := w.owner(), w.owner()
		o := w.finalized(a, "a.test")
		w.nextBatch()
		w.revoker.verdict, w.revoker.warrant = request.Refusal(request.Unauthorized, 0, "not yours"), request.ID{4: 1}
		must(mender.Post(w.ctx, mender.Directory.RevokeCert, map[string]any{"certificate": base64.RawURLEncoding.EncodeToString(must(a.Collect(w.ctx, o))[0])}, nil))
	})
}

func TestOlderOrderDoesNotHideANewerCertificate(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a, mender := w.owner(), w.owner()
		older, o := w.finalized(mender, "a.test"), w.finalized(a, "a.test")
		for range w.policy.Lifetime + 1 { // Its authorization expires.
			w.nextBatch()
		}
		w.revoker.verdict, w.revoker.tooOld, w.revoker.warrant = request.Refusal(request.Unauthorized, 0, "not yours"), older.Request, request.ID{4: 1}
		w.ok(errorOf(mender.Post(w.ctx, mender.Directory.RevokeCert, map[string]any{"certificate": base64.RawURLEncoding.EncodeToString(must(a.Collect(w.ctx, o))[0])}, nil)))
	})
}

func TestARevocationThatAHungWorkerSatOnHasTimeForItsYeses(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		k := &worker{world: w}
		a := k.as(w.owner())
		o := w.finalized(a, "a.test")
		w.nextBatch()
		payload := map[string]any{"certificate": base64.RawURLEncoding.EncodeToString(must(a.Collect(w.ctx, o))[0])}
		k.lost = 26 * time.Second
		w.sealTime.Store(int64(2 * time.Second))
		w.ok(errorOf(a.Post(w.ctx, a.Directory.RevokeCert, payload, nil)))
	})
}

// caaForbids has CAA forbid this CA everywhere. The given operators see the right response, after a second for each of their numbers.
func (w *world) caaForbids(responseSeenBy policy.Set) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.site = func(operator int, c validate.Challenge) (request.Verdict, time.Duration) {
		switch {
		case !c.NoCAA:
			return request.Refusal(request.CAA, 0, "it allows only another CA"), 0
		case responseSeenBy.Has(operator):
			return request.Verdict{}, time.Duration(operator) * time.Second
		}
		return request.Refusal(request.IncorrectResponse, 0, "404"), 0
	}
}

func TestCAADoesNotKeepANamesOwnerFromRevoking(t *testing.T) {
	for _, busy := range []bool{false, true} { // If so, scouts go first.
		t.Run(fmt.Sprint("busy=", busy), func(t *testing.T) {
			inWorld(t, Config{}, func(w *world) {
				a, mender := w.owner(), w.owner()
				o := w.finalized(a, "a.test")
				w.nextBatch()
				payload := map[string]any{"certificate": base64.RawURLEncoding.EncodeToString(must(a.Collect(w.ctx, o))[0])}
				revoke := func() error { return errorOf(mender.Post(w.ctx, mender.Directory.RevokeCert, payload, nil)) }
				w.revoker.verdict = request.Refusal(request.Unauthorized, 0, "not yours")
				w.desk.set(func() { w.desk.busy = busy })
				try := func(responseSeenBy policy.Set) *acmeclient.Order {
					w.caaForbids(responseSeenBy)
					o := must(mender.NewOrder(w.ctx, "a.test"))
					w.refused(mender.Validate(w.ctx, o, request.DNS01), 400, "caa", "only another CA")
					w.refused(mender.Finalize(w.ctx, o, newKey()), 403, typeOrderNotReady)
					return o
				}
				try(0)
				try(operators(1, 2, 3, 4))
				givenUp := try(w.policy.Members())
				must(mender.Post(w.ctx, givenUp.Authorizations[0], map[string]string{"status": statusDeactivated}, nil))
				w.refused(revoke(), 403, typeUnauthorized)

				try(operators(3, 4, 5, 6, 7))
				try(operators(1, 2)) // A later order hides nothing.
				w.ok(revoke())
			})
		})
	}
}

func TestTheLargestStandaloneCertificateCanBeRevoked(t *testing.T) {
	inInstantWorld(t, func(w *world) {
		var names []string
		for i := range request.MaxNames {
			names = append(names, fmt.Sprintf("%s%056d.test", strings.Repeat(strings.Repeat("a", 63)+".", 3), i))
		}
		// No finalize call has room for such names, so it is a native request's.
		a := w.owner()
		r := &request.Request{Method: request.DNS01, Key: spki(newKey()), Names: names}
		w.enter(request.ID{1}, r, w.policy.Members())
		der := w.statusOf(request.ID{1}).Certificate
		revoke := func(der []byte) error {
			return errorOf(a.Post(w.ctx, a.Directory.RevokeCert, map[string]any{"certificate": base64.RawURLEncoding.EncodeToString(der)}, nil))
		}
		w.ok(revoke(der))

		w.revoker.verdict = request.Refusal(request.Unauthorized, 0, "not yours")
		w.ready(a, names[:50]...)
		w.ready(a, names[50:]...)
		w.ok(revoke(der))
		w.refused(revoke(make([]byte, 4*len(der))), 413, typeMalformed, "longer than")
	})
}

// After an order that fails, lego gives up each authorization that is not valid.
func TestKnownBugLegoCannotRevokeWhatCAAForbidsItToOrder(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a, mender := w.owner(), w.owner()
		issued := w.finalized(a, "a.test")
		w.nextBatch()
		payload := map[string]any{"certificate": base64.RawURLEncoding.EncodeToString(must(a.Collect(w.ctx, issued))[0])}
		w.revoker.verdict = request.Refusal(request.Unauthorized, 0, "not yours")
		w.caaForbids(w.policy.Members())
		if o := must(mender.NewOrder(w.ctx, "a.test")); mender.Validate(w.ctx, o, request.DNS01) != nil {
			must(mender.Post(w.ctx, o.Authorizations[0], map[string]string{"status": statusDeactivated}, nil))
		}
		knownbug.Shows(t, errorOf(mender.Post(w.ctx, mender.Directory.RevokeCert, payload, nil)))
	})
}
