package slicer

import (
	"encoding/gob"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/lantern-trust/lantern/internal/protocol/agree"
	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/internal/protocol/seal/sealtest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// lastRelease is what a cast of four wrote with the code of dae14858: an entry, its revocation, a close and two more entries.
// Operator 3 has a snapshot. All then precommitted a slice with one more entry, and stopped before any saw a quorum.
type lastRelease struct {
	Clock           time.Time
	Sites           int
	Changes         [][]byte
	Heads           []mtc.Hash
	Window, Opening []byte
	Locked          mtc.Hash // the head of that slice
	WALs            [][]Write
}

// withOldDisks returns operators that have the disks of the last release, and have yet to start.
func withOldDisks(t *testing.T) (*cast, lastRelease) {
	c, old := newIdleCast(t, policy.Policy{Instant: true}, 4), lastRelease{}
	file, err := os.Open("testdata/dae14858.gob.zst")
	c.check(err)
	defer file.Close()
	plain, err := zstd.NewReader(file)
	c.check(err)
	defer plain.Close()
	c.check(gob.NewDecoder(plain).Decode(&old))
	c.clock, c.sites = old.Clock.Add(5*time.Second), old.Sites

	stored, state := newDisk(), apply.Found(c.founding)
	for i, encoded := range old.Changes {
		step := Step{Before: state}
		step.Change, err = apply.ParseChange(c.founding, encoded)
		c.check(err)
		state, err = state.Next(step.Change)
		if c.check(err); state.Head().Hash() != old.Heads[i] || !slices.Equal(step.Change.Marshal(), encoded) {
			t.Fatalf("slice %d replays to another head, or has another encoding", i+1)
		}
		step.After = state
		stored.steps[state.Number()], c.heads[state.Number()] = step, old.Heads[i]
	}
	stored.windows[0], err = window.ParseSigned(c.founding, old.Window)
	c.check(err)
	stored.openings[0] = old.Opening
	for i, a := range c.actors {
		a.disk = stored.backup()
		a.wal = old.WALs[i]
	}
	return c, old
}

func TestASliceThatWasLockedBeforeTheUpgradeIsFinishedAsItStands(t *testing.T) {
	for name, gaveUp := range map[string]policy.Set{"all are locked": 0, "one is locked, and it is proposed again": set(2, 3, 4)} {
		t.Run(name, func(t *testing.T) {
			c, old := withOldDisks(t)
			locked := uint64(len(old.Heads) + 1)
			for number := range gaveUp.All() {
				c.op(number).precommitNil(locked)
			}
			for _, number := range []int{1, 3, 4} { // The door stays down.
				c.op(number).boot()
			}
			c.wait(10 * time.Second)
			if step := c.op(4).steps[locked]; c.heads[locked] != old.Locked || step.Change.Rules != seal.Rules0 || len(step.Change.Records) != 1 {
				t.Fatalf("slice %d is %+v", locked, step.Change)
			}
			answer := c.op(1).issue()
			if c.op(1).certificate(answer); c.op(1).steps[answer.Signed.Number].Change.Rules != seal.CurrentRules {
				t.Error("the next slice has the old rules")
			}
		})
	}
}

// precommitNil rewrites an operator's precommits on a slice, as if its timer had run out first.
func (a *actor) precommitNil(slice uint64) {
	for i, w := range a.wal {
		if kind, body, _ := message.Split(w.Raw); kind == message.SliceVotes && w.Until == slice {
			votes, err := agree.ParseSliceVotes(a.founding, body)
			if a.check(err); votes[0].Step == agree.Precommit {
				votes[0].Value = agree.Value{}
				votes[0].Signature = sealtest.Signer(a.founding, a.number)(votes[0].Message(a.founding))
				a.wal[i].Raw = frame(message.SliceVotes, votes)
			}
		}
	}
}

func TestAnEmptyDiskCatchesUpAcrossTheUpgrade(t *testing.T) {
	c, old := withOldDisks(t)
	if _, err := apply.ParseOpening(c.founding, c.op(1).windows[0].Window, old.Opening); err != nil {
		t.Error(err)
	}
	c.op(2).disk = newDisk()
	for _, number := range []int{1, 3, 4} {
		c.op(number).boot()
	}
	c.wait(10 * time.Second)
	c.op(1).issue()
	c.passClose()
	c.op(2).boot()
	c.wait(10 * time.Second)
	c.op(3).event(func(machine *Machine) { machine.save() })
	c.op(3).crash()
	c.op(3).boot()
	c.op(4).crash()
	c.wait(5 * time.Second)
	c.expect(c.op(2).submit(c.request()), 5*time.Second, Complete)
}

// The log has no slice under the current rules yet, so only the voters stand in the way.
func TestALeaderCannotProposeTheOldRules(t *testing.T) {
	c := newCast(t, hourly, 7)
	c.op(2).crash()
	item := sealtest.Wrap(c.founding, c.request())
	c.propose(&apply.Proposal{Rules: seal.Rules0, Number: 1, Time: c.clock, Seals: []*seal.Seal{c.sealAs(2, set(1, 3, 4, 5), item)}})
	if c.wait(5 * time.Second); c.op(1).summary().Applied == 0 || c.op(1).steps[1].Change.Rules != seal.CurrentRules {
		t.Errorf("slice 1 is %+v", c.op(1).steps[1].Change)
	}
}

// The yes would not count, and the entry would lack a validator that its door had counted on.
func TestADoorSealsNoYesUnderOtherRules(t *testing.T) {
	c := newCast(t, hourly, 4)
	c.lose = func(from, _ int, m *message.Message) bool {
		if r, ok := m.Body.(*message.Reply); ok && from == 4 {
			r.Endorsement.Rules = seal.Rules0
		} else if s, ok := m.Body.(*seal.Seal); ok && s.Endorsers().Has(4) {
			t.Error("the seal has it")
		}
		return false
	}
	c.op(1).issue()
}
