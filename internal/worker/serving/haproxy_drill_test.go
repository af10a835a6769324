//go:build drill

package serving

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/acme"
)

// haproxy runs the file that is shipped before two workers, and returns its URL. It is
// handed its socket, so that calls can be made at once.
func (r *rig) haproxy(workers ...*worker) string {
	ln := must(net.Listen("tcp", "127.0.0.1:0"))
	defer ln.Close()
	socket := must(ln.(*net.TCPListener).File())
	defer socket.Close()
	changes := []string{":443 ssl crt /etc/haproxy/door.pem alpn http/1.1", "fd@3", "maxconn 100000", "maxconn 100"}
	for i, w := range workers {
		admin := httptest.NewServer(http.HandlerFunc(w.ServeHealth))
		r.Cleanup(admin.Close)
		shipped, actual := fmt.Sprintf("10.0.0.1%d:8080", i+1), must(url.Parse(w.url)).Host
		changes = append(changes, shipped+" check port 7004", actual+" check port "+must(url.Parse(admin.URL)).Port(), shipped, actual)
	}
	text, path := string(must(os.ReadFile("../../../deploy/haproxy-workers.cfg"))), filepath.Join(r.dir, "haproxy.cfg")
	must(0, os.WriteFile(path, []byte(strings.NewReplacer(changes...).Replace(text)), 0o600))
	cmd := exec.CommandContext(r.Context(), "haproxy", "-db", "-f", path)
	cmd.ExtraFiles, cmd.Stderr = []*os.File{socket}, r.Output()
	must(0, cmd.Start())
	r.Cleanup(func() { _ = cmd.Wait() })
	return "http://" + ln.Addr().String()
}

func TestHAProxyTakesCallsPastAWorkerThatIsOut(t *testing.T) {
	const hold, clientsWait = 20 * time.Second, 30 * time.Second
	for _, fault := range []string{"cut off", "hung", "the core restarts"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			var arrived atomic.Int64
			r := newRig(t, plenty, func(w http.ResponseWriter, r *http.Request) {
				arrived.Add(1)
				time.Sleep(hold - time.Since(acme.RelayOf(r.Context()).Began()))
				fmt.Fprint(w, "processing")
			})
			a, b := r.worker("a"), r.worker("b")
			if fault == "hung" { // Its kernel takes calls, and its checks have yet to fail.
				stuck := must(net.Listen("tcp", "127.0.0.1:0"))
				defer stuck.Close()
				a.url = "http://" + stuck.Addr().String()
			}
			door, began := &worker{url: r.haproxy(a, b)}, time.Now()
			polls := []<-chan result{door.begin(bothWays[0], "one"), door.begin(bothWays[0], "two")}
			if fault != "hung" {
				r.await("each worker has a poll", func() bool { return arrived.Load() == 2 && a.kept() == 1 })
				a.unlink()
			}
			if fault == "the core restarts" {
				b.unlink()
				time.Sleep(2 * handBackTime)
				polls, began = append(polls, door.begin(bothWays[0], "while both are down")), time.Now()
				time.Sleep(handBackTime + time.Second)
				a.connect()
				b.connect()
			}
			for _, poll := range polls {
				if got, took := <-poll, time.Since(began); got.body != "processing" || took > clientsWait {
					t.Errorf("after %v, got %+v", took, got)
				}
			}
		})
	}
}
