package load

import (
	"context"
	"crypto/x509"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"github.com/lantern-trust/lantern/internal/base/pace"
)

func post(ctx context.Context, over *connections, url string) (string, error) {
	r, err := http.NewRequestWithContext(ctx, http.MethodPost, url, strings.NewReader("a call"))
	if err != nil {
		return "", err
	}
	resp, err := over.RoundTrip(r)
	if err != nil {
		return "", err
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	return string(body), err
}

func TestAClientKeepsItsConnectionUntilTheServerClosesIt(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { _, _ = io.WriteString(w, r.RemoteAddr) }))
	defer server.Close()
	port := func(c *connections) string {
		from, err := post(t.Context(), c, server.URL)
		if err != nil {
			t.Fatal(err)
		}
		return from
	}
	keeping, single := new(connections), &connections{single: true}
	defer keeping.hangUp()
	first := port(keeping)
	if once := port(single); port(keeping) != first || port(single) == once {
		t.Error("only a client that is not single should use a connection again")
	}
	server.CloseClientConnections()
	pace.Poll(t.Context(), pollInterval, func() bool { return !keeping.spare[0].quiet() })
	if port(keeping) == first {
		t.Error("it used a connection that was closed")
	}
}

func TestACallEndsWithItsContext(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		_, _ = io.ReadAll(r.Body)
		cancel()
		<-r.Context().Done()
	}))
	defer server.Close()
	if _, err := post(ctx, new(connections), server.URL); !errors.Is(err, context.Canceled) {
		t.Error(err)
	}
}

func TestAClientRefusesAServerThatItCannotTrust(t *testing.T) {
	server := httptest.NewTLSServer(http.NotFoundHandler())
	defer server.Close()
	c := &connections{trusted: new(sync.Map)}
	for range 2 {
		if _, err := post(t.Context(), c, server.URL); !errors.As(err, new(x509.UnknownAuthorityError)) {
			t.Error(err)
		}
	}
}
