package node

import (
	"slices"

	"github.com/lantern-trust/lantern/internal/protocol/message"
)

// An accuser keeps pairs of messages that conflict: one pair of a kind for each
// operator and batch.
type accuser struct {
	*env
	accused map[int][]message.Kind // by operator, in this batch
}

func (a *accuser) accuse(operator int, kind message.Kind, pair *Accuse) {
	if a.restoring || slices.Contains(a.accused[operator], kind) {
		return
	}
	if a.accused == nil {
		a.accused = map[int][]message.Kind{}
	}
	a.accused[operator] = append(a.accused[operator], kind)
	a.start(pair)
}

// accuseOf is accuse for two bodies that are at hand.
func (a *accuser) accuseOf(operator int, kind message.Kind, first, second []byte) {
	a.accuse(operator, kind, &Accuse{First: message.Join(kind, first), Second: message.Join(kind, second)})
}

// caught reports whether an operator has contradicted itself in this batch.
func (a *accuser) caught(operator int) bool { return len(a.accused[operator]) > 0 }

func (a *accuser) forget() { a.accused = nil }
