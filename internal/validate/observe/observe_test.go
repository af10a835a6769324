package observe

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/storage/disk"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// now is the open batch under the policy that open uses.
const now = 1000

func open(t *testing.T, dir string, budget int64) *Writer {
	p, _ := policytest.New(policy.Policy{Start: time.Now().Add(-now * time.Hour).Truncate(time.Second)}, 7)
	w, err := Open(nil, dir, p, budget, domainOf, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(w.files.close)
	return w
}

func add(w *Writer, batch uint64, name string) request.ID {
	id := (&request.Request{Batch: batch, Names: []string{name}}).ID(w.files.policy.Load())
	w.Note(batch, &Observation{Request: id, Time: time.Now(), Name: name})
	return id
}

func expect(t *testing.T, dir, name string, want int) {
	t.Helper()
	if found, err := ForName(dir, name); err != nil || len(found) != want {
		t.Errorf("%s: found %d, %v; want %d", name, len(found), err, want)
	}
}

func TestFailures(t *testing.T) {
	dir := t.TempDir()
	w := open(t, dir, 1<<20)
	for i, name := range []string{"a.test", "b.test", "c.test", "d.test"} {
		w.Note(now-1+uint64(i/2), &Observation{Time: time.Unix(int64(i), 0), Name: name, Problem: "dns"})
	}
	w.Note(now, &Observation{Time: time.Now(), Name: "liar.test", Records: []string{`","problem":"dns`}})
	w.writeNotes()
	if found, err := Failures(dir, 3); err != nil || len(found) != 3 || found[0].Name != "b.test" || found[2].Name != "d.test" {
		t.Errorf("found %+v, %v", found, err)
	}
}

func TestSearch(t *testing.T) {
	dir := t.TempDir()
	w := open(t, dir, 1<<20)
	id := add(w, now, "a.test")
	add(w, now, "www.a.test")
	add(w, now-1, "a.test")
	w.Note(now, &Observation{Name: "liar.test", Detail: `","name":"a.test"`})
	w.writeNotes()
	add(w, now, "a.test")
	w.writeNotes()
	expect(t, dir, "a.test", 3)
	expect(t, dir, "b.test", 0)
	if found, err := ForRequest(dir, id); err != nil || len(found) != 2 || found[0].Request != id {
		t.Errorf("found %+v, %v", found, err)
	}
}

func TestBudgetDropsTheOldestNotes(t *testing.T) {
	const budget = 200 << 10
	dir := t.TempDir()
	for round := range 40 {
		w := open(t, dir, budget)
		for i := range 500 {
			add(w, now-2+uint64(round/15), fmt.Sprintf("%d-%d.test", round, i))
		}
		w.writeNotes()
		files, err := listFiles(dir)
		var total int64
		for _, f := range files {
			total += f.size
		}
		if size, _ := w.Usage(); err != nil || total != size || total > budget {
			t.Fatalf("%d bytes on disk and %d counted, %v", total, size, err)
		}
	}
	expect(t, dir, "0-0.test", 0)
	expect(t, dir, "39-499.test", 1)
}

func TestAShortDiskShedsNotesAndNoEvidence(t *testing.T) {
	dir := t.TempDir()
	w := open(t, dir, 1<<20)
	add(w, now, "failed.test")
	w.Keep(fixedYes{{Name: "passed.test"}})
	w.writeEvidence()
	w.LimitNotes(1 << 30)
	w.writeNotes()
	expect(t, dir, "failed.test", 1)
	w.LimitNotes(0)
	w.writeNotes()
	expect(t, dir, "failed.test", 0)
	expect(t, dir, "passed.test", 1)
}

func TestKeptUntilTheCertificateExpires(t *testing.T) {
	dir := t.TempDir()
	w := open(t, dir, 1<<20)
	oldestLive := now - uint64(w.files.policy.Load().WindowLength) - w.files.policy.Load().Lifetime - lateEntries(w.files.policy.Load())
	w.Keep(&yes{batch: oldestLive, name: "live.test"})
	w.Keep(&yes{batch: oldestLive - 1, name: "expired.test"})
	w.writeEvidence()
	w.files.budget = 1
	add(w, now, "junk.test")
	w.Published(now - 1) // so the clock is ahead, or the log is late
	w.writeNotes()
	expect(t, dir, "expired.test", 1)
	w.Published(now)
	w.writeNotes()
	expect(t, dir, "live.test", 1)
	expect(t, dir, "expired.test", 0)
	expect(t, dir, "junk.test", 0)
}

func TestNotesMayBeDeletedWhileTheyAreWritten(t *testing.T) {
	dir := t.TempDir()
	w := open(t, dir, 1<<20)
	add(w, now, "first.test")
	w.writeNotes()
	if err := os.Remove(w.files.all[0].path(dir)); err != nil {
		t.Fatal(err)
	}
	w.writeNotes()
	add(w, now, "second.test")
	w.writeNotes()
	expect(t, dir, "second.test", 1)
}

func TestTornAndDamagedFiles(t *testing.T) {
	dir := t.TempDir()
	w := open(t, dir, 1<<20)
	add(w, now, "before.test")
	w.writeNotes()
	whole := w.files.all[0].size
	add(w, now, "torn.test")
	w.writeNotes()
	path := w.files.all[0].path(dir)
	for size := w.files.all[0].size - 1; size >= whole; size-- {
		if err := os.Truncate(path, size); err != nil {
			t.Fatal(err)
		}
		expect(t, dir, "before.test", 1)
	}
	w = open(t, dir, 1<<20)
	add(w, now, "after.test")
	w.writeNotes()
	if err := os.WriteFile(path, []byte(rand.Text()), 0o600); err != nil {
		t.Fatal(err)
	}
	if found, err := ForName(dir, "after.test"); err == nil || len(found) != 1 {
		t.Errorf("beside a damaged file, found %d, %v", len(found), err)
	}
}

func TestFailingDiskLosesOnlyItsOwnTime(t *testing.T) {
	dir := t.TempDir()
	w := open(t, dir, 1<<20)
	if err := os.Remove(dir); err != nil {
		t.Fatal(err)
	}
	add(w, now, "lost.test")
	w.writeNotes()
	if err := os.Mkdir(dir, 0o700); err != nil {
		t.Fatal(err)
	}
	add(w, now, "kept.test")
	w.writeNotes()
	expect(t, dir, "kept.test", 1)
	if _, lost := w.Usage(); lost != 1 {
		t.Errorf("%d counted as lost", lost)
	}
}

type yes struct {
	batch          uint64
	name           string
	unwanted, kept bool
}

func (y *yes) Evidence() (uint64, []*Observation) {
	if y.unwanted {
		return 0, nil
	}
	return y.batch, []*Observation{{Name: y.name}}
}

func (y *yes) Kept() { y.kept = true }

// A failingFile cannot be synced while its path is the broken one.
type failingFile struct {
	disk.File
	broken *func(path string) bool
}

func (f failingFile) Sync() error {
	if (*f.broken)(f.Name()) {
		return syscall.EIO
	}
	return f.File.Sync()
}

func TestNoYesBeforeItsEvidenceIsSynced(t *testing.T) {
	for _, part := range []string{"a new file", "the folder", "a file that is open"} {
		dir := t.TempDir()
		w := open(t, dir, 1<<20)
		broken := func(string) bool { return false }
		w.files.disk = func(path string, flag int, perm fs.FileMode) (disk.File, error) {
			f, err := os.OpenFile(path, flag, perm)
			return failingFile{f, &broken}, err
		}
		if part == "a file that is open" {
			keep(w, "first.test")
		}
		broken = func(path string) bool { return (path == dir) == (part == "the folder") }
		waiting, dropped := &yes{batch: now, name: "a.test"}, &yes{batch: now, name: "b.test"}
		w.Keep(waiting)
		w.Keep(dropped)
		if w.writeEvidence(); waiting.kept || !w.Failing() {
			t.Fatalf("%s was not synced, and the yes left or nothing says so", part)
		}
		broken, dropped.unwanted = func(string) bool { return false }, true
		if w.writeEvidence(); !waiting.kept || dropped.kept || w.Failing() {
			t.Errorf("once %s could be synced: %+v and %+v", part, waiting, dropped)
		}
		expect(t, dir, "a.test", 1)
		expect(t, dir, "b.test", 0)
	}
}

func FuzzScan(f *testing.F) {
	encoder, err := zstd.NewWriter(nil)
	if err != nil {
		f.Fatal(err)
	}
	f.Add(encoder.EncodeAll([]byte(`{"name":"a.test"}`+"\n"), nil))
	f.Fuzz(func(t *testing.T, file []byte) {
		if found, _ := scan(bytes.NewReader(file), containing([]byte("\n\n"))); len(found) > 0 {
			t.Fatal("a match spans lines")
		}
		_, _ = scan(bytes.NewReader(file), containing([]byte(`"name"`)))
	})
}
