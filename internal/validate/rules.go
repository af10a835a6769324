package validate

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"github.com/lantern-trust/lantern/internal/validate/rules"
	"github.com/lantern-trust/lantern/policy"
)

const (
	// minBlocked is how many keys of one kind Debian's generator could make on one machine.
	minBlocked = 32_767
	// rereadEvery is how often the files of the lists are looked at.
	rereadEvery = time.Minute
	// nagEvery is how often a stale suffix list is logged.
	nagEvery = 24 * time.Hour
)

// Rules are an operator's checks of names and keys that need no network, with the
// lists that they rest on. They are safe for concurrent use.
type Rules struct {
	policy   *policy.Policy
	config   Config
	lists    atomic.Pointer[lists]
	refusals atomic.Pointer[Refusals]
	keys     *rules.KeyTest
	primes   *rules.PrimeTest
	fewest   int // blocked keys
}

func newRules(p *policy.Policy, cfg Config, fewestBlocked int) *Rules {
	r := &Rules{policy: p, config: cfg, keys: rules.NewKeyTest(), primes: rules.NewPrimeTest(), fewest: fewestBlocked}
	r.Refuse(new(Refusals))
	return r
}

// lists are replaced whole.
type lists struct {
	suffixes *rules.Suffixes
	blocked  rules.Blocklist
	stamp    string // of their files, before they were read
}

// DefaultRules returns rules with the built-in suffix list and no blocked keys.
func DefaultRules(p *policy.Policy) *Rules {
	r := newRules(p, Config{}, 0)
	r.lists.Store(&lists{suffixes: rules.BuiltInSuffixes(p.TestSuffixes)})
	return r
}

// LoadRules reads the lists that cfg names. Its errors begin with the setting to
// correct. Only under a policy with test suffixes may Debian's weak keys be missing.
func LoadRules(p *policy.Policy, cfg Config) (*Rules, error) {
	r := newRules(p, cfg, minBlocked)
	if err := r.read(); err != nil {
		return nil, err
	}
	return r, nil
}

func (r *Rules) read() (err error) {
	l := &lists{stamp: r.stamp()}
	l.suffixes, err = rules.LoadSuffixes(r.config.PublicSuffixList, r.policy.TestSuffixes)
	if err != nil {
		return fmt.Errorf("public_suffix_list: %w", err)
	}
	l.blocked, err = rules.LoadBlocklist(r.config.BlockedKeys...)
	if err != nil {
		return fmt.Errorf("blocked_keys: %w", err)
	}
	if len(l.blocked) < r.fewest && len(r.policy.TestSuffixes) == 0 {
		return fmt.Errorf("blocked_keys: %d keys are listed, too few to include Debian's weak keys, which a public CA must refuse; "+
			"name the lists from github.com/CVE-2008-0166/dwk_blocklists, as docs/operators/checking-sites.md shows", len(l.blocked))
	}
	r.lists.Store(l)
	return nil
}

// stamp changes whenever one of the files does.
func (r *Rules) stamp() string {
	var stamp strings.Builder
	for _, path := range append([]string{r.config.PublicSuffixList}, r.config.BlockedKeys...) {
		if info, err := os.Stat(path); err == nil {
			fmt.Fprintln(&stamp, path, info.Size(), info.ModTime())
		}
	}
	return stamp.String()
}

// keepFresh rereads the lists when their files change, until ctx ends. While a
// file is bad, the lists that were last read stay in force.
func (r *Rules) keepFresh(ctx context.Context, log *slog.Logger) {
	var nagged time.Time
	for {
		if err := r.CheckSuffixList(); err != nil && time.Since(nagged) >= nagEvery {
			log.Warn("the suffix list is stale", "error", err)
			nagged = time.Now()
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(rereadEvery):
		}
		if r.stamp() == r.lists.Load().stamp {
			continue
		}
		if err := r.read(); err != nil {
			log.Error("a list has changed and cannot be read; the old lists stay in force", "error", err)
			continue
		}
		log.Info("reread the lists", "suffix_list", r.SuffixListDate().Format(time.DateOnly), "blocked_keys", r.BlockedKeys())
	}
}

func (r *Rules) suffixes() *rules.Suffixes { return r.lists.Load().suffixes }

// SuffixListDate returns when the Public Suffix List in force was published.
func (r *Rules) SuffixListDate() time.Time { return r.suffixes().Date }

// CheckSuffixList reports that the list in force is stale, and what to do.
func (r *Rules) CheckSuffixList() error {
	if s := r.suffixes(); s.Stale(time.Now()) {
		return fmt.Errorf("the Public Suffix List is from %s; download https://publicsuffix.org/list/public_suffix_list.dat, "+
			"and name the file in validation.public_suffix_list", s.Date.Format(time.DateOnly))
	}
	return nil
}

// BlockedKeys returns how many keys are listed.
func (r *Rules) BlockedKeys() int { return len(r.lists.Load().blocked) }
