package origins

import (
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// mostGrants bounds those that outlast the horizon, since each has a key in memory. The batches share it evenly.
const mostGrants = 4 << 20

// A grantCount is how many of a batch's have been kept since the start.
type grantCount struct{ batch, kept uint64 }

// addGrant keeps a grant for its lifetime and, if there is room, for as long as an entry's request.
func (c *commit) addGrant(id request.ID, g Grant) {
	key, value, count, p := kindGrant.key(id[:]), g.marshal(), &c.o.grants, c.o.policy
	c.put(&c.recent, kindGrant, key, value)
	if count.batch != c.batch {
		*count = grantCount{batch: c.batch}
	}
	if count.kept++; count.kept <= mostGrants/uint64(max(time.Duration(p.WindowLength), Retention/p.Period)) {
		c.put(&c.requests, kindGrant, key, value)
	}
}

// OldGrant finds a revocation that [Origins.FindOld] has forgotten, if this operator stored its slice.
func (o *Origins) OldGrant(id request.ID) (Found, error) {
	value, err := read(o.requests, kindGrant.key(id[:]))
	if r := wire.NewReader(value); value != nil && r.Bool() {
		return Found{Granted: true, Grant: Grant{r.U64(), r.U64(), r.Bool(), policy.Set(r.U64())}}, nil
	}
	return Found{}, err
}
