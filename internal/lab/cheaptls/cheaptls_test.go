package cheaptls

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/machine"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A tally notes the size of each write.
type tally struct {
	net.Conn
	sizes []int
}

func (t *tally) Write(b []byte) (int, error) {
	t.sizes = append(t.sizes, len(b))
	return t.Conn.Write(b)
}

// echo starts a server that sends back what it gets, and then reports its view of the connection.
func echo(t *testing.T) (dial func() *tally, seen chan tls.ConnectionState) {
	donor := httptest.NewTLSServer(nil)
	donor.Close()
	listener, seen := must(tls.Listen("tcp", "127.0.0.1:0", &tls.Config{Certificates: donor.TLS.Certificates})), make(chan tls.ConnectionState, 1)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			if _, err := io.Copy(conn, conn); err == nil {
				seen <- conn.(*tls.Conn).ConnectionState()
			}
			conn.Close()
		}
	}()
	return func() *tally { return &tally{Conn: must(net.Dial("tcp", listener.Addr().String()))} }, seen
}

func converse(t *testing.T, conn net.Conn) {
	t.Helper()
	for _, size := range []int{1, 700, 5000, 40_000} {
		sent, got := make([]byte, size), make([]byte, size)
		must(rand.Read(sent))
		must(conn.Write(sent))
		if must(io.ReadFull(conn, got)); !bytes.Equal(got, sent) {
			t.Fatalf("%d bytes came back changed", size)
		}
	}
	conn.Close()
}

func TestTheServerGetsTheHandshakeAndTheWritesOfTheStandardClient(t *testing.T) {
	dial, seen := echo(t)
	standard := dial()
	converse(t, tls.Client(standard, &tls.Config{ServerName: "ca.test", InsecureSkipVerify: true}))
	want := <-seen
	server := Learn("ca.test", want, func([]byte) error { return nil })
	if server == nil {
		machine.Lacks(t, "AES in hardware, without which Go prefers another cipher")
	}
	for range 20 {
		cheap := dial()
		converse(t, server.Client(cheap))
		if got := <-seen; got.CurveID != want.CurveID || got.CipherSuite != want.CipherSuite || got.ServerName != want.ServerName || got.DidResume {
			t.Fatalf("the server saw %+v, and before %+v", got, want)
		}
		if !slices.Equal(cheap.sizes, standard.sizes) {
			t.Fatalf("it wrote %v, and crypto/tls %v", cheap.sizes, standard.sizes)
		}
	}

	refusal, leaf := errors.New("not trusted"), []byte(nil)
	server.trust = func(certificate []byte) error {
		leaf = bytes.Clone(certificate)
		return refusal
	}
	conn := server.Client(dial())
	defer conn.Close()
	donor := httptest.NewTLSServer(nil)
	defer donor.Close()
	if _, err := conn.Write([]byte("x")); !errors.Is(err, refusal) || !bytes.Equal(leaf, donor.Certificate().Raw) {
		t.Errorf("with a certificate that is not trusted, of %d bytes: %v", len(leaf), err)
	}
}
