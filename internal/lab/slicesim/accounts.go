package slicesim

import (
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/ending"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/protocol/order/account"
	"github.com/lantern-trust/lantern/internal/protocol/verdict"
)

// This is what package runner does for the real machine of package account.

// An accountRunner is that part of a life.
type accountRunner struct {
	keeper       *account.Machine
	keeperLife   uint64
	accountAlarm time.Duration
	leaseEnd     time.Duration
	tickets      map[account.Ticket]func(confirmed bool)
}

func (l *life) openAccounts(life uint64) {
	l.keeperLife, l.tickets = life, map[account.Ticket]func(bool){}
	l.keeper = account.New(account.Config{Policy: l.given(), Self: l.number, Life: l.keeperLife, Storage: l.accounts, Keys: l})
	l.atAccounts(func() {})
}

// atAccounts gives the machine an event, and does what follows. Its sync takes no time.
func (l *life) atAccounts(event func()) {
	m := l.keeper
	m.Follow(l.given(), order.NextBatch(windows{l.process}))
	m.Clock = l.clock()
	m.Tick(l.run.now - l.born)
	event()
	ready := m.Ready()
	l.accounts.Commit(l.keeperLife, ready)
	for _, out := range ready.Send {
		l.sendPacket(out.To, accountKind, out.Message)
	}
	l.remind(&l.accountAlarm, ready.Wait, func() { l.atAccounts(func() {}) })
	for i, ticket := range slices.Concat(ready.Confirmed, ready.Failed) {
		then := l.tickets[ticket]
		delete(l.tickets, ticket)
		then(i < len(ready.Confirmed))
	}
}

func (l *life) receiveAccounts(from int, packet []byte) {
	messages, err := account.Parse(packet)
	if err != nil {
		l.run.violate("bad message", "from operator %d: %v", from, err)
	}
	for _, m := range messages {
		if l.liar == nil || !l.liar.misreport(from, m) {
			l.atAccounts(func() { l.keeper.Receive(from, m) })
		}
	}
}

// confirm calls then with the end of a wait for a quorum, unless this life ends first.
func (l *life) confirm(propose func() (account.Ticket, error), then func(confirmed bool)) {
	l.atAccounts(func() {
		if ticket, err := propose(); err == nil {
			l.tickets[ticket] = then
		} else {
			l.after(0, func() { then(false) })
		}
	})
}

// These make a life an [account.Keeper].
func (l *life) Record(id string) (account.Record, error) { return l.accounts.Record(id) }
func (l *life) Ended(key string) (*ending.Ending, error) { return l.table().Ended(key) }
func (l *life) Took(key string) (*ending.Ending, error)  { return l.table().Took(key) }
func (l *life) IsCurrent() bool                          { return l.run.now < l.leaseEnd }

func (l *life) table() ending.Table {
	log, _ := ending.Open(l.run.policy, l.endings) // Nothing damages the store.
	return log.At(l.summary.Endings.Count)
}

// vouch is that of [slicedriver.Tools]. No run has an earlier release's endings.
func (l *life) vouch(e *ending.Ending) verdict.Fact {
	poll := func(thumbprint string) (stances account.Stances) {
		l.atAccounts(func() { stances = l.keeper.Poll(thumbprint) })
		return stances
	}
	return verdict.Fact{Known: account.Vouch(l, l.given().At(l.served), poll, e)}
}
