package desk

import (
	"encoding/binary"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/protocol/line"
	"github.com/lantern-trust/lantern/internal/protocol/ration"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/revocation"
)

// wholeShare is what a door has at the start of a batch, at the default capacity.
var wholeShare = ration.Left{Requests: 1_000_000, Bytes: 1_000_000 << 10 / 3}

func sized(key, longNames int) *request.Request {
	r := &request.Request{Method: request.HTTP01, Account: make([]byte, 91), Key: make([]byte, key), Salt: make([]byte, 16), Proof: make([]byte, 72)}
	for r.Names = []string{"www.example.test"}; len(r.Names) <= longNames; {
		r.Names = append(r.Names, strings.Repeat("a", request.MaxNameSize))
	}
	return r
}

func revoking(name string, keys ...mtc.Hash) *request.Request {
	r := sized(91, 0)
	r.Method, r.Names, r.Revocation = request.Signature, []string{name}, (&api.Origin{Indexes: []uint64{1 << 28}}).Revocation(keys...)
	return r
}

// send submits a request until it is refused, at most so often, and returns how often it was not.
// Each takes from what the door has left, as the operators would report.
func (o *office) send(source string, r *request.Request, most int) (taken int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	claim := o.claimOf(line.Owner{Source: source}, r)
	for ; taken < most && o.checkAllowance(claim) == nil; taken++ {
		o.allowance.Charge(claim)
		o.allowance.Left.Requests--
		o.allowance.Left.Bytes -= claim.Bytes
		o.allowance.Left.Spent += claim.Bytes
	}
	return taken
}

const endless = 1 << 30

// The figures are for one address that spends the default allowance at each of seven doors.
func TestOneAddressCannotFillTheDiskOrTheLists(t *testing.T) {
	const window = 336
	inOffice(t, 0, func(o *office) {
		time.Sleep(o.policy.Period - time.Minute) // when it can have most
		spend := func(r *request.Request, left ration.Left) int {
			time.Sleep(o.policy.Period)
			o.setLeft(left)
			return 7 * o.send("here", r, endless)
		}
		for _, r := range []*request.Request{sized(91, 0), sized(294, 0), sized(294, 1), sized(2614, 0), sized(91, request.MaxNames-1)} {
			if kept := window * spend(r, wholeShare) * ration.Of(r).Bytes; kept > 48e9 {
				t.Errorf("requests of %d bytes leave %d MB in a window", r.Size(), kept/1e6)
			}
		}
		if sites := spend(sized(294, 0), wholeShare) / 7; sites < 25_000 {
			t.Errorf("a provider renews %d sites through one door", sites)
		}
		if o.send("here", revoking("a.test"), 2) != 2 {
			t.Error("and can then revoke nothing")
		}
		if keys := spend(revoking("a.test", mtc.Hash{}), wholeShare); keys/7*5 < 30_000 || keys > 60_000 {
			t.Errorf("a provider can list %d keys at once", keys)
		}
		spend(revoking("a.test", mtc.Hash{}), wholeShare) // the rest of the burst
		listed := 0
		for range 100 {
			listed += spend(revoking("a.test", mtc.Hash{}), wholeShare)
		}
		if listed/100/7 > ration.KeyRoom/2/revoking("a.test", mtc.Hash{}).Revocation.List.Size()+1 {
			t.Errorf("%d keys can be listed in each batch", listed/100)
		}
		full := ration.Left{Requests: wholeShare.Requests}
		if count := spend(revoking("a.test"), wholeShare); count < 40_000 || count*revoking("a.test").Revocation.List.Size() > 512<<10 {
			t.Errorf("%d certificates can be revoked in a batch", count)
		}
		if revoked, issued := spend(revoking("a.test"), full), spend(sized(91, 0), full); revoked < 40_000 || issued > 0 {
			t.Errorf("with the disks full, %d are revoked and %d issued", revoked, issued)
		}
	})
}

func TestGreedyAddressesLeaveRoomForOthers(t *testing.T) {
	for name, c := range map[string]struct {
		left ration.Left
		r    *request.Request
	}{
		"of the disk":  {wholeShare, sized(91, request.MaxNames-1)},
		"of the batch": {ration.Left{Requests: wholeShare.Requests, Bytes: 1 << 40}, sized(91, 0)},
	} {
		inOffice(t, 0, func(o *office) {
			o.setLeft(c.left)
			for minute := 0; minute < 60; minute += 5 {
				for source := range 500 {
					o.send(fmt.Sprint(source), c.r, endless)
				}
				if got := o.send(fmt.Sprint("modest", minute), sized(294, 0), 1); got == 0 || o.allowance.Left.Requests < 10_000 {
					t.Fatalf("%s: after %d minutes another is refused, and %+v is left", name, minute, o.allowance.Left)
				}
				time.Sleep(5 * time.Minute)
			}
		})
	}
}

func TestBothDoorsDrawOnOneAllowance(t *testing.T) {
	inOffice(t, 0, func(o *office) {
		o.setLeft(wholeShare)
		claim := ration.Claim{Payer: "here", Cost: ration.Cost{Bytes: ration.Part(wholeShare.Bytes, wholeShare.Bytes, 1, false), Issues: true}}
		refund, err := o.Charge(claim)
		if err != nil || o.send("here", sized(91, 0), 1) > 0 {
			t.Errorf("the native door has an allowance of its own; %v", err)
		}
		if refund(); o.send("here", sized(91, 0), 2) < 2 {
			t.Error("nothing is refunded")
		}
		if _, err := o.Charge(claim); err == nil {
			t.Error("the ACME door has an allowance of its own")
		}
		claim.Weight = 2
		if _, err := o.Charge(claim); err != nil {
			t.Errorf("a raised limit raises nothing: %v", err)
		}
	})
}

func TestManyDomainsCannotKeepAKeyFromTheList(t *testing.T) {
	inOffice(t, 0, func(o *office) {
		size := revoking("a.test", mtc.Hash{}).Revocation.List.Size()
		ledger := ration.Open(nil)
		for batch := range 2 * ration.KeysRemembered {
			ledger.Turn(o.policy, uint64(batch), 1<<40)
			time.Sleep(o.policy.Period)
			o.setLeft(wholeShare)
			listed := 0
			for domain := range 2000 {
				listed += size * o.send(fmt.Sprint(domain), revoking(fmt.Sprint(domain, ".test"), mtc.Hash{}), endless)
			}
			if !ledger.Take(1, ration.Cost{Keys: listed}) {
				t.Fatalf("the door lets in %d bytes of keys, which is more than the operators hold", listed)
			}
			if o.send("bank", revoking("bank.test"), 1) == 0 {
				t.Fatal("a certificate cannot be revoked alone")
			}
			if batch%ration.KeysRemembered >= ration.KeysRemembered/2 && o.send("bank", revoking(fmt.Sprint("bank", batch, ".test"), mtc.Hash{}), 1) == 0 {
				t.Fatalf("in batch %d the same domains still take all the room", batch)
			}
		}
	})
}

// The parts of a decision come from one address, and hostile ones may have spent the door's share.
func TestTheLargestDecisionPassesOnce(t *testing.T) {
	for _, left := range []ration.Left{wholeShare, {Bytes: -ration.Reserve}} {
		inOffice(t, 0, func(o *office) {
			o.setLeft(left)
			keys, copies := make([]mtc.Hash, request.MaxListSize/mtc.HashSize-1), 0
			for i := range keys {
				binary.BigEndian.PutUint32(keys[i][:], uint32(i))
			}
			for n := range request.MaxDecisionSize / request.MaxListSize {
				binary.BigEndian.PutUint32(keys[0][4:], uint32(n))
				r := &request.Request{Method: request.Approval, Revocation: &request.Revocation{List: revocation.New(nil, keys)}}
				if o.send("operator", r, 1) == 0 {
					t.Fatalf("with %+v left, part %d is refused", left, n)
				}
				r.Batch++ // which the approvals do not sign
				copies += o.send("stranger", r, 20) * ration.Of(r).Bytes
			}
			if copies > max(left.Bytes, 0)/ration.Parts {
				t.Errorf("a stranger has %d bytes of copies stored", copies)
			}
		})
	}
}

// Those who were sent away come back at the close, before the operators have told of their new shares.
func TestTheLastBatchsSharesSendNobodyAwayForAnother(t *testing.T) {
	inOffice(t, 0, func(o *office) {
		time.Sleep(o.policy.Period / 2)
		o.setLeft(ration.Left{})
		wait := func() time.Duration {
			_, err := o.Charge(ration.Claim{Payer: "here", Cost: ration.OfChallenge("a.test")})
			retry, _ := errors.AsType[*api.RetryError](err)
			return retry.After
		}
		if time.Sleep(wait()); o.policy.OpenBatch(time.Now()) != 1 {
			t.Fatal("a client is asked back before the close")
		}
		if again := wait(); again > 10*time.Second {
			t.Errorf("it is then told to wait %v more", again)
		}
	})
}

func TestAllowancesAreRenewedAfterAClockThatWasAhead(t *testing.T) {
	inOffice(t, 25, func(o *office) {
		sendAt := func(batch uint64) int {
			o.mu.Lock()
			o.with.Now = func() time.Time { return o.policy.Opening(batch) }
			o.mu.Unlock()
			return o.send("source", sized(91, 0), 20)
		}
		for _, batch := range []uint64{24, 0, 1} {
			if taken := sendAt(batch); taken != 20 {
				t.Errorf("in batch %d it takes %d of 20", batch, taken)
			}
		}
	})
}

func TestANearlyFullDoorOnlyRevokesAndFinishesItsOrders(t *testing.T) {
	inOffice(t, 0, func(o *office) {
		o.setLeft(wholeShare)
		o.with.DiskFull = func() bool { return true }
		_, ordering := o.Charge(ration.Claim{Cost: ration.Of(sized(91, 0))})
		_, finishing := o.Charge(ration.Claim{Cost: ration.Of(sized(91, 0)), Owed: true})
		if issued, revoked := o.send("here", sized(91, 0), 1), o.send("here", revoking("a.test"), 1); issued > 0 || revoked == 0 || ordering == nil || finishing != nil {
			t.Errorf("it issues %d and revokes %d; a new order gets %v, and a finalize %v", issued, revoked, ordering, finishing)
		}
	})
}
