package validate

import (
	"context"
	"hash/maphash"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/lantern-trust/lantern/internal/validate/challenge"
	"github.com/lantern-trust/lantern/internal/validate/schedule"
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

// A Target is a host, or the name servers of a domain.
type Target struct {
	Key  uint64
	Host bool
}

// A Demand is how many of a request's names a target would get.
type Demand struct {
	Target
	Names int
}

// Demands returns a request's demands on those of its hosts and name servers that are crowded.
func (v *Validator) Demands(ctx context.Context, names []string, visited bool) (demands []Demand) {
	weights, firsts := make(map[Target]int, 1), make([]string, 0, 1)
	for _, name := range names {
		domain := Target{Key: v.domainKey(name)}
		if weights[domain] == 0 && len(firsts) < maxClaimed {
			firsts = append(firsts, strings.TrimPrefix(name, "*."))
		}
		weights[domain]++
	}
	if visited && v.prompt.visits.Crowded() {
		for _, addresses := range v.locate(ctx, firsts) {
			weights[Target{v.hostKey(v.route(addresses)), true}] += len(names) / len(firsts)
		}
	}
	for target, names := range weights {
		if v.poolOf(target).Limits(target.Key) {
			demands = append(demands, Demand{target, names})
		}
	}
	return demands
}

// locate leaves out a name that cannot be found, which will cost no host anything.
func (v *Validator) locate(ctx context.Context, names []string) (addresses [][]netip.Addr) {
	found := make(chan *Result, len(names))
	ctx, cancel := context.WithTimeout(ctx, claimLookup)
	defer cancel()
	for _, name := range names {
		v.crew.take(&Step{Kind: Locate, Name: name, Timeout: min(claimLookup, v.policy.Period/16)}, whenDone(func(r *Result) { found <- r }))
	}
	for range names {
		select {
		case r := <-found:
			if len(r.Addresses) > 0 {
				addresses = append(addresses, r.Addresses)
			}
		case <-ctx.Done():
		}
	}
	return addresses
}

// Claim takes room at a target for names that have yet to come, and returns zero, if the target
// will get to them within some time. Otherwise it returns how long to wait. It does not block.
func (v *Validator) Claim(d Demand, within time.Duration) (wait time.Duration) {
	return v.poolOf(d.Target).Claim(d.Key, d.Names, within)
}

// Serves reports whether a target throttles, and yet is getting through its names.
func (v *Validator) Serves(t Target) bool { return t.Host && v.service(t.Key) >= schedule.Serving }

// service looks back further than a minute, which is the usual window of a limit.
func (v *Validator) service(host uint64) schedule.Service {
	return v.prompt.visits.Service(host, 3*v.Timeout())
}

func (v *Validator) poolOf(t Target) *schedule.Pool {
	if t.Host {
		return v.prompt.visits
	}
	return v.prompt.lookups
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
