package client_test

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lantern-trust/lantern/client"
	"github.com/lantern-trust/lantern/request"
)

func challenge() []client.Challenge {
	return []client.Challenge{{Name: "*.a.test", Token: "token", KeyAuthorization: "token.thumb"}}
}

func TestHTTPSolvers(t *testing.T) {
	root, standalone := t.TempDir(), new(client.Standalone)
	for solver, site := range map[client.Solver]http.Handler{standalone: standalone, client.WebRoot(root): http.FileServer(http.Dir(root))} {
		fetch := func() *httptest.ResponseRecorder {
			w := httptest.NewRecorder()
			site.ServeHTTP(w, httptest.NewRequest(http.MethodGet, "/.well-known/acme-challenge/token", nil))
			return w
		}
		err := errors.Join(solver.Present(t.Context(), challenge()), solver.Present(t.Context(), challenge()))
		if got := fetch().Body.String(); err != nil || got != "token.thumb" {
			t.Errorf("%T serves %q: %v", solver, got, err)
		}
		err = errors.Join(solver.Remove(t.Context(), challenge()), solver.Remove(t.Context(), challenge()))
		if code := fetch().Code; err != nil || code != http.StatusNotFound {
			t.Errorf("%T answers %d after Remove: %v", solver, code, err)
		}
	}
}

func TestWebRootFollowsNoLinkOut(t *testing.T) {
	root, outside := t.TempDir(), t.TempDir()
	if err := os.Symlink(outside, filepath.Join(root, ".well-known")); err != nil {
		t.Fatal(err)
	}
	err := client.WebRoot(root).Present(t.Context(), challenge())
	if written, _ := os.ReadDir(outside); err == nil || len(written) > 0 {
		t.Errorf("got %v, and wrote %v", err, written)
	}
}

func TestDNSHook(t *testing.T) {
	var out strings.Builder
	hook := client.DNSHook{Program: "/bin/echo", Output: &out}
	if err := errors.Join(hook.Present(t.Context(), challenge()), hook.Remove(t.Context(), challenge())); err != nil {
		t.Fatal(err)
	}
	args := " _acme-challenge.a.test. " + request.TXTValue("token.thumb") + "\n"
	if want := "present" + args + "cleanup" + args; out.String() != want {
		t.Errorf("the hook got %q, want %q", out.String(), want)
	}
	if err := (client.DNSHook{Program: "/usr/bin/false"}).Present(t.Context(), challenge()); err == nil || !strings.Contains(err.Error(), "_acme-challenge.a.test.") {
		t.Errorf("a failing hook gave %v", err)
	}
}
