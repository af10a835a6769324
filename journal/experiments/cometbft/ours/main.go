// Command ours is a node whose core is package agree, as it was at 7b43e8ed. Standings and recovery are
// a small copy of the rules of that release's node, which cannot run without lanes.
package main

import (
	"context"
	"crypto"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"log"
	"time"

	"github.com/lantern-trust/lantern/internal/operator/peer"
	"github.com/lantern-trust/lantern/internal/storage/wal"
	"github.com/lantern-trust/lantern/journal/experiments/cometbft/agree"
	"github.com/lantern-trust/lantern/journal/experiments/cometbft/rig"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

const silence = 2 * time.Second

// A note is a message and a log entry. With a Boot it is a standing.
type note struct {
	Decision  agree.Votes
	Proposals []*agree.Proposal
	Votes     []agree.Votes

	Boot, Echo uint64
	Recovering bool
}

type remote struct {
	boot       uint64
	heard      time.Time
	recovering bool
}

type core struct {
	*rig.Node
	inbox    chan func()
	disk     *wal.Log
	unsynced []wal.Entry

	batch    uint64
	instance *agree.Instance
	decision agree.Votes // of the batch before
	peers    [rig.Operators + 1]remote
	echoed   policy.Set
}

func main() {
	rig.Main(func(n *rig.Node) rig.Core {
		c := &core{Node: n, inbox: make(chan func(), 1024), batch: rig.FirstBatch}
		c.instance = agree.New(n.Policy, n.Self, c.batch, n.Policy.Members())
		c.disk = n.OpenLog("votes", func(e wal.Entry) error {
			c.add(decode(e.Data))
			return nil
		})
		c.unsynced = nil
		return c
	})
}

func decode(data []byte) (m note) {
	rig.Check(json.Unmarshal(data, &m))
	return m
}

func (m note) encode() []byte { return rig.Must(json.Marshal(m)) }

func (c *core) recovering() bool { return c.echoed.Len() < rig.Quorum-1 }

func (c *core) Run(context.Context) {
	gossip := time.Tick(rig.GossipGap)
	for {
		changed := c.Changed()
		var wake <-chan time.Time
		if !c.recovering() {
			if at := c.instance.Advance(time.Now(), c); !at.IsZero() {
				wake = time.After(time.Until(at))
			}
		}
		if decision := c.instance.Decision(); decision != nil {
			c.adopt(decision)
			c.sync()
			continue
		}
		select {
		case handle := <-c.inbox:
			handle()
		case <-gossip:
			for to := range c.Policy.Members().All() {
				c.sendStanding(to)
			}
		case <-changed:
		case <-wake:
		}
	}
}

func (c *core) adopt(decision agree.Votes) {
	batch, cut := decision[0].Batch, decision[0].Value.Cut
	c.keep(note{Decision: decision})
	c.batch, c.decision = batch+1, decision
	c.instance = agree.New(c.Policy, c.Self, c.batch, rig.Reporters(cut))
	c.Decide(batch, cut, c.instance.Leader(0))
}

func (c *core) sendStanding(to int) {
	if to != c.Self {
		m := note{Decision: c.decision, Boot: c.Boot, Echo: c.peers[to].boot, Recovering: c.recovering()}
		m.Proposals, m.Votes = c.instance.Gossip(to)
		c.Links.Send(to, peer.Control, m.encode())
	}
}

func (c *core) Receive(from int, msg []byte) {
	m := decode(msg)
	for _, p := range m.Proposals {
		c.verify(p.Operator, p.Message(c.Policy), p.Signature)
	}
	for _, votes := range append(m.Votes, m.Decision) {
		for _, v := range votes {
			c.verify(v.Operator, v.Message(c.Policy), v.Signature)
		}
	}
	c.inbox <- func() {
		if c.add(m); m.Boot != 0 {
			c.receiveStanding(from, m)
		}
	}
}

func (c *core) verify(operator int, message, signature []byte) {
	if !ed25519.Verify(c.Policy.Operators[operator-1].PeerKey, message, signature) {
		log.Fatalf("a bad signature by operator %d", operator)
	}
}

func (c *core) receiveStanding(from int, m note) {
	restarted, was := c.peers[from].boot != m.Boot, c.recovering()
	c.peers[from] = remote{m.Boot, time.Now(), m.Recovering}
	if restarted {
		c.sendStanding(from)
	}
	if m.Echo == c.Boot {
		c.echoed = c.echoed.With(from)
	}
	if was && !c.recovering() {
		c.Emit(rig.Event{Kind: rig.Ready})
	}
}

func (c *core) Disconnected(operator int) {
	c.inbox <- func() { c.peers[operator].heard = time.Time{} }
}

func (c *core) add(m note) {
	if m.Decision != nil && m.Decision[0].Batch >= c.batch {
		c.adopt(m.Decision)
	}
	for _, p := range m.Proposals {
		if p.Batch != c.batch {
			continue
		}
		if news, _ := c.instance.AddProposal(p); news {
			c.keep(note{Proposals: []*agree.Proposal{p}})
		}
	}
	for _, votes := range m.Votes {
		if votes[0].Batch != c.batch {
			continue
		}
		if news, _ := c.instance.AddVotes(votes); news {
			c.Keep(votes)
		}
	}
}

func (c *core) keep(m note) {
	c.unsynced = append(c.unsynced, wal.Entry{Batch: c.batch, Data: m.encode()})
}

func (c *core) sync() {
	rig.Check(c.disk.Commit(c.unsynced))
	c.unsynced = nil
}

// state syncs a signed message and sends it.
func (c *core) state(m note, round int, step string, value mtc.Hash) {
	c.keep(m)
	c.sync()
	c.Emit(rig.Event{Kind: rig.Signed, Batch: c.batch, Round: round, Step: step, Value: fmt.Sprint(value)})
	c.Broadcast(m.encode())
}

func (c *core) sign(message []byte) []byte {
	return rig.Must(c.Keys.Peer.Sign(nil, message, crypto.Hash(0)))
}

// The rest is agree.Host.

func (c *core) Cut() (mtc.Hash, bool) { return c.Node.Cut(c.batch) }

func (c *core) Yield(cut mtc.Hash) (mtc.Hash, agree.Progress) {
	switch hasData, done := c.Evaluate(cut); {
	case done:
		return cut, agree.Done
	case hasData:
		return mtc.Hash{}, agree.Computing
	}
	return mtc.Hash{}, agree.Missing
}

func (c *core) Reachable(operator int) bool {
	p := c.peers[operator]
	return operator == c.Self || time.Since(p.heard) < silence && !p.recovering
}

func (c *core) Propose(p *agree.Proposal) {
	p.Signature = c.sign(p.Message(c.Policy))
	c.state(note{Proposals: []*agree.Proposal{p}}, p.Round, "proposal", p.Cut)
}

func (c *core) Vote(v *agree.Vote) {
	v.Signature = c.sign(v.Message(c.Policy))
	c.state(note{Votes: []agree.Votes{{v}}}, v.Round, [...]string{"prevote", "precommit"}[v.Step], v.Value.Cut)
}

func (c *core) Keep(prevotes agree.Votes) { c.keep(note{Votes: []agree.Votes{prevotes}}) }
