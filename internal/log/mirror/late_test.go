package mirror_test

import (
	"testing"

	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/log/mirror"
	"github.com/lantern-trust/lantern/policy"
)

// The signature is on a window that is too old for the tip to list by itself.
func TestALateSignatureSpreads(t *testing.T) {
	t.Parallel()
	const firstFive, sixth policy.Set = 0b111110, 1 << 6
	l := logtest.NewWithPolicy(t, policy.Policy{WindowLength: 30})
	missed := l.Append(1, firstFive)
	for range 20 {
		l.Append(0, l.Policy().Members())
	}
	c := logtest.NewCopy(t, l.Policy(), logstore.Config{})
	follow(t, c, mirror.Options{}, l.URL)
	awaitWhole(t, c, l)
	l.Sign(missed, firstFive|sixth)
	logtest.Eventually(t, "the mirror has the signature", func() bool { return c.WindowSigners(0) == firstFive|sixth })
}
