package slicehost_test

import (
	"errors"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/volatile"
	"github.com/lantern-trust/lantern/internal/log/logclient"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/protocol/seal/sealtest"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/verify"
)

// period is the shortest whose tick is production's.
const period = 16 * time.Second

// An owner asks a cluster for the certificates of numbered sites.
type owner struct {
	*cluster
	sites int
}

func inCluster(t *testing.T, story func(*testing.T, *owner)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { story(t, &owner{cluster: newCluster(t, period)}) })
}

func (o *owner) batch() uint64 { return o.policy.OpenBatch(time.Now()) }

func (o *owner) requests(count int) (requests []*request.Request) {
	for range count {
		o.sites++
		requests = append(requests, sealtest.Item(o.policy, o.sites, o.batch()).Request)
	}
	return requests
}

// obtain gets new sites their standalone certificates, which all who are up have passed, and verifies each
// with the policy alone. It returns the last, which is that of site o.sites.
func (o *owner) obtain(door, count int) *mtc.Certificate {
	o.Helper()
	requests := o.requests(count)
	certificates, err := o.certify(door, o.up(), requests...)
	logtest.Must(o, err)
	v := verify.New(o.policy)
	for i, der := range certificates {
		logtest.Must(o, v.Verify(der, requests[i].Names[0], time.Now()))
	}
	c, err := mtc.ParseCertificate(certificates[count-1])
	logtest.Must(o, err)
	return c
}

func (o *owner) await(what string, done func() bool) {
	o.Helper()
	for deadline := time.Now().Add(10 * period); !done(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			for number := range o.up().All() {
				o.Logf("operator %d: %+v", number, o.node(number).View())
			}
			o.Fatalf("gave up waiting until %s", what)
		}
	}
}

// awaitClose waits until all who are up serve the open batch's window, signed by them all, and all before it.
func (o *owner) awaitClose() {
	o.Helper()
	batch := o.batch()
	for number := range o.up().All() {
		o.await("the batch is published", func() bool {
			s := o.node(number).Store()
			return s.Signers(batch)&o.up() == o.up() && s.Progress().Gaps == 0
		})
	}
}

// verifyCompact makes a certificate's compact form from one operator's log, and verifies it by the view that this serves.
func (o *owner) verifyCompact(source int, c *mtc.Certificate) error {
	o.Helper()
	client, err := logclient.New(o.policy.Operator(source).URL, o.policy, &http.Client{Transport: o.cluster})
	logtest.Must(o, err)
	view, err := client.View(o.Context())
	logtest.Must(o, err)
	v := verify.New(o.policy)
	logtest.Must(o, v.Update(view))
	batch, _, _ := view[0].SubtreeOf(c.Index)
	_, _, path, err := o.node(source).Store().Prove(batch, c.Index)
	logtest.Must(o, err)
	der, err := view[0].Compact(c, path)
	logtest.Must(o, err)
	return v.Verify(der, c.Names[0], time.Now())
}

// rely leaves a bare quorum with some operators in it, and gets a certificate through the first of them.
func (o *owner) rely(on ...int) {
	o.Helper()
	for number := 1; o.up().Len() > o.policy.Quorum; number++ {
		o.stop(number)
	}
	c := o.obtain(on[0], 1)
	for _, number := range on {
		if !policy.Set(c.Validators).Has(number) {
			o.Fatalf("the validators are %v, without operator %d", policy.Set(c.Validators), number)
		}
	}
}

func TestSevenSlicersIssue(t *testing.T) {
	inCluster(t, func(t *testing.T, o *owner) {
		ofSeven := o.obtain(1, 300)
		o.obtain(4, 1)
		o.stop(6)
		o.stop(7)
		ofFive := o.obtain(2, 300)
		o.awaitClose()
		for _, c := range []*mtc.Certificate{ofSeven, ofFive} {
			logtest.Must(t, o.verifyCompact(3, c))
		}
		next := o.obtain(5, 3)

		o.dirs[7] = t.TempDir()
		o.start(6)
		o.start(7)
		o.awaitClose()
		o.rely(7, 6)
		for _, c := range []*mtc.Certificate{ofSeven, ofFive, next} {
			logtest.Must(t, errors.Join(o.verifyCompact(6, c), o.verifyCompact(7, c)))
		}
	})
}

func TestAValidatorThatSignedOnlyASliceStillCounts(t *testing.T) {
	inCluster(t, func(t *testing.T, o *owner) {
		o.stop(1)
		o.stop(2)
		c := o.obtain(3, 5)
		o.stop(7)
		o.start(1)
		o.start(2)
		o.dirs[7] = t.TempDir()
		for range 2 {
			o.awaitClose()
			for source := range o.up().All() {
				o.await("the view has the slice's signature", func() bool { return o.node(source).Store().SignersOf(0, c.Index).Has(7) })
				logtest.Must(t, o.verifyCompact(source, c))
			}
		}
		if o.node(3).Store().Signers(0).Has(7) {
			t.Error("operator 7 has signed a window")
		}
	})
}

func TestARevokedKeyIsRefusedEvenByOperatorsThatLeapt(t *testing.T) {
	inCluster(t, func(t *testing.T, o *owner) {
		c := o.obtain(1, 1)
		answers, err := o.ask(2, o.up(), sealtest.Revocation(o.policy, 1, o.batch(), c.Index, true).Request)
		if logtest.Must(t, err); answers[0].Stage != slicer.Granted {
			t.Fatalf("the revocation is %v", answers[0].Stage)
		}
		refusers := func(door int, name string) (noes policy.Set) {
			t.Helper()
			again := sealtest.Item(o.policy, 1, o.batch()).Request
			again.Names = []string{name}
			answers, err := o.ask(door, o.up(), again)
			if logtest.Must(t, err); answers[0].Stage != slicer.Rejected {
				t.Fatalf("a request with the listed key is %v", answers[0].Stage)
			}
			for _, reason := range answers[0].Reasons {
				if reason.Problem == request.BadPublicKey {
					noes = noes.With(reason.Operator)
				}
			}
			return noes
		}
		refusers(3, "at-once.test")
		o.awaitClose()
		if err := o.verifyCompact(4, c); !errors.Is(err, verify.ErrRevoked) {
			t.Errorf("the revoked certificate gave %v", err)
		}

		o.stop(7)
		time.Sleep(8 * period)
		o.dirs[7] = t.TempDir()
		o.start(7)
		o.awaitClose()
		o.rely(7)
		if noes := refusers(7, "later.test"); !noes.Has(7) {
			t.Errorf("only %v refuse the key", noes)
		}
	})
}

func TestAllComeBackFromAPowerCut(t *testing.T) {
	inCluster(t, func(t *testing.T, o *owner) {
		var trees [operators + 1]*volatile.Tree
		for number := range o.up().All() {
			o.stop(number)
			tree, err := volatile.New(o.dirs[number], func(volatile.Op, string) error { return nil })
			logtest.Must(t, err)
			trees[number], o.disks[number] = tree, tree.Open
			o.start(number)
		}
		c := o.obtain(1, 300)
		var images [operators + 1]*volatile.Image
		for number := range o.up().All() {
			images[number] = trees[number].Cut()
		}
		for number := range o.up().All() {
			_ = o.halt(number) // It may have met the cut.
		}
		for number := range o.policy.Members().All() {
			_, err := images[number].Restore(volatile.Outage{})
			logtest.Must(t, err)
			o.disks[number] = nil
			o.start(number)
		}
		if later := o.obtain(2, 1); later.Index <= c.Index {
			t.Errorf("entry %d follows entry %d", later.Index, c.Index)
		}
		o.awaitClose()
		logtest.Must(t, o.verifyCompact(5, c))
	})
}

// passSnapshot goes on until a start would not repeat the first slices.
func (o *owner) passSnapshot() {
	for o.node(7).View().Stored < 36 {
		o.obtain(1, 1)
	}
}

func TestALostLogIsMadeAgainBeforeTheSlicerSigns(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		o := &owner{cluster: newCluster(t, 4*period)}
		closed := o.obtain(1, 10)
		o.awaitClose()
		open := o.obtain(1, 300)
		if o.passSnapshot(); o.batch() != 1 {
			t.Fatal("the batch has closed")
		}
		o.stop(7)
		logtest.Must(t, os.RemoveAll(filepath.Join(o.dirs[7], "log")))
		o.heal(7)
		if _, err := o.node(7).Store().Entry(open.Index); err != nil {
			t.Errorf("it has recovered without its open batch: %v", err)
		}
		o.rely(7)
		o.awaitClose()
		logtest.Must(t, errors.Join(o.verifyCompact(7, closed), o.verifyCompact(7, open)))
	})
}

func TestAFullDiskStopsOnlyItsHost(t *testing.T) {
	inCluster(t, func(t *testing.T, o *owner) {
		var full atomic.Bool
		o.stop(7)
		tree, err := volatile.New(o.dirs[7], func(_ volatile.Op, path string) error {
			if full.Load() && volatile.Folder(path) == "log" {
				return &fs.PathError{Op: "write", Path: path, Err: syscall.ENOSPC}
			}
			return nil
		})
		logtest.Must(t, err)
		o.disks[7] = tree.Open
		o.start(7)
		o.obtain(1, 5)
		full.Store(true)
		c := o.obtain(1, 300)
		if err := o.halt(7); !errors.Is(err, syscall.ENOSPC) {
			t.Errorf("its Run gave %v", err)
		}
		full.Store(false)
		o.start(7)
		o.rely(7)
		o.awaitClose()
		logtest.Must(t, o.verifyCompact(7, c))
	})
}
