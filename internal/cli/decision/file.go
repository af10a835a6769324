package decision

import (
	"encoding/pem"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/lantern-trust/lantern/internal/base/userfile"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

const (
	blockType = "LANTERN DECISION"
	// shown is how many ranges, and how many keys, an explanation spells out.
	shown = 8
)

// Marshal returns a decision's file.
func Marshal(d *request.Decision) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: d.Marshal()})
}

// Load reads copies of one decision, and merges their approvals.
func Load(p *policy.Policy, paths ...string) (merged *request.Decision, _ error) {
	for _, path := range paths {
		data, err := userfile.Read(path)
		if err != nil {
			return nil, err
		}
		d, err := parse(data)
		if err == nil && merged != nil {
			err = merged.Merge(p, d)
		} else {
			merged = d
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	return merged, nil
}

func parse(data []byte) (*request.Decision, error) {
	blocks, err := userfile.Blocks(data, blockType)
	if err != nil {
		return nil, err
	}
	if len(blocks) != 1 {
		return nil, errors.New("want one decision, as lantern revoke draft writes it")
	}
	return request.ParseDecision(blocks[0].Bytes)
}

// RevokeFrom is [request.Decision.RevokeFrom] for a notice that was submitted at a given time.
// No owner renews before that, however long the signatures took.
func RevokeFrom(p *policy.Policy, d *request.Decision, submitted time.Time) time.Time {
	return d.RevokeFrom(p).Add(max(submitted.Sub(d.RenewBy), 0))
}

// Explain says in plain words what a decision does, and who has approved it. With
// all, it spells out the whole list.
func Explain(p *policy.Policy, d *request.Decision, all bool) string {
	var b strings.Builder
	if d.IsNotice() {
		batches := max(uint64(d.RenewBy.Sub(d.RenewFrom)/p.Period), 1)
		fmt.Fprintf(&b, "Asks owners to renew from %s to %s, about %d in each batch. It revokes nothing.\n",
			d.RenewFrom.Format(time.RFC3339), d.RenewBy.Format(time.RFC3339), d.List.Count()/batches)
		fmt.Fprintf(&b, "An owner renews when its timer next runs, and serves the new certificate a day later. Revoke no sooner than %s, unless the fault is urgent.\n",
			d.RevokeFrom(p).Format(time.RFC3339))
		b.WriteString("If it is submitted after its last renewal was due, wait that much longer: submit prints the time.\n")
		if !d.Outranks.IsZero() {
			fmt.Fprintf(&b, "It replaces any notice that starts by %s.\n", d.Outranks.Format(time.RFC3339))
		}
	} else {
		b.WriteString("REVOKES, for good:\n")
	}
	fmt.Fprintf(&b, "  Indexes: %d\n", d.List.Count())
	count := 0
	for r := range d.List.Ranges() {
		switch count++; {
		case count > shown && !all:
		case r.End-r.Start == 1:
			fmt.Fprintf(&b, "    %d\n", r.Start)
		default:
			fmt.Fprintf(&b, "    %d-%d\n", r.Start, r.End-1)
		}
	}
	if count > shown && !all {
		fmt.Fprintf(&b, "    and %d more ranges, up to index %d\n", count-shown, d.List.End()-1)
	}
	if keys := d.List.Keys(); len(keys) > 0 {
		fmt.Fprintf(&b, "  Keys, in every certificate and for ever: %d\n", len(keys))
		for i := 0; i < len(keys) && (all || i < shown); i++ {
			fmt.Fprintf(&b, "    %v\n", keys[i])
		}
	}
	if d.Reason == "" {
		b.WriteString("It gives no reason.\n")
	} else {
		fmt.Fprintf(&b, "The reason is %q.\n", d.Reason)
	}
	fmt.Fprintf(&b, "The list takes %d bytes. Its hash is %v.\n", d.List.Size(), d.List.Hash())
	approved := d.Approved(p)
	if stale := d.Approvers() &^ approved; stale != 0 {
		fmt.Fprintf(&b, "The signatures of operators %v are not by keys of this policy file, which may be out of date.\n", stale)
	}
	if approved == 0 {
		fmt.Fprintf(&b, "No operator has approved it; %d must.\n", p.Quorum)
	} else {
		fmt.Fprintf(&b, "Approved by operators %v; %d must.\n", approved, p.Quorum)
	}
	return b.String()
}
