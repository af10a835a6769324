package logstore_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/internal/log/logtest"
)

func TestIncomingMayBeClearedAway(t *testing.T) {
	l := logtest.New(t, 3)
	c := logtest.NewCopy(t, l.Policy(), logstore.Config{})
	clearAway := func() { logtest.Must(t, os.RemoveAll(filepath.Join(c.Dir, "incoming"))) }
	clearAway()
	logtest.Must(t, c.Publish(l.Latest()))
	gap, _ := c.Gap(0)
	outline, err := l.Outline(0)
	logtest.Must(t, err)
	clearAway()
	copying, err := c.BeginCopy(gap, outline)
	logtest.Must(t, err)
	copying.Close()
}
