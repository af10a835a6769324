//go:build drill

package operator_test

import (
	"net/http"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/labtest"
	"github.com/lantern-trust/lantern/internal/worker/serving"
)

// At the public port, a balancer's check would wait behind the clients.
func TestAWorkerTellsItsHealthAtItsAdminPortUntilItExits(t *testing.T) {
	t.Parallel()
	worker := labtest.Start(t, labtest.Options{Scenario: "consortium = { operators = 4, period = '1h', cores = 1, workers = 1 }"}).Workers[0]
	awaitAnswer(t, worker.Admin+serving.PathHealth, http.StatusOK, "ok")
	stopped := make(chan error)
	go func() { stopped <- worker.Stop() }()
	awaitAnswer(t, worker.Admin+serving.PathHealth, http.StatusNotFound, "stopping")
	if err := <-stopped; err != nil {
		t.Error(err)
	}
}
