package owner

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/base/userfile"
	"github.com/lantern-trust/lantern/internal/lab/history"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/operator/issuertest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/mtctls"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/revocation"
	"github.com/lantern-trust/lantern/verify"
)

// simulateSlices is simulate in format 3, at each draft.
func simulateSlices(t *testing.T, name string, test func(*world)) {
	for _, draft := range []mtc.Draft{mtc.Draft5, mtc.Draft9} {
		simulateUnder(t, fmt.Sprintf("%s, draft %d", name, draft), policy.Policy{Instant: true, MTCDraft: draft}, test)
	}
}

// slice has five operators pass the next request, a moment after it is sent.
func (w *world) slice() {
	time.AfterFunc(time.Second, func() { w.issuer.Judge(issuertest.Set(1, 2, 3, 4, 5), "", w.issuer.Pending()...) })
}

// closeAfter lets so many batches close, each signed by all but operator 5.
func (w *world) closeAfter(count int) {
	for range count {
		time.Sleep(time.Until(w.Policy.Close(w.issuer.Store.Count())))
		w.issuer.Publish(issuertest.Set(1, 2, 3, 4, 6, 7))
	}
}

// wantForm checks that a file has a certificate, in one form, and that it verifies.
func (w *world) wantForm(file string, want *mtc.Certificate, standalone bool) {
	w.Helper()
	der, v := must(userfile.Load(filepath.Join(w.Dir, file), userfile.Certificate)), verify.New(w.Policy)
	if got := must(mtc.ParseCertificate(der)); got.Index != want.Index || (len(got.Signatures) > 0) != standalone {
		w.Errorf("%s has entry %d with %d signatures, want entry %d", file, got.Index, len(got.Signatures), want.Index)
	}
	if !standalone {
		must(0, v.Update(w.issuer.Store.View()))
	}
	if err := v.Verify(der, "a.test", time.Now()); err != nil {
		w.Errorf("%s: %v", file, err)
	}
}

func TestASlicesCertificate(t *testing.T) {
	request := func(w *world) *mtc.Certificate {
		w.slice()
		return certificateIn(must(Run(w.Context(), w.Job)))
	}
	renew := func(w *world, state State) {
		w.Helper()
		if result := w.renew(Renewal{}, w.Dir)["out"]; result.State != state || result.Urgent {
			w.Errorf("got %+v, want %s", result, state)
		}
	}
	simulateSlices(t, "is served at once, and is compact after a close that a validator misses", func(w *world) {
		w.closeAfter(1)
		first := request(w)
		if w.issuer.Store.Count() != 1 || !time.Now().Before(w.Policy.Close(1)) {
			w.Fatal("the request waited for the close")
		}
		for range 2 {
			w.wantForm(serverFile, first, true)
			w.wantForm(certificateFile, first, true)
			renew(w, NotDue)
		}
		selector := new(mtctls.Selector)
		must(0, selector.Watch(w.Context(), func(err error) { w.Error(err) }, w.Dir))
		must(selector.GetCertificate(&tls.ClientHelloInfo{ServerName: "a.test", SupportedVersions: []uint16{tls.VersionTLS13}}))

		due := w.renew(Renewal{}, w.Dir)["out"].Due
		w.closeAfter(1)
		if after := w.renew(Renewal{}, w.Dir)["out"]; after.State != NotDue || !after.Due.Equal(due) {
			w.Errorf("it was due at %v, and now: %+v", due, after)
		}
		w.wantForm(serverFile, first, false)
		w.wantForm(certificateFile, first, false)
		w.wantForm(standaloneFile, first, true)
		if kept := must(os.ReadDir(filepath.Join(w.Dir, keptDir))); len(kept) != 2 || strings.Contains(w.said.String(), "Warning") {
			w.Errorf("it keeps %v, and said:\n%s", kept, &w.said)
		}
	})
	simulateSlices(t, "succeeds another 25 hours after its close", func(w *world) {
		first := request(w)
		w.closeAfter(30)
		renew(w, NotDue)
		w.closeAfter(30)
		second := request(w)
		w.wantForm(serverFile, first, false)
		w.closeAfter(1)
		renew(w, NotDue)
		w.wantForm(certificateFile, second, false)
		w.closeAfter(24)
		time.Sleep(59 * time.Minute)
		renew(w, NotDue)
		w.wantForm(serverFile, first, false)
		w.closeAfter(1)
		time.Sleep(5 * time.Minute)
		renew(w, NotDue)
		w.wantForm(serverFile, second, false)
	})
	simulateSlices(t, "is repaired from its copy", func(w *world) {
		first := request(w)
		file := filepath.Join(w.Dir, (&kept{Certificate: first}).file(standaloneSuffix))
		k := must(userfile.Load(file, parseKept))
		k.standalone[len(k.standalone)-100] ^= 1
		put(string(k.withKey(k.standalone)), file)
		renew(w, NotDue)
		w.wantForm(serverFile, first, true)
	})
	simulateSlices(t, "has another in its batch", func(w *world) {
		first, second := request(w), request(w)
		w.closeAfter(1)
		renew(w, NotDue)
		w.wantForm(previousFile, first, false)
		w.wantForm(certificateFile, second, false)
	})
	simulateSlices(t, "does not answer a later request of its batch", func(w *world) {
		request(w)
		before := snapshot(w.Dir)[settingsFile]
		w.root = w.TempDir()
		w.WebRoot = w.root
		w.interrupt()
		w.issuer.Judge(0, "", w.issuer.Pending()...)
		if renew(w, Failed); snapshot(w.Dir)[settingsFile] != before {
			w.Error("a web root that has brought no certificate is recorded")
		}
	})
	simulateSlices(t, "takes three seconds with two operators silent", func(w *world) {
		silent := http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })
		w.net.Handlers[1], w.net.Handlers[2], w.Operator, w.issuer.AtOnce = silent, silent, 1, passAll
		for i := range 20 {
			if i == 10 {
				w.closeAfter(1)
			}
			start := time.Now()
			w.Dir = w.TempDir()
			if must(Run(w.Context(), w.Job)); time.Since(start) > 4*time.Second {
				w.Errorf("request %d took %v", i, time.Since(start))
			}
		}
		if strings.Contains(w.said.String(), "Warning") {
			w.Error(&w.said)
		}
	})
	simulateSlices(t, "is revoked in its batch", func(w *world) {
		first := request(w)
		w.issuer.TakeBack(revocation.New([]revocation.Range{revocation.One(first.Index)}, nil))
		w.closeAfter(1)
		w.slice()
		renew(w, Renewed)
		if second := certificateIn(w.Dir, certificateFile); second.Index == first.Index {
			w.Error("it is still served")
		} else {
			w.wantForm(serverFile, second, true)
		}
	})
	simulateSlices(t, "stays in service while no source has its batch", func(w *world) {
		first := request(w)
		w.closeAfter(1)
		honest := w.net.Handlers[1]
		for operator := range w.net.Handlers {
			w.net.Handlers[operator] = http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
				if strings.HasSuffix(r.URL.Path, "/bundles") {
					out.WriteHeader(http.StatusBadGateway)
				} else {
					honest.ServeHTTP(out, r)
				}
			})
		}
		renew(w, NotDue)
		w.wantForm(serverFile, first, true)
		w.wantSaid("no compact form yet")
	})
}

// The ACME client's certificates are from a log that was upgraded and then amended.
func TestInstallInEachFormat(t *testing.T) {
	for _, draft := range []mtc.Draft{mtc.Draft5, mtc.Draft9} {
		l, key := logtest.NewUpgraded(t, draft), issuertest.NewKey()
		l.Author.Sites = func(_ uint64, i int) (history.Site, bool) {
			return history.Site{Key: issuertest.SPKI(key), Names: []string{"a.test"}, Validators: l.Policy().Members()}, i%299 == 0
		}
		batch := l.Append(300, logtest.Everyone).Number
		theirs := t.TempDir()
		put(string(must(userfile.EncodePrivateKey(key))), theirs, "key")
		for _, i := range []int{0, 299} {
			for _, given := range [][]byte{l.Standalone(batch, i), l.Certificate(batch, i)} {
				put(string(encodeCertificate(given)), theirs, "cert")
				job := Installation{
					Options:     Options{Policy: l.Policy().Founding(), Progress: t.Output()},
					Certificate: filepath.Join(theirs, "cert"), Key: filepath.Join(theirs, "key"), Names: []string{"a.test"}, Dir: t.TempDir(),
				}
				served := must(userfile.Load(must(Install(t.Context(), job)), userfile.Certificate))
				standalone := must(userfile.Load(filepath.Join(job.Dir, standaloneFile), userfile.Certificate))
				if !bytes.Equal(served, l.Certificate(batch, i)) || !bytes.Equal(standalone, l.Standalone(batch, i)) {
					t.Errorf("draft %d: from %d bytes of entry %d, it serves %d, and its standalone form has %d", draft, len(given), i, len(served), len(standalone))
				}
			}
		}
	}
}
