package verify_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/verify"
	"github.com/lantern-trust/lantern/window"
)

func TestRetiredKeysForgeNothing(t *testing.T) {
	for _, instant := range []bool{true, false} {
		ca, s := sliced(policy.Policy{Instant: instant}), subject(t, firstFive, site)
		ca.Issue(s, s, s)
		onASlice := ca.Slice(s)
		var onItsWindow [][]byte
		for chunk := range slices.Chunk(ca.Issue(slices.Repeat([]policytest.Subject{s}, 300)...), 60) {
			onItsWindow = append(onItsWindow, ca.Standalone(chunk[59]), chunk[59])
		}
		founding, v := ca.Policy, verify.New(ca.Policy)
		forged := forge(founding, 1, ca.Window.Size-1).der(t)
		for i, changes := range [][]policytest.Change{
			{policytest.Rotate(1), policytest.Rotate(2)}, {policytest.Rotate(6), policytest.Rotate(7)}, {policytest.Evict(3)}, {policytest.Rotate(4), policytest.Rotate(5)},
		} {
			enact(ca, changes...)
			ca.Issue()
			wantError(t, "the view", receive(v, founding, ca.View()), nil)
			now, want := founding.Close(ca.Window.Number), []error{nil, nil, window.ErrRetired, verify.ErrInvalid}[i]
			wantError(t, fmt.Sprint("a forgery, after amendment ", i+1), v.Verify(forged, site, now), want)
			if instant {
				wantError(t, fmt.Sprint("signed on a slice, after amendment ", i+1), v.Verify(onASlice[0], site, now), want)
			}
			for _, der := range onItsWindow {
				wantError(t, "signed on its own window", v.Verify(der, site, now), nil)
			}
		}
	}
}

// writeRetiredVectors makes a log in which three of a certificate's signers retire their keys.
func writeRetiredVectors(t *testing.T, dir string) {
	w, s := newVectorWriter(t, dir, policy.Policy{Instant: true, WindowLength: 8}), vectorSubject(firstFive, site)
	w.ca.Format = window.Format3
	onASlice := w.file("on-a-slice.der", w.ca.Slice(s)[0])
	onItsWindow := w.file("on-its-window.der", w.ca.Standalone(w.ca.Issue(s)[0]))
	enact(w.ca, policytest.Rotate(1), policytest.Rotate(2))
	enact(w.ca, policytest.Evict(3))
	w.add("two signers' keys are retired, and a third is about to be", "valid", onASlice, w.view("two-retired", w.ca.Sign(1, 2, 3, 4, 5).Bare()))
	w.ca.Issue()
	view := w.view("three-retired", w.ca.Sign(1, 2, 4, 5, 6).Bare())
	w.add("three signers' keys are retired", "invalid", onASlice, view)
	w.add("the same, with a path through the window's subtree", "valid", onItsWindow, view)
	w.finish()
}
