package owner

import (
	"bytes"
	"crypto/tls"
	"encoding/pem"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// A stockClient overwrites its certificate and key at each renewal.
type stockClient struct {
	*world
	theirs, ours string
}

func newStockClient(w *world) *stockClient {
	c := &stockClient{w, filepath.Join(w.request("a.test"), "a.test"), filepath.Join(w.TempDir(), "a.test")}
	must(Install(w.Context(), Installation{
		Options: w.Options, Names: []string{"A.test"}, Dir: c.ours,
		Certificate: filepath.Join(c.theirs, certificateFile), Key: filepath.Join(c.theirs, keyFile),
	}))
	return c
}

func (c *stockClient) order(names ...string) uint64 {
	job := c.Job
	job.Dir, job.Names, job.NewKey = c.theirs, names, true
	return certificateIn(must(Run(c.Context(), job))).Index
}

// serves runs the timer, and returns the entry that is then served.
func (c *stockClient) serves(state State, phrase string) uint64 {
	c.Helper()
	c.wantState(c.renew(Renewal{}, c.ours)["a.test"], state, phrase)
	must(tls.LoadX509KeyPair(filepath.Join(c.ours, serverFile), filepath.Join(c.ours, serverFile)))
	return certificateIn(c.ours, serverFile).Index
}

func TestInstalledSite(t *testing.T) {
	simulateDays(t, "serves the working certificate for another day", func(w *world) {
		c := newStockClient(w)
		must(0, os.Chmod(filepath.Join(c.ours, serverFile), 0o640))
		time.Sleep(7 * day)
		first, second := c.serves(NotDue, ""), c.order("a.test", "unasked.test")
		if c.serves(Renewed, "") != first {
			w.Error("the new certificate is served at once")
		}
		time.Sleep(day + day/8)
		if c.serves(NotDue, "") != second || must(os.Stat(filepath.Join(c.ours, serverFile))).Mode() != 0o640 {
			w.Error("server.pem has not moved on, or has lost its permissions")
		}
		time.Sleep(10 * day)
		c.serves(Failed, "have your ACME client renew")
	})
	simulateDays(t, "is not called revoked while its client has a newer key", func(w *world) {
		c := newStockClient(w)
		c.order("a.test")
		s := w.look(c.ours)
		keys := must(s.loot())
		if err := s.notTakenIn(keys); len(keys) != 1 || err == nil || !strings.Contains(err.Error(), c.theirs) {
			w.Errorf("%d revocations, and %v", len(keys), err)
		}
		if c.serves(Renewed, ""); len(must(s.loot())) != 2 {
			w.Error("once it is taken in, it is not revoked")
		}
	})
	simulateDays(t, "refuses what would take it down", func(w *world) {
		c := newStockClient(w)
		first, old := c.serves(NotDue, ""), snapshot(c.theirs)
		refuses := func(why string) {
			w.Helper()
			time.Sleep(day + day/8)
			if c.serves(Failed, why) != first {
				w.Errorf("served, although it %s", why)
			}
		}
		c.order("b.test")
		refuses("is not for a.test")
		c.order("a.test", "b.test")
		good := snapshot(c.theirs)
		put(old[keyFile], c.theirs, keyFile)
		refuses("is not for the key")
		put(good[keyFile], c.theirs, keyFile)
		block, _ := pem.Decode([]byte(good[certificateFile]))
		put(string(encodeCertificate(bytes.Replace(block.Bytes, []byte("b.test"), []byte("c.test"), 1))), c.theirs, certificateFile)
		refuses("does not verify")

		put(good[certificateFile], c.theirs, certificateFile)
		c.serves(Renewed, "")
		time.Sleep(day + day/8)
		first = c.serves(NotDue, "")
		put(old[keyFile], c.theirs, keyFile)
		put(old[certificateFile], c.theirs, certificateFile)
		refuses("is no newer")
		if !strings.Contains(snapshot(c.ours)[settingsFile], "certificate = ") {
			w.Error("the settings do not name the client's file")
		}
	})
}
