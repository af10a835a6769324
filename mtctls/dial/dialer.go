package dial

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"net"
	"time"

	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/mtctls"
)

// A Dialer connects to servers that have a Lantern certificate or an ordinary one.
// It is also an [net/http.RoundTripper], and safe for concurrent use.
//
//	client := &http.Client{Transport: dial.New(updater, nil)}
type Dialer struct {
	// Connect opens the connections beneath TLS. Replace it only before the first.
	Connect DialFunc

	updater *mtctls.Updater
	base    *tls.Config
	transports
}

// New returns a dialer that trusts what updater does, and base's RootCAs, which are the system's if
// either is nil. The rest of base is used as by [Client], but InsecureSkipVerify is ignored. Its
// callbacks run once a certificate is accepted, and get no verified chain for one of Lantern's.
func New(updater *mtctls.Updater, base *tls.Config) *Dialer {
	d := &Dialer{Connect: new(net.Dialer).DialContext, updater: updater, base: cmp.Or(base.Clone(), new(tls.Config))}
	d.transports = newTransports(d.offering)
	return d
}

// DialContext connects, and completes a handshake that offers base's NextProtos.
// The connection has a ConnectionState method, as a [tls.Conn] does.
func (d *Dialer) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	return d.offering(d.base.NextProtos...)(ctx, network, address)
}

func (d *Dialer) offering(protocols ...string) DialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		host, _, err := net.SplitHostPort(address)
		if err != nil {
			return nil, err
		}
		config := d.base.Clone()
		config.NextProtos, config.InsecureSkipVerify, config.VerifyPeerCertificate = protocols, true, nil
		config.VerifyConnection = func(state tls.ConnectionState) error { return d.verify(state, cmp.Or(d.base.ServerName, host)) }
		return Func(d.Connect, config, d.anchors)(ctx, network, address)
	}
}

// anchors names no batch while the view is too old, so that a site with an ordinary certificate presents that.
func (d *Dialer) anchors() []byte {
	if d.updater.Stale() {
		return []byte{0, 0}
	}
	return d.updater.TrustAnchors()
}

// verify gives a certificate to one judge, by its form. So roots never get a say on one that Lantern has revoked.
func (d *Dialer) verify(state tls.ConnectionState, name string) (err error) {
	if _, notLantern := mtc.ParseCertificate(state.PeerCertificates[0].Raw); notLantern == nil {
		err = d.updater.TLSConfig(&tls.Config{Time: d.base.Time}).VerifyConnection(state)
	} else {
		state.VerifiedChains, err = d.chains(state.PeerCertificates, name)
	}
	if err == nil && d.base.VerifyPeerCertificate != nil {
		var raw [][]byte
		for _, c := range state.PeerCertificates {
			raw = append(raw, c.Raw)
		}
		err = d.base.VerifyPeerCertificate(raw, state.VerifiedChains)
	}
	if err == nil && d.base.VerifyConnection != nil {
		err = d.base.VerifyConnection(state)
	}
	return err
}

func (d *Dialer) chains(presented []*x509.Certificate, name string) ([][]*x509.Certificate, error) {
	if name == "" { // crypto/x509 would check none.
		return nil, &net.AddrError{Err: "no server name to verify"}
	}
	options := x509.VerifyOptions{DNSName: name, Roots: d.base.RootCAs, Intermediates: x509.NewCertPool(), CurrentTime: time.Now()}
	if d.base.Time != nil {
		options.CurrentTime = d.base.Time()
	}
	for _, c := range presented[1:] {
		options.Intermediates.AddCert(c)
	}
	chains, err := presented[0].Verify(options)
	if err != nil {
		return nil, &tls.CertificateVerificationError{UnverifiedCertificates: presented, Err: err}
	}
	return chains, nil
}
