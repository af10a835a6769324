package keys

import (
	"bytes"
	"errors"
	"fmt"
	"os"

	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

// Keys that have left the consortium do not go away. With a few operators that were
// cut off, and one that has lost its disk, they are a quorum of an old policy. So the
// key file gains a line for each amended policy that comes into force, and from then
// on the keys sign under no earlier one. The line outlives the data directory.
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

// Since returns the first batch for which the keys may sign. It is an error if p is
// older than a policy that they have pledged themselves to.
func (k *Keys) Since(p *policy.Policy) (batch uint64, err error) {
	firsts := map[mtc.Hash]uint64{}
	for q := range p.History() {
		firsts[q.RevisionHash()] = q.First()
	}
	for _, pledge := range k.pledges {
		first, ok := firsts[pledge]
		if !ok {
			return 0, fmt.Errorf("the keys in %s have served under amended policy %v, which neither the policy file nor the log has: "+
				"get the current policy file with `lantern amend fetch`", k.path, pledge)
		}
		batch = max(batch, first)
	}
	return batch, nil
}

// Pledge records in the key file that the keys sign under no policy before p. Calls
// of it and of Since must not overlap.
func (k *Keys) Pledge(p *policy.Policy) error {
	if since, err := k.Since(p); err != nil || since >= p.First() {
		return nil //nolint:nilerr // It has pledged itself to p, or to a later one.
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
