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
func (e Event) IsSudden(faults int) bool {
	return e.Disables() && len(e.Operators) <= faults && len(e.Peers) == 0 &&
		slices.Contains([]Action{Kill, PowerCut, OldDisk, EmptyDisk, Pause, Partition}, e.Action)
}

func (s *Scenario) checkOneName() error {
	switch b := s.Bounds; {
	case !s.Load.OneName && (b.FirstTry > 0 || b.LostWithDoor != nil || b.KnownMisses > 0):
		return errors.New("[bounds]: first_try, lost_with_door and known_misses need load.one_name")
	case !s.Load.OneName:
	case s.Load.ACME != 1 || s.Load.Clients[Prompt] > 0:
		return errors.New("[load]: one_name needs acme = 1, and clients other than prompt, which chooses its own doors")
	case slices.ContainsFunc(s.Events, Event.Triggered):
		return errors.New("[load]: one_name needs a time for each event, and not a step")
	case len(s.Amendments) > 0 || s.Consortium.Workers > 0 && !s.Consortium.WorkersOnlyCheck:
		return errors.New("[load]: one_name cannot be combined with amendments, or with workers that serve clients")
	}
	return nil
}
