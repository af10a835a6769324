package verdict_test

import (
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/internal/protocol/seal/sealtest"
	"github.com/lantern-trust/lantern/internal/protocol/verdict"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// A question is the arguments of Decide. It begins as an ACME order that deserves a yes.
type question struct {
	seal.Item
	verdict.Facts
}

func (q *question) has(entries ...verdict.Entry) {
	q.Entries, q.Related = entries, verdict.Related(entries)
}

func scattered(count uint64) (entries []verdict.Entry) {
	for i := range count {
		entries = append(entries, verdict.Entry{Index: 1000 + 2*i})
	}
	return entries
}

func TestWhatAYesNeeds(t *testing.T) {
	p, _ := policytest.New(policy.Policy{}, 7)
	const door, batch = 2, 5
	now, no := p.Opening(batch), verdict.Of(request.Refusal(request.CAA, 0, "refused"))
	revoking := func(q *question) {
		q.Item, q.Pass = sealtest.Revocation(p, 0, batch, 256, false), verdict.Of(request.Verdict{})
	}
	held := func(q *question) {
		q.Item.Held, q.Facts.Held, q.Request.Batch, q.Stamp, q.HeldStamp = true, true, 0, batch-1, batch-1
	}
	short := func(index uint64, door int) verdict.Entry { return verdict.Entry{Index: index, Door: door} }

	for name, c := range map[string]struct {
		change func(*question)
		want   string // "yes", or "final: " or "not yet: " and part of the detail
	}{
		"nothing amiss":          {func(*question) {}, "yes"},
		"no facts":               {func(q *question) { q.Facts = verdict.Facts{} }, "not yet: "},
		"proof unchecked":        {func(q *question) { q.Proof = verdict.Fact{} }, "not yet: signature"},
		"rules unchecked":        {func(q *question) { q.Rules = verdict.Fact{} }, "not yet: names"},
		"account unconfirmed":    {func(q *question) { q.Account = verdict.Fact{} }, "not yet: account"},
		"no pass":                {func(q *question) { q.Pass = verdict.Fact{} }, "not yet: not checked"},
		"bad proof":              {func(q *question) { q.Proof = no }, "final: refused"},
		"bad name":               {func(q *question) { q.Rules = no }, "final: refused"},
		"closed account":         {func(q *question) { q.Account = no }, "final: refused"},
		"a final no goes first":  {func(q *question) { q.Proof, q.Pass = verdict.Fact{}, no }, "final: refused"},
		"the oldest pass":        {func(q *question) { q.Pass = verdict.Yes(now.Add(-verdict.MaxAge)) }, "yes"},
		"an older one":           {func(q *question) { q.Pass = verdict.Yes(now.Add(-verdict.MaxAge - time.Second)) }, "not yet: too old"},
		"a pass with no date":    {func(q *question) { q.Pass = verdict.Of(request.Verdict{}) }, "not yet: too old"},
		"a stamp to come":        {func(q *question) { q.Stamp++ }, "not yet: yet to open"},
		"a stamp that is over":   {func(q *question) { q.Request.Batch, q.Stamp = batch-2, batch-2 }, "final: expired"},
		"the last batch's stamp": {func(q *question) { q.Request.Batch, q.Stamp = batch-1, batch-1 }, "yes"},
		"the same, but native":   {func(q *question) { q.Request.Batch, q.Stamp, q.Request.Method = batch-1, batch-1, request.DNS01 }, "not yet: earlier batch"},
		"another door's order":   {func(q *question) { q.Order.Door = 3 }, "final: another operator"},
		"another door's, short": {func(q *question) {
			q.Order.Door, q.Entries = 3, []verdict.Entry{{Index: 9, Door: 3}}
			q.Related = verdict.Related(q.Entries)
		}, "yes"},
		"anyone's order": {func(q *question) { q.Order.Door = 0 }, "yes"},
		"packed again":   {func(q *question) { q.Order = q.Order.Bind(q.Item) }, "yes"},
		"a second key":   {func(q *question) { q.Order = q.Order.Bind(sealtest.Item(p, 1, batch)) }, "final: another key"},
		"a second stamp to mend": {func(q *question) {
			q.Order, q.Entries = q.Order.Bind(sealtest.Item(p, 0, batch-1)), []verdict.Entry{{Index: 1}}
			q.Related = verdict.Related(q.Entries)
		}, "yes"},
		"an earlier stamp to mend": {func(q *question) {
			q.Order, q.Entries = q.Order.Bind(q.Item), []verdict.Entry{{Index: 1}}
			q.Related, q.Request.Batch, q.Stamp = verdict.Related(q.Entries), batch-1, batch-1
		}, "final: another batch"},
		"a second stamp, and an entry that the door made up": {func(q *question) {
			q.Order, q.Related = q.Order.Bind(sealtest.Item(p, 0, batch-1)), verdict.Related([]verdict.Entry{{Index: 1}})
		}, "final: another batch"},
		"a second stamp":           {func(q *question) { q.Order = q.Order.Bind(sealtest.Item(p, 0, batch-1)) }, "final: another batch"},
		"native, at any door":      {func(q *question) { q.Request.Method, q.Order.Door = request.DNS01, 3 }, "yes"},
		"held past its lifetime":   {held, "yes"},
		"held, and native":         {func(q *question) { held(q); q.Request.Method = request.DNS01 }, "yes"},
		"held at another door":     {func(q *question) { held(q); q.Order.Door = 3 }, "yes"},
		"held with a second key":   {func(q *question) { held(q); q.Order = q.Order.Bind(sealtest.Item(p, 1, batch)) }, "final: another key"},
		"held, and packed as new":  {func(q *question) { q.Facts.Held = true }, "not yet: was held"},
		"held, with a later stamp": {func(q *question) { held(q); q.Stamp++ }, "not yet: was held"},
		"held, says the door":      {func(q *question) { held(q); q.Facts.Held = false }, "not yet: was held"},
		"held, and over":           {func(q *question) { held(q); q.Stamp--; q.HeldStamp-- }, "final: expired"},
		"no index":                 {func(q *question) { q.Indexed = false }, "not yet: fetching"},
		"a listed key":             {func(q *question) { q.KeyListed = true }, "final: compromised"},
		"a listed account":         {func(q *question) { q.AccountListed = true }, "final: account's key"},
		"listed since its entry":   {func(q *question) { q.AccountListed = true; q.has(short(256, door)) }, "yes"},
		"by a listed orderer":      {func(q *question) { revoking(q); q.AccountListed = true }, "yes"},
		"by a listed key's record": {func(q *question) { revoking(q); q.AccountListed, q.Request.Method = true, request.DNSPersist01 }, "final: account's key"},
		"by a listed warrant": {func(q *question) {
			revoking(q)
			q.AccountListed, q.Request.Account, q.Request.Revocation.Warrant[9] = true, []byte{1}, 1
		}, "final: account's key"},
		"a revoked entry":       {func(q *question) { q.has(verdict.Entry{Index: 256, Revoked: true}) }, "final: revoked"},
		"a complete entry":      {func(q *question) { q.has(verdict.Entry{Index: 256, Complete: true}) }, "not yet: has its certificate"},
		"two from this door":    {func(q *question) { q.has(short(256, door), short(257, door), short(258, 1)) }, "yes"},
		"three from this door":  {func(q *question) { q.has(short(256, door), short(257, door), short(258, door)) }, "not yet: all the entries"},
		"an entry left out":     {func(q *question) { q.Entries = []verdict.Entry{short(256, 1)} }, "not yet: other entries"},
		"a revocation":          {revoking, "yes"},
		"of a listed key":       {func(q *question) { revoking(q); q.KeyListed = true }, "yes"},
		"that the log has":      {func(q *question) { revoking(q); q.Granted = true }, "not yet: has this revocation"},
		"of too many repeats":   {func(q *question) { revoking(q); q.has(scattered(request.MaxListSize)...) }, "final: fewer"},
		"of a stranger's entry": {func(q *question) { revoking(q); q.Related = sealtest.Entries(999) }, "not yet: other entries"},
	} {
		yes := verdict.Yes(now)
		q := question{sealtest.Item(p, 0, batch), verdict.Facts{Now: now, Proof: yes, Rules: yes, Account: yes, Pass: yes, Indexed: true}}
		q.Request.Method, q.Order.Door = request.ACME, door
		c.change(&q)

		v, got := verdict.Decide(p, seal.Ref{Door: door, Batch: batch}, q.Item, q.Facts), "yes"
		if !v.Yes() {
			got = map[bool]string{true: "final", false: "not yet"}[v.Final]
		}
		if want, detail, _ := strings.Cut(c.want, ": "); got != want || !strings.Contains(v.Detail, detail) {
			t.Errorf("%s: got %s: %s, want %s", name, got, v.Detail, c.want)
		}
	}
}
