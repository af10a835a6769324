package mtctls_test

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/mtctls"
	"github.com/lantern-trust/lantern/verify"
	"github.com/lantern-trust/lantern/window"
)

func TestBuilderMergesSourcesAndAsksOnce(t *testing.T) {
	inBubble(t, func(t *testing.T, ca *policytest.CA, m *mirrors) {
		b, err := mtctls.NewBuilder(ca.Policy, mtctls.Options{
			HTTP: &http.Client{Transport: m}, Sources: []string{"http://a", "http://b", "http://bare", "http://silent"},
		})
		check(t, err)
		serve := func(a, b *window.Signed) {
			m.bodies.Store("a", a.Marshal())
			m.bodies.Store("b", b.Marshal())
			m.bodies.Store("bare", ca.View()[0].Bare().Marshal())
		}
		ca.Format = window.Format1
		old := issue(t, ca, site).Certificate[0]
		serve(ca.View()[0], ca.View()[0])
		if _, err := b.Standalone(t.Context(), old); !errors.Is(err, window.ErrNoStandalone) {
			t.Errorf("format 1: %v", err)
		}

		ca.Format = window.Format2
		der := issue(t, ca, site).Certificate[0] // operators 1 to 5 validated it
		serve(ca.Sign(2, 3, 4, 5, 6), ca.Sign(2, 3, 4, 5, 7))
		if _, err := b.Standalone(t.Context(), der); !errors.Is(err, window.ErrNoQuorum) {
			t.Errorf("without operator 1: %v", err)
		}
		serve(ca.Sign(2, 3, 4, 5, 6), ca.Sign(1, 3, 4, 6, 7))
		time.Sleep(time.Second)
		m.calls.Store(0)
		for range 20 {
			standalone, err := b.Standalone(t.Context(), der)
			check(t, err)
			check(t, verify.New(ca.Policy).Verify(standalone, site, ca.Policy.Close(1)))
		}
		if calls := m.calls.Load(); calls > 4 {
			t.Errorf("%d calls to four sources", calls)
		}
	})
}
