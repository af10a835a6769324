package logstore_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

const firstFive = policy.Set(0b111110)

func reopen(t *testing.T, c *logtest.Copy, config logstore.Config) *logtest.Copy {
	return logtest.Open(t, c.Dir, c.Policy(), config)
}

func gaps(c *logtest.Copy) (numbers []uint64) {
	for g := range c.Gaps() {
		numbers = append(numbers, g.Number)
	}
	return numbers
}

func noPause(int) error { return nil }

func TestProofsLeadToTheHead(t *testing.T) {
	l := logtest.New(t, 1, 0, 256, 700)
	for n, head := range l.Latest().Batches {
		for index := head.Start; index < head.End; index++ {
			entry, got, proof, err := l.Prove(uint64(n), index)
			logtest.Must(t, err)
			site := l.Author.Site(uint64(n), int(index-head.Start))
			if _, err := mtc.NewCertificate(entry, site.Key, index, head, proof); err != nil || got != head {
				t.Fatalf("entry %d: %v", index, err)
			}
		}
	}
	if _, _, _, err := l.Prove(3, 0); err == nil {
		t.Error("proved an entry of another batch")
	}
}

func TestTheWindowIsTheCommitPoint(t *testing.T) {
	l := logtest.New(t, 10)
	rival := *l.Author
	rival.Seed++
	lost := rival.Next(300)
	logtest.Must(t, l.Stage(rival.Window, lost))
	won := l.Author.Next(300)
	logtest.Must(t, l.Stage(l.Author.Window, won))
	if l.Stage(l.Author.Window, lost) == nil {
		t.Error("staged entries that are not the window's")
	}

	after := reopen(t, l.Copy, logstore.Config{})
	if _, err := after.OpenBatch(1); !errors.Is(err, logstore.ErrNotYet) || after.Latest().Number != 0 {
		t.Fatalf("a staged batch is visible: %v", err)
	}
	signed, err := l.Author.Sign(l.Author.Window, firstFive)
	logtest.Must(t, err)
	logtest.Must(t, after.Publish(signed))
	if after.Latest().Number != 1 {
		t.Fatal("the staged batch did not survive the restart")
	}
	after.BatchFile(1) // the rival's is gone
}

func TestAWindowWaitsForItsEntriesAndACopyResumes(t *testing.T) {
	l := logtest.New(t)
	bundles := l.Author.Next(700)
	signed, err := l.Author.Sign(l.Author.Window, firstFive)
	logtest.Must(t, err)
	logtest.Must(t, l.Publish(signed))
	gap, _ := l.Gap(0)
	if l.Latest() != nil || len(l.Tip().Windows) > 0 || !gap.Entries {
		t.Fatalf("a window is served without its entries; the gap is %+v", gap)
	}
	first, err := l.BeginCopy(gap, bundle.OutlineOf(bundles))
	logtest.Must(t, err)
	logtest.Must(t, errors.Join(first.Add(2, bundles[2].Data), first.Add(0, bundles[0].Data)))
	if first.Commit() == nil {
		t.Fatal("committed two bundles of three")
	}
	first.Close()

	// A power cut tears the last write.
	partial, _ := filepath.Glob(filepath.Join(l.Dir, "incoming", "*"))
	logtest.FlipBit(t, partial[0], 100)
	after := reopen(t, l.Copy, logstore.Config{})
	second, err := after.BeginCopy(gap, bundle.OutlineOf(bundles))
	logtest.Must(t, err)
	defer second.Close()
	if second.Has(0) || second.Has(1) || !second.Has(2) {
		t.Fatal("want only the bundle that was written whole")
	}
	logtest.Must(t, errors.Join(second.Add(1, bundles[1].Data), second.Add(0, bundles[0].Data), second.Commit(), after.Scrub(0, noPause)))
	if after.Latest() == nil || len(gaps(after)) > 0 {
		t.Error("the finished copy is not served")
	}
}

func TestSignaturesAccumulateAcrossRestarts(t *testing.T) {
	l := logtest.New(t, 1)
	l.Append(1, firstFive)
	w := l.Append(1, firstFive)
	l.Sign(w, 0b1111100)
	view := reopen(t, l.Copy, logstore.Config{}).View()
	if len(view) != 2 || view[0].Signers() != 0b1111110 || view[1].Number != 0 {
		t.Errorf("want window 2 with six signers, and window 0 for operator 7; got %d windows, the first signed by %v", len(view), view[0].Signers())
	}
}

// A source that is over a window behind lists windows that a restarted store has not read.
func TestAnExpiredWindowIsNotLackedOncePublishedAgain(t *testing.T) {
	l := logtest.New(t, 1, 1, 1)
	listed, w := l.Tip().Windows[0], l.Latest()
	for range logtest.WindowLength {
		l.Append(1, firstFive)
	}
	l.Append(1, firstFive)
	after := reopen(t, l.Copy, logstore.Config{})
	logtest.Must(t, after.Publish(w))
	if after.Lacks(listed) {
		t.Error("it still lacks the window, so a follower would blame the source for ever")
	}
}

func TestAForkIsRefusedAndKept(t *testing.T) {
	l := logtest.New(t, 1)
	fork := l.Fork()
	l.Append(5, firstFive)
	held := l.Latest().Hash()
	for range 2 {
		fork.Append(5, firstFive)
		if err := l.Publish(fork.Latest()); !errors.Is(err, logstore.ErrConflict) {
			t.Errorf("window %d of the fork: %v", fork.Latest().Number, err)
		}
	}
	if after := reopen(t, l.Copy, logstore.Config{}); after.Latest().Hash() != held || after.Progress().Forks != 2 || len(gaps(after)) > 0 {
		t.Errorf("after the fork: %+v", after.Progress())
	}
}

func TestDamageBecomesAGap(t *testing.T) {
	window1 := func(l *logtest.Log) string { return filepath.Join(l.Dir, "windows", "0000000001") }
	size := func(l *logtest.Log) int {
		info, _ := os.Stat(l.BatchFile(1))
		return int(info.Size())
	}
	const slots = 3 * mtc.HashSize // after an outline of two bundles and one entry
	for name, damage := range map[string]func(*logtest.Log){
		"an entry":      func(l *logtest.Log) { l.Damage(1, 20) },
		"the outline":   func(l *logtest.Log) { l.Damage(1, size(l)) },
		"a slot":        func(l *logtest.Log) { l.Damage(1, size(l)-slots-8) },
		"a cut batch":   func(l *logtest.Log) { logtest.Must(t, os.Truncate(l.BatchFile(1), 1000)) },
		"a lost batch":  func(l *logtest.Log) { logtest.Must(t, os.Remove(l.BatchFile(1))) },
		"a window":      func(l *logtest.Log) { logtest.FlipBit(t, window1(l), 500) },
		"a lost window": func(l *logtest.Log) { logtest.Must(t, os.Remove(window1(l))) },
		"an empty file": func(l *logtest.Log) { logtest.Must(t, os.Truncate(window1(l), 0)) },
	} {
		l := logtest.New(t, 5, 513, 5)
		damage(l)
		for _, c := range []*logtest.Copy{l.Copy, reopen(t, l.Copy, logstore.Config{})} {
			for n := range c.Count() {
				logtest.Must(t, c.Scrub(n, noPause))
			}
			if got := gaps(c); !slices.Equal(got, []uint64{1}) {
				t.Errorf("damage to %s leaves gaps %v", name, got)
			}
		}
	}
}

func TestPruningKeepsLiveBatchesAndTheTree(t *testing.T) {
	l := logtest.New(t, 300, 300, 300, 300, 300, 300)
	width := int(l.Latest().Size / bundle.Width)
	want, err := l.HashTile(1, 0, width)
	logtest.Must(t, errors.Join(err, l.Prune()))
	if _, _, _, err := l.Prove(0, 512); err != nil {
		t.Fatalf("pruned by default: %v", err)
	}
	if _, err := logstore.Open(l.Dir, l.Policy(), logstore.Config{RetainBatches: logtest.WindowLength - 1}, logtest.Logger(t)); err == nil {
		t.Error("may prune live batches")
	}

	config := logstore.Config{RetainBatches: logtest.WindowLength}
	logtest.Must(t, reopen(t, l.Copy, config).Prune())
	pruned := reopen(t, l.Copy, config)
	for n := range pruned.Count() {
		b, err := pruned.OpenBatch(n)
		if errors.Is(err, logstore.ErrPruned) != (n < 2) {
			t.Errorf("batch %d: %v", n, err)
		} else if err == nil {
			b.Close()
		}
	}
	if got, err := pruned.HashTile(1, 0, width); !slices.Equal(got, want) || len(gaps(pruned)) > 0 {
		t.Errorf("pruning changed the tree or left gaps: %v", err)
	}
	if got := gaps(reopen(t, l.Copy, logstore.Config{})); !slices.Equal(got, []uint64{1, 0}) {
		t.Errorf("keeping everything again leaves gaps %v", got)
	}
}

func TestOpenRefusesOtherDirectories(t *testing.T) {
	l, other := logtest.New(t, 1), logtest.New(t)
	for _, dir := range []string{l.Dir, filepath.Join(l.Dir, "windows")} {
		if _, err := logstore.Open(dir, other.Policy(), logstore.Config{}, logtest.Logger(t)); err == nil {
			t.Errorf("opened %s", dir)
		}
	}
}
