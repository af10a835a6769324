package logstore_test

import (
	"errors"
	"path/filepath"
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
