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
	Unsure bool `cbor:",omitempty"`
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

// A Step is plain data, so that it can be sent to a worker. The numbers are for that, and are never reused.
type Step struct {
	Kind    StepKind      `cbor:"1,keyasint,omitempty"`
	Timeout time.Duration `cbor:"2,keyasint,omitempty"`

	Name       string         `cbor:"3,keyasint,omitempty"` // a wildcard keeps its "*."
	Method     request.Method `cbor:"4,keyasint,omitempty"`
	Order      mtc.Hash       `cbor:"5,keyasint"`           // from which the token derives
	Thumbprint string         `cbor:"6,keyasint,omitempty"` // of the account's key
	Account    string         `cbor:"7,keyasint,omitempty"` // what ends the account's URL
	Attempt    int            `cbor:"8,keyasint,omitempty"` // retries move on to a host's other addresses
	Addresses  []netip.Addr   `cbor:"9,keyasint,omitempty"`

	// Domain is the name's registered one, above which no dns-persist-01 record counts. A worker's list of suffixes may be old.
	Domain string `cbor:"16,keyasint,omitempty"`

	NoCAA bool `cbor:"11,keyasint,omitempty"`
	// First marks the first of several names. One that Follows it may use its CAA answers.
	First   bool `cbor:"12,keyasint,omitempty"`
	Follows bool `cbor:"13,keyasint,omitempty"`

	// Either of the keys to test may be empty.
	Key        []byte `cbor:"14,keyasint,omitempty"`
	AccountKey []byte `cbor:"15,keyasint,omitempty"`
}

// A Result is what a step saw.
type Result struct {
	Failure *challenge.Failure `cbor:"1,keyasint,omitempty"`
	// Ours says that the failure may be the checker's own, and so counts against nobody.
	Ours bool `cbor:"2,keyasint,omitempty"`
	// Unreached says that a visit ran out of time with no address having taken a connection.
	Unreached bool `cbor:"7,keyasint,omitempty"`
	// Lost says that the checker went away, and that nothing else here is set.
	Lost bool `cbor:"-"`

	DNSSEC    bool            `cbor:"3,keyasint,omitempty"`
	Records   []string        `cbor:"4,keyasint,omitempty"`
	Addresses []netip.Addr    `cbor:"5,keyasint,omitempty"` // if a visit is next
	Hops      []challenge.Hop `cbor:"6,keyasint,omitempty"`
}

// Settings are what a Checker takes from its operator, so that all of them judge alike.
type Settings struct {
	Timeout      time.Duration
	TestSuffixes []string
	CanaryZone   string
	PerHost      int      `cbor:",omitempty"` // connections
	Identities   []string // by which CAA records allow this CA
	Doors        []string // under which they may name an account
	References   []string `cbor:",omitempty"` // the other operators' URLs
}

// whenDone is a Caller that needs only the result.
type whenDone func(*Result)

func (whenDone) Begun()           {}
func (f whenDone) Done(r *Result) { f(r) }
