package revoke

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/sha256"
	"crypto/x509"
	"fmt"
	"math/big"
	"testing"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/protocol/ration"
	"github.com/lantern-trust/lantern/internal/protocol/tally"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/revocation"
)

func TestARevocationCannotBePadded(t *testing.T) {
	inWorld(t, func(w *world) {
		_, strangers := w.issue("other", "other", "b.test")
		_, another := w.issue("other", "other", "c.test")
		twice := w.order("owner", "site", "a.test")
		w.Say(twice, five)
		one := w.next()
		w.Absent = 1 << 1
		w.Say(twice, seven)
		two := w.next()
		w.Absent = 0
		for w.Judge.Log.Latest().Batches[0].Start < two {
			w.next()
		}
		site, index := w.order("owner", "site", "a.test"), two
		w.want(naming(w.revocation("site", site, index), one, two), "") // made just before the first expired
		w.want(naming(w.revocation("site", site, index), strangers, one, two), "expired entries")
		w.want(naming(w.revocation("site", site, index), strangers, another, one, two), "expired entries")
	})
}

func TestOneOwnerCannotFillTheList(t *testing.T) {
	inWorld(t, func(w *world) {
		greedy, greedys := w.issue("greedy", "greedy", "a.greedy.test")
		neighbour, neighbours := w.issue("neighbour", "neighbour", "b.greedy.test")
		site, index := w.issue("owner", "site", "bank.test")

		unproven := w.revocation("stranger", site, index)
		unproven.Method, w.site = request.HTTP01, request.Refusal(request.Unauthorized, 0, "404")
		w.want(unproven, "404")
		if used := w.room.poolFor(w.Open()).used; used > 0 {
			w.Errorf("a failed challenge took %d bytes", used)
		}

		again, passed, welcomed := w.revocation("greedy", greedy, greedys), 0, 0
		size := again.Revocation.List.Size()
		for ; passed <= entryRoom; passed += size {
			if w.room.welcomes(w.Open(), "greedy.test", again) {
				welcomed += size
			}
			if !w.room.take(w.Open(), "greedy.test", again) {
				break
			}
		}
		if passed > entryRoom/2 || welcomed > passed*7/8 || welcomed < entryRoom/4 {
			w.Errorf("one domain has %d bytes passed, and %d let in", passed, welcomed)
		}
		if v := w.Screen(again); v.Problem != request.RateLimited || v.Final {
			w.Errorf("the door says %+v", v)
		}
		w.want(w.revocation("neighbour", neighbour, neighbours), "no more revocations")
		w.want(w.revocation("neighbour", neighbour, neighbours, sha256.Sum256(neighbour.Key)), "") // It had its room before its receipt.
		other := w.revocation("site", site, index)
		if w.want(other, ""); !w.Screen(other).Yes() {
			w.Error("another domain is turned away")
		}
		w.want(&request.Request{Batch: w.Open(), Method: request.Approval, Revocation: &request.Revocation{List: again.Revocation.List}}, "")
		w.next()
		w.want(w.revocation("greedy", greedy, greedys), "")
	})
}

func TestOwnersLeaveRoomForTheLargestDecision(t *testing.T) {
	m, passed := room{pools: map[uint64]*pool{}}, 0
	r := &request.Request{Revocation: (&api.Origin{Indexes: []uint64{1 << 10, 1 << 20, 1 << 30, 1 << 40}}).Revocation()}
	for domain := 0; passed < revocation.MaxSize && m.take(0, fmt.Sprint(domain), r); domain++ {
		passed += r.Revocation.List.Size()
	}
	// Five honest doors, two liars who give each of five operators other keys to hold, and ration.Nobody.
	const keys = (5 + 2*5 + 1) * ration.KeyRoom
	// Two batches' requests, each with three of five honest operators' yeses.
	if most := 2 * (passed*5/3 + keys); most+request.MaxDecisionSize > revocation.MaxSize/2 {
		t.Errorf("owners of any number of domains can have %d bytes granted", most)
	}
}

func TestAListedKeyIsRefusedInEveryForm(t *testing.T) {
	spki := func(key any) []byte { return must(x509.MarshalPKIXPublicKey(key)) }
	n := must(rsa.GenerateKey(rand.Reader, 2048)).N
	point := must(must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)).PublicKey.Bytes())
	listedPoint := spki(must(ecdsa.ParseUncompressedPublicKey(elliptic.P256(), point)))
	new(big.Int).Sub(elliptic.P256().Params().P, new(big.Int).SetBytes(point[33:])).FillBytes(point[33:])
	inWorld(t, func(w *world) {
		w.next()
		subject := func(key []byte) *request.Request {
			r := w.order("owner", "site", "a.test")
			r.Key = key
			return r
		}
		usual, unusual := spki(&rsa.PublicKey{N: n, E: 65537}), spki(&rsa.PublicKey{N: n, E: 65539})
		negated := spki(must(ecdsa.ParseUncompressedPublicKey(elliptic.P256(), point)))
		w.want(subject(usual), "")
		w.want(subject(negated), "")
		w.want(subject(unusual), "exponent")
		if !w.ScreenKey(unusual).Yes() || w.ScreenSubject(unusual).Problem != request.BadPublicKey {
			w.Error("an unusual exponent should do for an account, and not for a certificate")
		}

		list := revocation.New(nil, []mtc.Hash{sha256.Sum256(usual), sha256.Sum256(listedPoint)})
		decision := &request.Request{Batch: w.Open(), Method: request.Approval, Revocation: &request.Revocation{List: list}}
		w.Say(decision, seven)
		for w.next(); tally.FirstUnseen(subject(usual).ID(w.Policy)) <= decision.Batch; {
			w.next()
		}
		w.want(subject(negated), "compromised")
		for _, key := range [][]byte{usual, unusual, listedPoint, negated} {
			if v := w.ScreenKey(key); v.Problem != request.BadPublicKey {
				w.Errorf("the door says %+v of %x", v, key[:24])
			}
		}
	})
}
