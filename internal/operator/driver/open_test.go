package driver

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/lab/simdisk"
	"github.com/lantern-trust/lantern/internal/operator/peer"
	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/internal/protocol/lane/lanetest"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/node"
	"github.com/lantern-trust/lantern/internal/protocol/tally"
	"github.com/lantern-trust/lantern/internal/storage/wal"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/window"
)

// A scribe fills a write-ahead log as a busy consortium would, by playing all
// seven lanes to a real node. Its requests have the sizes of real ones.
type scribe struct {
	*node.Node
	Tools
	t         testing.TB
	log       *wal.Log
	tasks     []node.Task
	rehearsed *tally.Input // the lanes as the node last had them
	batch     uint64

	tips [8]*lane.Record // by operator
	keys [2][]byte       // P-256 and RSA
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newScribe(t testing.TB, fs wal.FS) *scribe {
	p, keys := policytest.New(policy.Policy{Lifetime: 3}, 7)
	n, log, err := Open(node.Config{Policy: p, Self: 1, Keys: message.NewKeyring(1, keys[0]), Boot: 1, Log: slog.New(slog.DiscardHandler)}, fs, p.Start)
	check(t, err)
	s := &scribe{Node: n, t: t, log: log}
	small, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	check(t, err)
	large, err := rsa.GenerateKey(rand.Reader, 2048)
	check(t, err)
	for i, key := range []any{small.Public(), large.Public()} {
		s.keys[i], err = x509.MarshalPKIXPublicKey(key)
		check(t, err)
	}
	return s
}

func (s *scribe) Commit(entries []wal.Entry) error  { return s.log.Commit(entries) }
func (s *scribe) Stage(entries []wal.Entry) error   { return s.log.Stage(entries) }
func (s *scribe) Prune(below uint64) error          { return s.log.Prune(below) }
func (s *scribe) Start(task node.Task)              { s.tasks = append(s.tasks, task) }
func (s *scribe) Send(int, peer.Class, []byte)      {}
func (s *scribe) SendStored(int, mtc.Hash)          {}
func (s *scribe) Answer(node.Answer)                {}
func (s *scribe) Validate(*node.Check)              {}
func (s *scribe) StageBatch(*node.StageBatch) error { return nil }
func (s *scribe) Publish(*window.Signed) error      { return nil }

func (s *scribe) hear(kind message.Kind, body []byte) {
	m, err := message.Parse(s.Policy, message.Join(kind, body))
	check(s.t, err)
	s.Receive(0, m)
}

// step acts, and runs the tasks that follow, until there is nothing more to do.
func (s *scribe) step() {
	for busy := true; busy; {
		ready := s.Advance()
		check(s.t, Apply(ready, s))
		tasks := s.tasks
		s.tasks, busy = nil, len(tasks) > 0 || ready.Wait == 0
		for _, task := range tasks {
			if rehearsal, ok := task.(*node.Rehearse); ok {
				s.rehearsed = rehearsal.Input
			} else {
				check(s.t, Perform(task, s))
			}
			s.Done(task, nil)
		}
	}
}

// request has a provider's proof, with its path, seven times in ten.
func (s *scribe) request(serial int) *request.Request {
	r := &request.Request{
		Batch: s.batch, Method: request.HTTP01, Account: s.keys[0], Key: s.keys[serial%4/3],
		Names: []string{fmt.Sprintf("site-%d-%d.example.test", s.batch, serial)}, Salt: make([]byte, 16), Proof: make([]byte, 80),
	}
	if serial%3 == 0 {
		r.Names = append(r.Names, "www."+r.Names[0])
	}
	if serial%10 < 7 {
		r.Proof = bytes.Repeat([]byte{1}, 80+7*mtc.HashSize)
	}
	return r
}

// fill adds requests to the open batch, in parcels that all seven hold and say yes to.
func (s *scribe) fill(requests int) {
	const parcelSize, parcelsInRecord = 50, 5
	for serial := 0; serial < requests; {
		var bodies [][]byte
		record := lane.Record{Batch: s.batch}
		for ; len(bodies) < parcelsInRecord && serial < requests; serial += parcelSize {
			var packed []*request.Request
			for i := range parcelSize {
				packed = append(packed, s.request(serial+i))
			}
			body, _ := lane.Pack(1+serial%7, record.Batch, time.UnixMicro(int64(serial)), packed)
			parcel := lanetest.Parse(s.Policy, body)
			bodies, record.Holds, record.Yes = append(bodies, body), append(record.Holds, parcel.Ref()), append(record.Yes, parcel.IDs...)
		}
		for record.Operator = range s.Policy.Members().All() {
			s.tips[record.Operator] = lanetest.Record(s.Policy, s.tips[record.Operator], record)
			s.hear(message.Record, s.tips[record.Operator].Sign(s.Policy, lanetest.Unsigned))
			for ; len(bodies) > 0; bodies = bodies[1:] { // once a record has named them
				s.hear(message.Parcel, bodies[0])
			}
		}
		s.step()
	}
}

// close has the open batch decided, published and carried over.
func (s *scribe) close() {
	s.Tick(s.Policy.Close(s.batch).Add(-time.Second))
	s.step()
	cut := lanetest.Cut(s.batch, 2, 3, 4, 5, 6)
	signed := &window.Signed{}
	for _, report := range cut {
		for _, tip := range s.rehearsed.Tips {
			report.Tips = append(report.Tips, tip.Name)
		}
		signed.Signatures = append(signed.Signatures, window.Signature{Operator: report.Operator})
	}
	s.rehearsed.Cut, s.rehearsed.Reporters = cut.Name(s.Policy), cut.Reporters()
	signed.Window = tally.Run(s.rehearsed, &tally.Cache{}).Window
	s.hear(message.Cut, cut.Marshal())
	own, err := s.Keys.(message.Keyring).Cosign(s.Policy, signed.Window, s.Policy.Start)
	check(s.t, err)
	for i := range signed.Signatures {
		own.Operator = signed.Signatures[i].Operator // A node does not check its own disk's signatures.
		signed.Signatures[i] = own
	}
	s.hear(message.Window, signed.Marshal())
	s.step()
	s.tips, s.batch = [8]*lane.Record{}, s.batch+1
	if published := s.Health().Published; published != s.batch {
		s.t.Fatalf("%d batches are published, want %d", published, s.batch)
	}
}

// writeBatches leaves fs as it is just before the close of the last of some batches.
func writeBatches(t testing.TB, fs wal.FS, batches, size int) *scribe {
	s := newScribe(t, fs)
	for s.fill(size); s.batch < uint64(batches-1); s.fill(size) {
		s.close()
	}
	s.Tick(s.Policy.Close(s.batch).Add(-s.Policy.Period / 2)) // A heartbeat syncs the rest.
	s.step()
	check(t, s.log.Close())
	return s
}

func TestAStartReadsOnlyWhatIsLiveAndHidesNoDamage(t *testing.T) {
	const batches = 5
	fs := simdisk.New(nil)
	before := writeBatches(t, fs, batches, 100)
	var entries []wal.Entry
	_, err := wal.Open(fs, func(e wal.Entry, load func() ([]byte, error)) (err error) {
		if e.Data, err = load(); e.Key != (mtc.Hash{}) && message.Kind(e.Tag) != message.Cut {
			entries = append(entries, e)
		}
		return err
	})
	check(t, err)
	unread := 0
	for _, e := range entries {
		for name, data := range fs.Snapshot() {
			if at := bytes.Index(data, e.Data); at >= 0 {
				fs.Rot(name, int64(at))
			}
		}
		kind := message.Kind(e.Tag)
		live := e.Batch >= batches-2 || kind == message.Header || kind == message.Page
		_, log, err := Open(before.Config, fs, before.Policy.Start)
		if !live {
			check(t, err)
			_, err = log.Read(e.Key)
			unread++
		}
		if !errors.Is(err, wal.ErrDamaged) {
			t.Errorf("a damaged message of kind %d and batch %d: %v", kind, e.Batch, err)
		}
	}
	if unread == 0 {
		t.Error("the log has nothing old")
	}
}

// A crowded process can open only so many more files.
type crowded struct {
	wal.FS
	left *atomic.Int64
}

func (c crowded) Open(name string) (wal.File, error) {
	if c.left.Add(-1) < 0 {
		return nil, syscall.EMFILE
	}
	return c.FS.Open(name)
}

func TestRunningOutOfFilesIsNotTakenForDamage(t *testing.T) {
	fs := crowded{simdisk.New(nil), new(atomic.Int64)}
	fs.left.Store(1 << 30)
	before := writeBatches(t, fs, 5, 10)
	for files := int64(0); ; files++ {
		fs.left.Store(files)
		_, _, err := Open(before.Config, fs, before.Policy.Start)
		if err == nil {
			return
		}
		if !errors.Is(err, syscall.EMFILE) || errors.Is(err, wal.ErrDamaged) {
			t.Fatalf("with %d files to open: %v", files, err)
		}
	}
}

func TestAStartPassesOverAParcelOfANewcomerThatItDoesNotKnow(t *testing.T) {
	fs := simdisk.New(nil)
	s := newScribe(t, fs)
	body, _ := lane.Pack(8, 0, time.UnixMicro(1), []*request.Request{s.request(1000)})
	check(t, s.log.Commit(entries([]node.Write{{Name: mtc.Hash{8}, Raw: message.Join(message.Parcel, body)}})))
	s.fill(1)
	s.Tick(s.Policy.Start.Add(time.Minute))
	s.step()
	check(t, s.log.Close())

	n, _, err := Open(s.Config, fs, s.Policy.Start)
	check(t, err)
	if _, ok := n.Pending(s.request(0).ID(s.Policy)); !ok {
		t.Error("what was stored after that parcel is gone")
	}
}
