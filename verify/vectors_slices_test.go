package verify_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// writeDraft5Vectors makes a log that enters format 3 from format 2, and is then amended
// to be instant.
func writeDraft5Vectors(t *testing.T, dir string) {
	w, s := newVectorWriter(t, dir, policy.Policy{}), vectorSubject(firstFive, site)
	old := w.file("format2.der", w.ca.Issue(s)[0])
	before := w.view("format2", w.ca.Sign(1, 2, 3, 4, 5).Bare())

	w.ca.Format = window.Format3
	w.ca.Slice(s)
	first := w.file("head-only.slice", w.ca.SignSlice(1, 2, 3, 4, 5).Marshal())
	w.slices("the first slice follows the last window, and only its head is signed", "valid", []string{first}, before)
	letter := w.ca.Amend([]policytest.Change{policytest.Instant(true)}, s)[0]
	w.add("not instant: the standalone form, on its window", "valid", w.file("on-its-window.der", w.ca.Standalone(letter)))
	crossed := w.view("crossed", w.ca.Sign(1, 2, 3, 4, 5).Bare())
	w.add("a format 2 certificate under a format 3 window", "valid", old, before, crossed)
	w.ca.Issue()

	w.ca.Slice(s)
	onASlice, signed := signedOn(w, w.ca, letter), w.ca.SignSlice(5).Cosignatures()
	w.ca.Issue(s)
	view := w.cosigned("later", w.ca.Sign(1, 2, 3, 4, 6), signed...)
	w.add("not instant: signatures on a later slice do not count", "invalid", w.file("on-a-later-slice.der", onASlice), view)
	w.add("not instant: a signed size does not count", "missing-signers", w.file("not-instant.der", letter), view)
	w.instant()
	w.finish()
}

// writeDraft9Vectors makes a log that was founded in format 3, in which a key retires.
func writeDraft9Vectors(t *testing.T, dir string) {
	w, s := newVectorWriter(t, dir, policy.Policy{Instant: true, MTCDraft: mtc.Draft9}), vectorSubject(firstFive, site)
	w.ca.Format = window.Format3
	w.ca.Issue(s, s, s)
	w.instant()

	w.ca.Amend([]policytest.Change{policytest.Rotate(5)})
	old := w.ca.Slice(s)[0]
	inTime := w.ca.SignSlice(5).Cosignatures()
	w.ca.Issue()
	fresh := w.ca.Slice(s)[0]
	late, err := window.SignSlice(w.ca.Policy.Founding(), w.ca.Last, 5, policytest.Keys(5, 0).Cosign, time.Time{})
	wantError(t, "signing", err, nil)
	tooLate := (&window.SignedSlice{Slice: w.ca.Last, Signatures: []window.Signature{late}}).Cosignatures()
	w.ca.Issue()
	compact, view := w.file("before-rotation.der", w.ca.Compact(old)), w.cosigned("retired", w.ca.Sign(1, 2, 3, 4, 6), inTime...)
	w.add("a retired key counts below the size at which it retired", "valid", compact, view)
	w.add("and signs no larger size", "bad-view", compact, w.cosigned("retired-too-late", w.ca.Sign(1, 2, 3, 4, 6), tooLate...))
	rekeyed := w.file("new-key.der", fresh)
	w.add("a new key, with a new cosigner ID", "valid", rekeyed, view)
	w.add("the same, with no view to bring the amendment", "invalid", rekeyed)
	w.add("a later key counts for an earlier entry", "valid", w.file("later-key.der", w.ca.Standalone(old)), view)
	w.finish()
}

// slices adds a vector that has signed slices, and no certificate.
func (w *vectorWriter) slices(comment, result string, files []string, views ...string) {
	w.vectors = append(w.vectors, vector{Comment: comment, Views: append([]string{}, views...), Slices: files, Result: result})
}

func (w *vectorWriter) cosigned(name string, s *window.Signed, cosignatures ...window.Cosignature) string {
	view, err := window.View{s.Bare()}.WithCosignatures(w.ca.Nodes(), cosignatures...)
	wantError(w.T, name, err, nil)
	return w.view(name, view...)
}

// instant issues a batch under an instant policy, and adds the vectors that hold in either draft.
func (w *vectorWriter) instant() {
	s, p, batch := vectorSubject(firstFive, site), w.ca.Policy, w.ca.Window.Number+1
	before, fork := w.view("before", w.ca.Sign(1, 2, 3, 4, 5).Bare()), *w.ca
	issued := w.ca.Slice(s, s, s)
	slice, start := w.ca.SignSlice(1, 2, 3, 4, 5), w.ca.Frontier().Start()
	standalone, signed := w.file("standalone.der", issued[1]), w.file("good.slice", slice.Marshal())
	w.add("standalone: with the policy alone, as its batch opens", "valid", standalone)
	w.add("standalone: with the window before", "valid", standalone, before)
	w.at("standalone: a clock that is an hour slow", "valid", -time.Hour, standalone)
	w.at("standalone: a clock that is slower", "not-yet-valid", -time.Hour-time.Second, standalone)
	w.at("standalone: its last second", "valid", 5*time.Hour-time.Second, standalone)
	w.at("standalone: the second after", "expired", 5*time.Hour, standalone)
	others := &window.Signed{Signatures: w.ca.SignSlice(1, 2, 3, 4, 6).Signatures}
	w.add("standalone: five signatures, one of them of no validator", "invalid", w.file("other-five.der", signedBy(w, p, others, issued[1], 0b1011110)))
	w.add("standalone: a changed signature", "invalid", w.file("changed-signature.der", flipped(issued[1], 100)))
	forged := func(name string, change func(*forgery)) string {
		f := forge(p, batch, start+1)
		change(&f)
		return w.file(name+".der", f.der(w))
	}
	w.add("standalone: five signatures, in the other draft", "invalid", forged("other-draft", func(f *forgery) { f.draft ^= mtc.Draft5 ^ mtc.Draft9 }), before)
	w.add("standalone: five signatures, on less than the whole log", "invalid", forged("not-from-zero", func(f *forgery) { f.start = start }))
	outside := forged("outside", func(f *forgery) { f.index = start - 1 })
	w.add("standalone: five signatures, and an index before the open batch", "invalid", outside, before)

	fork.Slice(s)
	w.slices("a signed slice", "valid", []string{signed}, before)
	w.slices("a slice with a changed signature", "bad-slice", []string{w.file("changed-signature.slice", flipped(slice.Marshal(), 100))}, before)
	w.slices("two slices with one number", "conflict", []string{signed, w.file("fork.slice", fork.SignSlice(3, 4, 5, 6, 7).Marshal())}, before)

	later := w.ca.Issue(slices.Repeat([]policytest.Subject{s}, 300)...)
	view := w.view("closed", w.ca.Sign(1, 2, 3, 4, 5))
	w.slices("a slice and its batch's window", "valid", []string{signed}, view)
	w.add("standalone: with its window", "valid", standalone, view)
	w.add("standalone: five signatures, and an index outside its batch", "invalid", outside, view)
	w.compactForms(w.ca.Compact(issued[1]), later, slice, before, view)

	w.ca.Revoke(listOf(w, issued[1]))
	revoked := w.view("revoked", w.ca.Sign(1, 2, 3, 4, 5).Bare())
	w.add("standalone: revoked", "revoked", standalone, revoked)
	w.add("compact: revoked", "revoked", "left.der", revoked)
}

// compactForms adds the vectors of the newest batch, whose first slice had der, and whose
// second had the later certificates.
func (w *vectorWriter) compactForms(der []byte, later [][]byte, slice *window.SignedSlice, before, view string) {
	left, right := w.file("left.der", der), w.file("right.der", later[299])
	w.add("compact: in the left subtree", "valid", left, view)
	w.add("compact: in the right subtree", "valid", right, view)
	w.add("compact: before its window", "window-too-old", left, before)
	w.add("compact: a changed path", "invalid", w.file("changed-path.der", flipped(der, 5)), view)
	w.add("compact: a changed name", "invalid", w.file("changed-name.der", bytes.Replace(der, []byte("site"), []byte("sits"), 1)), view).Name = "sits.test"
	w.add("compact: the standalone form's path, with no signatures", "invalid",
		w.file("stripped.der", signedBy(w, w.ca.Policy, new(window.Signed), w.read("standalone.der"), 0)), view)

	signed := w.ca.Sign(1, 2, 3, 4, 6)
	without, with := w.view("without-5", signed.Bare()), w.cosigned("signed-size", signed, slice.Cosignatures()...)
	w.add("compact: a validator has not signed the window", "missing-signers", left, without)
	w.add("compact: its signed size is above the index", "valid", left, with)
	w.add("compact: its signed size is the index", "missing-signers", w.file("at-signed-size.der", later[0]), with)
	w.add("a signed size with a changed proof", "bad-view", left, w.file("changed-proof.view", flipped(w.read(with), 1)))
	source, err := window.ParseView(w.ca.Policy, w.read(with))
	wantError(w.T, with, err, nil)
	w.add("an update brings a signed size", "valid", left, without).Update = w.file("signed-size.update", source.MarshalUpdate(window.View{signed}.Summary()))
}
