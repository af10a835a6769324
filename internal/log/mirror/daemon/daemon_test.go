package daemon

import (
	"bytes"
	"encoding/json"
	"io"
	"log/slog"
	"net/http"
	"sync"
	"testing"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/log/logtest"
)

func TestAMirrorsPolicyHasTheAmendments(t *testing.T) {
	l := logtest.New(t, 1)
	l.Amend(policytest.Evict(7))
	logged, out := io.Pipe()
	defer logged.Close()
	c := Config{Policy: l.Policy().Founding(), Data: l.Fork().Dir, Sources: []string{l.URL}, Listen: "127.0.0.1:0"}
	var running sync.WaitGroup
	running.Go(func() { out.CloseWithError(Run(t.Context(), c, slog.New(slog.NewJSONHandler(out, nil)))) })
	t.Cleanup(running.Wait)
	var line struct{ Address string }
	for lines := json.NewDecoder(logged); line.Address == ""; {
		logtest.Must(t, lines.Decode(&line))
	}
	logged.Close()
	resp, err := http.Get("http://" + line.Address + api.PathPolicy)
	logtest.Must(t, err)
	defer resp.Body.Close()
	if file, err := io.ReadAll(resp.Body); !bytes.Equal(file, l.Policy().Marshal()) {
		t.Errorf("it serves %d bytes, want %d: %v", len(file), len(l.Policy().Marshal()), err)
	}
}
