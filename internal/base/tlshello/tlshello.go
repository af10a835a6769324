// Package tlshello opens TLS connections to any server that a browser can reach,
// one that serves a Lantern certificate included.
//
// crypto/tls lists the algorithms that it takes in certificates, and OpenSSL then
// ends the handshake sooner than send one whose algorithm is a proof. uTLS, a fork
// of crypto/tls, leaves that list out, as browsers do.
package tlshello

import (
	"fmt"
	"net"

	tls "github.com/refraction-networking/utls"
)

// A Conn has the methods of a connection of crypto/tls.
type Conn = tls.Conn

// maxURIs bounds the names of that kind in a chain. Parsed, one takes seventy times its
// bytes, for as long as the server keeps the connection open.
const maxURIs = 64

func checkSize(state tls.ConnectionState) error {
	uris := 0
	for _, cert := range state.PeerCertificates {
		uris += len(cert.URIs)
	}
	if uris > maxURIs {
		return fmt.Errorf("the certificates name more than %d URIs", maxURIs)
	}
	return nil
}

// Unverified returns the client's side of a connection to the server called name,
// offering the given ALPN protocols. It takes any certificate whose key the server
// holds: judging ConnectionState().PeerCertificates is for the caller.
func Unverified(conn net.Conn, name string, protocols ...string) *Conn {
	return tls.Client(conn, &tls.Config{
		ServerName:         name,
		NextProtos:         protocols,
		MinVersion:         tls.VersionTLS12,
		InsecureSkipVerify: true,
		VerifyConnection:   checkSize,
		CurvePreferences:   []tls.CurveID{tls.X25519MLKEM768, tls.X25519, tls.CurveP256, tls.CurveP384, tls.CurveP521},
		// Chromium's, which has some without forward secrecy.
		CipherSuites: []uint16{
			tls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256, tls.TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256,
			tls.TLS_ECDHE_ECDSA_WITH_AES_256_GCM_SHA384, tls.TLS_ECDHE_RSA_WITH_AES_256_GCM_SHA384,
			tls.TLS_ECDHE_ECDSA_WITH_CHACHA20_POLY1305_SHA256, tls.TLS_ECDHE_RSA_WITH_CHACHA20_POLY1305_SHA256,
			tls.TLS_ECDHE_ECDSA_WITH_AES_128_CBC_SHA, tls.TLS_ECDHE_RSA_WITH_AES_128_CBC_SHA,
			tls.TLS_ECDHE_ECDSA_WITH_AES_256_CBC_SHA, tls.TLS_ECDHE_RSA_WITH_AES_256_CBC_SHA,
			tls.TLS_RSA_WITH_AES_128_GCM_SHA256, tls.TLS_RSA_WITH_AES_256_GCM_SHA384,
			tls.TLS_RSA_WITH_AES_128_CBC_SHA, tls.TLS_RSA_WITH_AES_256_CBC_SHA,
		},
		Renegotiation: tls.RenegotiateOnceAsClient, // as IIS does, to ask for a client certificate
	})
}
