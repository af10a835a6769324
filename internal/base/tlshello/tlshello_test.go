package tlshello

import (
	"crypto/tls"
	"errors"
	"net"
	"slices"
	"testing"
)

func TestHelloListsNoCertificateAlgorithms(t *testing.T) {
	const signatureAlgorithms, signatureAlgorithmsCert = 13, 50
	client, server := net.Pipe()
	defer server.Close()
	go func() { _ = Unverified(client, "a.test").Handshake() }()
	var extensions []uint16
	_ = tls.Server(server, &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		extensions = hello.Extensions
		return nil, errors.New("that is all")
	}}).Handshake()
	if !slices.Contains(extensions, signatureAlgorithms) || slices.Contains(extensions, signatureAlgorithmsCert) {
		t.Errorf("the extensions are %v", extensions)
	}
}
