package validate

import (
	"context"
	"hash/maphash"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/lantern-trust/lantern/internal/validate/challenge"
)

const (
	// claimLookup bounds what a claim can add to a wait in line.
	claimLookup = time.Second
	// maxClaimed is how many of a request's domains are looked up.
	maxClaimed = 4
	// wholeEvery is how often a name that is refused at a paced host tries all its addresses, since another may serve it.
	wholeEvery = 4
)

// Crowded reports whether some host or domain has more names than it takes, or
// has lately throttled. If none has, every claim is granted at once.
func (v *Validator) Crowded() bool { return v.prompt.lookups.Crowded() || v.prompt.visits.Crowded() }

// Claim asks whether the hosts and name servers of a request's names will get to
// them within some time, before they have a turn. It returns zero if so, and otherwise
// how long to wait. No front door knows yet what the others have let in, so it
// takes each of its own names to stand for one at each of so many doors.
func (v *Validator) Claim(ctx context.Context, names []string, visited bool, doors int, within time.Duration) (wait time.Duration) {
	weights, firsts := make(map[uint64]int, 1), make([]string, 0, 1)
	for _, name := range names {
		domain := v.domainKey(name)
		if weights[domain] == 0 && len(firsts) < maxClaimed {
			firsts = append(firsts, strings.TrimPrefix(name, "*."))
		}
		weights[domain] += doors
	}
	for domain, weight := range weights {
		if wait = v.prompt.lookups.Claim(domain, weight, within); wait > 0 {
			return wait
		}
	}
	if !visited || !v.prompt.visits.Crowded() {
		return 0
	}
	found := make(chan *Result, len(firsts))
	ctx, cancel := context.WithTimeout(ctx, claimLookup)
	defer cancel()
	for _, name := range firsts {
		v.crew.take(&Step{Kind: Locate, Name: name, Timeout: min(claimLookup, v.policy.Period/16)}, whenDone(func(r *Result) { found <- r }))
	}
	for range firsts {
		select {
		case r := <-found:
			if len(r.Addresses) > 0 { // A name that cannot be found will cost no host anything.
				wait = max(wait, v.prompt.visits.Claim(v.hostKey(v.route(r.Addresses)), len(names)*doors/len(firsts), within))
			}
		case <-ctx.Done():
		}
	}
	return wait
}

// domainKey stands for a name's name servers, which a stub resolver cannot see.
func (v *Validator) domainKey(name string) uint64 {
	return maphash.String(v.seed, v.RegisteredDomain(name))
}

// hostKey stands for the hosts at a name's addresses, in whatever order they come. All of them count:
// were it one, a stranger could list that beside a host of its own, and set the pace for both.
func (v *Validator) hostKey(addresses []netip.Addr) (key uint64) {
	for i, addr := range addresses {
		host := challenge.Host(addr)
		if !slices.ContainsFunc(addresses[:i], func(a netip.Addr) bool { return challenge.Host(a) == host }) {
			key += maphash.Comparable(v.seed, host)
		}
	}
	return key
}

// route returns the addresses that a visit is to try: all of a name's, unless one is a host that is paced.
// The name then takes that host's turn and goes only there, so it can neither escape the pace nor set it for others.
func (v *Validator) route(addresses []netip.Addr) []netip.Addr {
	for i := 0; i < len(addresses) && len(addresses) > 1; i++ {
		if one := addresses[i : i+1]; v.prompt.visits.Paces(v.hostKey(one)) {
			return one
		}
	}
	return addresses
}

// noteRefusal has the first host that answered a visit paced, whatever other addresses its names have.
func (v *Validator) noteRefusal(hops []challenge.Hop) {
	if i := slices.IndexFunc(hops, func(h challenge.Hop) bool { return h.Status != 0 }); i >= 0 {
		v.prompt.visits.Mark(v.hostKey([]netip.Addr{hops[i].Address.Addr()}))
	}
}
