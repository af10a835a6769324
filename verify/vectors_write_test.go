package verify_test

import (
	"bytes"
	"cmp"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// A vectorWriter makes one log, whose window has four batches, and says by hand
// what a verifier must make of its parts.
type vectorWriter struct {
	*testing.T
	dir     string
	ca      *policytest.CA
	vectors []vector
}

func newVectorWriter(t *testing.T, dir string, template policy.Policy) *vectorWriter {
	template.WindowLength = cmp.Or(template.WindowLength, 4)
	w := &vectorWriter{T: t, dir: dir, ca: policytest.NewCA(template)}
	wantError(t, dir, os.MkdirAll(dir, 0o755), nil)
	w.file("policy.toml", w.ca.Policy.Marshal())
	return w
}

func writeVectors(t *testing.T, dir string) {
	w := newVectorWriter(t, dir, policy.Policy{})
	w.ca.Format = window.Format1
	w.ca.Issue()
	old, oldView := w.compact("format1")
	w.ca.Format = window.Format2
	w.ca.Issue()
	fork := *w.ca
	der, view := w.compact("format2")
	w.add("a format 1 certificate under a format 2 window", "valid", old, oldView, view)
	w.add("a batch after the newest window", "window-too-old", der, oldView)
	w.at("a clock before the close, and no window that shows it to be slow", "not-yet-valid", -time.Second, der, oldView)
	w.standalone(w.read(der), view, &fork)
	w.later(old, der, view)
	w.revocations()
	w.finish()
}

func (w *vectorWriter) finish() {
	text, err := json.MarshalIndent(w.vectors, "", "  ")
	wantError(w.T, "encoding", err, nil)
	w.file("vectors.json", append(text, '\n'))
}

func (w *vectorWriter) file(name string, data []byte) string {
	wantError(w.T, name, os.WriteFile(filepath.Join(w.dir, name), data, 0o644), nil)
	return name
}

func (w *vectorWriter) read(name string) []byte {
	data, err := os.ReadFile(filepath.Join(w.dir, name))
	wantError(w.T, name, err, nil)
	return data
}

func (w *vectorWriter) view(name string, windows ...*window.Signed) string {
	return w.file(name+".view", window.View(windows).Marshal())
}

// add adds a vector for the close of the newest batch.
func (w *vectorWriter) add(comment, result, certificate string, views ...string) *vector {
	return w.at(comment, result, 0, certificate, views...)
}

func (w *vectorWriter) at(comment, result string, after time.Duration, certificate string, views ...string) *vector {
	w.vectors = append(w.vectors, vector{
		Comment: comment, Views: append([]string{}, views...), Certificate: certificate, Name: site,
		Time: w.ca.Policy.Close(w.ca.Window.Number).Add(after), Result: result,
	})
	return &w.vectors[len(w.vectors)-1]
}

// vectorSubject has the all-zero Ed25519 key.
func vectorSubject(validators policy.Set, names ...string) policytest.Subject {
	key := append([]byte("\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21"), make([]byte, 33)...)
	return policytest.Subject{Key: key, Names: names, Validators: validators}
}

func flipped(data []byte, fromEnd int) []byte {
	data = bytes.Clone(data)
	data[len(data)-fromEnd] ^= 1
	return data
}

// compact issues a batch, and adds the vectors that hold in either format.
func (w *vectorWriter) compact(format string) (certificate, view string) {
	fork, lifetime := *w.ca, 4*time.Hour
	fork.Issue(vectorSubject(firstFive, "fork.test"))
	issued := w.ca.Issue(vectorSubject(firstFive, "first.test"), vectorSubject(0b11110, site), vectorSubject(0b11111000, site),
		vectorSubject(firstFive, site, "*.wild.test"), vectorSubject(firstFive, "last.test"))
	der, signed := issued[3], w.ca.Sign(1, 2, 3, 4, 5)
	certificate, view = w.file(format+".der", der), w.view(format, signed)
	bad := func(name string, der []byte) string { return w.file(format+"-"+name+".der", der) }
	say := func(comment string) string { return format + ": " + comment }

	w.add(say("a good certificate"), "valid", certificate, view)
	w.add(say("the last of its batch, whose path is shorter"), "valid", bad("last", issued[4]), view).Name = "last.test"
	w.add(say("a wildcard, in any case"), "valid", certificate, view).Name = "A.Wild.test."
	w.add(say("a wildcard is one label"), "wrong-name", certificate, view).Name = "a.b.wild.test"
	w.at(say("its last second"), "valid", lifetime-time.Second, certificate, view)
	w.at(say("the second after"), "expired", lifetime, certificate, view)
	w.at(say("a clock that the window shows to be slow"), "valid", -5*time.Minute, certificate, view)
	w.add(say("no view"), "window-too-old", certificate)
	w.add(say("a changed name"), "invalid", bad("changed-name", bytes.Replace(der, []byte("wild"), []byte("mild"), 1)), view)
	w.add(say("a changed path"), "invalid", bad("changed-path", flipped(der, 3)), view)
	w.add(say("a byte after the end"), "invalid", bad("trailing", append(slices.Clip(der), 0)), view)
	w.add(say("in the batch, with four validators"), "invalid", bad("four-validators", issued[1]), view)
	w.add(say("five validators and five signers, of whom three are the same"), "missing-signers", bad("other-five", issued[2]), view)

	w.add(say("a window with four signatures"), "bad-view", certificate, w.view(format+"-four-signers", w.ca.Sign(1, 2, 3, 4)))
	w.add(say("a window with one signer twice"), "bad-view", certificate, w.view(format+"-repeated-signer", w.ca.Sign(1, 2, 3, 4, 4).Bare()))
	w.add(say("a window whose last signature is changed"), "bad-view", certificate, w.file(format+"-changed-signature.view", flipped(w.read(view), 100)))
	w.add(say("a window with the signatures of another"), "bad-view", certificate,
		w.view(format+"-changed-head", &window.Signed{Window: fork.Window, Signatures: signed.Bare().Signatures}))
	w.add(say("a bare window"), "valid", certificate, w.view(format+"-bare", signed.Bare()))
	w.add(say("two windows with one number"), "conflict", certificate, view, w.view(format+"-fork", fork.Sign(3, 4, 5, 6, 7).Bare()))
	return certificate, view
}

// standalone adds the vectors for that form of a certificate of the newest batch.
func (w *vectorWriter) standalone(der []byte, view string, fork *policytest.CA) {
	all := w.ca.View()[0]
	with := func(name string, signers policy.Set) string {
		return w.file(name+".der", signedBy(w, w.ca.Policy, all, der, signers))
	}
	good := with("standalone", firstFive)
	w.add("standalone: with the policy alone", "valid", good)
	w.add("standalone: with the window too", "valid", good, view)
	w.add("standalone: a sixth signature, of no validator, is ignored", "valid", with("standalone-six", firstFive.With(7)))
	w.at("standalone: a clock that is an hour slow", "valid", -time.Hour, good)
	w.at("standalone: a clock that is slower", "not-yet-valid", -time.Hour-time.Second, good)
	w.at("standalone: expired", "expired", 4*time.Hour, good)
	four := with("standalone-four", 0b11110)
	w.add("standalone: four signatures", "invalid", four)
	w.add("standalone: four signatures, with the window too", "invalid", four, view)
	w.add("standalone: five signatures, one of them of no validator", "invalid", with("standalone-other-five", 0b1011110))
	w.add("standalone: a changed signature", "invalid", w.file("standalone-changed-signature.der", flipped(w.read(good), 100)))
	w.add("standalone: a changed name", "invalid", w.file("standalone-changed-name.der", bytes.Replace(w.read(good), []byte("wild"), []byte("mild"), 1)))

	// Operator 4's signature takes the place of operator 5's, with its cosigner ID.
	c, err := mtc.ParseCertificate(w.read(good))
	wantError(w.T, good, err, nil)
	repeated := w.read(good)
	size := 1 + len(c.Signatures[4].Cosigner) + 2 + len(c.Signatures[4].Signature)
	copy(repeated[len(repeated)-size:], repeated[len(repeated)-2*size:])
	w.add("standalone: one signer twice", "invalid", w.file("standalone-repeated-signer.der", repeated))

	forked := w.file("standalone-fork.der", fork.Standalone(fork.Issue(vectorSubject(firstFive, site))[0]))
	w.add("standalone: five signatures on another head than the window's", "invalid", forked, view)
}

// later adds the vectors that need more windows. Operator 1 signs none of them.
func (w *vectorWriter) later(old, der, view string) {
	before, err := window.ParseView(w.ca.Policy, w.read(view))
	wantError(w.T, view, err, nil)
	newer := w.file("newer.der", w.ca.Issue(vectorSubject(0b1111100, site))[0])
	update := window.View{w.ca.Sign(2, 3, 4, 5, 6)}.MarshalUpdate(before.Summary())
	w.add("an update brings the next batch", "valid", newer, view).Update = w.file("next.update", update)
	w.add("an update with a changed signature", "bad-view", newer, view).Update = w.file("changed-signature.update", flipped(update, 100))

	w.ca.Issue()
	without := w.ca.Sign(2, 3, 4, 5, 6).Bare()
	both := w.view("outage", without, before[0].Bare())
	w.add("an operator's older window counts for the batches in it", "valid", der, both)
	w.add("without that older window", "missing-signers", der, w.view("outage-newest-only", without))
	w.at("a batch that has left the window, by a clock that is slow", "expired", -time.Hour, old, both)
}
