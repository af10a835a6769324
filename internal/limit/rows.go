package limit

import "time"

// Through ACME, at one front door. The settings are keys under [acme.limits].
var (
	NamesByAccount = hourly("names ordered", Account, 1000, "account", 1)
	NamesBySource  = hourly("names ordered", Address, 5000, "source", 1)
	Certificates   = hourly("certificates", Domain, 500, "domain", 1)
	Failures       = hourly("failed challenges", Name, 5, "failures", 1)
	NewAccounts    = hourly("new accounts", Address, 100, "new_accounts", 1)
	AccountChanges = hourly("changes to accounts", Address, 100, "new_accounts", 1)
	// Every operator keeps these for ever. An account with a 4096-bit key and a contact, which is kept with its signature, takes 2,800.
	AccountBytes = hourly("bytes of accounts and their changes", Address, 100, "new_accounts", 3072)
	// Each makes the operator ask its peers.
	Seeks = hourly("requests for unknown orders or accounts", Address, 1000, "", 1)
	// All owners share a batch's room for them.
	KeysRevoked = hourly("keys revoked", Address, 250, "", 1)
)

// For readers and strangers.
var (
	LastPolls = atOnce("long polls of the log, once three quarters of `waiters` are held", Address, 4)
	// A hint or a look-up costs a few milliseconds, so each of these is a small share of one core.
	Hints         = perSecond("hints from the index of names", Everyone, 20, 100)
	LookUps       = perSecond("look-ups on the status page", Everyone, 20, 100)
	SearchBundles = perSecond("bundles searched for the status page", Everyone, 2_000, 360_000) // a full window at once
	// An honest handshake takes 3 kB, and TLS itself would buffer a hundred times that.
	Handshake = atOnce("bytes of a handshake at the peers' or the workers' port", Connection, 16<<10)
)

// For sites and owners.
var (
	Visits = atOnce("bytes of memory for what sites send", Everyone, 512<<20)
	// An owner whose rejection has gone sends its request again.
	Rejections = atOnce("bytes of rejections that a door remembers", Everyone, 64<<20)
)

// For other operators, any of which may be lying.
var (
	NativeChecks = atOnce("bytes of native requests that are being checked", Door, 96<<20)
	// These have a room of their own, which no site can keep full.
	NativeRevocations = atOnce("bytes of revocations with no challenge that are being checked", Door, 16<<20)
	// That is a quarter of a million passes. One that goes too soon costs another check.
	NativeResults = atOnce("bytes of the results of those checks", Door, 48<<20)
	// Past these two, the peer's stream waits.
	SliceInbox = atOnce("bytes of messages that wait for the slices, of each of two classes", Peer, 32<<20)
	OrderInbox = atOnce("bytes of messages that wait for the ACME orders", Peer, 4<<20)
	// Past these two, messages are dropped. They are four and two of the largest.
	BulkOutbox = atOnce("bytes of parcels and pages that wait to be sent", Peer, 64<<20)
	Outbox     = atOnce("bytes that wait to be sent on each of the other three streams", Peer, 16<<20)
)

// For all the processes that share a worker's credential.
var (
	// That allows for a link that has not been found dead yet, and for an upgrade.
	WorkerLinks = atOnce("links in each role", Worker, 4)
	// A process has up to four, and each may buffer 4 MiB.
	WorkerConnections = atOnce("connections", Worker, 8*WorkerLinks.Most)
	// They are links, greetings and mistakes.
	WorkerCalls = atOnce("open calls that are no client's", Worker, 8*WorkerLinks.Most)
)

// ACME has the rows of the first group, and others the rest.
var ACME, others []*Row

func hourly(counts string, each Party, units int, setting string, unit int) *Row {
	return list(&ACME, Row{Counts: counts, Each: each, Most: units * unit, Refill: units * unit, Per: time.Hour, Setting: setting, Unit: unit})
}

func perSecond(counts string, each Party, refill, most int) *Row {
	return list(&others, Row{Counts: counts, Each: each, Most: most, Refill: refill, Per: time.Second})
}

func atOnce(counts string, each Party, most int) *Row {
	return list(&others, Row{Counts: counts, Each: each, Most: most})
}

func list(rows *[]*Row, r Row) *Row {
	*rows = append(*rows, &r)
	return &r
}
