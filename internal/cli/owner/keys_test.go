package owner

import (
	"bytes"
	"crypto/rand"
	"crypto/x509"
	"encoding/json"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/base/userfile"
	"github.com/lantern-trust/lantern/internal/operator/issuertest"
)

// wantKept fails unless some file of the site has the key, and none that others may read.
func (w *world) wantKept(key string) {
	w.Helper()
	found := false
	for file, text := range snapshot(w.Dir) {
		if strings.Contains(text, key) {
			if found = true; must(os.Stat(filepath.Join(w.Dir, file))).Mode()&0o077 != 0 {
				w.Errorf("others may read the key in %s", file)
			}
		}
	}
	if !found {
		w.Error("the key is gone")
	}
}

// anotherCAs returns a certificate and its key.
func anotherCAs() (cert, key string) {
	signer, template := issuertest.NewKey(), &x509.Certificate{NotAfter: time.Now().AddDate(1, 0, 0)}
	der := must(x509.CreateCertificate(rand.Reader, template, template, signer.Public(), signer))
	return string(encodeCertificate(der)), string(must(userfile.EncodePrivateKey(signer)))
}

func TestNoKeyIsDestroyedOrExposed(t *testing.T) {
	simulate(t, "another CA's, in one file with its certificate", func(w *world) {
		cert, key := anotherCAs()
		put(cert+key, w.Dir, certificateFile)
		w.issue()
		if w.wantKept(key); snapshot(w.Dir)[previousFile] != cert {
			w.Error("previous.pem is not the old certificate")
		}
	})
	simulate(t, "another CA's, under --new-key", func(w *world) {
		cert, key := anotherCAs()
		put(cert, w.Dir, certificateFile)
		put(key, w.Dir, keyFile)
		w.NewKey = true
		w.issue()
		w.wantKept(key)
	})
	simulate(t, "the owner's, beside a public server.pem", func(w *world) {
		cert, key := anotherCAs()
		put(cert, w.Dir, serverFile)
		must(0, os.Chmod(filepath.Join(w.Dir, serverFile), 0o644))
		w.Key = w.file([]byte(key))
		w.issue()
		w.wantKept(key)
	})
	simulateDays(t, "that an earlier release copied into previous.pem", func(w *world) {
		cert, key := anotherCAs()
		put(cert+key, w.site(), previousFile)
		must(0, os.Chmod(filepath.Join(w.Dir, previousFile), 0o644))
		w.timer()
		w.wantKept(key)
	})
	simulateDays(t, "the owner's, after a change of key that failed", func(w *world) {
		w.site()
		w.bad.Store("a.test", true)
		w.renew(Renewal{Force: true, NewKey: true}, w.Dir)
		w.bad.Clear()
		key := newKeyText()
		put(key, w.Dir, keyFile)
		put(newKeyText(), w.Dir, nextKeyFile) // as earlier releases leave it
		if must(Run(w.Context(), w.Job)); snapshot(w.Dir)[keyFile] != key {
			w.Error("key.pem was replaced")
		}
		w.served(w.Dir)
	})
}

// listed refuses the requests for one key, as operators do long after its list has expired.
type listed struct {
	http.Handler
	key []byte
}

func (l listed) ServeHTTP(out http.ResponseWriter, r *http.Request) {
	var body struct{ Requests [][]byte }
	if r.Body != nil {
		data := must(io.ReadAll(r.Body))
		r.Body = io.NopCloser(bytes.NewReader(data))
		_ = json.Unmarshal(data, &body)
	}
	if len(body.Requests) == 1 && bytes.Contains(body.Requests[0], l.key) {
		_, _ = io.WriteString(out, `{"results":[{"problem":{"type":"badPublicKey","detail":"the key has been revoked as compromised; make a new key"}}]}`)
		return
	}
	l.Handler.ServeHTTP(out, r)
}

func TestTheKeyChanges(t *testing.T) {
	simulateDays(t, "when asked, with cert.pem missing", func(w *world) {
		old := snapshot(w.site())[keyFile]
		must(0, os.Remove(filepath.Join(w.Dir, certificateFile)))
		w.NewKey = true
		if must(Run(w.Context(), w.Job)); snapshot(w.Dir)[keyFile] == old {
			w.Error("it has not")
		}
	})
	simulateDays(t, "when the operators refuse it as compromised", func(w *world) {
		key := certificateIn(w.site(), certificateFile).PublicKey
		time.Sleep(8 * day)
		for operator, handler := range w.net.Handlers {
			w.net.Handlers[operator] = listed{handler, key}
		}
		w.wantState(w.timer(), Renewed, "")
		w.served(w.Dir)
	})
	simulateDays(t, "and keeps permissions that were given during the wait", func(w *world) {
		key := filepath.Join(w.site(), keyFile)
		time.AfterFunc(time.Minute, func() { must(0, os.Chmod(key, 0o640)) })
		if w.renew(Renewal{Force: true, NewKey: true}, w.Dir); must(os.Stat(key)).Mode() != 0o640 {
			w.Error("they are lost")
		}
	})
}
