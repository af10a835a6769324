package serve

import (
	"bufio"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/knownbug"
)

// The client sends its next poll before it can know of the stop, and the poll arrives after it.
func TestKnownBugAStopCutsACallThatIsOnItsWay(t *testing.T) {
	f := start(t, Server{Linger: 5 * time.Second}, func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "ok") })
	c := f.send(t, get)
	if got := answer(c); got != "ok" {
		t.Fatal(got)
	}
	time.Sleep(time.Second) // as certbot does between polls
	f.stop()
	select {
	case <-f.ended:
	case <-time.After(4 * time.Second):
	}
	_, _ = io.WriteString(c, get) // The answer shows whether it arrived.
	resp, err := http.ReadResponse(bufio.NewReader(c), nil)
	if err == nil {
		resp.Body.Close()
	}
	knownbug.Shows(t, err)
}
