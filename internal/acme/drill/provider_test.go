//go:build drill

package drill

import (
	"bufio"
	"errors"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/acme"
	"github.com/lantern-trust/lantern/internal/lab/knownbug"
	"github.com/lantern-trust/lantern/internal/lab/labtest"
	"github.com/lantern-trust/lantern/internal/lab/process"
)

// listen serves each connection to a new address with f.
func listen(t *testing.T, f func(client net.Conn)) (address string) {
	ln := must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { _ = ln.Close() })
	go func() {
		for c, err := ln.Accept(); err == nil; c, err = ln.Accept() {
			go func() {
				defer c.Close()
				f(c)
			}()
		}
	}()
	return ln.Addr().String()
}

// splice reports whether it could connect a client to an address.
func splice(client io.ReadWriter, address string) bool {
	server, err := net.Dial("tcp", address)
	if err == nil {
		go func() {
			defer server.Close()
			_, _ = io.Copy(server, client)
		}()
		_, _ = io.Copy(client, server)
	}
	return err == nil
}

// A distant client hears nothing, while there is a gate, until it has sent its next call.
type distant struct {
	io.ReadWriter
	gate *atomic.Pointer[chan struct{}]
}

func (d distant) Read(b []byte) (int, error) {
	n, err := d.ReadWriter.Read(b)
	if gate := d.gate.Swap(nil); gate != nil {
		close(*gate)
	}
	return n, err
}

func (d distant) Write(b []byte) (int, error) {
	if gate := d.gate.Load(); gate != nil {
		<-*gate
	}
	return d.ReadWriter.Write(b)
}

func TestADoorChangesItsLimitsRestartsAndDies(t *testing.T) {
	t.Parallel()
	lab := startLab(t, labtest.Options{Scenario: consortium(time.Hour) + "tls = true"}) // with no proxy before the doors
	t.Run("binding", func(t *testing.T) { tryBinding(newOwner(t, lab, 1, "bound.test")) })
	t.Run("call on its way", func(t *testing.T) { tryCallOnItsWay(newOwner(t, lab, 1, "asleep.test")) })
	t.Run("one URL", func(t *testing.T) {
		shared := listen(t, func(client net.Conn) {
			_ = splice(client, must(url.Parse(lab.Operator(1).ACME)).Host) || splice(client, must(url.Parse(lab.Operator(2).ACME)).Host)
		})
		a, b := newOwner(t, lab, 1, "certbot.test"), newOwner(t, lab, 1, "lego.test")
		a.directory = "https://" + shared + acme.PathConsortium
		b.directory = a.directory
		_, runLego := lego(b)
		a.run("certbot", a.certonly(a.name)...)
		runLego(false)
		check(t, lab.Operator(1).Stop())
		a.run("certbot", a.certbot("renew", "--force-renewal", "--no-random-sleep-on-renew")...)
		a.verify(a.path("etc/archive", a.name, "fullchain2.pem"), a.name)
		b.verify(runLego(false), b.name)
	})
}

// A client tries the name's next address only if the first takes no connection.
func TestKnownBugAHungDoorTakesConnections(t *testing.T) {
	t.Parallel()
	lab := startLab(t, labtest.Options{Scenario: consortium(time.Hour)})
	shared := listen(t, func(client net.Conn) {
		_ = splice(client, must(url.Parse(lab.Operator(1).URL)).Host) || splice(client, must(url.Parse(lab.Operator(2).URL)).Host)
	})
	ask := func(patience time.Duration) error {
		resp, err := (&http.Client{Timeout: patience, Transport: &http.Transport{DisableKeepAlives: true}}).Get("http://" + shared + acme.PathConsortium)
		if err != nil {
			return err
		}
		return resp.Body.Close()
	}
	check(t, ask(time.Minute))
	check(t, syscall.Kill(lab.Operator(1).PID(), syscall.SIGSTOP))
	defer lab.Operator(1).Kill()
	var err error
	for began := time.Now(); err == nil && time.Since(began) < time.Minute; { // A signal takes a moment.
		err = ask(3 * time.Second)
	}
	knownbug.Shows(t, err)
}

// tryBinding adds a customer to a door that is running, and then spoils the file.
func tryBinding(o *owner) {
	const key = "q1Xl0mGk7b0Xo2c9dJ4sR8uYw5ZtN3hVfE6aLpC1iBg"
	door := o.lab.Operator(1)
	good := string(must(os.ReadFile(door.Config))) + "\n[[acme.overrides]]\ncustomer = 'bighost'\nkey = '" + key + "'\nper_hour = 2\n"
	save := func(text, refused string) {
		check(o.T, os.WriteFile(door.Config, []byte(text), 0o600))
		o.eventually(func() error {
			resp, err := http.Get(door.Admin + "/metrics")
			check(o.T, err)
			defer resp.Body.Close()
			if !strings.Contains(string(must(io.ReadAll(resp.Body))), "\nlantern_config_refused "+refused) {
				return errors.New("the door has not read the file")
			}
			return nil
		})
	}
	save(good+"typo = 1\n", "1")
	save(good, "0")
	save("typo = 1\n", "1")
	defer save(good, "0")

	o.run("certbot", append(o.certonly(o.name, "www."+o.name), "--eab-kid", "bighost", "--eab-hmac-key="+key)...)
	out, _ := o.command(o.Context(), "lego", "--server", o.directory, "--accept-tos", "--email", "owner@"+o.name, "--path", o.dir,
		"--eab", "--kid", "bighost", "--hmac="+key, "--domains", o.name, "--tls", "--tls.port", o.address(), "run").CombinedOutput()
	if !strings.Contains(string(out), "by customer bighost: the limit is 2 an hour") {
		o.Errorf("the customer's second account is told:\n%s", out)
	}
}

// tryCallOnItsWay restarts the door while certbot sleeps in its hook. It calls again before it can know of that.
func tryCallOnItsWay(o *owner) {
	var gate atomic.Pointer[chan struct{}]
	door := o.lab.Operator(1)
	proxy := listen(o.T, func(client net.Conn) {
		if _, err := http.ReadRequest(bufio.NewReader(client)); err == nil {
			_, _ = io.WriteString(client, "HTTP/1.1 200 OK\r\n\r\n")
			splice(distant{client, &gate}, must(url.Parse(door.ACME)).Host)
		}
	})
	hook := o.write("hook", `#!/bin/sh
curl -sSf -d "\"_acme-challenge.$CERTBOT_DOMAIN. TXT $CERTBOT_VALIDATION\"" `+o.lab.Sites.URL()+`/v1/add-record >asleep
until [ -e wake ] || [ ! -e asleep ]; do sleep 0.1; done
`)
	certbot := o.command(o.Context(), "certbot", o.certbot("certonly", "--agree-tos", "--register-unsafely-without-email", "-d", o.name,
		"--manual", "--preferred-challenges", "dns", "--manual-auth-hook", hook)...)
	certbot.Env, certbot.Stdout, certbot.Stderr = append(certbot.Env, "https_proxy=http://"+proxy), o.Output(), o.Output()
	running := must(process.Start(certbot, nil))
	defer running.Kill()
	o.eventually(func() error {
		_, err := os.Stat(o.path("asleep"))
		return err
	})
	gate.Store(new(make(chan struct{})))
	check(o.T, door.Stop())
	check(o.T, door.Start())
	o.awaitHealth(door.Admin)
	o.write("wake", "")
	check(o.T, running.Wait())
	if !strings.Contains(string(must(os.ReadFile(o.path("log/letsencrypt.log")))), `HTTP/1.1" 307 `) {
		o.Error("its call did not meet the stop")
	}
}
