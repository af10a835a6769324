package decision

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/lantern-trust/lantern/internal/operator/origins"
	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/storage/trail"
	"github.com/lantern-trust/lantern/internal/validate/rules"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/revocation"
)

// An Entry is what an operator's data directory says of a live entry.
type Entry struct {
	apply.Record
	Policy  *policy.Policy // of its batch
	Batch   uint64
	Revoked bool
	// Decisions are the notices and revocations in the operator's audit trail that cover it.
	Decisions []trail.Line
}

// ReadEntry reads a data directory, which may be in use.
func ReadEntry(p *policy.Policy, data string, index uint64) (*Entry, error) {
	e, refusal := new(Entry), error(nil)
	err := readData(p, data, func(h *storedLog) (err error) {
		i := slices.IndexFunc(h.batches, func(b revocation.Range) bool { return b.Start <= index && index < b.End })
		if i < 0 {
			refusal = fmt.Errorf("this operator has no live entry %d: it has expired, or is in no batch up to %d", index, h.open())
			return nil
		}
		e.Record, err = h.origins.RequestOf(index)
		if errors.Is(err, origins.ErrNotFound) || errors.Is(err, origins.ErrGap) {
			refusal = fmt.Errorf("this operator lacks the request of entry %d, which it is still copying, or which is from before format 3: ask another, or use `lantern observations NAME`", index)
			return nil
		} else if err != nil {
			return err
		}
		e.Batch = h.first + uint64(i)
		e.Policy, e.Revoked = h.store.Policy().At(e.Batch), h.revoked.HasIndex(index) || h.revoked.HasKey(e.keyHash())
		return nil
	})
	if err := errors.Join(err, refusal); err != nil {
		return nil, err
	}
	return e, trail.In(data).Each(e.note, trail.Notice, trail.Revocation)
}

func (e *Entry) keyHash() mtc.Hash { return sha256.Sum256(e.Request.Key) }

// note keeps a line that covers the entry, unless it repeats one.
func (e *Entry) note(line trail.Line) {
	ranges, _ := parseRanges(strings.Fields(line.Entries)) // Package trail has written them.
	covers := slices.ContainsFunc(ranges, func(r revocation.Range) bool { return r.Start <= e.Index && e.Index < r.End })
	repeats := slices.ContainsFunc(e.Decisions, func(d trail.Line) bool { return d.Event == line.Event && d.Reason == line.Reason })
	if (covers || slices.Contains(line.Keys, e.keyHash())) && !repeats {
		e.Decisions = append(e.Decisions, line)
	}
}

// String describes the entry in lines that are safe to print.
func (e *Entry) String() string {
	var b strings.Builder
	line := func(label, format string, args ...any) {
		fmt.Fprintf(&b, "%-11s "+format+"\n", append([]any{label}, args...)...)
	}
	q := e.Request
	line("Entry", "%d, in batch %d, which opened at %s under policy %v", e.Index, e.Batch, e.Policy.Opening(e.Batch).UTC().Format(time.RFC3339), e.Policy.RevisionHash())
	line("Names", "%s", request.Printable(strings.Join(q.Names, " "), request.MaxSize))
	line("Key", "%s, with SHA-256 %v", rules.KeyType(q.Key), e.keyHash())
	line("Request", "%v, by %v, at operator %d", e.ID, q.Method, e.Door)
	line("Account key", "%s", thumbprintOf(q))
	line("Validators", "operators %v each passed it; it takes %d", e.Validators, e.Policy.Quorum)
	if e.Related.Count() > 0 {
		line("Earlier", "the request had %d other entries before this one", e.Related.Count())
	}
	for _, d := range e.Decisions {
		line(map[trail.Event]string{trail.Notice: "Notice", trail.Revocation: "Decision"}[d.Event], "%s, approved by operators %v: %q", d.Time.Format(time.RFC3339), d.Approvers, d.Reason)
	}
	line("Revoked", "%s", map[bool]string{true: "yes", false: "no, as far as this operator has the log"}[e.Revoked])
	return b.String()
}
