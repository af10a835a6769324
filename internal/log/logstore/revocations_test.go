package logstore_test

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/revocation"
)

func TestOnlyTheListThatAWindowNamesCounts(t *testing.T) {
	l := logtest.New(t, 0)
	c := logtest.NewCopy(t, l.Policy(), logstore.Config{})
	logtest.Must(t, c.Publish(l.Latest()))
	winner, loser := revocation.New(nil, []mtc.Hash{{1}}), revocation.New(nil, []mtc.Hash{{2}})
	l.Revoke(0, winner)
	logtest.Must(t, errors.Join(c.StageRevocations(1, loser), c.StageRevocations(1, winner)))
	c = logtest.Open(t, c.Dir, l.Policy(), logstore.Config{})
	if listed, err := c.KeyListed(mtc.Hash{1}, 0); listed || err != nil {
		t.Errorf("a key that is only staged: %t, %v", listed, err)
	}
	logtest.Must(t, c.Publish(l.Latest()))
	files, _ := filepath.Glob(filepath.Join(c.Dir, "revocations", "*"))
	if listed, err := c.KeyListed(mtc.Hash{2}, 1); listed || err != nil || len(files) != 1 || c.Revoked().Hash() != winner.Hash() {
		t.Errorf("the loser's key: %t, %v; files %v", listed, err, files)
	}
}

func TestNoWindowIsServedWithoutItsLists(t *testing.T) {
	l := logtest.New(t, 0)
	c := logtest.NewCopy(t, l.Policy(), logstore.Config{})
	list := revocation.New(nil, []mtc.Hash{{1}})
	l.Revoke(0, list)
	l.Append(0, l.Policy().Members())
	logtest.Must(t, c.Publish(l.Latest()))
	_, window := c.Window(2)
	_, key := c.KeyListed(mtc.Hash{1}, 2)
	_, revocations := c.Revocations(1)
	for _, err := range []error{window, key, revocations} {
		if !errors.Is(err, logstore.ErrNotYet) || c.Latest() != nil {
			t.Fatalf("with a list missing: %v; the view has %d windows", err, len(c.View()))
		}
	}
	logtest.Must(t, c.StageRevocations(1, list))
	if listed, _ := c.KeyListed(mtc.Hash{1}, 2); !listed || c.Latest() == nil || c.Latest().CheckLists() != nil {
		t.Error("the list has come, and the window is not served with it")
	}
}

// expiredLists returns a log in which some batches, from 1 on, have listed many keys and expired.
func expiredLists(t *testing.T, batches, each int) *logtest.Log {
	l := logtest.New(t, 0)
	for batch := range batches {
		keys := make([]mtc.Hash, each)
		for i := range keys {
			keys[i] = listedKey(batch, i)
		}
		l.Revoke(0, revocation.New(nil, keys))
	}
	for range logtest.WindowLength {
		l.Append(0, l.Policy().Members())
	}
	return l
}

func listedKey(batch, i int) mtc.Hash { return sha256.Sum256(fmt.Append(nil, batch, i)) }

func heapSize() int {
	var m runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&m)
	return int(m.HeapAlloc)
}

func TestExpiredListsDoNotStayInMemory(t *testing.T) {
	const batches, each = 8, 25_000
	start := heapSize()
	l := expiredLists(t, batches, each)
	running := heapSize()
	restarted := logtest.Open(t, l.Dir, l.Policy(), logstore.Config{})
	for name, size := range map[string]int{"that wrote them": running - start, "that has just started": heapSize() - running} {
		if size > 20*batches*each {
			t.Errorf("a store %s has %d bytes for each key", name, size/(batches*each))
		}
	}
	for _, s := range []*logstore.Store{l.Store, restarted.Store} {
		list, err := s.Revocations(3)
		listed, _ := s.KeyListed(listedKey(2, 7), 0)
		sound, _ := s.KeyListed(listedKey(2, each), 0)
		if err != nil || !list.HasKey(listedKey(2, 7)) || !listed || sound {
			t.Errorf("an old list gives %v; its key is listed: %t; another is: %t", err, listed, sound)
		}
	}
}

func TestADamagedOldListIsFetchedAgain(t *testing.T) {
	l := expiredLists(t, 1, 1)
	s := logtest.Open(t, l.Dir, l.Policy(), logstore.Config{})
	files, _ := filepath.Glob(filepath.Join(l.Dir, "revocations", "*"))
	logtest.Must(t, os.Truncate(files[0], 5))
	runtime.GC()
	list := revocation.New(nil, []mtc.Hash{listedKey(0, 0)})
	_, err := s.Revocations(1)
	if n, hash, _ := s.ListGap(); !errors.Is(err, logstore.ErrNotYet) || n != 1 || hash != list.Hash() {
		t.Fatalf("reading gives %v, and the gap is %d, %v", err, n, hash)
	}
	logtest.Must(t, s.StageRevocations(1, list))
	if _, _, gap := s.ListGap(); gap || s.ListsHeld() != s.Count() {
		t.Error("the list has come, and is still wanted")
	}
}
