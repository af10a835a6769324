package archive

import (
	"context"
	"errors"
	"slices"

	"github.com/lantern-trust/lantern/internal/legacy/tally"
	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

// The tally gives a line to all that liars hold in their own lanes, with the details of their
// noes, and no ration covers that. So once a list has had wasteRoom of such bytes, the rest of its
// pages are thin: they keep only the lines that some door has paid for, and only so many details.
//
// Thinning follows from the list alone, so all operators keep the same bytes. No window has the
// names of thin pages, and an operator that lacks the list takes them from f+1 peers.
const (
	// wasteRoom is a few times what a usual batch has.
	wasteRoom = 16 << 20
	// detailRoom is what each operator has in a list's thin pages. A liar spends only its own.
	detailRoom = 8 << 20
	// A line takes lineOverhead beside its page. One that is paid for may take paidSize in all.
	lineOverhead, paidSize = cellSize + 4, 96
)

// isPaid reports whether an honest operator has given a verdict on a line's request, which it
// does only within a ration. Any other request waits for its last chance, or has lapsed.
func isPaid(p *policy.Policy, o tally.Outcome) bool { return o.Yes.Len()+len(o.No) > p.Faults() }

// A thinner is given each page of one list, in order.
type thinner struct {
	policy  *policy.Policy
	waste   int
	details [policy.MaxOperator + 1]int
}

// thinning reports whether the next page is thin.
func (t *thinner) thinning() bool { return t.waste >= wasteRoom }

// trim returns what is kept of a piece. One that is thin already stays as it is.
func (t *thinner) trim(whole *piece) *piece {
	page := whole.page
	if !t.thinning() {
		waste := len(page.Body) + page.Len()*lineOverhead
		for line := range page.Len() {
			if isPaid(t.policy, page.Outcome(line)) {
				waste -= paidSize
			}
		}
		t.waste += max(waste, 0)
		return whole
	}
	if page.Len() == 0 { // It may have the batch's keys.
		return whole
	}
	var groups [groupsPerPage]*wire.Reader
	for i := range groups {
		groups[i] = wire.NewReader(whole.groups[i])
	}
	thin, kept := new(piece), []tally.Outcome(nil)
	for line := range page.Len() {
		group, _ := groupOf(line)
		if o, encoded := page.Outcome(line), groups[group].Bytes(); isPaid(t.policy, o) {
			thin.keep(len(kept), encoded, false)
			kept = append(kept, t.brief(o))
		}
	}
	thin.page = tally.NewPage(t.policy, kept)
	return thin
}

// brief leaves out the details of the operators that have had their room.
func (t *thinner) brief(o tally.Outcome) tally.Outcome {
	o.No = slices.Clone(o.No)
	for i, no := range o.No {
		if used := t.details[no.Operator] + len(no.Detail); used <= detailRoom {
			t.details[no.Operator] = used
		} else {
			o.No[i].Detail = ""
		}
	}
	return o
}

func parseNames(section []byte, err error) ([]mtc.Hash, error) {
	if err != nil {
		return nil, err
	}
	r := wire.NewReader(section)
	names := r.Hashes(maxSection / mtc.HashSize)
	return names, r.Done()
}

// agreed returns a part of thin list n that no window names, as f+1 peers keep it.
func (a *Archive) agreed(ctx context.Context, n uint64, part string) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	peers := a.peersIn(a.newest())
	answers := make(chan []byte, len(peers))
	for _, peer := range peers {
		go func() {
			var section []byte
			if answer, err := a.call(ctx, peer, n, part); err == nil {
				if whole, err := readSection(answer); err == nil {
					section = whole
				}
				_ = answer.Close()
			}
			answers <- section
		}()
	}
	votes := map[string]int{}
	for most, left := 0, len(peers); most+left > a.Policy.Faults(); left-- {
		section := <-answers
		if len(section) == 0 {
			continue
		}
		votes[string(section)]++
		if most = max(most, votes[string(section)]); most > a.Policy.Faults() {
			return section, nil
		}
	}
	return nil, errors.New("too few peers agree on what the thin list has")
}
