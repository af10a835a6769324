package slicesim

import (
	"errors"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/protocol/order/account"
)

// This is what package runner does for the real machine of package account.

// An accountRunner is that part of a life.
type accountRunner struct {
	keeper       *account.Machine
	keeperLife   uint64
	accountAlarm time.Duration
	recovered    bool
	tickets      map[account.Ticket]func(confirmed bool)
	asked        map[string]bool // by key and signer: whether a quorum has answered
}

func (l *life) openAccounts(life uint64) {
	l.keeperLife, l.tickets, l.asked = life, map[account.Ticket]func(bool){}, map[string]bool{}
	l.keeper = account.New(account.Config{Policy: l.given(), Self: l.number, Life: l.keeperLife, Storage: l.accounts})
	l.atAccounts(func() {})
}

// atAccounts gives the machine an event, and does what follows. Its sync takes no time.
func (l *life) atAccounts(event func()) {
	m := l.keeper
	m.Follow(l.given(), order.NextBatch(windows{l.process}))
	m.Tick(l.run.now - l.born)
	event()
	ready := m.Ready()
	l.accounts.Commit(l.keeperLife, ready)
	l.recovered = ready.Recovered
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

// Record and Asked make a life an [account.Keeper].
func (l *life) Record(id string) (account.Record, error) {
	if !l.recovered {
		return account.Record{}, errors.New("recovering")
	}
	return l.accounts.Record(id)
}

func (l *life) Asked(id, signer string) bool {
	question := id + signer
	answered, asking := l.asked[question]
	if !asking {
		l.asked[question] = false
		l.after(0, func() {
			l.confirm(func() (account.Ticket, error) { return l.keeper.Ask(id) }, func(confirmed bool) {
				if l.asked[question] = confirmed; !confirmed {
					delete(l.asked, question)
				}
			})
		})
	}
	return answered
}
