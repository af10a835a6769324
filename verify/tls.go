package verify

import (
	"crypto/tls"
	"errors"
	"time"
)

// TLSConfig returns a client configuration that accepts exactly the servers
// whose certificate v trusts for the server name, on resumed sessions too. All
// else, the clock included, is copied from base, which may be nil. A
// VerifyConnection in base runs after v has accepted.
//
// It never asks for a newer view: mtctls.Updater has one that does.
func (v *Verifier) TLSConfig(base *tls.Config) *tls.Config { return TLSConfig(base, v.Verify) }

// TLSConfig is [Verifier.TLSConfig] for any function that judges a server's
// certificate as [Verifier.Verify] does.
func TLSConfig(base *tls.Config, verify func(der []byte, name string, now time.Time) error) *tls.Config {
	config := base.Clone()
	if config == nil {
		config = new(tls.Config)
	}
	now, next := config.Time, config.VerifyConnection
	if now == nil {
		now = time.Now
	}
	// This turns off X.509 path building only. crypto/tls still has the server
	// prove that it holds the certificate's key.
	config.InsecureSkipVerify = true
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if state.ServerName == "" || len(state.PeerCertificates) == 0 {
			return errors.New("verifying a Lantern certificate needs a server with a DNS name: set ServerName")
		}
		if err := verify(state.PeerCertificates[0].Raw, state.ServerName, now()); err != nil || next == nil {
			return err
		}
		return next(state)
	}
	return config
}
