package apply

import (
	"errors"
	"fmt"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/revocation"
	"github.com/lantern-trust/lantern/window"
)

// entryRoom is enough for all of an entry but its subject.
const entryRoom = 200

var errMixed = errors.New("only an ordinary slice has requests, and only a closing one changes the policy")

// Next returns the state after a change. One that came from a peer is the log's only if the
// head of the result, or of a later state, is one that a quorum has signed.
func (s *State) Next(c *Change) (*State, error) {
	if err := s.follows(c.Rules, c.Number, c.Time); err != nil {
		return nil, err
	}
	switch closes := s.Closes(c.Time); {
	case c.Batch != s.Batch():
		return nil, fmt.Errorf("slice %d is of batch %d, not %d", c.Number, s.Batch(), c.Batch)
	case closes && len(c.Records)+len(c.Endings) > 0, !closes && (c.Amendment != nil || c.Unproven != 0):
		return nil, errMixed
	case c.Rules == seal.Rules0 && len(c.Endings) > 0:
		return nil, fmt.Errorf("slice %d has endings, and rules that know none", c.Number)
	case closes:
		return s.close(c)
	}
	return s.extend(c)
}

// follows checks the rules, the number and the time of the next slice.
func (s *State) follows(rules seal.Rules, number uint64, t time.Time) error {
	earliest := s.Earliest()
	if s.Closes(t) {
		earliest = s.Time()
	}
	switch {
	case number != s.Number()+1:
		return fmt.Errorf("slice %d does not follow slice %d", number, s.Number())
	case rules < s.rules:
		return fmt.Errorf("slice %d has version %d of the rules, and the log has reached %d", number, rules, s.rules)
	case t.Before(earliest) || !t.Equal(seal.Rounded(t)):
		return fmt.Errorf("slice %d has the time %v, and must have a whole millisecond from %v on", number, t, earliest)
	}
	return nil
}

func (s *State) extend(c *Change) (*State, error) {
	next := *s
	template := s.policy.SliceTemplate(s.Batch())
	var (
		leaves  []mtc.Hash
		revoked []*revocation.List
		subject []byte
		err     error
	)
	next.rules, next.entries = c.Rules, nil
	for _, r := range c.Records {
		if r.Revoked != nil {
			revoked, next.revoked = append(revoked, r.Revoked), next.revoked.with(r.Revoked)
			continue
		}
		if r.Index != s.Size()+uint64(len(leaves)) {
			return nil, fmt.Errorf("slice %d cannot have an entry at %d", c.Number, r.Index)
		}
		if subject, err = mtc.AppendSubject(subject[:0], r.Request.Key, r.Request.Names); err != nil {
			return nil, err
		}
		entry := template.AppendEntry(make([]byte, 0, entryRoom+len(subject)), subject, uint64(r.Validators))
		next.entries, leaves = append(next.entries, entry), append(leaves, mtc.LeafHash(entry))
		next.entered = ChainEntries(s.policy, next.entered, r)
	}
	if next.revoked.size > revocation.MaxSize {
		return nil, fmt.Errorf("slice %d revokes more than a batch can", c.Number)
	}
	for _, r := range c.Endings {
		if !next.shares.take(r) {
			return nil, fmt.Errorf("slice %d has more endings of operator %d than a batch can", c.Number, r.Door)
		}
	}
	next.endings = s.endings.With(s.policy, c.Endings...)
	if c.Rules >= seal.Rules1 {
		next.grants = s.grants.With(s.policy, c.Grants()...)
	}
	next.frontier = s.frontier.Append(leaves...)
	next.recent = s.recent.with(c, s.policy.Lapse())
	if len(c.Records) > 0 {
		next.requests = ChainRecords(s.policy, s.requests, MarshalRecords(c.Records))
	}
	if len(revoked) > 0 {
		next.revocations = ChainRevocations(s.policy, s.revocations, revocation.Merge(revoked...))
	}
	next.head = window.NextSlice(s.policy, s.window, s.head, next.frontier, next.contents(c, next.summary()))
	return &next, nil
}

func (s *State) close(c *Change) (*State, error) {
	o := opening{policy: s.policy, closedUnder: c.Rules, unproven: c.Unproven, closed: s.entered, closedGrants: s.grants, endedBefore: s.endings}
	if c.Amendment != nil {
		var err error
		if o.policy, err = s.policy.Amend(c.Amendment, s.Batch()); err != nil {
			return nil, err
		}
	}
	o.window = window.Close(o.policy, s.window, s.head, s.frontier, s.contents(c, o.summary()), s.Revocations())
	return o.state(s.frontier.Edge()), nil
}

func (s *State) contents(c *Change, requests mtc.Hash) window.Contents {
	return window.Contents{Time: c.Time.UnixMilli(), Proposal: c.Proposal, Requests: requests, Revocations: s.revocations}
}

// summary is what an ordinary slice has for its requests. It has the endings too, and the rules, or a peer could replay a change under others.
func (s *State) summary() mtc.Hash {
	if s.rules == seal.Rules0 {
		return s.requests
	}
	var w wire.Writer
	w.U8(int(s.rules))
	w.Hash(s.requests)
	s.endings.Write(&w)
	return wire.Name(s.policy, "slice summary", w)
}

// summary is what a closing slice has for its requests. It ties to the window all of an
// opening that the window does not have itself.
func (o opening) summary() mtc.Hash {
	var w wire.Writer
	w.Hash(o.closed)
	w.U64(uint64(o.unproven))
	o.writeAdded(&w)
	return wire.Name(o.policy, "batch requests", w)
}

// ChainRecords returns the hash of a batch's requests after a slice that has records. It begins at zero.
func ChainRecords(p *policy.Policy, before mtc.Hash, records []byte) mtc.Hash {
	name := wire.Name(p, "slice records", records)
	return wire.Name(p, "slice requests", append(before[:], name[:]...))
}

// ChainRevocations returns the hash of a batch's revocations after a slice that adds to them. It begins at zero.
func ChainRevocations(p *policy.Policy, before mtc.Hash, added *revocation.List) mtc.Hash {
	name := added.Hash()
	return wire.Name(p, "slice revocations", append(before[:], name[:]...))
}
