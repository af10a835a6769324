package population

import (
	"crypto"
	"net/netip"

	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/request"
)

// An Owner is one account, and the address that its calls come from.
type Owner struct {
	kind    ownerKind
	key     accountKey
	number  int
	sources int // that the owners of its kind share; 0: each has its own
}

type ownerKind int

const (
	ordinaryOwner ownerKind = iota
	junkOwner               // has only failing sites
	impostor
	floodOwner // plus the number of the flood

	providerOwner ownerKind = 1 << 20
)

type accountKey int

const (
	ed25519Account accountKey = iota
	p256Account
	rsaAccount
)

func (o Owner) id() uint64 { return uint64(o.kind)<<40 | uint64(o.key)<<32 | uint64(o.number) }

// Source returns the owner's address, in 100.64.0.0/10. It is only ever named in
// a header, as by a proxy before the operator.
func (o Owner) Source() netip.Addr {
	if o.sources > 0 {
		o.number %= o.sources
	}
	d := dice(o.id())
	n := d.next()
	return netip.AddrFrom4([4]byte{100, 64 | byte(n>>16)&63, byte(n >> 8), byte(n)})
}

// Account is a site owner's account.
type Account struct {
	Key        crypto.Signer
	SPKI       []byte
	Thumbprint string
}

// Account returns the account that asks for the site's certificate.
func (p *Population) Account(s *Site) *Account { return p.account(s.Owner) }

// OtherAccount returns an account that is not the site's.
func (p *Population) OtherAccount() *Account { return p.account(Owner{kind: impostor}) }

// Provider returns which of the scenario's ACME providers the owner is, if it is one.
func (o Owner) Provider() (number int, ok bool) { return o.number, o.kind == providerOwner }

// Providers returns the thumbprints of the accounts of a scenario's ACME providers.
func Providers(s *scenario.Scenario) (thumbprints []string) {
	p := Population{seed: s.Seed}
	for number := range s.Load.ACMEProviders.Count {
		thumbprints = append(thumbprints, p.account(provider(number)).Thumbprint)
	}
	return thumbprints
}

func provider(number int) Owner { return Owner{kind: providerOwner, key: p256Account, number: number} }

// account derives an account on first use.
func (p *Population) account(o Owner) *Account {
	if a, ok := p.accounts.Load(o.id()); ok {
		return a.(*Account)
	}
	d, a := p.dice(accountStream, o.id()), new(Account)
	switch o.key {
	case p256Account:
		a.Key = d.ecdsaKey(p256)
	case rsaAccount:
		a.Key = p.primes().accountKey(2*o.number + int(o.kind))
	default:
		a.Key = d.ed25519Key()
	}
	a.SPKI = must(acmeclient.SPKI(a.Key))
	a.Thumbprint = must(request.Thumbprint(a.SPKI))
	first, _ := p.accounts.LoadOrStore(o.id(), a)
	return first.(*Account)
}
