package order

import (
	"errors"
	"time"

	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// A front door's disk may be replaced by an older one, which has every pass. So a quorum stores that an
// authorization is deactivated before the client is told. Too few are then left to endorse its order, or a revocation by it.

// renounced takes the place of an operator's own result, and outranks its pass. It is stored. No site can choose a whole detail.
const renounced = "its owner has deactivated the authorization"

func isRenounced(r Result) bool { return r.Verdict.Detail == renounced }

func renouncedAt(name int) Result {
	return Result{Tried: true, Verdict: request.Refusal(request.Unauthorized, name, renounced)}
}

// A renunciation is a front door's wait for that quorum.
type renunciation struct {
	stored  policy.Set
	nextAsk time.Duration
}

// ConfirmDeactivation reports whether an authorization that was given to [Machine.Deactivate] can no
// longer lead to a certificate or a revocation, whatever becomes of this disk. It is to be repeated until then, or until [Machine.LeaveDeactivation].
func (m *Machine) ConfirmDeactivation(id AuthzID) (confirmed bool, _ error) {
	o, err := m.ownOrder(id.Order)
	if err != nil || o.Expired(m.Policy, NextBatch(m.Log)) {
		return err == nil, err
	}
	r := m.door.renunciations[id]
	if m.now >= r.nextAsk {
		m.door.renunciations[id] = renunciation{r.stored, m.now + askAfter}
		m.sendAll(m.members&^r.stored.With(m.Self), Renounce{o.Terms, id.Name, o.IsFinalized()})
	}
	m.noteReminder(o, id, m.Self)
	return (m.members & r.stored.With(m.Self)).Len() >= m.Policy.Quorum, nil
}

// LeaveDeactivation ends the wait.
func (m *Machine) LeaveDeactivation(id AuthzID) { delete(m.door.renunciations, id) }

// renounce takes a front door's word, since that can keep its own orders from their certificates anyway. An order that
// this operator has seen finalized is not given up. It also takes the word of more peers than may lie.
func (m *Machine) renounce(door int, r Renounce) {
	id, spent := AuthzID{r.Terms.Hash(m.Policy), r.Name}, &m.checker.spent[door]
	o, err := m.order(id.Order)
	unknown := errors.Is(err, ErrUnknown)
	if unknown && m.checkDate(&r.Terms) == nil && spent.debt(m.Policy, m.now) < periodsOfCredit {
		o, err = newOrder(id.Order, r.Terms), nil
	}
	if err != nil || !o.MayPack(door) && (r.Finalized || m.noteReminder(o, id, door).Len() <= m.Policy.Faults()) {
		return
	}
	if unknown {
		spent.spend(m.Policy, m.now, r.Terms.size())
	}
	result := renouncedAt(id.Name)
	if !r.Finalized && !o.IsFinalized() {
		if !o.Results[id.Name].Tried {
			spent.spend(m.Policy, m.now, recordSize)
		}
		if !isRenounced(o.Results[id.Name]) {
			m.setResult(o, id.Name, result)
		}
		m.noteReminder(o, id, door)
	} else if kept := o.Results[id.Name]; !kept.GivenUp {
		kept.GivenUp = true
		spent.spend(m.Policy, m.now, recordSize)
		m.setResult(o, id.Name, kept)
	}
	if o.MayPack(door) {
		m.answer(door, id, result)
	}
}

// remindOfRenunciation tells a front door that doubts its order what it may have forgotten.
func (m *Machine) remindOfRenunciation(door int, o *Order) {
	for name, result := range o.Results {
		if (result.GivenUp || isRenounced(result)) && o.MayPack(door) {
			m.answer(door, AuthzID{o.ID, name}, renouncedAt(name))
		}
	}
}

func (m *Machine) hearRenunciation(from int, id AuthzID) {
	if r, awaited := m.door.renunciations[id]; awaited {
		m.door.renunciations[id] = renunciation{r.stored.With(from), r.nextAsk}
	}
	if o, err := m.ownOrder(id.Order); err == nil && id.Name < len(o.Names) && m.noteReminder(o, id, from).Len() > m.Policy.Faults() {
		_ = m.Deactivate(id) // The order has just been read.
	}
	for _, s := range m.seeks {
		if s.order != id.Order {
			continue
		}
		if o, err := m.ownOrder(id.Order); err != nil || id.Name >= len(o.Names) {
			return
		}
		if s.renounced == nil {
			s.renounced = map[int]policy.Set{}
		}
		if s.renounced[id.Name] = s.renounced[id.Name].With(from); s.renounced[id.Name].Len() > m.Policy.Faults() {
			_ = m.Deactivate(id) // The order has just been read.
		}
	}
}

// mayBeRenounced reports whether some peers recall a deactivation that this disk lacks, and those unheard could bear them out.
func (m *Machine) mayBeRenounced(s *seek) bool {
	for name, recalling := range s.renounced {
		o, err := m.ownOrder(s.order)
		if err == nil && o.Authzs[name].State <= Valid && (recalling|m.members&^m.heard(s)).Len() > m.Policy.Faults() {
			return true
		}
	}
	return false
}
