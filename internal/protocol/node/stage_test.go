package node

import (
	"log/slog"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/tally"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

const liar = 7

// A stage plays the peers of operator 1. All of them are up, and they answer a
// fetch from what they have. Whole runs are for the simulator.
type stage struct {
	*Node
	t       testing.TB
	has     map[int]map[mtc.Hash][]byte // by peer
	tips    map[int][]message.Tip       // that each peer names
	fetched map[int]message.Fetching    // from each peer, in the last step
	answers []*message.Message          // to those of the step before
	tasks   []Task                      // started in the last step
	signed  []*window.Window            // all that the node has asked to sign
	accused int
}

func newStage(t testing.TB, base policy.Policy) *stage {
	p, keys := policytest.New(base, 7)
	return stageOf(t, p, message.NewKeyring(1, keys[0]))
}

func stageOf(t testing.TB, p *policy.Policy, keys message.Keyring) *stage {
	c := Config{Policy: p, Self: 1, Keys: keys, Boot: 1, Log: slog.New(slog.DiscardHandler)}
	s := &stage{Node: newNode(c, p.Start), t: t, has: map[int]map[mtc.Hash][]byte{}, tips: map[int][]message.Tip{}}
	for _, p := range s.peers.all {
		s.has[p.number] = map[mtc.Hash][]byte{}
	}
	return s
}

// recover ends the node's recovery, as its peers' answers would.
func (s *stage) recover() { s.peers.confirmed = 1 }

// step acts, and notes the fetches and tasks.
func (s *stage) step() error {
	ready := s.Advance()
	s.fetched, s.tasks = map[int]message.Fetching{}, ready.Tasks
	for _, send := range ready.Sends {
		if kind, _, _ := message.Split(send.Raw); kind == message.Fetch {
			for to := range send.To.All() {
				s.fetched[to] = append(s.fetched[to], s.parse(send.Raw).Body.(message.Fetching)...)
			}
		}
	}
	return ready.Err
}

// perform does a task, with a disk that keeps nothing and no signing key.
func (s *stage) perform(task Task) {
	switch t := task.(type) {
	case *Tally:
		t.Result = tally.Run(t.Input, t.Cache)
	case *Settle:
		t.Run()
	case *Sign:
		s.signed = append(s.signed, t.Window)
		return
	case *Accuse:
		s.accused++
	}
	s.Done(task, nil)
}

func (s *stage) parse(raw []byte) *message.Message {
	m, err := message.Parse(s.Policy, raw)
	if err != nil {
		s.t.Fatal(err)
	}
	return m
}

// run lets time pass. In each step the liar has its say before the node acts.
func (s *stage) run(d time.Duration, lie func()) {
	for range d / repairInterval {
		s.Tick(s.clock.Add(repairInterval))
		s.answers = nil
		for _, p := range s.peers.all {
			for _, wanted := range s.fetched[p.number] {
				s.answer(p.number, wanted)
			}
			s.Receive(p.number, &message.Message{Body: &message.Heartbeat{Tips: s.tips[p.number]}})
		}
		for _, task := range s.tasks {
			s.perform(task)
		}
		lie()
		if err := s.step(); err != nil {
			s.t.Fatal(err)
		}
	}
}

// answer sends what a peer has of a name, and of a record's ancestors.
func (s *stage) answer(peer int, wanted message.Wanted) {
	for name, left := wanted.Name, wanted.Ancestors; left >= 0 && s.has[peer][name] != nil; left-- {
		m := s.parse(s.has[peer][name])
		s.Receive(peer, m)
		s.answers, name = append(s.answers, m), mtc.Hash{}
		if c, ok := m.Body.(*lane.Record); ok {
			name = c.Parent
		}
	}
}

func nothing() {}
