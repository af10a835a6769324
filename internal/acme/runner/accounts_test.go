package runner

import (
	"context"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/protocol/ending/endingtest"
	"github.com/lantern-trust/lantern/internal/protocol/order/account"
	"github.com/lantern-trust/lantern/internal/protocol/order/ordertest"
	"github.com/lantern-trust/lantern/internal/validate"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// keepers are seven operators' accounts, in which no feed is ever copied.
type keepers struct {
	at  [8]*Accounts
	cut atomic.Uint64 // a policy.Set
	log endingtest.Table
}

func withKeepers(t *testing.T, test func(*testing.T, *keepers)) {
	synctest.Test(t, func(t *testing.T) {
		p, _ := policytest.New(policy.Policy{}, 7)
		k := new(keepers)
		for n := 1; n <= 7; n++ {
			k.at[n] = newAccounts(&Options{
				Policy: p, Self: n, Dir: t.TempDir(), Log: new(ordertest.Log), Endings: &k.log, Now: time.Now, Logger: slog.New(slog.DiscardHandler),
				Send: func(to int, packet []byte) { k.carry(n, to, packet) },
			})
		}
		ctx, cancel := context.WithCancel(t.Context())
		var running sync.WaitGroup
		defer running.Wait()
		defer cancel()
		for _, a := range k.at[1:] {
			running.Go(func() { a.run(ctx) })
		}
		time.Sleep(time.Second)
		test(t, k)
	})
}

func (k *keepers) carry(from, to int, packet []byte) {
	if cut := policy.Set(k.cut.Load()); cut.Has(from) || cut.Has(to) {
		return
	}
	messages, _ := account.Parse(packet[1:])
	for _, m := range messages {
		if page, ok := m.(account.Page); ok {
			page.Life++ // It answers, and counts for nothing.
			m = page
		}
		k.at[to].receive(from, []account.Message{m})
	}
}

func (k *keepers) cutOff(operators ...int) {
	var cut policy.Set
	for _, n := range operators {
		cut = cut.With(n)
	}
	k.cut.Store(uint64(cut))
}

func TestProblemNamesThoseWhoDoNotAnswer(t *testing.T) {
	withKeepers(t, func(t *testing.T, k *keepers) {
		after := func(cut ...int) error {
			k.cutOff(cut...)
			time.Sleep(5 * time.Second)
			return k.at[1].Problem()
		}
		if err := after(6, 7); err != nil {
			t.Errorf("with a quorum: %v", err)
		}
		if err := after(5, 6, 7); err == nil || !strings.Contains(err.Error(), policy.Set(k.cut.Load()).String()) {
			t.Errorf("with no quorum: %v", err)
		}
		if err := after(); err != nil {
			t.Errorf("afterwards: %v", err)
		}
	})
}

func TestAnEndedKeyGetsNoNewRequestAndStrandsNoEnteredOne(t *testing.T) {
	withKeepers(t, func(t *testing.T, k *keepers) {
		a, first, second, closed := k.at[1], ordertest.NewKey(1), ordertest.NewKey(2), ordertest.NewKey(3)
		k.log.Add(first.ChangeTo(first.Thumbprint, second), closed.Deactivate(closed.Thumbprint))
		for _, c := range []struct {
			key     *ordertest.Key
			entered bool
			want    string
		}{
			{second, false, first.Thumbprint}, {first, false, account.ErrReplaced.Error()}, {closed, false, account.ErrDeactivated.Error()},
			{first, true, first.Thumbprint}, {closed, true, closed.Thumbprint},
		} {
			var got string
			r := &request.Request{Account: c.key.SPKI}
			a.ifAllowed(validate.Job{Request: r, AccountSettled: c.entered, Done: func(v request.Verdict) { got = v.Detail }}, func(id string) { got = id })
			if f := a.Fact(r, c.entered); got != c.want || !f.Known || f.Holds() != (c.entered || c.key == second) {
				t.Errorf("got %q and %+v, want %q", got, f, c.want)
			}
		}
	})
}

func TestADroppedJobDoesNotWaitForItsAccount(t *testing.T) {
	withKeepers(t, func(t *testing.T, k *keepers) {
		store := k.at[1].store.Swap(nil)
		wanted, drop := context.WithCancel(t.Context())
		job := validate.Job{Request: &request.Request{Account: ordertest.NewKey(1).SPKI}, Wanted: wanted}
		k.at[1].ifAllowed(job, func(string) { t.Error("it was kept until its account was known") })
		drop()
		time.Sleep(5 * time.Second)
		k.at[1].store.Store(store)
		time.Sleep(10 * time.Second)
	})
}
