package keys

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

// Keys that have left the consortium do not go away. With a few operators that were
// cut off, and one that has lost its disk, they are a quorum of an old policy. So the
// key file gains a line for each amended policy that comes into force. The line outlives
// the data directory, and the operator does not start without that policy. It then signs
// nothing until the operators of that policy have told it where the log is.
//
// A line says no more than that. Earlier releases also wrote it for a policy that was
// still on its way, and the keys may be needed to bring that policy into force.
const pledgePrefix = "Signs under no policy before "

// parsePledges returns the policies that a key file names. A line that a power cut
// has left unfinished is passed over, and written again.
func parsePledges(data []byte) (pledges []mtc.Hash) {
	for line := range bytes.Lines(data) {
		var hash mtc.Hash
		if rest, ok := bytes.CutPrefix(line, []byte(pledgePrefix)); ok && hash.UnmarshalText(bytes.TrimSpace(rest)) == nil {
			pledges = append(pledges, hash)
		}
	}
	return pledges
}

// CheckPledges returns an error if p is older than a policy that the key file names,
// or a rival of it.
func (k *Keys) CheckPledges(p *policy.Policy) error {
	known := map[mtc.Hash]bool{}
	for q := range p.History() {
		known[q.RevisionHash()] = true
	}
	for _, pledge := range k.pledges {
		if !known[pledge] {
			return fmt.Errorf("the keys in %s have served under amended policy %v, which neither the policy file, the log nor any operator in reach has: "+
				"get the current policy file with `lantern amend fetch`", k.path, pledge)
		}
	}
	return nil
}

// Pledge records in the key file that p has come into force. Calls of it and of
// CheckPledges must not overlap.
func (k *Keys) Pledge(p *policy.Policy) error {
	if p.Revision() == 0 || slices.Contains(k.pledges, p.RevisionHash()) || k.CheckPledges(p) != nil {
		return nil //nolint:nilerr // It names p, or a later one.
	}
	line := pledgePrefix + p.RevisionHash().String()
	f, err := os.OpenFile(k.path, os.O_WRONLY|os.O_APPEND, 0)
	if err == nil {
		_, err = f.WriteString("\n" + line + "\n")
		err = errors.Join(err, f.Sync(), f.Close())
	}
	if err != nil {
		return fmt.Errorf("the key file must record the policy in force: make it writable, or add the line %q to it: %w", line, err)
	}
	k.pledges = append(k.pledges, p.RevisionHash())
	return nil
}
