package window_test

import (
	"bytes"
	"errors"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

func FuzzVerifyCheckpoint(f *testing.F) {
	ca := policytest.NewCA(policy.Policy{})
	ca.Issue()
	p, good := ca.Policy, ca.Sign(1, 2, 4, 6, 7).Checkpoint(ca.Policy)
	four := ca.Sign(1, 2, 3, 4).Checkpoint(p)
	if _, _, err := window.VerifyCheckpoint(p, four); !errors.Is(err, window.ErrNoQuorum) {
		f.Errorf("four cosignatures: %v", err)
	}
	f.Add(good)
	f.Add(good[:len(good)-1])
	f.Add(ca.Sign(1, 2, 3, 4, 5, 6, 7).Checkpoint(p)[1:])
	f.Add(ca.Sign(1, 1, 2, 3, 4).Checkpoint(p))
	f.Add(bytes.Replace(good, []byte("\n0\n"), []byte("\n1\n"), 1))
	f.Add(bytes.Replace(good, []byte("\n0\n"), []byte("\n00\n"), 1))
	f.Fuzz(func(t *testing.T, note []byte) {
		_, root, err := window.VerifyCheckpoint(p, note)
		if (err == nil) != bytes.Equal(note, good) || err == nil && root != ca.Window.Root {
			t.Errorf("root %v and error %v for %.200q", root, err, note)
		}
	})
}
