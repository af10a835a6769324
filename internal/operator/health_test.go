package operator

import (
	"errors"
	"strings"
	"testing"

	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/internal/log/logtest"
)

func TestAForkInTheLogIsAProblem(t *testing.T) {
	l := logtest.New(t)
	o := open(t, configure(t, l.Policy()))
	for size, side := range []*logtest.Log{l, l.Fork()} {
		side.Append(size, logtest.Everyone)
		err := o.store.Publish(side.Latest())
		problems := strings.Join(o.currentHealth().Problems, "; ")
		if forked := size > 0; errors.Is(err, logstore.ErrConflict) != forked || strings.Contains(problems, "forked") != forked {
			t.Errorf("forked is %t, and the problems are %q: %v", forked, problems, err)
		}
	}
}
