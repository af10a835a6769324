package serve

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"io"
	"log/slog"
	"math/big"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/time/rate"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// writePair writes a certificate and its key to one file.
func writePair(t *testing.T, path string, serial int64) {
	public, private, _ := ed25519.GenerateKey(nil)
	template := &x509.Certificate{SerialNumber: big.NewInt(serial)}
	certificate, err := x509.CreateCertificate(nil, template, template, public, private)
	must(t, err)
	key, err := x509.MarshalPKCS8PrivateKey(private)
	must(t, err)
	text := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})
	must(t, os.WriteFile(path, append(text, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...), 0o600))
}

func TestCertificateFollowsItsFiles(t *testing.T) {
	path := filepath.Join(t.TempDir(), "pair.pem")
	pair := &keyPair{certificate: path, key: path, log: slog.New(slog.DiscardHandler), reloads: rate.Sometimes{Every: 1}}
	expect := func(serial int64) {
		t.Helper()
		if got, _ := pair.get(nil); got.Leaf.SerialNumber.Int64() != serial {
			t.Errorf("serving certificate %v, want %d", got.Leaf.SerialNumber, serial)
		}
	}
	writePair(t, path, 1)
	expect(1)
	must(t, os.WriteFile(path, []byte("half written"), 0o600))
	expect(1)
	if _, err := Listen("127.0.0.1:0", path, path, pair.log); err == nil {
		t.Error("listening with a bad certificate")
	}
	writePair(t, path, 2)
	expect(2)
}

func TestShutdownAnswersHeldCalls(t *testing.T) {
	path, log := filepath.Join(t.TempDir(), "pair.pem"), slog.New(slog.DiscardHandler)
	writePair(t, path, 1)
	ln, err := Listen("127.0.0.1:0", path, path, log)
	must(t, err)
	ctx, stop := context.WithCancel(t.Context())
	ended := make(chan error)
	go func() {
		ended <- HTTP(ctx, ln, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			stop()
			<-r.Context().Done()
			_, _ = io.WriteString(w, "try later")
		}), log)
	}()
	client := http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}}
	resp, err := client.Get("https://" + ln.Addr().String())
	must(t, err)
	defer resp.Body.Close()
	if body, err := io.ReadAll(resp.Body); string(body) != "try later" {
		t.Errorf("got %q, %v", body, err)
	}
	must(t, <-ended)
}
