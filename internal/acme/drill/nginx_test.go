//go:build drill

package drill

import (
	"crypto/tls"
	"fmt"
	"net"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/lab/labtest"
)

const nginxConfig = `daemon off;
master_process off;
pid nginx.pid;
events {}
http {
	access_log off;
	client_body_temp_path tmp; proxy_temp_path tmp; fastcgi_temp_path tmp; uwsgi_temp_path tmp; scgi_temp_path tmp;
	server {
		listen %[1]s ssl;
		ssl_certificate     %[2]s/fullchain.pem;
		ssl_certificate_key %[2]s/privkey.pem;
		ssl_protocols       TLSv1.2 TLSv1.3;
		ssl_ciphers         ECDHE+AESGCM:ECDHE+CHACHA20%[3]s;
	}
}
`

// TestNginx holds the docs to what they say nginx needs, and cannot do.
func TestNginx(t *testing.T) {
	t.Parallel()
	lab := labtest.Start(t, labtest.Options{TLS: true})
	o := newOwner(t, lab, 1, "nginx.test")
	o.run("certbot", o.certonly(o.name)...)
	address := freeAddress(t)
	args := func(level string) []string {
		config := o.write("nginx.conf", fmt.Sprintf(nginxConfig, address, o.path("etc/live", o.name), level))
		return []string{"-p", o.dir, "-e", "stderr", "-c", config}
	}
	out, err := o.command(t.Context(), "nginx", append(args(""), "-t")...).CombinedOutput()
	if err == nil || !strings.Contains(string(out), "too weak") {
		t.Errorf("the docs say that nginx needs security level 0, but without it: %v\n%s", err, out)
	}

	nginx := o.command(t.Context(), "nginx", args(":@SECLEVEL=0")...)
	nginx.Stderr = t.Output()
	check(t, nginx.Start())
	t.Cleanup(func() { _ = nginx.Wait() }) // the end of the test kills it

	deadline := time.Now().Add(10 * time.Second)
	pace.Poll(t.Context(), 50*time.Millisecond, func() bool {
		out, err = o.command(t.Context(), "openssl", "s_client", "-showcerts", "-connect", address).Output()
		return err == nil || time.Now().After(deadline)
	})
	check(t, err)
	o.verify(o.write("served.pem", string(out)), o.name)

	// OpenSSL will not present a certificate to a client that lists the
	// algorithms it takes in certificates, as Go's does.
	const handshake, alert = 22, 21
	if got := firstRecord(t, address, false); got != alert {
		t.Errorf("nginx now answers Go's hello with a record of type %d: update the docs", got)
	}
	if got := firstRecord(t, address, true); got != handshake {
		t.Errorf("without signature_algorithms_cert, nginx answers with a record of type %d", got)
	}
}

// firstRecord sends Go's ClientHello, and returns the type of the answer.
func firstRecord(t *testing.T, address string, hideCertAlgorithms bool) byte {
	ours, theirs := net.Pipe()
	defer theirs.Close()
	go func() { _ = tls.Client(ours, &tls.Config{ServerName: "nginx.test"}).Handshake() }()
	hello := make([]byte, 1<<14)
	hello = hello[:must(theirs.Read(hello))]
	if hideCertAlgorithms {
		// The extension's type and its two lengths become those of an unknown one.
		hello = regexp.MustCompile("\x00\x32(\x00.\x00.)").ReplaceAll(hello, []byte("\x1a\x1a$1"))
	}
	conn := must(net.Dial("tcp", address))
	defer conn.Close()
	must(conn.Write(hello))
	must(conn.Read(hello[:1]))
	return hello[0]
}
