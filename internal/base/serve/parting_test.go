package serve

import (
	"bufio"
	"io"
	"net/http"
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
