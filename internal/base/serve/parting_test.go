package serve

import (
	"bufio"
	"crypto/tls"
	"io"
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/knownbug"
)

// The client wakes from a long sleep just as the stop ends, and its poll arrives too late.
func TestKnownBugAStopCutsACallThatIsOnItsWay(t *testing.T) {
	t.Parallel()
	f := start(t, Server{Linger: 5 * time.Second}, func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "ok") })
	c := f.send(t, post(0, 0, ""))
	if got := answer(c); got != "ok" {
		t.Fatal(got)
	}
	f.stop()
	must(t, <-f.ended)
	_, _ = io.WriteString(c, post(0, 0, "")) // The answer shows whether it arrived.
	resp, err := http.ReadResponse(bufio.NewReader(c), nil)
	if err == nil {
		resp.Body.Close()
	}
	knownbug.Shows(t, err)
}

func TestAStopWaitsForADistantHandshake(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "pair.pem")
	writePair(t, path, 1)
	f := start(t, Server{Certificate: path, Key: path, Linger: time.Hour}, func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "ok") })
	c := tls.Client(f.send(t, ""), &tls.Config{InsecureSkipVerify: true, VerifyConnection: func(tls.ConnectionState) error {
		f.stop()
		time.Sleep(parting * 3 / 2)
		return nil
	}})
	_, _ = io.WriteString(c, get) // The answer shows whether it arrived.
	if got := answer(c); got != "ok" {
		t.Errorf("got %q", got)
	}
	must(t, <-f.ended)
}
