package validate

import (
	"net/netip"
	"time"

	"github.com/lantern-trust/lantern/internal/validate/challenge"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
)

// A Checker does the part of validation that costs CPU or talks to strangers, one step
// at a time, and keeps nothing. It is a [Prober], in this process or in a worker.
type Checker interface {
	// Take queues a step, and never blocks. The caller hears of it on other goroutines.
	Take(*Step, Caller)
	// Room says what it can take just now. It must not block.
	Room() Room
}

// A Recaller is a Checker that can give its steps back.
type Recaller interface {
	// Recall ends each step that it has, as lost.
	Recall()
}

// A Caller waits for a step. Its methods must not block.
type Caller interface {
	// Begun is called once, before Done, when the step leaves the checker's queue.
	Begun()
	// Done is called once, unless the validator has stopped.
	Done(*Result)
}

// Room is what a Checker can take.
type Room struct {
	Sockets int  // visits at once
	Ahead   int  // steps that it wants queued, so as never to run dry
	Failing bool // its resolver or network is
	// Unsure says that Failing rests only on what others can arrange, such as hosts that do not answer.
	Unsure bool
	Paced  bool // its lookups are slowed, since its resolver has dropped queries
}

// A StepKind says what a Step does.
type StepKind uint8

// The kinds of step.
const (
	LookUp   StepKind = iota // CAA, and then the dns-01 challenge or where the site is
	Visit                    // the challenge, at the addresses that a LookUp found
	Locate                   // only where the site is
	TestKeys                 // the slow test of RSA keys
)

// A Step is plain data, so that it can be sent to a worker.
type Step struct {
	Kind    StepKind
	Timeout time.Duration

	Name       string // a wildcard keeps its "*."
	Method     request.Method
	Order      mtc.Hash // from which the token derives
	Thumbprint string   // of the account's key
	Account    string   // what ends the account's URL
	Attempt    int      // retries move on to a host's other addresses
	Addresses  []netip.Addr

	// Domain is the name's registered one, above which no dns-persist-01 record counts. A worker's list of suffixes may be old.
	Domain string

	NoCAA bool
	// First marks the first of several names. One that Follows it may use its CAA answers.
	First   bool
	Follows bool

	// Either of the keys to test may be empty.
	Key        []byte
	AccountKey []byte
}

// A Result is what a step saw.
type Result struct {
	Failure *challenge.Failure
	// Ours says that the failure may be the checker's own, and so counts against nobody.
	Ours bool
	// Unreached says that a visit ran out of time with no address having taken a connection.
	Unreached bool
	// Lost says that the checker went away, and that nothing else here is set.
	Lost bool

	DNSSEC    bool
	Records   []string
	Addresses []netip.Addr // if a visit is next
	Hops      []challenge.Hop
}

// Settings are what a Checker takes from its operator, so that all of them judge alike.
type Settings struct {
	Timeout      time.Duration
	TestSuffixes []string
	CanaryZone   string
	PerHost      int      // connections
	Identities   []string // by which CAA records allow this CA
	Doors        []string // under which they may name an account
	References   []string // the other operators' URLs
}

// whenDone is a Caller that needs only the result.
type whenDone func(*Result)

func (whenDone) Begun()           {}
func (f whenDone) Done(r *Result) { f(r) }
