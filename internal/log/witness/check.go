package witness

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/transparency-dev/formats/witness"

	"github.com/lantern-trust/lantern/internal/log/logclient"
	"github.com/lantern-trust/lantern/mtc"
)

// maxCheckpoint has room for the signatures of the most operators that a policy can have.
const maxCheckpoint = 256 << 10

var (
	// ErrUnwitnessed means that too few witnesses vouch for something.
	ErrUnwitnessed = errors.New("too few witnesses have cosigned it")

	errFork   = errors.New("it has cosigned a log with other entries in this place, so there is a fork")
	errBehind = errors.New("it has cosigned only an earlier log, so try again in a minute")
)

// Check returns the names of witnesses that are enough for the policy, and have each cosigned a log that
// has the subtree. It asks the operators for cosignatures and proofs, and trusts none of them.
func (p *Policy) Check(ctx context.Context, origin string, operators []*logclient.Client, subtree mtc.Subtree) (names []string, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var (
		mu       sync.Mutex
		vouching = map[string]bool{}
		reasons  = map[string]error{}
		calls    sync.WaitGroup
	)
	vouches := func(w witness.Witness) bool { return vouching[path(w)] }
	for _, w := range p.witnesses {
		for _, c := range operators {
			calls.Go(func() {
				err := includes(ctx, c, w, origin, subtree)
				mu.Lock()
				defer mu.Unlock()
				if err == nil {
					vouching[path(w)] = true
				} else if held := reasons[path(w)]; held == nil || weight(err) > weight(held) {
					reasons[path(w)] = err
				}
				if met(p.quorum, vouches) {
					cancel()
				}
			})
		}
	}
	calls.Wait()
	failures := []error{ErrUnwitnessed}
	for _, w := range p.witnesses {
		if vouches(w) {
			names = append(names, w.Key.Name())
		} else {
			failures = append(failures, fmt.Errorf("%s: %w", w.Key.Name(), reasons[path(w)]))
		}
	}
	if !met(p.quorum, vouches) {
		return nil, errors.Join(failures...)
	}
	return names, nil
}

// weight ranks the reasons that operators give for one witness. What it has signed says more than an operator's failure.
func weight(err error) int {
	return slices.IndexFunc([]error{logclient.ErrMissing, errBehind, errFork}, func(known error) bool { return errors.Is(err, known) })
}

// includes returns nil if the checkpoint that one operator has from a witness is of a log that has the subtree.
func includes(ctx context.Context, c *logclient.Client, w witness.Witness, origin string, subtree mtc.Subtree) error {
	var log mtc.Subtree
	_, err := c.Raw(ctx, path(w), maxCheckpoint, func(checkpoint []byte) (err error) {
		log, _, err = cosigned(w, origin, checkpoint)
		return err
	})
	switch {
	case err != nil:
		return fmt.Errorf("no operator has its cosignature; %s: %w", c.URL(), err)
	case log.End < subtree.End:
		return errBehind
	}
	nodes := c.Nodes(ctx, log.End)
	proof, err := nodes.Consistency(subtree.Start, subtree.End, log.End)
	if err != nil {
		return fmt.Errorf("%s: %w", c.URL(), err)
	}
	if mtc.CheckConsistency(subtree, log.End, log.Hash, proof) == nil {
		return nil
	}
	if other, err := nodes.Subtree(subtree.Start, subtree.End); err == nil && mtc.CheckConsistency(other, log.End, log.Hash, proof) == nil {
		return errFork
	}
	return fmt.Errorf("%s has tiles of another log than the one cosigned", c.URL())
}
