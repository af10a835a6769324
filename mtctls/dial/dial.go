// Package dial makes TLS connections that any server with a Lantern certificate
// of draft 5 will answer, nginx and HAProxy included. A [Dialer] trusts the system's
// roots too, and is what most programs want. The functions trust only Lantern.
//
// A ClientHello from crypto/tls lists the algorithms that it takes in
// certificates, and OpenSSL ends the handshake sooner than send one whose
// algorithm is a proof. Nor can it say which batches the client has. This package
// sends a hello that does both right, with uTLS, a fork of crypto/tls.
package dial

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"slices"
	"time"

	utls "github.com/refraction-networking/utls"

	"github.com/lantern-trust/lantern/mtc"
)

// connectTimeout bounds a connection and its handshake. An http.Transport puts
// no limit on a dial function of its caller's.
const connectTimeout = 30 * time.Second

// Transport returns a transport for HTTP/1.1, whose connections are made as by
// [Client]. It uses no proxy.
//
//	client := &http.Client{Transport: dial.Transport(updater.TLSConfig(nil), updater.TrustAnchors)}
func Transport(config *tls.Config, anchors func() []byte) *http.Transport {
	if config = config.Clone(); config != nil && len(config.NextProtos) > 0 {
		config.NextProtos = []string{"http/1.1"}
	}
	return &http.Transport{DialTLSContext: Func(new(net.Dialer).DialContext, config, anchors), IdleConnTimeout: 90 * time.Second}
}

// A DialFunc opens a connection, as [net.Dialer.DialContext] does.
type DialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// Func returns a function that connects with dial, and then calls [Client]. The
// server's name is the address's host, unless config has a ServerName.
func Func(dial DialFunc, config *tls.Config, anchors func() []byte) DialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		host, _, err := net.SplitHostPort(address)
		if err != nil {
			return nil, err
		}
		named := config.Clone()
		if named != nil && named.ServerName == "" {
			named.ServerName = host
		}
		ctx, cancel := context.WithTimeout(ctx, connectTimeout)
		defer cancel()
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		secure, err := Client(ctx, conn, named, anchors)
		if err != nil {
			_ = conn.Close() // the alert has been sent
		}
		return secure, err
	}
}

// Client runs a client's handshake on conn, which it leaves open if that fails.
//
// The config must come from an updater's or a verifier's TLSConfig, and have a
// ServerName. Its NextProtos, MinVersion, MaxVersion, KeyLogWriter and client certificates
// are used. One that asks for an encrypted hello, or sets the algorithms, is refused.
// Sessions are not resumed. If anchors is not nil, it gives the body of the
// trust_anchors extension, from which a server chooses its certificate.
func Client(ctx context.Context, conn net.Conn, config *tls.Config, anchors func() []byte) (net.Conn, error) {
	switch {
	case config == nil || config.VerifyConnection == nil || !config.InsecureSkipVerify:
		return nil, errors.New("dial: the config must come from an updater's or a verifier's TLSConfig")
	case config.EncryptedClientHelloConfigList != nil:
		return nil, errors.New("dial: encrypted hellos are not supported")
	case config.CipherSuites != nil || config.CurvePreferences != nil:
		return nil, errors.New("dial: cipher suites and curves cannot be chosen")
	}
	secure := utls.UClient(conn, &utls.Config{
		ServerName: config.ServerName, Time: config.Time, KeyLogWriter: config.KeyLogWriter,
		// The server must still prove that it has the certificate's key.
		InsecureSkipVerify:    true,
		VerifyPeerCertificate: config.VerifyPeerCertificate,
		VerifyConnection:      func(s utls.ConnectionState) error { return config.VerifyConnection(standard(s)) },
		GetClientCertificate: func(r *utls.CertificateRequestInfo) (*utls.Certificate, error) {
			return clientCertificate(config, r)
		},
	}, utls.HelloCustom)
	if err := secure.ApplyPreset(hello(config, anchors)); err != nil {
		return nil, err
	}
	if err := secure.HandshakeContext(ctx); err != nil {
		return nil, err
	}
	return secureConn{secure}, nil
}

// A secureConn tells its state as a [tls.Conn] does.
type secureConn struct{ *utls.UConn }

func (c secureConn) ConnectionState() tls.ConnectionState { return standard(c.UConn.ConnectionState()) }

func standard(s utls.ConnectionState) tls.ConnectionState {
	return tls.ConnectionState{
		Version: s.Version, HandshakeComplete: s.HandshakeComplete, CipherSuite: s.CipherSuite, NegotiatedProtocol: s.NegotiatedProtocol,
		ServerName: s.ServerName, PeerCertificates: s.PeerCertificates,
	}
}

// clientCertificate chooses as crypto/tls does. An empty certificate sends none.
func clientCertificate(config *tls.Config, r *utls.CertificateRequestInfo) (*utls.Certificate, error) {
	request := &tls.CertificateRequestInfo{AcceptableCAs: r.AcceptableCAs, Version: r.Version, SignatureSchemes: convert[tls.SignatureScheme](r.SignatureSchemes)}
	chosen := new(tls.Certificate)
	if config.GetClientCertificate != nil {
		var err error
		if chosen, err = config.GetClientCertificate(request); err != nil {
			return nil, err
		}
	} else if i := slices.IndexFunc(config.Certificates, func(c tls.Certificate) bool { return request.SupportsCertificate(&c) == nil }); i >= 0 {
		chosen = &config.Certificates[i]
	}
	return &utls.Certificate{
		Certificate: chosen.Certificate, PrivateKey: chosen.PrivateKey,
		SupportedSignatureAlgorithms: convert[utls.SignatureScheme](chosen.SupportedSignatureAlgorithms),
	}, nil
}

func convert[To, From ~uint16](from []From) (to []To) {
	for _, v := range from {
		to = append(to, To(v))
	}
	return to
}

// hello offers what crypto/tls does by default, less the ciphers without AEAD.
func hello(config *tls.Config, anchors func() []byte) *utls.ClientHelloSpec {
	var versions []uint16
	for _, v := range []uint16{tls.VersionTLS13, tls.VersionTLS12} {
		if v >= config.MinVersion && (v <= config.MaxVersion || config.MaxVersion == 0) {
			versions = append(versions, v)
		}
	}
	extensions := []utls.TLSExtension{
		&utls.SNIExtension{},
		&utls.ExtendedMasterSecretExtension{},
		&utls.RenegotiationInfoExtension{Renegotiation: utls.RenegotiateNever},
		&utls.SupportedVersionsExtension{Versions: versions},
		&utls.SupportedCurvesExtension{Curves: []utls.CurveID{utls.X25519MLKEM768, utls.X25519, utls.CurveP256, utls.CurveP384, utls.CurveP521}},
		&utls.SupportedPointsExtension{SupportedPoints: []byte{0}},
		&utls.KeyShareExtension{KeyShares: []utls.KeyShare{{Group: utls.X25519MLKEM768}, {Group: utls.X25519}}},
		&utls.SignatureAlgorithmsExtension{SupportedSignatureAlgorithms: []utls.SignatureScheme{
			utls.ECDSAWithP256AndSHA256, utls.ECDSAWithP384AndSHA384, utls.ECDSAWithP521AndSHA512, utls.Ed25519,
			utls.PSSWithSHA256, utls.PSSWithSHA384, utls.PSSWithSHA512,
			utls.PKCS1WithSHA256, utls.PKCS1WithSHA384, utls.PKCS1WithSHA512,
		}},
	}
	if len(config.NextProtos) > 0 {
		extensions = append(extensions, &utls.ALPNExtension{AlpnProtocols: config.NextProtos})
	}
	if anchors != nil {
		extensions = append(extensions, &utls.GenericExtension{Id: mtc.ExtensionTrustAnchors, Data: anchors()})
	}
	return &utls.ClientHelloSpec{
		CipherSuites: []uint16{
			tls.TLS_AES_128_GCM_SHA256, tls.TLS_AES_256_GCM_SHA384, tls.TLS_CHACHA20_POLY1305_SHA256,
			tls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256, tls.TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256,
			tls.TLS_ECDHE_ECDSA_WITH_AES_256_GCM_SHA384, tls.TLS_ECDHE_RSA_WITH_AES_256_GCM_SHA384,
			tls.TLS_ECDHE_ECDSA_WITH_CHACHA20_POLY1305_SHA256, tls.TLS_ECDHE_RSA_WITH_CHACHA20_POLY1305_SHA256,
		},
		CompressionMethods: []byte{0},
		Extensions:         extensions,
	}
}
