package seal

import (
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
)

// A KeptOrder names an ACME order whose request an endorser keeps on disk, since the log has no proofs. Any quorum
// that could enter the order again has an honest validator of its first entry, and so the request.
// That stays in its parcel at first, and goes to the ACME orders only if it must outlast that.
type KeptOrder struct {
	ID    request.ID
	Order mtc.Hash
	Door  int
	Stamp uint64
	Size  int // of the request
}

// MustBeKept reports whether a yes to the item, if another operator has packed it, makes it a [KeptOrder].
func (it Item) MustBeKept() bool { return it.IsOrder() && !it.Held && it.Related.Count() == 0 }

// KeptOrder returns what the item then is.
func (it Item) KeptOrder(order mtc.Hash, door int) KeptOrder {
	return KeptOrder{it.ID, order, door, it.Stamp, it.Request.Size()}
}
