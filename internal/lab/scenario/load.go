package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/lantern-trust/lantern/internal/base/tomlfile"
)

// Limits of a load.
const (
	MaxBatches   = 100_000
	MaxBatchSize = 20_000_000
	MaxNames     = 100
	MaxBulk      = 1000
	MaxHosts     = 60_000
	maxProviders = 1000
	maxPool      = 10_000_000
)

// Load is the [load] table: which requests are sent, when and by whom.
type Load struct {
	// First is the policy's number for the run's first batch. Whoever starts
	// the run sets it; the file cannot.
	First uint64 `toml:"-"`

	// Sizes is the number of good requests for each batch, repeated to fill
	// Batches. Bursts, and the requests of failing sites, come on top.
	Sizes   []int `toml:"sizes"`
	Batches int   `toml:"batches"`
	// Around, unless it is zero, makes a run of two batches short: it begins so long before
	// the first close, and sends until so long after it. Those two spans stand for the
	// periods in Spread, in Bursts and in floods. The run does not wait for the second close.
	Around tomlfile.Duration `toml:"around"`
	// Spread is the part of each period, from 0 to 1, over which they are sent.
	Spread [2]float64 `toml:"spread"`
	Bursts []Burst    `toml:"burst"`

	Operators []float64 `toml:"operators"` // weight of each front door
	Names     Mix       `toml:"names"`     // by number of names
	Methods   Mix       `toml:"methods"`
	Keys      Mix       `toml:"keys"`
	Wildcards float64   `toml:"wildcards"` // share of dns-01 requests
	ACME      float64   `toml:"acme"`
	Clients   Mix       `toml:"clients"` // of ACME owners
	// Rivals is the share of ACME orders that are finalized with two keys at once.
	Rivals float64 `toml:"rivals"`
	Resend float64 `toml:"resend"` // share sent again after their receipt

	// Providers is the share of requests that are sent Bulk at a time by one
	// account, under one signature unless SignEach is set.
	Providers float64 `toml:"providers"`
	Bulk      int     `toml:"bulk"`
	SignEach  bool    `toml:"sign_each"`

	ACMEProviders ACMEProviders `toml:"acme_providers"`
	// Scatter has the ACME owners of a door that is out go to any other, and not all to the next.
	Scatter bool `toml:"scatter"`

	// OneName gives owners only the consortium's URL. Its DNS chooses their doors, in place of Operators, and nobody moves them.
	OneName bool `toml:"one_name"`
	// IdleFor, with OneName, is how long a running client keeps a connection that it does not use; by default, until the door
	// closes it. A door takes each of the lab's connections for a proxy's, and has places for only some thousands of those.
	IdleFor tomlfile.Duration `toml:"idle_for"`

	P256Accounts float64 `toml:"p256_accounts"` // the others are Ed25519
	RSAAccounts  float64 `toml:"rsa_accounts"`  // of ACME owners; the others are P-256
	// JunkAccounts is the share of failing requests that come from accounts
	// with no good ones.
	JunkAccounts  float64 `toml:"junk_accounts"`
	SharedDomains float64 `toml:"shared_domains"` // share of sites under one of Domains
	Accounts      Zipf    `toml:"accounts"`
	Domains       Zipf    `toml:"domains"`
	Hosts         Zipf    `toml:"hosts"`
	NameServers   Zipf    `toml:"name_servers"`
	// Each host and name server has a latency of its own, drawn from these.
	HostLatency       Latency     `toml:"host_latency"`
	NameServerLatency Latency     `toml:"name_server_latency"`
	HostLimits        []HostLimit `toml:"host_limits"`

	RetryFor tomlfile.Duration `toml:"retry_for"` // after which a request counts as refused
	Drain    tomlfile.Duration `toml:"drain"`     // the longest wait for outcomes after the last batch
	// CollectOver, unless it is zero, spreads the owners' calls for their compact forms over so long after a close.
	CollectOver tomlfile.Duration `toml:"collect_over"`
	// StopAfter, unless it is zero, ends the run that long after its last close at
	// the latest. Every good request must have its certificate by then.
	StopAfter tomlfile.Duration `toml:"stop_after"`
}

// ACMEProviders are a few large accounts that send a share of the ACME orders, each at a door of its
// own. They obey Retry-After, and every operator has an override for them.
type ACMEProviders struct {
	Count int     `toml:"count"`
	Share float64 `toml:"share"`
	Open  int     `toml:"open"` // the most orders that each has open at once
}

// Burst is one [[load.burst]] table: extra good requests in a short time.
type Burst struct {
	Size    int               `toml:"size"`
	At      tomlfile.Duration `toml:"at"` // after the batch opens or, if negative, before it closes
	Over    tomlfile.Duration `toml:"over"`
	Batches []int             `toml:"batches"` // default: all
}

// Mix gives each choice a weight.
type Mix map[string]float64

// Zipf is a pool whose k-th member is chosen in proportion to k to the power
// of -Skew.
type Zipf struct {
	Count int     `toml:"count"`
	Skew  float64 `toml:"skew"`
}

// Latency is a log-normal distribution. Without P99 it is a constant.
type Latency struct {
	Median tomlfile.Duration `toml:"median"`
	P99    tomlfile.Duration `toml:"p99"`
	Min    tomlfile.Duration `toml:"min"`
	Max    tomlfile.Duration `toml:"max"` // zero: none
}

// Methods returns the choices of Load.Methods.
func Methods() []string { return []string{"http-01", "dns-01", "tls-alpn-01"} }

// KeyTypes returns the choices of Load.Keys.
func KeyTypes() []string { return []string{"p256", "p384", "ed25519", "rsa2048", "ml-dsa-44"} }

// A Client is the ACME software of an owner. Package load has the habits of each.
type Client = string

// The clients.
const (
	Prompt     Client = "prompt"
	Certbot    Client = "certbot"
	Lego       Client = "lego"
	Dehydrated Client = "dehydrated"
	Caddy      Client = "caddy"
	// Provider is the client of ACMEProviders, and of nobody else.
	Provider Client = "provider"
)

// Clients returns the choices of Load.Clients.
func Clients() []Client { return []Client{Prompt, Certbot, Lego, Dehydrated, Caddy} }

// NameCounts returns the choices of Load.Names.
func NameCounts() []string {
	counts := make([]string, MaxNames)
	for i := range counts {
		counts[i] = strconv.Itoa(i + 1)
	}
	return counts
}

// Weights returns the weight of each of choices.
func (m Mix) Weights(choices []string) []float64 {
	weights := make([]float64, len(choices))
	for i, choice := range choices {
		weights[i] = m[choice]
	}
	return weights
}

// Size returns the number of good requests, bursts aside, of the run's i-th batch.
func (l *Load) Size(i int) int {
	if len(l.Sizes) == 0 {
		return 0
	}
	return l.Sizes[i%len(l.Sizes)]
}

// Span returns the part of the run's i-th batch that the run covers: how long after the batch opens, and for how long.
func (l *Load) Span(i int, period time.Duration) (from, length time.Duration) {
	length = cmp.Or(l.Around.Duration, period)
	if i == 0 {
		from = period - length
	}
	return from, length
}

// Length returns for how long the load is sent.
func (l *Load) Length(period time.Duration) time.Duration {
	return time.Duration(l.Batches) * cmp.Or(l.Around.Duration, period)
}

// EndsOpen reports whether the run ends before the load's last batch closes.
func (l *Load) EndsOpen() bool { return l.Around.Duration > 0 }

// End returns the policy's number for the batch after the last of the load that closes.
func (l *Load) End() uint64 {
	if l.EndsOpen() {
		return l.First + 1
	}
	return l.First + uint64(l.Batches)
}

// Awaits reports whether the run waits for the close of a batch, given by the policy's number, that has one of its requests.
func (l *Load) Awaits(batch uint64) bool {
	return batch < l.End() || !l.EndsOpen() && l.StopAfter.Duration == 0
}

func defaultLoad() Load {
	return Load{
		Spread:       [2]float64{0, 1},
		Bulk:         100,
		P256Accounts: 0.5,
		Accounts:     Zipf{Count: 10_000},
		Domains:      Zipf{Count: 1000},
		Hosts:        Zipf{Count: 1000},
		NameServers:  Zipf{Count: 100},
		RetryFor:     tomlfile.Duration{Duration: time.Minute},
		Drain:        tomlfile.Duration{Duration: 11 * time.Minute},
	}
}

// check fills the defaults that depend on other keys, and reports mistakes.
func (l *Load) check(c Consortium) error {
	if l.Batches == 0 {
		l.Batches = len(l.Sizes)
	}
	if l.Operators == nil {
		l.Operators = slices.Repeat([]float64{1}, c.Operators)
	}
	switch {
	case l.Batches < 0 || l.Batches > MaxBatches:
		return fmt.Errorf("batches must be between 0 and %d", MaxBatches)
	case slices.ContainsFunc(l.Sizes, func(n int) bool { return n < 0 || n > MaxBatchSize }):
		return fmt.Errorf("each of sizes must be between 0 and %d", MaxBatchSize)
	case !(0 <= l.Spread[0] && l.Spread[0] <= l.Spread[1] && l.Spread[1] <= 1):
		return errors.New("spread must be two ascending numbers between 0 and 1")
	case len(l.Operators) != c.Operators || !validWeights(l.Operators):
		return fmt.Errorf("operators needs %d weights, none negative and not all zero", c.Operators)
	case l.ACMEProviders.Share > 0 && (l.ACMEProviders.Count < 1 || l.ACMEProviders.Open < 1), l.ACMEProviders.Count < 0, l.ACMEProviders.Count > maxProviders:
		return fmt.Errorf("acme_providers needs a count between 1 and %d, and a positive open", maxProviders)
	case l.Bulk < 1 || l.Bulk > MaxBulk:
		return fmt.Errorf("bulk must be between 1 and %d", MaxBulk)
	case slices.ContainsFunc(l.HostLimits, func(h HostLimit) bool { return h.Rate < 1 || h.Host < 0 || h.Host >= l.Hosts.Count }):
		return fmt.Errorf("each of host_limits needs a positive rate, and a host between 0 and %d", l.Hosts.Count-1)
	case l.RetryFor.Duration <= 0 || l.Drain.Duration <= 0 || l.StopAfter.Duration < 0 || l.CollectOver.Duration < 0:
		return errors.New("retry_for and drain must be positive, and stop_after and collect_over cannot be negative")
	case l.Around.Duration < 0 || l.Around.Duration > c.Period.Duration || l.EndsOpen() && (l.Batches != 2 || l.StopAfter.Duration > 0 || !c.IsInstant()):
		return errors.New("around is at most a period, and needs two batches, an instant consortium and no stop_after")
	}
	return errors.Join(
		l.checkBursts(cmp.Or(l.Around.Duration, c.Period.Duration)),
		l.Names.check("names", NameCounts()),
		l.Methods.check("methods", Methods()),
		l.Keys.check("keys", KeyTypes()),
		l.Clients.check("clients", Clients()),
		l.Accounts.check("accounts", maxPool),
		l.Domains.check("domains", maxPool),
		l.Hosts.check("hosts", MaxHosts),
		l.NameServers.check("name_servers", MaxHosts),
		l.HostLatency.check("host_latency"),
		l.NameServerLatency.check("name_server_latency"),
		checkShares(map[string]float64{
			"wildcards": l.Wildcards, "acme": l.ACME, "rivals": l.Rivals, "resend": l.Resend, "providers": l.Providers, "acme_providers.share": l.ACMEProviders.Share,
			"p256_accounts": l.P256Accounts, "rsa_accounts": l.RSAAccounts, "junk_accounts": l.JunkAccounts, "shared_domains": l.SharedDomains,
		}),
	)
}

func (l *Load) checkBursts(period time.Duration) error {
	total := 0
	for i, b := range l.Bursts {
		total += b.Size
		switch {
		case b.Size < 1 || b.Size > MaxBatchSize || total > MaxBatchSize:
			return fmt.Errorf("burst %d: size must be at least 1, and %d at most for all bursts", i+1, MaxBatchSize)
		case b.At.Duration < -period || b.At.Duration >= period || b.Over.Duration < 0 || b.Over.Duration > period:
			return fmt.Errorf("burst %d: at and over must be within a period (%v)", i+1, period)
		case outside(b.Batches, l.Batches):
			return fmt.Errorf("burst %d: batches must be between 0 and %d", i+1, l.Batches-1)
		}
	}
	return nil
}

// check makes an absent mix all of the first choice.
func (m *Mix) check(key string, choices []string) error {
	if *m == nil {
		*m = Mix{choices[0]: 1}
	}
	for choice := range *m {
		if !slices.Contains(choices, choice) {
			return fmt.Errorf("%s: unknown choice %q; choose from %v", key, choice, choices)
		}
	}
	if !validWeights(m.Weights(choices)) {
		return fmt.Errorf("%s: weights cannot be negative, or all zero", key)
	}
	return nil
}

func validWeights(weights []float64) bool {
	sum := 0.0
	for _, w := range weights {
		if w < 0 {
			return false
		}
		sum += w
	}
	return sum > 0 && !math.IsInf(sum, 0)
}

func (z Zipf) check(key string, limit int) error {
	if z.Count < 1 || z.Count > limit || !(z.Skew >= 0 && z.Skew <= 5) {
		return fmt.Errorf("%s: count must be between 1 and %d, and skew between 0 and 5", key, limit)
	}
	return nil
}

func (l Latency) check(key string) error {
	if l.Median.Duration < 0 || l.P99.Duration != 0 && (l.Median.Duration == 0 || l.P99.Duration < l.Median.Duration) {
		return fmt.Errorf("%s: median must be positive, and p99 no less than it", key)
	}
	if l.Min.Duration > l.Median.Duration || l.Max.Duration != 0 && l.Max.Duration < l.Median.Duration {
		return fmt.Errorf("%s: median must be between min and max", key)
	}
	return nil
}
