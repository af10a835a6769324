package desk

import (
	"strings"
	"testing"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
)

// The figures are for one address that spends the default allowance at each of seven doors.
func TestOneAddressCannotFillTheDiskOrTheLists(t *testing.T) {
	const units, week = 7 * 1_000_000 / sourcesPerBatch, 7 * 24
	short := false
	a := allowance{short: func() bool { return short }}
	sized := func(key, names int) *request.Request {
		r := &request.Request{Method: request.HTTP01, Account: make([]byte, 91), Key: make([]byte, key), Salt: make([]byte, 16), Proof: make([]byte, 72)}
		for r.Names = []string{"www.example.test"}; len(r.Names) < names; {
			r.Names = append(r.Names, strings.Repeat("a", request.MaxNameSize))
		}
		return r
	}
	if cost := a.costOf(sized(91, 1)); cost != 1 {
		t.Errorf("a usual request costs %d", cost)
	}
	for _, r := range []*request.Request{sized(91, 1), sized(294, 1), sized(294, 2), sized(2614, 1), sized(91, request.MaxNames)} {
		for _, short = range []bool{false, true} {
			if kept := week * (units / a.costOf(r)) * (r.Size() - len(r.Proof)); kept > 19e9 || short && kept > 12e8 {
				t.Errorf("requests of %d bytes leave %d MB in a week; the disk is short: %t", r.Size(), kept/1e6, short)
			}
		}
	}

	r, origin := sized(91, 1), api.Origin{Indexes: []uint64{1 << 28}}
	if r.Revocation = origin.Revocation(mtc.Hash{}); units/a.costOf(r) > 1700 {
		t.Errorf("%d keys can be listed in a batch", units/a.costOf(r))
	}
	r.Revocation = origin.Revocation()
	if count := units / a.costOf(r); count < 40_000 || count*r.Revocation.List.Size() > 512<<10 {
		t.Errorf("with the disk short, %d certificates can be revoked in a batch", count)
	}
}
