package hub

import (
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/base/files"
	"github.com/lantern-trust/lantern/internal/limit"
	"github.com/lantern-trust/lantern/internal/worker/credential"
	"github.com/lantern-trust/lantern/internal/worker/link"
)

func TestStrangersHaveFewConnections(t *testing.T) {
	c := newCore(t, map[string][]credential.Role{"a": both()})
	began := time.Now()
	var first net.Conn
	for i := range files.OfProcess().ForHandshakes() + 1 {
		conn, err := net.Dial("tcp", c.address)
		check(t, err)
		defer conn.Close()
		if i == 0 {
			first = conn
		}
	}
	if _, err := c.call("a", "check"); err != nil {
		t.Errorf("a worker is kept out: %v", err)
	}
	// Its own time-out would close it only later.
	check(t, first.SetReadDeadline(began.Add(handshakeTimeout)))
	if _, err := first.Read(make([]byte, 1)); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("the first is still open")
	}
}

func TestAWorkerHasFewConnectionsAndLinks(t *testing.T) {
	c := newCore(t, map[string][]credential.Role{"thief": both(), "other": both()})
	for range limit.WorkerConnections.Most {
		_, err := c.call("thief", "check")
		check(t, err)
	}
	if _, links := c.Workers(); len(links) != limit.WorkerLinks.Most {
		t.Errorf("it has %d links", len(links))
	}
	if _, err := c.call("thief", "check"); err == nil {
		t.Error("it has one more connection")
	}
	_, err := c.call("other", "check")
	check(t, err)
}

func TestLinksCountAsAWorkersConnections(t *testing.T) {
	c := newCore(t, map[string][]credential.Role{"thief": both()})
	for range limit.WorkerConnections.Most {
		check(t, c.link("thief", "/link", 1))
	}
	if err := c.link("thief", "/link", 1); err == nil {
		t.Error("it has one more link")
	}
	if _, err := c.call("thief", "check"); err == nil {
		t.Error("it has one more connection")
	}
}

func TestAnswersThatAWorkerDoesNotTakeAreChargedToIt(t *testing.T) {
	for path, most := range map[string]int{"/clients": clientsMemory / callCost, "/check": limit.WorkerCalls.Most, "/nowhere": limit.WorkerCalls.Most} {
		t.Run(path, func(t *testing.T) {
			c := newCore(t, map[string][]credential.Role{"thief": {credential.Serve}})
			own, err := credential.Load(filepath.Join(c.dir, "thief"))
			check(t, err)
			transport := link.NewTransport(c.address, own.TLS())
			transport.HTTP2.MaxReceiveBufferPerStream = 1
			client := &http.Client{Transport: transport}
			var untaken []io.Closer
			for len(untaken) <= most {
				response, err := client.Get("https://core" + path) //nolint:bodyclose // below
				if err != nil {
					break
				}
				untaken = append(untaken, response.Body)
			}
			if len(untaken) > most || len(untaken) < most/2 {
				t.Errorf("the core keeps %d answers, want about %d", len(untaken), most)
			}
			for _, body := range untaken {
				body.Close()
			}
			c.await("there is room again", func() bool { _, err := c.call("thief", path[1:]); return err == nil })
		})
	}
}
