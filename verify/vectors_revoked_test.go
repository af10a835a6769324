package verify_test

import (
	"crypto/sha256"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/revocation"
	"github.com/lantern-trust/lantern/window"
)

// revocations adds the vectors of another log under the same policy.
func (w *vectorWriter) revocations() {
	w.ca = policytest.NewCA(policy.Policy{WindowLength: 4})
	plain, stolen := vectorSubject(firstFive, site), vectorSubject(firstFive, site)
	stolen.Key[len(stolen.Key)-1] = 1
	w.ca.Format = window.Format1
	old := w.ca.Issue(plain)[0]
	w.ca.Format = window.Format2
	issued := w.ca.Issue(plain, plain, plain, plain, stolen)
	standalone := w.file("revoked-standalone.der", w.ca.Standalone(issued[1]))
	sign := func() window.View { return window.View{w.ca.Sign(1, 2, 3, 4, 5).Bare()} }
	earlier := sign()
	before := w.view("revoked-before", earlier...)

	list := revocation.Merge(listOf(w, old, issued[1], issued[2]), revocation.New(nil, []mtc.Hash{sha256.Sum256(stolen.Key)}))
	w.file("revoked.list", list.Marshal())
	w.ca.Revoke(list)
	after, lacking := w.view("revoked", sign()...), w.view("revoked-no-list", &window.Signed{Window: w.ca.Window, Signatures: sign()[0].Signatures})
	first, kept := w.file("revoked-first.der", issued[1]), w.file("revoked-not-before.der", issued[0])
	w.add("revocation: the entry before a range", "valid", kept, after)
	w.add("revocation: the first of a range", "revoked", first, after)
	w.add("revocation: the last of a range", "revoked", w.file("revoked-last.der", issued[2]), after)
	w.add("revocation: the entry after a range", "valid", w.file("revoked-not-after.der", issued[3]), after)
	w.add("revocation: a single entry, of format 1", "revoked", w.file("revoked-format1.der", old), after)
	w.add("revocation: a listed key", "revoked", w.file("revoked-key.der", issued[4]), after)
	w.add("revocation: the standalone form", "revoked", standalone, after)
	w.add("revocation: the standalone form, with no window to tell", "valid", standalone)
	w.add("revocation: a window from before it", "valid", first, before)
	w.add("revocation: an update brings the list", "revoked", first, before).Update = w.file("revoked.update", sign().MarshalUpdate(earlier.Summary()))
	w.add("revocation: a window without its list", "bad-view", kept, lacking)
	w.add("revocation: a changed list", "bad-view", kept, w.file("revoked-changed-list.view", flipped(w.read(after), 1)))

	w.ca.Issue()
	next := w.view("revoked-next", &window.Signed{Window: w.ca.Window, Signatures: sign()[0].Signatures})
	w.add("revocation: a later window, whose list is held", "revoked", first, after, next)
	w.add("revocation: a later window, whose list is not", "bad-view", kept, next)
}
