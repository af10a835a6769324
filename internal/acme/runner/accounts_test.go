package runner

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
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
	// mute, likewise, answer no claim.
	mute atomic.Uint64
}

func withKeepers(t *testing.T, test func(*testing.T, *keepers)) {
	synctest.Test(t, func(t *testing.T) {
		p, _ := policytest.New(policy.Policy{}, 7)
		k := new(keepers)
		for n := 1; n <= 7; n++ {
			k.at[n] = newAccounts(&Options{
				Policy: p, Self: n, Dir: t.TempDir(), Log: new(ordertest.Log), Now: time.Now, Logger: slog.New(slog.DiscardHandler),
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
		if _, ok := m.(account.Claim); ok && policy.Set(k.mute.Load()).Has(to) {
			continue
		}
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

func TestVerdictsWaitForNoCopy(t *testing.T) {
	withKeepers(t, func(t *testing.T, k *keepers) {
		first, second, closed := ordertest.NewKey(1), ordertest.NewKey(2), ordertest.NewKey(3)
		k.cutOff(1)
		for key, end := range map[*ordertest.Key]account.End{first: first.ChangeTo(first.Thumbprint, second), closed: closed.Deactivate(closed.Thumbprint)} {
			if err := errors.Join(
				k.at[2].Confirm(t.Context(), func(m *account.Machine) (account.Ticket, error) { return m.Register(key.SPKI, nil) }),
				k.at[2].Confirm(t.Context(), func(m *account.Machine) (account.Ticket, error) { return m.End(key.Thumbprint, end) }),
			); err != nil {
				t.Fatal(err)
			}
		}
		k.cutOff(6, 7)

		for _, c := range []struct {
			key     *ordertest.Key
			settled bool
			want    string
		}{
			{second, false, first.Thumbprint}, {first, false, account.ErrReplaced.Error()}, {closed, false, account.ErrDeactivated.Error()},
			{first, true, first.Thumbprint}, {closed, true, closed.Thumbprint},
		} {
			answer := make(chan string, 1)
			job := validate.Job{Request: &request.Request{Account: c.key.SPKI}, AccountSettled: c.settled, Done: func(v request.Verdict) { answer <- v.Detail }}
			k.at[1].ifAllowed(job, func(id string) { answer <- id })
			select {
			case got := <-answer:
				if got != c.want {
					t.Errorf("got %q, want %q", got, c.want)
				}
			case <-time.After(time.Second):
				t.Errorf("no answer, want %q", c.want)
			}
		}
	})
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

func TestAKeyChangeWithTooFewPromisesHoldsUpNothingElse(t *testing.T) {
	withKeepers(t, func(t *testing.T, k *keepers) {
		k.mute.Store(uint64(policy.Set(0).With(5).With(6).With(7)))
		door, old, other := k.at[1], ordertest.NewKey(1), ordertest.NewKey(2)
		if err := door.Confirm(t.Context(), func(m *account.Machine) (account.Ticket, error) { return m.Register(old.SPKI, nil) }); err != nil {
			t.Fatal(err)
		}
		changed := make(chan error, 1)
		err := door.Confirm(t.Context(), func(m *account.Machine) (account.Ticket, error) { // Both are in one step.
			ticket, err := m.End(old.Thumbprint, old.ChangeTo(old.Thumbprint, ordertest.NewKey(3)))
			if err != nil {
				return 0, err
			}
			door.tickets[ticket] = func(err error) { changed <- err }
			return m.Register(other.SPKI, nil)
		})
		if err != nil || len(changed) > 0 {
			t.Errorf("a registration has waited for another's key change, and got %v", err)
		}
		if err := <-changed; !errors.Is(err, ErrNoQuorum) {
			t.Errorf("with four promises: %v", err)
		}
		if synctest.Wait(); door.Problem() != nil {
			t.Errorf("all its peers answer, but: %v", door.Problem())
		}
	})
}

func TestAKeyChangeDoesNotStrandAnEnteredRequest(t *testing.T) {
	withKeepers(t, func(t *testing.T, k *keepers) {
		a, first, second := k.at[1], ordertest.NewKey(1), ordertest.NewKey(2)
		must := func(change func(*account.Machine) (account.Ticket, error)) {
			if err := a.Confirm(t.Context(), change); err != nil {
				t.Fatal(err)
			}
		}
		refused := func(entered bool) bool {
			r := &request.Request{Account: first.SPKI}
			for range 10 { // Each of its keys takes a round of questions.
				if f := a.Fact(r, entered); f.Known {
					return !f.Holds()
				}
				time.Sleep(100 * time.Millisecond)
			}
			t.Fatal("the account is not known")
			return false
		}
		must(func(m *account.Machine) (account.Ticket, error) { return m.Register(first.SPKI, nil) })
		must(func(m *account.Machine) (account.Ticket, error) {
			return m.End(first.Thumbprint, first.ChangeTo(first.Thumbprint, second))
		})
		if !refused(false) || refused(true) {
			t.Error("the old key gets a new entry, or none to mend a short one")
		}
		must(func(m *account.Machine) (account.Ticket, error) {
			return m.End(second.Thumbprint, second.Deactivate(first.Thumbprint))
		})
		if !refused(true) {
			t.Error("a closed account gets another entry")
		}
	})
}

func TestADroppedJobDoesNotWaitForItsAccount(t *testing.T) {
	withKeepers(t, func(t *testing.T, k *keepers) {
		k.cutOff(1)
		wanted, drop := context.WithCancel(t.Context())
		job := validate.Job{Request: &request.Request{Account: ordertest.NewKey(1).SPKI}, Wanted: wanted}
		k.at[1].ifAllowed(job, func(string) { t.Error("it was kept until its account was known") })
		drop()
		time.Sleep(5 * time.Second)
		k.cutOff()
		time.Sleep(10 * time.Second)
	})
}
