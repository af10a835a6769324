package logstore_test

import (
	"crypto"
	"errors"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"

	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/lab/history"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/lab/volatile"
	"github.com/lantern-trust/lantern/internal/lab/volatile/volatiletest"
	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/storage/disk"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// A step is a slice, or a close, of a made-up log.
type step struct {
	batch   uint64
	after   mtc.Frontier
	entries [][]byte
	closing *window.Signed
}

func (st step) log() mtc.Subtree { return mtc.Subtree{End: st.after.Size(), Hash: st.after.Root()} }

func (st step) do(s *logstore.Store, l *logstore.Log) error {
	if st.closing == nil {
		return l.Append(st.batch, st.after, st.entries)
	}
	if err := l.Close(st.closing.Window, st.after.Before()); err != nil {
		return err
	}
	return s.Publish(st.closing)
}

// script returns the steps of batches, each given as the sizes of its slices.
func script(t testing.TB, batches ...[]int) (p *policy.Policy, steps []step) {
	author := logtest.NewDense(t, mtc.Draft9).Author
	for n, sizes := range batches {
		total := 0
		for _, size := range sizes {
			total += size
		}
		var entries [][]byte
		for _, b := range author.Next(total) {
			c, err := new(bundle.Decoder).Decode(b.Data)
			logtest.Must(t, err)
			entries = append(entries, c.Entries...)
		}
		f := author.Before.Open()
		for _, size := range sizes {
			f = f.Append(leavesOf(entries[:size])...)
			steps, entries = append(steps, step{batch: uint64(n), after: f, entries: entries[:size]}), entries[size:]
		}
		signed, err := author.Sign(author.Window, firstFive)
		logtest.Must(t, err)
		steps = append(steps, step{batch: uint64(n), after: f, closing: signed})
	}
	return author.Policy, steps
}

func leavesOf(entries [][]byte) (leaves []mtc.Hash) {
	for _, entry := range entries {
		leaves = append(leaves, mtc.LeafHash(entry))
	}
	return leaves
}

func openLog(dir string, p *policy.Policy, d disk.Disk) (*logstore.Store, *logstore.Log, error) {
	s, err := logstore.Open(filepath.Join(dir, "log"), p, logstore.Config{Disk: d}, slog.New(slog.DiscardHandler))
	if err != nil {
		return nil, nil, err
	}
	l, err := s.OpenLog()
	return s, l, err
}

func mustOpenLog(t testing.TB, dir string, p *policy.Policy, steps ...step) (*logstore.Store, *logstore.Log) {
	t.Helper()
	s, l, err := openLog(dir, p, nil)
	logtest.Must(t, err)
	t.Cleanup(func() { _ = l.Release() })
	for _, st := range steps {
		logtest.Must(t, st.do(s, l))
	}
	return s, l
}

// checkSteps proves the first and last entry of each step in the log of that step and of every later one.
func checkSteps(t *testing.T, s *logstore.Store, steps []step) {
	t.Helper()
	for i, st := range steps {
		if st.closing != nil {
			checkProofs(t, s, st.closing.Window)
			continue
		}
		for _, j := range []int{0, len(st.entries) - 1} {
			index := st.after.Size() - uint64(len(st.entries)-j)
			for _, later := range steps[i:] {
				entry, proof, err := s.ProveIn(index, later.after.Size())
				if err != nil || string(entry) != string(st.entries[j]) || !leadsTo(entry, index, later.log(), proof) {
					t.Fatalf("entry %d is not proven in the log of %d: %v", index, later.after.Size(), err)
				}
			}
		}
	}
}

func TestEverySliceCanBeProvenIn(t *testing.T) {
	p, steps := script(t, []int{1, 254, 1, 1, 700}, nil, []int{256}, []int{3, 17000, 40, 300}, []int{5})
	dir := t.TempDir()
	for i := range steps {
		s, l := mustOpenLog(t, dir, p, steps[max(i-3, 0):i+1]...) // a start repeats slices
		checkSteps(t, s, steps[:i+1])
		if batch, log, ok := l.Head(); steps[i].closing == nil && (!ok || batch != steps[i].batch || log != steps[i].log()) {
			t.Fatalf("after step %d the head is %v of batch %d", i, log, batch)
		}
		logtest.Must(t, l.Release())
	}
	s, _ := mustOpenLog(t, dir, p)
	wholeTree(t, s)
	logtest.Must(t, logstore.Check(filepath.Join(dir, "log"), p))
}

func TestNoReaderSeesTheOpenBatch(t *testing.T) {
	p, steps := script(t, []int{10}, []int{600})
	s, l := mustOpenLog(t, t.TempDir(), p, steps[:3]...)
	logtest.Must(t, l.Close(steps[3].closing.Window, steps[3].after.Before()))
	if _, err := s.OpenBatch(1); !errors.Is(err, logstore.ErrNotYet) || s.HasTile(0, 2, 1) || s.Latest().Number != 0 {
		t.Errorf("a batch is served before its window: %v", err)
	}
	checkSteps(t, s, steps[:3])
}

func TestTheLogRefusesWhatDoesNotFollow(t *testing.T) {
	p, steps := script(t, []int{10, 10, 10})
	dir := t.TempDir()
	s, l := mustOpenLog(t, dir, p, steps[0])
	for _, st := range steps[2:] {
		if err := st.do(s, l); !errors.Is(err, logstore.ErrBehind) {
			t.Errorf("a step after a gap gave %v", err)
		}
	}
	other := mtc.Edge{}.Open().Append(leavesOf(steps[1].entries)...)
	if err := l.Append(0, other, steps[1].entries); !errors.Is(err, logstore.ErrConflict) {
		t.Errorf("other entries in the place of those stored gave %v", err)
	}
	if err := l.Append(0, steps[1].after, steps[2].entries); !errors.Is(err, logstore.ErrConflict) {
		t.Errorf("entries that do not give the root gave %v", err)
	}
	logtest.Must(t, l.Release())
	s, _ = mustOpenLog(t, dir, p, steps[1:]...)
	checkSteps(t, s, steps)
}

func TestProofsAreServedWhileSlicesAreAdded(t *testing.T) {
	p, steps := script(t, []int{100, 300, 20, 600}, []int{400, 1, 300}, []int{2})
	s, l := mustOpenLog(t, t.TempDir(), p)
	var readers sync.WaitGroup
	for i, st := range steps {
		logtest.Must(t, st.do(s, l))
		if st.closing != nil {
			continue
		}
		readers.Go(func() {
			for j, want := range st.entries {
				index := st.after.Size() - uint64(len(st.entries)-j)
				if entry, proof, err := l.Prove(index, st.after.Size()); err != nil || string(entry) != string(want) || !leadsTo(entry, index, st.log(), proof) {
					t.Errorf("step %d, entry %d: %v", i, index, err)
					return
				}
			}
		})
	}
	readers.Wait()
}

// slicesTrial does the steps again at each start, as an operator does.
func slicesTrial(t *testing.T, p *policy.Policy, steps []step) volatiletest.Trial {
	done := 0
	work := func(dir string, d disk.Disk) error {
		s, l, err := openLog(dir, p, d)
		for i := 0; err == nil && i < len(steps); i++ {
			if err = steps[i].do(s, l); err == nil {
				done = max(done, i+1)
			}
		}
		if l != nil {
			_ = l.Release()
		}
		return err
	}
	return volatiletest.Trial{Work: work, Check: func(dir string) {
		s, l := mustOpenLog(t, dir, p)
		checkSteps(t, s, steps[:done])
		logtest.Must(t, l.Release())
	}}
}

func TestSlicesSurviveAPowerCutAtEveryWrite(t *testing.T) {
	t.Parallel()
	p, steps := script(t, []int{3, 300, 2, 600}, []int{1, 255})
	volatiletest.Strike(t, func(t *testing.T) volatiletest.Trial { return slicesTrial(t, p, steps) })
}

// A spiteful file does each write, truncation and sync, and reports one of them as failed.
type spiteful struct {
	disk.File
	left *int
}

func (f spiteful) after(err error) error {
	if *f.left--; *f.left == -1 {
		return syscall.EIO
	}
	return err
}

func (f spiteful) WriteAt(b []byte, at int64) (int, error) {
	n, err := f.File.WriteAt(b, at)
	return n, f.after(err)
}
func (f spiteful) Truncate(size int64) error { return f.after(f.File.Truncate(size)) }
func (f spiteful) Sync() error               { return f.after(f.File.Sync()) }

func TestSlicesSurviveEveryWriteThatIsStoredButFails(t *testing.T) {
	t.Parallel()
	p, steps := script(t, []int{3, 300, 2, 600}, []int{1, 255})
	for _, cut := range []bool{false, true} {
		for call, left := 0, -1; left < 0; call++ {
			dir, trial := t.TempDir(), slicesTrial(t, p, steps)
			tree, err := volatile.New(dir, func(volatile.Op, string) error { return nil })
			logtest.Must(t, err)
			left = call
			_ = trial.Work(dir, func(path string, flag int, perm fs.FileMode) (disk.File, error) {
				f, err := tree.Open(path, flag, perm)
				return spiteful{f, &left}, err
			})
			if cut {
				_, err := tree.Cut().Restore(volatile.Outage{})
				logtest.Must(t, err)
			}
			trial.Check(dir)
			logtest.Must(t, trial.Work(dir, nil))
			trial.Check(dir)
		}
	}
}

func folderSize(t testing.TB, dir string) (size int64) {
	files, err := os.ReadDir(dir)
	logtest.Must(t, err)
	for _, f := range files {
		info, err := f.Info()
		logtest.Must(t, err)
		size += info.Size()
	}
	return size
}

// A meter is a disk that counts the bytes written, and syncs nothing.
type meter struct{ written int }

type metered struct {
	disk.File
	*meter
}

func (m *meter) open(path string, flag int, perm fs.FileMode) (disk.File, error) {
	f, err := disk.Disk(nil).Open(path, flag, perm)
	return metered{f, m}, err
}
func (f metered) Sync() error { return nil }
func (f metered) WriteAt(b []byte, at int64) (int, error) {
	f.written += len(b)
	return f.File.WriteAt(b, at)
}

func TestNothingGrowsWithSlicesAndNoCloseWithItsBatch(t *testing.T) {
	const many = 80*bundle.Width + 10
	ones := make([]int, many)
	for i := range ones {
		ones[i] = 1
	}
	p, steps := script(t, []int{10}, ones, []int{many})
	var m meter
	dir := t.TempDir()
	s, l, err := openLog(dir, p, m.open)
	logtest.Must(t, err)
	defer func() { _ = l.Release() }()
	var closes []int
	for _, st := range steps {
		if m.written = 0; st.closing != nil {
			logtest.Must(t, l.Close(st.closing.Window, st.after.Before()))
			closes = append(closes, m.written)
		}
		logtest.Must(t, st.do(s, l))
	}
	if closes[1] > closes[0]+512 || closes[2] > closes[0]+512 {
		t.Errorf("the closes wrote %v bytes", closes)
	}
	if size := folderSize(t, filepath.Join(dir, "log", "open")); size > 2<<20 {
		t.Errorf("after %d slices the journal has %d bytes", len(steps), size)
	}
	if size := folderSize(t, filepath.Join(dir, "log", "batches")); size > 2*many*64 {
		t.Errorf("%d entries take %d bytes", 2*many, size)
	}
}

func TestDamageToTheOpenBatchGivesNoWrongProof(t *testing.T) {
	p, steps := script(t, []int{600, 10, 10})
	r := rand.New(rand.NewPCG(1, 2))
	for range 60 {
		dir := t.TempDir()
		_, l := mustOpenLog(t, dir, p, steps[:3]...)
		logtest.Must(t, l.Release())
		paths, _ := filepath.Glob(filepath.Join(dir, "log", "open", "*"))
		path := paths[r.IntN(len(paths))]
		info, err := os.Stat(path)
		logtest.Must(t, err)
		at := r.IntN([]int{150, int(info.Size())}[r.IntN(2)])
		logtest.FlipBit(t, path, int(info.Size())-at)

		s, l := mustOpenLog(t, dir, p)
		log := steps[2].log()
		_, head, kept := l.Head()
		if kept && head != log {
			t.Fatalf("with byte %d of %s damaged, the head is %v", at, path, head)
		}
		for index := steps[0].after.Start(); index < log.End; index += 100 {
			if entry, proof, err := l.Prove(index, log.End); !errors.Is(err, logstore.ErrNotYet) && !leadsTo(entry, index, log, proof) {
				t.Fatalf("with byte %d of %s damaged, entry %d gives: %v", at, path, index, err)
			}
		}
		if !kept {
			for _, st := range steps {
				logtest.Must(t, st.do(s, l))
			}
			checkSteps(t, s, steps)
		}
	}
}

func TestADamagedGrownBatchKeepsItsGoodBundles(t *testing.T) {
	p, steps := script(t, []int{300 * bundle.Width}) // so that the ordinary front reaches into the first bundles
	dir := t.TempDir()
	s, _ := mustOpenLog(t, dir, p, steps...)
	outline, err := s.Outline(0)
	logtest.Must(t, err)
	paths, _ := filepath.Glob(filepath.Join(dir, "log", "batches", "*"))
	logtest.FlipBit(t, paths[0], 100)
	logtest.Must(t, s.Scrub(0, noPause))
	gap, _ := s.Gap(0)
	c, err := s.BeginCopy(gap, outline)
	logtest.Must(t, err)
	defer c.Close()
	for i := range 300 {
		if c.Has(i) != (i < 299) {
			t.Fatalf("the copy has bundle %d: %v", i, c.Has(i))
		}
	}
	logtest.Must(t, c.Add(299, new(bundle.Builder).Encode(steps[0].entries[299*bundle.Width:]).Data))
	logtest.Must(t, c.Commit())
	wholeTree(t, s)
}

func TestAGrownBatchIsPrunedOnAFullDisk(t *testing.T) {
	p, steps := script(t, []int{600}, nil, nil, nil, []int{3000})
	dir := t.TempDir()
	mustOpenLog(t, dir, p, steps...)
	full := false
	s, err := logstore.Open(filepath.Join(dir, "log"), p, logstore.Config{RetainBatches: logtest.WindowLength, Disk: func(path string, flag int, perm fs.FileMode) (disk.File, error) {
		if full && flag&os.O_CREATE != 0 {
			return nil, syscall.ENOSPC
		}
		return disk.Disk(nil).Open(path, flag, perm)
	}}, logtest.Logger(t))
	logtest.Must(t, err)
	full = true
	logtest.Must(t, s.Prune())
	if _, err := s.OpenBatch(0); !errors.Is(err, logstore.ErrPruned) {
		t.Errorf("the batch gave %v", err)
	}
	s, _ = mustOpenLog(t, dir, p)
	if _, err := s.OpenBatch(0); !errors.Is(err, logstore.ErrNotHeld) {
		t.Errorf("with no retention setting, the batch gave %v", err)
	}
	_, err = s.Outline(0)
	logtest.Must(t, err)
	checkProofs(t, s, s.Latest().Window)
}

func TestASliceAfterTheCloseCountsForItsBatch(t *testing.T) {
	p, steps := script(t, []int{10}, []int{300})
	s, _ := mustOpenLog(t, t.TempDir(), p, steps[:3]...)
	log := steps[2].log()
	signature, err := policytest.Keys(7, 0).Cosign.Sign(nil, mtc.CosignedMessage(p.Operator(7).CosignerID, p.CAID, 0, log), crypto.Hash(0))
	logtest.Must(t, err)
	logtest.Must(t, s.Cosign(window.Cosignature{Operator: 7, Size: log.End, Root: log.Hash, Signature: signature}))
	logtest.Must(t, s.Latest().Verify(p))

	// A copy has no open batch, and takes the proof as it is.
	c := logtest.NewCopy(t, p, logstore.Config{})
	logtest.Must(t, c.Publish(steps[1].closing))
	if !c.LacksCosignatures(s.Tip()) {
		t.Error("the copy does not ask for the cosignature")
	}
	logtest.Must(t, c.TakeCosignatures(s.View()))
	logtest.Must(t, c.KeepEdge(0, mtc.Edge{}))
	logtest.Must(t, copyIn(c.Store, 0, []bundle.Bundle{new(bundle.Builder).Encode(steps[0].entries)}))
	for _, s := range []*logstore.Store{s, c.Store} {
		if signers := s.SignersOf(0, bundle.Width); signers != firstFive.With(7) || s.LacksCosignatures(c.Tip()) {
			t.Errorf("the entry's signers are %v", signers)
		}
	}
}

func TestACandidateOfAnEarlierFormatIsNotTakenForAClose(t *testing.T) {
	p, steps := script(t, []int{300, 5})
	dir := t.TempDir()
	s, l := mustOpenLog(t, dir, p)
	rival := &history.Author{Policy: p, Format: window.Format2}
	bundles := rival.Next(10)
	logtest.Must(t, s.Stage(rival.Window, bundles))
	logtest.Must(t, errors.Join(steps[0].do(s, l), l.Release()))
	s, _ = mustOpenLog(t, dir, p, steps[1:]...)
	checkSteps(t, s, steps)
}
