package slicehost_test

import (
	"bytes"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/operator/slicehost"
	"github.com/lantern-trust/lantern/internal/protocol/seal/sealtest"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/verify"
)

func TestACertificateOnceGivenIsAlwaysGiven(t *testing.T) {
	inCluster(t, func(t *testing.T, o *owner) {
		o.stop(7) // With fewer than seven validators, the answer rests on what the peers announce.
		r := o.requests(1)[0]
		id := r.ID(o.policy)
		_, err := o.certify(1, o.up(), r)
		logtest.Must(t, err)
		status, err := o.node(1).status(id)
		logtest.Must(t, errors.Join(err, status.Inclusion.Verify(o.policy, r), verify.New(o.policy).Verify(status.Certificate, r.Names[0], time.Now())))
		door := o.node(1)
		o.atEachStep.Store(new(func(number int) {
			if number != 1 {
				return
			}
			if status, err := door.status(id); err != nil || status.Certificate == nil {
				t.Errorf("at slice %d the status is %+v: %v", door.View().Applied, status, err)
			}
		}))
		for range 12 {
			o.obtain(2, 1)
		}
		o.awaitClose()
		o.atEachStep.Store(nil)
		compact, err := o.node(1).status(id)
		if logtest.Must(t, err); len(compact.Certificate) >= len(status.Certificate) {
			t.Error("after the close it is not in the compact form")
		}

		time.Sleep(time.Duration(o.policy.Lifetime+6) * period)
		o.dirs[7] = t.TempDir()
		o.start(7)
		for number := range o.up().All() {
			o.await("each gives it long after the request's lifetime", func() bool {
				got, err := o.node(number).status(id)
				if errors.Is(err, api.ErrUnknown) || errors.Is(err, api.ErrExpired) {
					t.Fatalf("operator %d says %v", number, err)
				}
				return err == nil && bytes.Equal(got.Certificate, compact.Certificate)
			})
		}
		o.stop(1)
		if got, err := door.status(id); err != nil || !bytes.Equal(got.Certificate, compact.Certificate) {
			t.Errorf("while its slicer is closed, the door says %v", err)
		}
	})
}

func TestNothingIsAcknowledgedBeforeAQuorumHasSigned(t *testing.T) {
	inCluster(t, func(t *testing.T, o *owner) {
		o.stop(6)
		o.stop(7)
		c := o.obtain(2, 1)
		r, revocation := o.requests(1)[0], sealtest.Revocation(o.policy, 1, o.batch(), c.Index, true)
		o.mute.Store(1)
		o.node(2).Submit(o.up(), r, revocation.Request)
		o.await("a stall shows", func() bool { return o.node(2).View().Waited() > api.StallAfter })
		_, err := o.node(2).status(r.ID(o.policy))
		if _, other := o.node(2).status(revocation.ID); !errors.Is(err, slicehost.ErrUnsigned) || !errors.Is(other, slicehost.ErrUnsigned) {
			t.Errorf("with four signatures it says %v and %v", err, other)
		}
		_ = o.halt(1) // It could not sign.
		o.start(1)
		o.await("the stall is over", func() bool { return o.node(2).View().Waited() == 0 })
		if status, err := o.node(2).status(revocation.ID); err != nil || status.State != api.Revoked || *status.Batch != 0 {
			t.Errorf("with five it says %+v, %v", status, err)
		}
	})
}

func TestAnOperatorThatIsCutOffRulesNothingOut(t *testing.T) {
	inCluster(t, func(t *testing.T, o *owner) {
		o.obtain(7, 1)
		o.cutOff.Store(7)
		r, n := o.requests(1)[0], o.node(7)
		_, err := o.certify(1, o.up(), r)
		logtest.Must(t, err)
		var barrier uint64
		n.Ask(t.Context(), func(c *slicer.Machine) { barrier = c.Barrier() })
		o.atEachStep.Store(new(func(number int) {
			if number == 7 && n.View().Confirmed >= barrier {
				if found, _ := n.Origins().Find(r.ID(o.policy)); found.Entries == nil {
					t.Error("it has passed the barrier without an entry that was signed before")
				}
			}
		}))
		o.await("its log has passed its slicer", func() bool { return n.store.Latest() != nil })
		if _, err := n.status(r.ID(o.policy)); !errors.As(err, new(*api.RetryError)) {
			t.Errorf("it says %v", err)
		}
		o.cutOff.Store(0)
		o.await("it passes the barrier", func() bool { return n.View().Confirmed >= barrier })
	})
}

// Operator 1 completes the first entry by a slice, and misses its window.
func TestTheCertificateIsOfAnEntryWithAStandaloneForm(t *testing.T) {
	inCluster(t, func(t *testing.T, o *owner) {
		first, second := o.obtainTwice()
		id := sealtest.Item(o.policy, o.sites, 0).ID
		o.await("operator 1 has signed", func() bool { return o.node(3).View().Signatures.Last().Signers().Has(1) })
		o.stop(1)
		o.awaitClose()
		status, err := o.node(3).status(id)
		logtest.Must(t, err)
		if c, err := mtc.ParseCertificate(status.Certificate); err != nil || c.Index != second.Index || status.Entries[0].Index != first {
			t.Errorf("of the entries %v, it gives another than %d: %v", status.Entries, second.Index, err)
		}
	})
}

func TestADoorClosesWithItsSlicerThoughATaskStillWaits(t *testing.T) {
	inCluster(t, func(_ *testing.T, o *owner) {
		o.obtain(1, 1)
		mended := make(chan struct{})
		defer func() {
			close(mended)
			_ = o.halt(1) // It could not sign.
		}()
		o.failingDesks[1].Store(&mended)
		o.obtain(2, 1)
		o.mute.Store(1)
		o.obtain(2, 1)
		o.await("its door is closed", func() bool { return o.node(1).View().Closed() != nil })
	})
}

// A recovery can end before the log has taken any signature again.
func TestASignedEntryIsNotCalledUnsignedAfterAStart(t *testing.T) {
	inCluster(t, func(t *testing.T, o *owner) {
		r, n := o.requests(1)[0], o.node(1)
		_, err := o.certify(1, o.up(), r)
		logtest.Must(t, err)
		o.obtain(1, 1)
		started := *n.View()
		started.Signatures = slicer.Signatures{}
		_, err = slicehost.Read(n.store, func() *slicehost.View { return &started }, n.Origins()).Describe(r.ID(o.policy))
		if !errors.As(err, new(*api.RetryError)) {
			t.Errorf("it says %v", err)
		}
	})
}

// A power cut can take the signatures on the last slice, whose entries the operator has called included.
func TestTheLastSliceIsNotCalledUnsignedAfterAStart(t *testing.T) {
	inCluster(t, func(t *testing.T, o *owner) {
		o.obtain(1, 1)
		r, before := o.requests(1)[0], o.node(1).View()
		_, err := o.certify(1, o.up(), r)
		logtest.Must(t, err)
		o.stop(1)
		o.start(1)
		n := o.node(1)
		o.await("it has recovered", func() bool { return !n.View().Recovering })
		started := *n.View()
		started.Signatures, started.Published = before.Signatures, before.Published
		_, err = slicehost.Read(n.store, func() *slicehost.View { return &started }, n.Origins()).Describe(r.ID(o.policy))
		if !errors.As(err, new(*api.RetryError)) {
			t.Errorf("it says %v", err)
		}
	})
}

// enterShort gets a request an entry by operators 1 to 5, of which the first stops and does not sign.
func (o *owner) enterShort(passers policy.Set) *request.Request {
	o.stop(6)
	o.stop(7)
	r := o.requests(1)[0]
	o.mute.Store(1)
	o.node(2).Submit(passers, r)
	o.await("operator 1 has stopped", func() bool { return o.mute.Load() == 0 })
	_ = o.halt(1) // It could not sign.
	o.start(6)
	o.start(7)
	return r
}

func TestAShortEntryThatIsBarredIsNotCalledWaiting(t *testing.T) {
	for reason, byKey := range map[string]bool{"compromised": true, "entry has been revoked": false} {
		test := func(t *testing.T, o *owner) {
			r := o.enterShort(o.policy.Members() &^ policy.Set(0).With(6).With(7))
			var index uint64
			o.await("it is acknowledged", func() bool {
				s, err := o.node(2).status(r.ID(o.policy))
				if err == nil {
					index = s.Entries[0].Index
				}
				return err == nil
			})
			site := o.sites
			if byKey { // The request's own entry is not named.
				index = o.obtain(2, 1).Index
			}
			_, err := o.ask(2, o.up(), sealtest.Revocation(o.policy, site, o.batch(), index, byKey).Request)
			logtest.Must(t, err)
			if s, err := o.node(2).status(r.ID(o.policy)); err != nil || !s.LastChancePassed || !strings.Contains(s.Detail, reason) {
				t.Errorf("it says %+v, %v", s, err)
			}
		}
		t.Run(reason, func(t *testing.T) { inCluster(t, test) })
	}
}

func TestAShortEntryHasItsStatusWhileTheNextBatchIsEmpty(t *testing.T) {
	inCluster(t, func(t *testing.T, o *owner) {
		other := o.obtain(2, 1)
		id := o.enterShort(o.policy.Members() &^ policy.Set(0).With(6).With(7)).ID(o.policy)
		o.await("it is acknowledged", func() bool {
			_, err := o.node(2).status(id)
			return err == nil
		})
		o.awaitClose()
		_, err := o.ask(2, o.up(), sealtest.Revocation(o.policy, 1, o.batch(), other.Index, false).Request)
		logtest.Must(t, err)
		if s, err := o.node(2).status(id); err != nil || s.State != api.Included || !s.MissingSigners.Has(1) {
			t.Errorf("it says %+v, %v", s, err)
		}
	})
}

func TestACertificateIsNotTakenBackWhilePeersCatchUp(t *testing.T) {
	inCluster(t, func(t *testing.T, o *owner) {
		o.stop(6)
		o.stop(7)
		r := o.requests(1)[0]
		_, err := o.certify(1, o.up(), r)
		logtest.Must(t, err)
		for _, number := range []int{1, 4, 5} {
			o.stop(number)
		}
		o.start(1)
		door := o.node(1)
		o.atEachStep.Store(new(func(int) {
			if s, err := door.status(r.ID(o.policy)); err == nil && s.Certificate == nil {
				t.Errorf("it says: %s", s.Detail)
			}
		}))
		o.start(6)
		o.start(7)
		o.await("it gives the certificate again", func() bool {
			s, err := door.status(r.ID(o.policy))
			return err == nil && s.Certificate != nil
		})
		o.atEachStep.Store(nil)
	})
}

// revokeLongAgo returns the ID of a revocation that was granted, and is past the horizon.
func (o *owner) revokeLongAgo() request.ID {
	it := sealtest.Revocation(o.policy, 1, o.batch(), o.obtain(1, 1).Index, false)
	_, err := o.ask(1, o.up(), it.Request)
	logtest.Must(o, err)
	time.Sleep(time.Duration(o.policy.Lifetime+8) * period)
	return it.ID
}

func TestARevocationsStatusIsKept(t *testing.T) {
	inCluster(t, func(t *testing.T, o *owner) {
		id := o.revokeLongAgo()
		o.stop(1)
		o.start(1)
		if s, err := o.node(1).status(id); err != nil || s.State != api.Revoked {
			t.Errorf("it is %+v, %v", s, err)
		}
	})
}

func TestAHeldRequestsLastChanceGoesByItsStamp(t *testing.T) {
	inCluster(t, func(t *testing.T, o *owner) {
		id, door := o.enterShort(o.policy.Members()&^policy.Set(0).With(6).With(7)).ID(o.policy), o.node(2)
		o.await("its lifetime is over", func() bool {
			s, err := door.status(id)
			return err == nil && s.LastChancePassed
		})
		for _, age := range []uint64{1, 2} {
			s, err := slicehost.Read(door.store, door.View, door.Origins()).DescribeHeld(id, func(_ request.ID, batch uint64) (uint64, bool) { return batch - age, true })
			if spent := age == 2; err != nil || s.LastChancePassed != spent || strings.Contains(s.Detail, "new request") != spent {
				t.Errorf("with a stamp that is %d batches old it says %+v, %v", age, s, err)
			}
		}
	})
}

// Only an old head has the signature of operator 5, and a rebuilt operator fetches that last.
func TestARebuiltDoorDoesNotCallACompleteEntryShort(t *testing.T) {
	inCluster(t, func(t *testing.T, o *owner) {
		o.stop(6)
		o.stop(7)
		r := o.requests(1)[0]
		_, err := o.certify(1, o.up(), r)
		logtest.Must(t, err)
		o.start(6)
		o.start(7)
		o.stop(5)
		o.obtain(2, 1)
		o.awaitClose()
		o.obtain(2, 1)
		o.stop(1)
		o.dirs[1] = t.TempDir()
		o.start(1)
		door := o.node(1)
		o.atEachStep.Store(new(func(number int) {
			if number != 1 {
				return
			}
			if status, err := door.status(r.ID(o.policy)); err == nil && status.Certificate == nil {
				t.Errorf("it has given the certificate, and now says: %s", status.Detail)
			}
		}))
		o.await("it gives the certificate again", func() bool {
			status, err := door.status(r.ID(o.policy))
			return err == nil && status.Certificate != nil
		})
		o.atEachStep.Store(nil)
	})
}

// Only an old head has the signature of operator 5. Peers that are rebuilt announce a new head before they have fetched that.
func TestACertificateIsNotTakenBackWhilePeersAreRebuilt(t *testing.T) {
	inCluster(t, func(t *testing.T, o *owner) {
		o.stop(6)
		o.stop(7)
		r, door := o.requests(1)[0], o.node(1)
		_, err := o.certify(1, o.up(), r)
		logtest.Must(t, err)
		o.atEachStep.Store(new(func(number int) {
			if number != 1 {
				return
			}
			if s, err := door.status(r.ID(o.policy)); err == nil && s.Certificate == nil {
				t.Errorf("it has given the certificate, and now says: %s", s.Detail)
			}
		}))
		o.stop(5)
		o.start(6)
		o.start(7)
		o.obtain(2, 1)
		for _, number := range []int{4, 6, 7} {
			o.stop(number)
			o.dirs[number] = t.TempDir()
		}
		for _, number := range []int{4, 6, 7} {
			o.start(number)
		}
		time.Sleep(time.Duration(o.policy.Lifetime+6) * period)
		o.await("it gives the certificate again", func() bool {
			s, err := door.status(r.ID(o.policy))
			return err == nil && s.Certificate != nil
		})
		o.atEachStep.Store(nil)
	})
}

// Only an old head has the signature of operator 5, and no operator fetches a head that is past the horizon.
func TestADoorThatIsRebuiltPastTheHorizonGivesACertificateFromTheLog(t *testing.T) {
	inCluster(t, func(t *testing.T, o *owner) {
		o.stop(6)
		o.stop(7)
		r := o.requests(1)[0]
		_, err := o.certify(1, o.up(), r)
		logtest.Must(t, err)
		o.start(6)
		o.start(7)
		o.stop(5)
		time.Sleep(time.Duration(o.policy.Lifetime+6) * period)
		o.stop(1)
		o.dirs[1] = t.TempDir()
		o.start(1)
		o.await("it gives the certificate again", func() bool {
			s, err := o.node(1).status(r.ID(o.policy))
			if err == nil && s.Certificate == nil {
				t.Fatalf("it has given the certificate, and now says: %s", s.Detail)
			}
			return err == nil
		})
	})
}
