package acme

import "cmp"

// A row is one limit on clients, as a rate an hour at one front door. The table in docs/owners/providers.md is made from [rows].
type row struct {
	counts string // as a refusal says it
	of     scope
	usual  int
	// setting is its key under [acme.limits], if it has one, and unit what one of that stands for.
	setting string
	unit    int
}

// A scope is who has an allowance of its own. A refusal puts it between what is counted and whose that is.
type scope string

const (
	perAccount scope = "by"
	perSource  scope = "from"
	perDomain  scope = "under"
	perName    scope = "for"
)

var (
	namesByAccount = &row{"names ordered", perAccount, 1000, "account", 1}
	namesBySource  = &row{"names ordered", perSource, 5000, "source", 1}
	certificates   = &row{"certificates", perDomain, 500, "domain", 1}
	failures       = &row{"failed challenges", perName, 5, "failures", 1}
	newAccounts    = &row{"new accounts", perSource, 100, "new_accounts", 1}
	accountChanges = &row{"changes to accounts", perSource, 100, "new_accounts", 1}
	// Every operator keeps these for ever. An account with a 4096-bit key and a contact takes 750.
	accountBytes = &row{"bytes of accounts and their changes", perSource, 100, "new_accounts", 1024}
	// Each makes this operator ask its peers.
	seeks = &row{"requests for unknown orders or accounts", perSource, 1000, "", 1}
	// All owners share a batch's room for them.
	keysRevoked = &row{"keys revoked", perSource, 250, "", 1}

	rows = []*row{namesByAccount, namesBySource, certificates, failures, newAccounts, accountChanges, accountBytes, seeks, keysRevoked}
)

// of returns a row's rate, in its units.
func (l Limits) of(r *row) int {
	settings := map[string]int{"account": l.Account, "source": l.Source, "domain": l.Domain, "failures": l.Failures, "new_accounts": l.NewAccounts}
	return cmp.Or(settings[r.setting], r.usual)
}
