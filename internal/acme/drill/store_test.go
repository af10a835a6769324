//go:build drill

package drill

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/labtest"
	"github.com/lantern-trust/lantern/internal/lab/sites"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/mtctls"
	"github.com/lantern-trust/lantern/mtctls/dial"
)

// The real lego fills a store, while one install and one proxy run throughout.
func TestTheProxyFollowsLegosStore(t *testing.T) {
	t.Parallel()
	lab := startLab(t, labtest.Options{TLS: true, Scenario: consortium(10 * time.Second)})
	o, https, web := newOwner(t, lab, 1, "first.test"), freeAddress(t), httptest.NewServer(http.NotFoundHandler())
	defer web.Close()
	check(t, errors.Join(os.Mkdir(o.path("store"), 0o700), os.Mkdir(o.path("sites"), 0o700)))
	for _, args := range [][]string{
		{"install", "--store", "store", "--out", "sites", "--follow"},
		{"proxy", "--listen", https, "--from", "127.0.0.1", "--to", web.URL, "sites"},
	} {
		cmd := o.command(t.Context(), lab.Lantern, append(args, "--policy", lab.PolicyPath)...)
		cmd.Stdout, cmd.Stderr = t.Output(), t.Output()
		check(t, cmd.Start())
		t.Cleanup(func() { _ = cmd.Wait() })
	}
	updater := must(mtctls.NewUpdater(lab.Policy, mtctls.Options{HTTP: o.trustingClient()}))
	dialer := dial.New(updater, nil)
	dialer.Connect = func(context.Context, string, string) (net.Conn, error) { return net.Dial("tcp", https) }
	compactAt := func(name string) error {
		_ = updater.Refresh(t.Context()) // The handshake tells.
		conn, err := dialer.DialContext(t.Context(), "tcp", name+":443")
		if err != nil {
			return err
		}
		defer conn.Close()
		leaf := conn.(interface{ ConnectionState() tls.ConnectionState }).ConnectionState().PeerCertificates[0]
		if len(must(mtc.ParseCertificate(leaf.Raw)).Signatures) > 0 {
			return fmt.Errorf("%s has the standalone form", name)
		}
		return nil
	}
	for _, name := range []string{"first.test", "second.test"} {
		check(t, lab.Sites.Point(sites.Host{Name: name, HTTP: o.address()}))
		o.run("lego", "--path", "store", "--server", o.directory, "--email", "a@first.test", "--accept-tos", "--http", "--http.port", o.address(), "--domains", name, "run")
		o.eventually(func() error { return compactAt(name) })
	}
	check(t, os.Remove(o.path("store", "certificates", "first.test.crt")))
	o.eventually(func() error {
		if compactAt("first.test") == nil {
			return errors.New("the site that has left is still served")
		}
		return compactAt("second.test")
	})
}
