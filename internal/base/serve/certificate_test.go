package serve

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"log/slog"
	"math/big"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

func TestAnExpiredCertificateIsAFaultUntilItIsRenewed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path, registry := filepath.Join(t.TempDir(), "pair.pem"), prometheus.NewRegistry()
		renew := func() time.Time {
			public, private, _ := ed25519.GenerateKey(nil)
			template := &x509.Certificate{SerialNumber: big.NewInt(1), NotAfter: time.Now().Add(time.Hour)}
			certificate, _ := x509.CreateCertificate(nil, template, template, public, private)
			key, _ := x509.MarshalPKCS8PrivateKey(private)
			text := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})
			must(t, os.WriteFile(path, append(text, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...), 0o600))
			return template.NotAfter
		}
		expiry, monitor := renew(), NewMonitor(slog.New(slog.DiscardHandler), registry)
		ln, err := Server{Name: "public", Address: "127.0.0.1:0", Memory: 1 << 20, Certificate: path, Key: path, Monitor: monitor}.Listen()
		must(t, err)
		defer ln.Close()
		expect := func(expired bool) {
			t.Helper()
			if err := monitor.Err(); (err != nil) != expired || expired && !strings.Contains(err.Error(), "HTTPS certificate") {
				t.Errorf("%v before the expiry, the fault is %v", time.Until(expiry), err)
			}
			families, _ := registry.Gather()
			for _, f := range families {
				if f.GetName() == "lantern_tls_expiry_timestamp_seconds" && f.GetMetric()[0].GetGauge().GetValue() == float64(expiry.Unix()) {
					return
				}
			}
			t.Errorf("no metric has the expiry, %v", expiry)
		}
		expect(false)
		time.Sleep(time.Hour + time.Second)
		expect(true)
		expiry = renew() // No client comes to have it read.
		time.Sleep(reloadInterval)
		expect(false)
	})
}
