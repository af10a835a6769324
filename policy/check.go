package policy

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"net"
	"net/url"
	"regexp"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/lantern-trust/lantern/mtc"
)

// MaxWindowLength is the most batches that a policy's window may list.
const MaxWindowLength = 4096

const (
	minLifetime, maxLifetime = 3, 1000
	minCapacity, maxCapacity = 3, 1 << 30
	maxTestSuffixes          = 16
	maxCAAIdentities         = 16
	maxTextSize              = 255
	// maxVerdictAge is how long the Baseline Requirements let a CAA check count.
	maxVerdictAge = 8 * time.Hour
)

var suffixPattern = regexp.MustCompile(`^[a-z0-9-]{1,63}(\.[a-z0-9-]{1,63})*$`)

func (p *Policy) checkValues() error {
	if err := mtc.CheckCAID(p.CAID); err != nil {
		return fmt.Errorf("CA %w", err)
	}
	if err := cmp.Or(p.MTCDraft.Check(p.CAID), p.checkRhythm()); err != nil {
		return err
	}
	switch {
	case p.Capacity < minCapacity || p.Capacity > maxCapacity:
		return fmt.Errorf("capacity %d is not in %d to %d", p.Capacity, minCapacity, maxCapacity)
	case p.TallyVersion < 1:
		return fmt.Errorf("tally version %d is not positive", p.TallyVersion)
	case len(p.TestSuffixes) > maxTestSuffixes:
		return fmt.Errorf("%d test suffixes, want at most %d", len(p.TestSuffixes), maxTestSuffixes)
	case len(p.CAAIdentities) > maxCAAIdentities:
		return fmt.Errorf("%d CAA identities, want at most %d", len(p.CAAIdentities), maxCAAIdentities)
	case p.SharedURL != "" && !isBaseURL(p.SharedURL):
		return fmt.Errorf("shared URL %q must be like https://host[:port][/path], with no slash at the end", p.SharedURL)
	}
	for _, identity := range p.CAAIdentities {
		if len(identity) > maxTextSize || !suffixPattern.MatchString(identity) {
			return fmt.Errorf("CAA identity %q must be a lower-case domain name with no dot at either end", identity)
		}
	}
	for _, suffix := range p.TestSuffixes {
		if len(suffix) > maxTextSize || !suffixPattern.MatchString(suffix) {
			return fmt.Errorf("test suffix %q must be a lower-case name with no dot at either end, such as \"test\"", suffix)
		}
	}
	return p.checkOperators()
}

func (p *Policy) checkRhythm() error {
	const maxPeriod = maxVerdictAge / (minLifetime + 1)
	switch {
	case p.Start.Year() < 1990 || p.Start.Year() > 9000 || p.Start.Nanosecond() != 0:
		return fmt.Errorf("start %s must be a whole second in the years 1990 to 9000", p.Start.Format(time.RFC3339Nano))
	case p.Period < time.Second || p.Period > maxPeriod || p.Period%time.Second != 0:
		return fmt.Errorf("period %v must be whole seconds, from 1s to %v", p.Period, maxPeriod)
	case p.WindowLength < 1 || p.WindowLength > MaxWindowLength:
		return fmt.Errorf("window length %d is not in 1 to %d", p.WindowLength, MaxWindowLength)
	case p.Lifetime < minLifetime || p.Lifetime > maxLifetime:
		return fmt.Errorf("lifetime %d is not in %d to %d batches", p.Lifetime, minLifetime, maxLifetime)
	case time.Duration(p.Lifetime+1)*p.Period > maxVerdictAge:
		return fmt.Errorf("lifetime %d with period %v lets a verdict count for more than %v", p.Lifetime, p.Period, maxVerdictAge)
	case p.Patience <= 0 || p.Patience >= p.Period || p.Patience%time.Millisecond != 0:
		return fmt.Errorf("patience %v must be whole milliseconds, above zero and below the period", p.Patience)
	}
	return nil
}

func (p *Policy) checkOperators() error {
	// One party under two numbers would count twice towards a quorum.
	type claim struct{ field, value string }
	owners := make(map[claim]*Operator)
	for i := range p.Operators {
		o := &p.Operators[i]
		if err := o.Check(); err != nil {
			return err
		}
		if strings.HasPrefix(o.CosignerID+".", p.CAID+".") {
			return fmt.Errorf("operator %d: cosigner ID %s is in the CA's reserved arc", o.Number, o.CosignerID)
		}
		for _, c := range []claim{
			{"number", strconv.Itoa(o.Number)},
			{"name", o.Name},
			{"cosigner ID", o.CosignerID},
			{"cosigning key", string(o.CosignKey.Bytes())},
			{"peer key", string(o.PeerKey)},
		} {
			if other := owners[c]; other != nil {
				return fmt.Errorf("operators %d (%s) and %d (%s) have the same %s", other.Number, other.Name, o.Number, o.Name, c.field)
			}
			owners[c] = o
		}
	}
	return nil
}

// checkSeats is for a founding policy, in which no seat is empty.
func (p *Policy) checkSeats() error {
	if n := len(p.Operators); n%3 != 1 || n < 4 {
		return fmt.Errorf("%d operators, want 3f+1 of them, so that f may fail or lie: 4, 7, 10 and so on", n)
	}
	if want := 2*(len(p.Operators)/3) + 1; p.Quorum != want {
		return fmt.Errorf("quorum %d, but %d operators need exactly %d", p.Quorum, len(p.Operators), want)
	}
	return nil
}

// Check reports whether o, taken by itself, is fit to be in a policy.
func (o *Operator) Check() error {
	if err := o.check(); err != nil {
		return fmt.Errorf("operator %d: %w", o.Number, err)
	}
	return nil
}

func (o *Operator) check() error {
	switch {
	case o.Number < 1 || o.Number > MaxOperator:
		return fmt.Errorf("number is not in 1 to %d", MaxOperator)
	case !isText(o.Name):
		return fmt.Errorf("name %q must be 1 to %d bytes of printable text", o.Name, maxTextSize)
	case o.CosignKey == nil || len(o.PeerKey) != ed25519.PublicKeySize:
		return errors.New("needs an ML-DSA-44 cosigning key and an Ed25519 peer key")
	case !isBaseURL(o.URL):
		return fmt.Errorf("URL %q must be like https://host[:port][/path], with no slash at the end", o.URL)
	case o.ACMEURL != "" && !isBaseURL(o.ACMEURL):
		return fmt.Errorf("ACME URL %q must be like https://host[:port][/path], with no slash at the end", o.ACMEURL)
	case !isHostPort(o.PeerAddress):
		return fmt.Errorf("peer address %q must be host:port", o.PeerAddress)
	case o.CosignerID != "":
		return mtc.CheckID(o.CosignerID)
	}
	return nil
}

func isText(s string) bool {
	return s != "" && len(s) <= maxTextSize && utf8.ValidString(s) &&
		!strings.ContainsFunc(s, func(r rune) bool { return !unicode.IsPrint(r) })
}

// isBaseURL reports whether a path can be appended to s.
func isBaseURL(s string) bool {
	u, err := url.Parse(s)
	return err == nil && isText(s) && (u.Scheme == "http" || u.Scheme == "https") &&
		u.Hostname() != "" && u.User == nil && !strings.ContainsAny(s, "?# ") && !strings.HasSuffix(s, "/")
}

func isHostPort(s string) bool {
	host, port, splitErr := net.SplitHostPort(s)
	_, portErr := strconv.ParseUint(port, 10, 16)
	return splitErr == nil && portErr == nil && isText(s) && host != "" && !strings.ContainsAny(host, "/ ")
}

// maxOperators keeps a quorum's signatures within the 65,535 bytes that a
// standalone certificate has for them.
const maxOperators = 37

// CheckNew reports whether p is fit to found a consortium at the given time. These
// limits do not hold for a policy that is already in use.
func (p *Policy) CheckNew(now time.Time) error {
	start := p.Start.Format(time.RFC3339)
	switch {
	case p.Start.Before(now.AddDate(-1, 0, 0)):
		return fmt.Errorf("start %s is over a year ago: the operators would first have to publish %d empty batches", start, p.OpenBatch(now))
	case p.Start.After(now.AddDate(10, 0, 0)):
		return fmt.Errorf("start %s is over ten years ahead, and nothing is issued before it", start)
	case len(p.Operators) > maxOperators:
		return fmt.Errorf("%d operators, want at most %d: a standalone certificate has no room for a larger quorum's signatures", len(p.Operators), maxOperators)
	}
	return p.CheckAddresses()
}

// CheckAddresses refuses two operators at one address, where at most one of them could
// be reached, and one at the shared URL, where its orders would reach the others. It is for drafts: a policy that has been signed stands as it is.
func (p *Policy) CheckAddresses() error {
	owners := map[string]*Operator{}
	for i := range p.Operators {
		o := &p.Operators[i]
		for _, address := range []string{o.URL, cmp.Or(o.ACMEURL, o.URL), o.PeerAddress} {
			key := strings.ToLower(address)
			if other := owners[key]; other != nil && other != o {
				return fmt.Errorf("operators %d (%s) and %d (%s) are both at %s", other.Number, other.Name, o.Number, o.Name, address)
			}
			owners[key] = o
		}
	}
	if o := owners[strings.ToLower(p.SharedURL)]; o != nil {
		return fmt.Errorf("the shared URL %s is operator %d's (%s), and must be a name of its own", p.SharedURL, o.Number, o.Name)
	}
	return nil
}
