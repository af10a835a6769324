//go:build drill

package operator_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/lab/labtest"
)

func TestAnOperatorWhoseDiskHangsSaysSo(t *testing.T) {
	t.Parallel()
	lab := labtest.Start(t, labtest.Options{Scenario: "consortium = { period = '2s', cores = 2 }", Hooks: true})
	n := lab.Operator(1)
	awaitAnswer(t, n.URL+api.PathHealth, http.StatusOK, "")
	n.SetSyncDelay(time.Hour)
	defer n.Kill()
	awaitAnswer(t, n.URL+api.PathHealth, http.StatusServiceUnavailable, `"disk or processor"`)
	awaitAnswer(t, n.Admin+"/metrics", http.StatusOK, `lantern_unhealthy{fault="failing"} 1`)
}
