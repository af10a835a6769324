// Package decision drafts, explains and reads the operators' own decisions to revoke,
// or to ask for early renewal, for `lantern revoke`.
package decision

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/base/userfile"
	"github.com/lantern-trust/lantern/internal/operator/revoke"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/revocation"
)

// maxNoticeSize leaves room for approvals, and for base64, in one call.
const maxNoticeSize = api.MaxBodySize * 2 / 3

// A Draft says what a decision is to cover.
type Draft struct {
	Data string // an operator's data directory, which is only read
	Now  time.Time
	// Reason is that of the decision.
	Reason string

	// Batches and Indexes are numbers, or two joined by a hyphen for those and all between.
	Batches, Indexes []string
	IndexFiles       []string // with more Indexes
	KeyFiles         []string // with public keys or certificates

	// Notice asks for renewal from Start on, at Rate certificates in a batch. Zero is
	// a quarter of the policy's capacity, which leaves room for the usual load.
	Notice bool
	Start  time.Time
	Rate   uint64

	Notes io.Writer
}

// Make returns the decision, with no approvals.
func (d Draft) Make(p *policy.Policy) (decision *request.Decision, refusal error) {
	err := readData(p, d.Data, func(h *storedLog) error {
		if decision, refusal = d.from(h); decision != nil {
			decision.Reason = d.Reason
		}
		return nil
	})
	return decision, cmp.Or(err, refusal)
}

func (d Draft) from(h *storedLog) (*request.Decision, error) {
	list, err := d.read(h)
	if err != nil {
		return nil, err
	}
	list, store := d.addReentries(h, list), h.store
	switch {
	case list == nil:
		return nil, errors.New("there is nothing to decide: what was named has no live entry")
	case h.hasRevoked(list):
		return nil, errors.New("there is nothing to decide: all of it is already revoked")
	case d.Notice:
		notice, err := d.notice(store.Policy(), list)
		held := revoke.OpenBoard(nil, filepath.Join(d.Data, revoke.NoticeFile), store, slog.New(slog.NewTextHandler(d.Notes, nil))).Notice()
		if err == nil && held != nil && !notice.Rank().After(held.Rank()) {
			notice.Outranks = held.Rank()
		}
		return notice, err
	case list.Size() > request.MaxDecisionSize*7/8:
		return nil, fmt.Errorf("the list takes %d bytes: split it among decisions of up to %d", list.Size(), request.MaxDecisionSize*7/8)
	}
	return &request.Decision{List: list}, nil
}

func (d Draft) notice(p *policy.Policy, list *revocation.List) (*request.Decision, error) {
	if d.Rate == 0 {
		d.Rate = max(p.Capacity/4, 1)
	}
	switch {
	case len(list.Keys()) > 0:
		return nil, errors.New("a notice names entries, not keys")
	case list.Size() > maxNoticeSize:
		return nil, fmt.Errorf("the list takes %d bytes, and a notice has room for %d: name whole ranges", list.Size(), maxNoticeSize)
	case d.Rate > p.Capacity:
		return nil, fmt.Errorf("--rate %d is more than the operators can take: the policy's capacity is %d", d.Rate, p.Capacity)
	}
	from, batches := time.Unix(d.Start.Unix(), 0).UTC(), (list.Count()+d.Rate-1)/d.Rate
	if batches > uint64(p.WindowLength) {
		return nil, fmt.Errorf("at %d in a batch that takes %d batches, and a certificate lasts %d: raise --rate", d.Rate, batches, p.WindowLength)
	}
	return &request.Decision{List: list, RenewFrom: from, RenewBy: from.Add(time.Duration(batches) * p.Period)}, nil
}

func (d Draft) read(h *storedLog) (*revocation.List, error) {
	batches, err := parseRanges(d.Batches)
	if err != nil {
		return nil, fmt.Errorf("--batch: %w", err)
	}
	ranges, err := parseRanges(d.Indexes)
	if err != nil {
		return nil, fmt.Errorf("--index: %w", err)
	}
	for _, path := range d.IndexFiles {
		more, err := readIndexes(path)
		if err != nil {
			return nil, err
		}
		ranges = append(ranges, more...)
	}
	for _, span := range batches {
		if span.Start < h.first || span.End-1 > h.open() {
			return nil, fmt.Errorf("--batch: only batches %d to %d are live or open", h.first, h.open())
		}
		for n := span.Start; n < span.End; n++ {
			ranges = append(ranges, h.batch(n))
		}
		if open := h.batch(h.open()); span.End-1 == h.open() {
			if closed := h.store.Policy().Close(h.open()); !d.Now.Before(closed) {
				return nil, fmt.Errorf("--batch: batch %d was due to close at %s, and this operator lacks its window, so it may lack some of its entries: "+
					"try again, or at an operator that `lantern status` calls ok", h.open(), closed.Format(time.RFC3339))
			}
			_, _ = fmt.Fprintf(d.Notes, "Batch %d is still open: this covers only the %d entries that this operator has of it so far.\n", h.open(), open.End-open.Start)
		}
	}
	for i, r := range ranges {
		if size := h.batch(h.open()).End; r.End > size {
			return nil, fmt.Errorf("the log has no index %d: it ends at %d", r.End-1, max(size, 1)-1)
		}
		ranges[i].Start = max(r.Start, h.batches[0].Start)
	}
	var keys []mtc.Hash
	for _, path := range d.KeyFiles {
		found, err := userfile.Load(path, userfile.PublicKeys)
		if err != nil {
			return nil, err
		}
		for _, spki := range found {
			keys = append(keys, sha256.Sum256(spki))
			if twin := revocation.Twin(spki); twin != nil { // An entry has only a key's hash, which does not show its twin.
				keys = append(keys, sha256.Sum256(twin))
			}
		}
	}
	return revocation.New(ranges, keys), nil
}

func readIndexes(path string) (ranges []revocation.Range, _ error) {
	data, err := userfile.Read(path)
	if err != nil {
		return nil, err
	}
	for line, word := range userfile.Words(data) {
		one, err := parseRanges([]string{word})
		if err != nil {
			return nil, fmt.Errorf("%s: line %d: %w", path, line, err)
		}
		ranges = append(ranges, one...)
	}
	return ranges, nil
}

func parseRanges(words []string) (ranges []revocation.Range, _ error) {
	for _, word := range words {
		left, right, isRange := strings.Cut(word, "-")
		if !isRange {
			right = left
		}
		first, badFirst := strconv.ParseUint(left, 10, 48)
		last, badLast := strconv.ParseUint(right, 10, 48)
		if badFirst != nil || badLast != nil || last < first {
			return nil, fmt.Errorf("%.40q is not a number, or a range such as 10-19", word)
		}
		ranges = append(ranges, revocation.Range{Start: first, End: last + 1})
	}
	return ranges, nil
}

// addReentries is [storedLog.withRepeats], with notes.
func (d Draft) addReentries(h *storedLog, list *revocation.List) *revocation.List {
	whole := h.withRepeats(list)
	if added := whole.Count() - list.Count(); added > 0 {
		_, _ = fmt.Fprintf(d.Notes, "Added %d other entries of the same requests.\n", added)
	}
	if from, _ := slices.BinarySearch(h.unread, h.firstWith(list)); from < len(h.unread) {
		_, _ = fmt.Fprintf(d.Notes, "This operator lacks the outcomes of %d batches, from %d on, so second entries there are not included.\n", len(h.unread)-from, h.unread[from])
	}
	return whole
}
