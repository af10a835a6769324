package owner

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/base/userfile"
	"github.com/lantern-trust/lantern/internal/operator/issuertest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/mtctls"
	"github.com/lantern-trust/lantern/revocation"
)

// site makes a.test, and returns its directory, which is also the job's from then on.
func (w *world) site() string {
	w.Dir = filepath.Join(w.request("a.test"), "a.test")
	return w.Dir
}

// timer runs a renewal of the site.
func (w *world) timer() Result { return w.renew(Renewal{}, w.Dir)["a.test"] }

// twoCertificates makes a site, and renews it two days later.
func (w *world) twoCertificates() (older, newer *mtc.Certificate) {
	older = certificateIn(w.site(), certificateFile)
	time.Sleep(2 * day)
	w.renew(Renewal{Force: true}, w.Dir)
	return older, certificateIn(w.Dir, certificateFile)
}

// revoke returns once a batch has listed the certificate.
func (w *world) revoke(cert *mtc.Certificate) {
	w.issuer.TakeBack(revocation.New([]revocation.Range{revocation.One(cert.Index)}, nil))
	time.Sleep(day + day/8)
}

// offline runs f with no operator in reach.
func (w *world) offline(f func()) {
	online := w.Client.HTTP
	w.Client.HTTP = &http.Client{Transport: &issuertest.Network{Policy: w.Policy}}
	f()
	w.Client.HTTP = online
}

// cutShort runs the job for a minute.
func (w *world) cutShort(job Job) {
	ctx, cancel := context.WithTimeout(w.Context(), time.Minute)
	defer cancel()
	if _, err := Run(ctx, job); err == nil || !strings.Contains(err.Error(), "resume") {
		w.Fatalf("got %v", err)
	}
}

func (w *world) wantServed(want *mtc.Certificate, files ...string) {
	w.Helper()
	for _, file := range append(files, serverFile) {
		if got := certificateIn(w.Dir, file); got.Index != want.Index {
			w.Errorf("%s has entry %d, want %d", file, got.Index, want.Index)
		}
	}
	if _, err := tls.LoadX509KeyPair(filepath.Join(w.Dir, serverFile), filepath.Join(w.Dir, serverFile)); err != nil {
		w.Error(err)
	}
}

func newKeyText() string { return string(must(userfile.EncodePrivateKey(issuertest.NewKey()))) }

// forged returns a file's certificate for a.test and b.test, altered.
func forged(path ...string) string {
	der := must(userfile.Load(filepath.Join(path...), userfile.Certificate))
	return string(encodeCertificate(bytes.Replace(der, []byte("b.test"), []byte("c.test"), 1)))
}

func TestARevocationIsRemembered(t *testing.T) {
	revokeNewer := func(w *world) (older *mtc.Certificate) {
		older, newer := w.twoCertificates()
		w.revoke(newer)
		w.bad.Store("a.test", true)
		w.timer()
		return older
	}
	simulateDays(t, "by a run that reaches no operator", func(w *world) {
		older := revokeNewer(w)
		w.offline(func() {
			if result := w.timer(); !result.Urgent {
				w.Errorf("got %+v", result)
			}
		})
		w.wantServed(older)
	})
	simulateDays(t, "by such a run, if no other has heard of the revocation", func(w *world) {
		older, newer := w.twoCertificates()
		w.revoke(newer)
		time.Sleep(2 * day)
		w.offline(func() { w.timer() })
		w.wantServed(older)
	})
	simulateDays(t, "by a Go server that is running", func(w *world) {
		older, newer := w.twoCertificates()
		ctx, stop := context.WithCancel(w.Context())
		defer stop()
		selector := mtctls.Selector{Lag: day}
		must(0, selector.Watch(ctx, func(err error) { w.Error(err) }, w.Dir))
		w.revoke(newer)
		w.bad.Store("a.test", true)
		w.timer()
		time.Sleep(5 * time.Second)
		chosen := must(selector.GetCertificate(&tls.ClientHelloInfo{SupportedVersions: []uint16{tls.VersionTLS13}}))
		if must(mtc.ParseCertificate(chosen.Leaf.Raw)).Index != older.Index {
			w.Error("it presents the revoked certificate")
		}
	})
	simulateDays(t, "for servers that read other files", func(w *world) {
		older := revokeNewer(w)
		w.wantServed(older, certificateFile, standaloneFile)
		ctx, stop := context.WithCancel(w.Context())
		defer stop()
		selector := mtctls.Selector{Lag: day}
		must(0, selector.Watch(ctx, func(err error) { w.Error(err) }, w.Dir))
		chosen := must(selector.GetCertificate(&tls.ClientHelloInfo{SupportedVersions: []uint16{tls.VersionTLS13}}))
		if must(mtc.ParseCertificate(chosen.Leaf.Raw)).Index != older.Index {
			w.Error("a Go server presents the revoked certificate")
		}
	})
}

func TestServesNothingWithoutItsKey(t *testing.T) {
	simulateDays(t, "the owner's key is replaced during the wait", func(w *world) {
		w.Key = w.file([]byte(newKeyText()))
		time.AfterFunc(time.Minute, func() { put(newKeyText(), w.Key) })
		w.wantServed(certificateIn(w.site(), certificateFile))
	})
	simulateDays(t, "the newest was kept without it", func(w *world) {
		w.NewKey = true
		older, _ := w.twoCertificates()
		newest := must(filepath.Glob(filepath.Join(w.Dir, keptDir, "*")))[2:]
		for _, file := range newest {
			put(string(encodeCertificate(must(userfile.Load(file, userfile.Certificate)))), file)
		}
		put(newKeyText(), w.Dir, keyFile)
		must(0, os.RemoveAll(filepath.Join(w.Dir, "keys")))
		w.bad.Store("a.test", true)
		time.Sleep(2 * day)
		w.wantState(w.timer(), Failed, "saw another value") // so it was due
		w.wantServed(older)
	})
}

func TestALooseCertificateIsChecked(t *testing.T) {
	simulateDays(t, "a stranger's, for the site's key", func(w *world) {
		first, stranger := certificateIn(w.site(), certificateFile), w.TempDir()
		put(fmt.Sprintf("names = ['b.test']\nwebroot = %q\npublic_key = %q\n", w.root, base64.StdEncoding.EncodeToString(first.PublicKey)), stranger, settingsFile)
		w.renew(Renewal{}, stranger)
		put(snapshot(stranger)[certificateFile], w.Dir, certificateFile)
		w.wantState(w.timer(), NotDue, "")
		w.wantServed(first, certificateFile)
	})
	simulateDays(t, "by a run that cannot check it", func(w *world) {
		older, _ := w.twoCertificates()
		whole, kept := snapshot(w.Dir), must(filepath.Glob(filepath.Join(w.Dir, keptDir, "*")))
		leaves := func(gone []string, loose string) bool {
			for file, text := range whole {
				put(text, w.Dir, file)
			}
			for _, file := range gone {
				must(0, os.Remove(file))
			}
			put(loose, w.Dir, certificateFile)
			w.offline(func() { w.timer() })
			w.wantServed(older)
			return snapshot(w.Dir)[certificateFile] == loose
		}
		if leaves(kept[:2], whole[previousFile]) || !leaves(kept[2:], whole[certificateFile]) {
			w.Error("it must leave cert.pem alone if that is newer than those kept, and only then")
		}
	})
	simulateDays(t, "an ACME client's, in the site's own directory", func(w *world) {
		theirs := w.site()
		first := certificateIn(theirs, certificateFile)
		job := w.Job
		job.Names, w.Dir = []string{"a.test", "b.test"}, filepath.Join(w.TempDir(), "a.test")
		put(snapshot(theirs)[certificateFile], w.Dir, certificateFile)
		must(Install(w.Context(), Installation{
			Options: w.Options, Names: w.Names, Dir: w.Dir, Certificate: filepath.Join(w.Dir, certificateFile), Key: filepath.Join(theirs, keyFile),
		}))
		bad := forged(must(Run(w.Context(), job)))
		put(bad, w.Dir, certificateFile)
		for range 2 {
			time.Sleep(day + day/8)
			w.wantState(w.timer(), Failed, "does not verify")
		}
		if w.wantServed(first); snapshot(w.Dir)[certificateFile] != bad {
			w.Error("the client's file was written")
		}
	})
}

func TestServerMovesOnWhateverTheSettings(t *testing.T) {
	simulateDays(t, "a slip in them", func(w *world) {
		older, newer := w.twoCertificates()
		put(snapshot(w.Dir)[settingsFile]+"new-key = true\n", w.Dir, settingsFile)
		w.revoke(older)
		w.wantState(w.timer(), Failed, "unknown key")
		w.wantServed(newer)
	})
	simulateDays(t, "a name that is never issued", func(w *world) {
		_, newer := w.twoCertificates()
		put(fmt.Sprintf("names = ['a.test', 'typo.test']\nwebroot = %q\n", w.root), w.Dir, settingsFile)
		w.bad.Store("a.test", true)
		time.Sleep(11*day + day/2)
		w.timer()
		w.wantServed(newer)
	})
	simulateDays(t, "an interrupted request whose key is gone", func(w *world) {
		w.site()
		job := w.Job
		job.Key = w.file([]byte(newKeyText()))
		w.cutShort(job)
		must(0, os.Remove(job.Key))
		time.Sleep(8 * day)
		w.wantState(w.timer(), Renewed, "")
	})
}

func TestADamagedCopyIsNotServed(t *testing.T) {
	for part, at := range map[string]func(text string) int{
		"certificate": func(text string) int { return strings.Index(text, "-----END") / 2 },
		"key":         func(text string) int { return strings.Index(text, "BEGIN PRIVATE") + 80 },
	} {
		simulateDays(t, "in its "+part, func(w *world) {
			whole := snapshot(w.site())
			for _, file := range must(filepath.Glob(filepath.Join(w.Dir, keptDir, "*"))) {
				text := must(os.ReadFile(file))
				i := at(string(text))
				for text[i] < 'b' || text[i] > 'y' {
					i--
				}
				text[i] ^= 1
				put(string(text), file)
				w.wantState(w.timer(), NotDue, "")
				for name, text := range whole {
					if snapshot(w.Dir)[name] != text {
						w.Errorf("after damage to %s, %s is not as it was", filepath.Base(file), name)
					}
				}
			}
		})
	}
}

func TestACertificateWaitsUntilClientsCanKnowIt(t *testing.T) {
	simulate(t, "from a batch that is published late", func(w *world) {
		first := w.issue()
		time.AfterFunc(30*time.Hour, func() {
			w.issuer.Judge(issuertest.Everyone, "", w.issuer.Pending()...)
			w.issuer.Publish(issuertest.Everyone)
		})
		second := certificateIn(must(Run(w.Context(), w.Job)))
		w.wantServed(first)
		for _, want := range []*mtc.Certificate{first, second} {
			time.Sleep(13 * time.Hour)
			w.renew(Renewal{}, w.Dir)
			w.wantServed(want)
		}
	})
	simulate(t, "beside a newer one that is revoked", func(w *world) {
		first := w.issue()
		w.issue()
		w.issuer.TakeBack(revocation.New([]revocation.Range{revocation.One(w.issue().Index)}, nil))
		w.issuer.RunBatch(w.Context(), 0)
		ctx, cancel := context.WithTimeout(w.Context(), time.Minute)
		defer cancel()
		must(w.tryRenew(ctx, Renewal{}, w.Dir))
		w.wantServed(first)
	})
}

func TestCertPEMIsTheNewestThatWorks(t *testing.T) {
	simulateDays(t, "while a newer one is revoked, and once that is replaced", func(w *world) {
		older, newer := w.twoCertificates()
		w.revoke(newer)
		w.bad.Store("a.test", true)
		if result := w.timer(); !result.Revoked || !result.Urgent || !result.NotAfter.Equal(newer.NotAfter) {
			w.Errorf("the result hides the revocation: %+v", result)
		}
		w.wantServed(older, certificateFile, standaloneFile)
		w.bad.Clear()
		if w.timer(); certificateIn(w.Dir, certificateFile).Index <= newer.Index {
			w.Error("cert.pem lacks the successor")
		}
	})
}

func TestServerPEMMovesOnInTime(t *testing.T) {
	simulateDays(t, "in the first run that can tell that it is not revoked", func(w *world) {
		older, newer := w.twoCertificates()
		time.Sleep(3 * day)
		w.offline(func() { w.timer() })
		w.wantServed(older)
		w.wantSaid("cannot tell whether any certificate has been revoked")
		w.timer()
		w.wantServed(newer)
	})
	simulateDays(t, "if the certificate is collected late", func(w *world) {
		w.site()
		w.cutShort(w.Job)
		time.Sleep(3 * day)
		w.wantState(w.timer(), Renewed, "")
		w.wantServed(certificateIn(w.Dir, certificateFile))
	})
}

func TestACSRForANewKeySkipsNoDay(t *testing.T) {
	simulateDays(t, "unless what is served is revoked", func(w *world) {
		w.CSR = w.file(csr(x509.CertificateRequest{}))
		old := certificateIn(w.site(), serverFile)
		time.Sleep(2 * day)
		key := issuertest.NewKey()
		w.CSR = w.file(must(x509.CreateCertificateRequest(rand.Reader, new(x509.CertificateRequest), key)))
		before := snapshot(w.Dir)
		if _, err := Run(w.Context(), w.Job); err == nil || !strings.Contains(err.Error(), "--out") || !maps.Equal(before, snapshot(w.Dir)) {
			w.Fatalf("it must refuse, and change nothing: %v", err)
		}
		w.revoke(old)
		if must(Run(w.Context(), w.Job)); !isKey(key, certificateIn(w.Dir, serverFile).PublicKey) {
			w.Error("server.pem does not go with the server's key")
		}
	})
}
