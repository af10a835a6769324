package account_test

import (
	"errors"
	"testing"

	"github.com/lantern-trust/lantern/internal/protocol/order/account"
	"github.com/lantern-trust/lantern/internal/protocol/order/ordertest"
)

// A keeper has asked a quorum about the keys in its map, and no others.
type keeper struct {
	account.Records
	asked map[string]bool
}

func (k keeper) Asked(thumbprint, _ string) bool { return k.asked[thumbprint] }

func TestUnknownSignerIsJudgedOnlyAfterAQuorumIsAsked(t *testing.T) {
	first, second, third := ordertest.NewKey(1), ordertest.NewKey(2), ordertest.NewKey(3)
	o := newOperator()
	changed := recordOf(first, first.ChangeTo(first.Thumbprint, second))
	changed.Backed = true
	for peer := 2; peer <= 4; peer++ {
		if _, err := account.ForSigner(keeper{o.store, map[string]bool{second.Thumbprint: true}}, first.Thumbprint, third.Thumbprint); err == nil {
			t.Error("it does not ask about a change that it does not back")
		}
		o.offer(peer, changed)
	}
	for _, c := range []struct {
		name          string
		signer, asked *ordertest.Key
		want          error
	}{
		{"the present key", second, third, nil},
		{"a former key", first, third, nil},
		{"an unknown key, and only a former one was asked about", third, first, account.ErrAsking},
		{"an unknown key, and the present one was asked about", third, second, nil},
	} {
		k := keeper{o.store, map[string]bool{c.asked.Thumbprint: true}}
		a, err := account.ForSigner(k, first.Thumbprint, c.signer.Thumbprint)
		if !errors.Is(err, c.want) || err == nil && a.Thumbprint != second.Thumbprint {
			t.Errorf("%s: got %+v and %v, want %v", c.name, a, err, c.want)
		}
	}
}

func TestAGapInTheChainIsAskedAboutBeforeTheLastKeyIsRefused(t *testing.T) {
	first, second, last := ordertest.NewKey(1), ordertest.NewKey(2), ordertest.NewKey(3)
	o := newOperator()
	o.offer(2, recordOf(first))
	o.offer(2, recordOf(second, second.ChangeTo(first.Thumbprint, last)))
	if a, err := account.ForSigner(keeper{Records: o.store}, last.Thumbprint, last.Thumbprint); !errors.Is(err, account.ErrAsking) {
		t.Errorf("got %+v and %v", a, err)
	}
}
