package peer

import (
	"context"
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"net"

	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

// handshakeTimeout covers a dial, its TLS handshake and the greeting. Each is a round trip, and may
// take as long as one on an open connection.
const handshakeTimeout = 3 * deadAfter

// ErrWrongKey means that the other end does not have the expected peer key.
var ErrWrongKey = errors.New("its key is not the peer key in the policy")

// ErrOtherProtocol means that the other end runs a release with which this one cannot talk.
var ErrOtherProtocol = errors.New("it runs a release with another peer protocol, and counts as down until both have the same: see docs/operators/upgrading.md")

// refusesProtocol reports whether a handshake ended with the alert no_application_protocol.
func refusesProtocol(err error) bool {
	remote, ok := errors.AsType[*net.OpError](err)
	return ok && remote.Err.Error() == tls.AlertError(120).Error()
}

// A PolicyError means that the other end says it is on another policy.
type PolicyError struct{ Theirs, Ours mtc.Hash }

func (e *PolicyError) Error() string {
	return fmt.Sprintf("it is on a different policy: its hash is %v, ours is %v", e.Theirs, e.Ours)
}

// newCertificate wraps the peer key for TLS. Only the key and the subject are ever read: no clock is
// involved. The subject has the policy's hash, and the version, since HTTP/2 has a fixed ALPN name.
func newCertificate(p *policy.Policy, key crypto.Signer) (tls.Certificate, error) {
	template := &x509.Certificate{Subject: pkix.Name{CommonName: p.Hash().String(), SerialNumber: version}}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key}, err
}

// identify returns the link to the peer whose certificate was presented.
func (n *Network) identify(state tls.ConnectionState) (*link, error) {
	leaf := state.PeerCertificates[0]
	var theirs mtc.Hash
	if theirs.UnmarshalText([]byte(leaf.Subject.CommonName)) != nil {
		return nil, ErrWrongKey
	}
	if theirs != n.policy.Hash() {
		return nil, &PolicyError{Theirs: theirs, Ours: n.policy.Hash()}
	}
	key, _ := leaf.PublicKey.(ed25519.PublicKey)
	switch l := n.roster.Load().byKey[string(key)]; {
	case l == nil:
		return nil, ErrWrongKey
	case leaf.Subject.SerialNumber != version:
		return nil, ErrOtherProtocol
	default:
		return l, nil
	}
}

// tlsConfig accepts only the peer want, or with nil any peer.
func (n *Network) tlsConfig(want *link, protocols ...string) *tls.Config {
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		Certificates:                []tls.Certificate{n.roster.Load().certificate},
		NextProtos:                  protocols,
		ClientAuth:                  tls.RequireAnyClientCert,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
		InsecureSkipVerify:          true, // VerifyConnection pins the key instead
		VerifyConnection: func(state tls.ConnectionState) error {
			got, err := n.identify(state)
			if err == nil && want != nil && got.Number != want.Number {
				return fmt.Errorf("%w: operator %d answered", ErrWrongKey, got.Number)
			}
			return err
		},
	}
}

func (n *Network) dial(ctx context.Context, l *link, protocol string) (*tls.Conn, error) {
	dialer := tls.Dialer{NetDialer: &net.Dialer{Timeout: deadAfter}, Config: n.tlsConfig(l, protocol)}
	failures := l.failures.Load()
	address := l.addresses[failures%uint32(len(l.addresses))]
	conn, err := dialer.DialContext(ctx, "tcp", address)
	if refusesProtocol(err) {
		err = ErrOtherProtocol
	}
	if l.refused.Store(errors.Is(err, ErrOtherProtocol)); err != nil {
		l.failures.CompareAndSwap(failures, failures+1)
		return nil, fmt.Errorf("operator %d at %s: %w", l.Number, address, err)
	}
	return conn.(*tls.Conn), nil
}

// hangUp closes conn at once. Its own Close would first try to say goodbye,
// which takes seconds on a dead link.
func hangUp(conn *tls.Conn) { _ = conn.NetConn().Close() }
