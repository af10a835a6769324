package logserver_test

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/internal/log/logtest"
)

func TestALogThatCannotBeReadIsNotEmpty(t *testing.T) {
	l := logtest.New(t, 1)
	dir := l.Fork().Dir
	logtest.Must(t, os.Truncate(filepath.Join(dir, "windows", "0000000000"), 10))
	c := logtest.Open(t, dir, l.Policy(), logstore.Config{})
	for _, path := range []string{api.PathTip, api.PathView, api.PathCheckpoint, api.PathLandmarks, api.WindowPath(0)} {
		if got := get(t, c.URL+path); got.status != http.StatusServiceUnavailable {
			t.Errorf("%s gives %d %s", path, got.status, got.body)
		}
	}
}
