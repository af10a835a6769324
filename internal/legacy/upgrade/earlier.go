package upgrade

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/lantern-trust/lantern/internal/legacy/pledge"
	"github.com/lantern-trust/lantern/internal/protocol/agree"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/internal/storage/wal"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// The tags that matter in an earlier release's write-ahead log. It has none above tagDecided, and the slicer's none below.
const (
	tagRecord  = 2
	tagVotes   = 6
	tagWindow  = 9
	tagDecided = 14
)

// An earlier is the write-ahead log of an earlier release, open for reading. Nil is an empty one.
type earlier struct {
	log   *wal.Log
	moved bool // out of the slicer's way

	policy  *policy.Policy // the newest that it or the public log has
	decided *window.Signed // the last, with the signatures that are known; nil if there is none
	voted   pledge.Past
	records []wal.Entry
}

// openEarlier returns nil if no earlier release has left anything.
func (u *Upgrade) openEarlier() (*earlier, error) {
	if err := u.finishChores(); err != nil {
		return nil, err
	}
	old, err := findEarlier(u.Data, u.Log.Policy(), u.Self)
	u.earlier.Store(old)
	return old, err
}

var errNotEarlier = errors.New("the write-ahead log is this release's")

// findEarlier changes nothing on the disk.
func findEarlier(data string, p *policy.Policy, self int) (old *earlier, _ error) {
	dir := pathIn(data, earlierFolder)
	moved, err := exists(dir)
	if err != nil {
		return nil, err
	} else if !moved {
		dir = pathIn(data, "")
	}
	var found inventory
	err = wal.Inspect(dir, func(folder wal.FS) (err error) {
		found, old = inventory{}, &earlier{moved: moved, policy: p}
		old.log, err = wal.Open(folder, found.add)
		return err
	})
	switch {
	case errors.Is(err, errNotEarlier):
		return nil, nil
	case err != nil:
		return nil, err
	case !found.any:
		return nil, old.close()
	}
	if err := old.restore(&found, self); err != nil {
		return nil, errors.Join(fmt.Errorf("%w: %w", wal.ErrDamaged, err), old.close())
	}
	return old, nil
}

// An inventory lists a log. Most of that is lanes and parcels, which it does not read.
type inventory struct {
	any                bool
	decided, published []byte   // the latest of each
	votes              [][]byte // since decided
	records            []wal.Entry
}

func (v *inventory) add(e wal.Entry, load func() ([]byte, error)) (err error) {
	if v.any = true; e.Tag == 0 || e.Tag > tagDecided {
		return errNotEarlier
	}
	switch e.Tag {
	case tagRecord:
		v.records = append(v.records, e)
	case tagDecided:
		v.decided, err = bodyOf(load())
		v.votes = nil
	case tagWindow:
		v.published, err = bodyOf(load())
	case tagVotes:
		var votes []byte
		votes, err = bodyOf(load())
		v.votes = append(v.votes, votes)
	}
	return err
}

func bodyOf(raw []byte, err error) (body []byte, _ error) {
	if err == nil {
		_, body, err = message.Split(raw)
	}
	return body, err
}

func (old *earlier) restore(found *inventory, self int) error {
	old.records = found.records
	if found.decided != nil {
		if err := old.restoreDecision(found.decided); err != nil {
			return err
		}
		if w, err := window.ParseSigned(old.policy, found.published); err == nil && w.Hash() == old.decided.Hash() {
			old.decided = old.decided.Merge(w.Signatures...)
		}
		old.voted = pledge.Past{Prevoted: old.decided.Number + 1, Precommitted: old.decided.Number + 1}
	}
	for _, body := range found.votes {
		votes, err := agree.ParseVotes(old.policy, body)
		if err != nil {
			return err
		}
		for _, v := range votes {
			if v.Operator != self || v.Value.IsNil() {
				continue
			}
			if old.voted.Prevoted = max(old.voted.Prevoted, v.Batch+1); v.Step == agree.Precommit {
				old.voted.Precommitted = max(old.voted.Precommitted, v.Batch+1)
			}
		}
	}
	return nil
}

// restoreDecision reads a window, perhaps its precommits, and all the amendments behind it.
func (old *earlier) restoreDecision(body []byte) error {
	r, p := wire.NewReader(body), old.policy.Founding()
	encoded := r.Bytes()
	if r.Bool() {
		r.Bytes()
	}
	for r.More() {
		recorded := r.Batch()
		a, err := policy.ParseAmendment(r.Bytes())
		if err != nil {
			return err
		}
		if p, err = p.Amend(a, recorded); err != nil {
			return err
		}
	}
	if p.Extends(old.policy) {
		old.policy = p
	}
	w, err := window.Parse(p, encoded)
	old.decided = &window.Signed{Window: w}
	return errors.Join(err, r.Done())
}

func (old *earlier) past() pledge.Past {
	if old == nil {
		return pledge.Past{}
	}
	return old.voted
}

// read returns the body of a stored message.
func (old *earlier) read(name mtc.Hash) ([]byte, error) {
	if old == nil {
		return nil, wal.ErrNotFound
	}
	return bodyOf(old.log.Read(name))
}

func (old *earlier) close() error {
	if old == nil {
		return nil
	}
	return old.log.Close()
}

// Check reads all that the package would of a data directory, and fails with [wal.ErrDamaged] if
// any of it is bad. It changes nothing, so the operator may be running.
func Check(data string, p *policy.Policy, self int) error {
	for _, name := range []string{earlierFolder, heldFolder} {
		if going, _ := exists(pathIn(data, name+goingSuffix)); going { // The check meets any error.
			return nil
		}
		if err := wal.Check(pathIn(data, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	old, err := findEarlier(data, p, self)
	return errors.Join(err, old.close())
}
