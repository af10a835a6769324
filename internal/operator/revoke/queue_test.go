package revoke

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/validate"
)

func TestALyingDoorsRevocationsHoldUpNoOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		qs, urgent, judged := newQueues(), func() validate.Need { return validate.Urgent }, make(chan struct{})
		go qs.run(t.Context(), func(error) {})
		for range 100 {
			qs.add(7, task{urgent, func() error { pace.For(t.Context(), time.Second); return nil }})
		}
		synctest.Wait()
		began := time.Now()
		qs.add(1, task{urgent, func() error { close(judged); return nil }})
		if <-judged; time.Since(began) > time.Second {
			t.Errorf("an honest door has waited %v", time.Since(began))
		}
	})
}

func TestDroppedRevocationsDoNotPileUp(t *testing.T) {
	qs := newQueues()
	for range 10_000 {
		qs.add(7, task{need: func() validate.Need { return validate.Unwanted }})
	}
	if kept := len(qs.byDoor[7].take()); kept > 10 {
		t.Errorf("%d are kept", kept)
	}
}
