package revoke

import (
	"crypto/sha256"
	"errors"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/revocation"
)

// RenewEarly returns when the certificate at an index should be replaced, if it is revoked or the
// operators have asked for that, and otherwise zero. Its error is an *api.RetryError if this operator
// cannot tell whether it is revoked. Any other means that it may have missed the operators' notice.
func (j *Judge) RenewEarly(index uint64) (time.Time, error) {
	q, err := j.inquire()
	if err != nil {
		return time.Time{}, later(err)
	}
	defer q.close()
	if _, err := q.locate(index); errors.As(err, new(refusal)) {
		return time.Time{}, nil
	} else if err != nil {
		return time.Time{}, later(err)
	}
	if revoked, err := q.isRevoked(index); revoked {
		return j.Now().Add(-time.Hour), nil
	} else if err != nil {
		return time.Time{}, later(err)
	}
	unheard := j.Board.doubt() // first, since a poll may end meanwhile
	at, named, err := api.RenewAt(q.policy, q.window, j.Board.Notice(), index, q.origin)
	if !named {
		at = time.Time{}
	}
	return at, errors.Join(unheard, err)
}

// isRevoked reports whether a verifier refuses a live entry, or will from the next window on.
func (q *inquiry) isRevoked(index uint64) (bool, error) {
	revoked := q.revoked
	if revoked.HasIndex(index) || !revoked.HasKeys() {
		return revoked.HasIndex(index), nil
	}
	if _, err := q.locate(index); err == nil && q.slices.RulesOut(index, revoked) {
		return false, nil
	}
	// A record has the whole key, which its negated point takes. The entry has only a hash, and costs a whole bundle.
	key, unsure := q.keyOf(index)
	if key != nil {
		twin := revocation.Negated(key)
		return revoked.HasKey(sha256.Sum256(key)) || twin != nil && revoked.HasKey(sha256.Sum256(twin)), nil
	}
	e, err := q.entryAt(index)
	if err != nil || revoked.HasKey(e.KeyHash) {
		return err == nil, err
	}
	return false, unsure
}

// KeyOf returns the whole key of a live entry, or nil if this operator has no record of it.
func (j *Judge) KeyOf(index uint64) []byte {
	q, err := j.inquire()
	if err != nil {
		return nil
	}
	defer q.close()
	key, _ := q.keyOf(index)
	return key
}

func (q *inquiry) keyOf(index uint64) ([]byte, error) {
	origin, err := q.recorded(index)
	if origin == nil {
		return nil, err
	}
	return origin.Key, nil
}

// Revoking reports whether a live or open entry, or its key, is revoked in a window or in a slice since.
func (j *Judge) Revoking(index uint64) (bool, error) {
	q, err := j.inquire()
	if err != nil {
		return false, err
	}
	defer q.close()
	return q.isRevoked(index)
}
