package scenario

import (
	"errors"
	"slices"
	"time"
)

// Excused is how much of a door's orders a sudden fault may cost.
const Excused = 15 * time.Second

// IsSudden reports whether e is the death, hang or cut of a door, in a consortium that survives
// so many faults. The loss of a quorum is none of those, and nor is a cut from only some peers.
// One that waits for a step has no time that owners could be judged by, and so excuses nothing.
func (e Event) IsSudden(faults int) bool {
	return e.Disables() && !e.Triggered() && len(e.Operators) <= faults && len(e.Peers) == 0 &&
		slices.Contains([]Action{Kill, PowerCut, OldDisk, EmptyDisk, Pause, Partition}, e.Action)
}

// HasStockClients reports whether some ACME owners have another client than the lab's own.
func (l *Load) HasStockClients() bool {
	return slices.ContainsFunc(Clients(), func(c Client) bool { return c != Prompt && l.Clients[c] > 0 })
}

func (s *Scenario) checkOneName() error {
	switch b := s.Bounds; {
	case !s.Load.OneName && (b.FirstTry > 0 || b.LostWithDoor != nil):
		return errors.New("[bounds]: first_try and lost_with_door need load.one_name")
	case !s.Load.OneName:
	case s.Load.ACME == 0 || !s.Load.HasStockClients() && s.Load.ACMEProviders.Count == 0:
		return errors.New("[load]: one_name needs a share of acme, and acme_providers or clients other than prompt, which chooses its own doors")
	case slices.ContainsFunc(s.Events, func(e Event) bool { return e.Action == PowerCut && e.Triggered() }):
		return errors.New("[load]: one_name needs a time for each power cut, and not a step")
	}
	return nil
}
