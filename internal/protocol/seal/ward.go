package seal

import (
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
)

// A Ward names an ACME order whose request an endorser keeps on disk, since the log has no proofs. Any quorum
// that could enter the order again has an honest validator of its first entry, and so the request.
// That stays in its parcel at first, and goes to the ACME orders only if it must outlast that.
type Ward struct {
	ID    request.ID
	Order mtc.Hash
	Door  int
	Stamp uint64
	Size  int // of the request
}

// MakesWard reports whether a yes to the item, if another operator has packed it, makes it a [Ward].
func (it Item) MakesWard() bool { return it.IsOrder() && !it.Held && it.Related.Count() == 0 }

// Ward returns what the item then is.
func (it Item) Ward(order mtc.Hash, door int) Ward {
	return Ward{it.ID, order, door, it.Stamp, it.Request.Size()}
}
