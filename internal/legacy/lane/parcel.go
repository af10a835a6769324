// Package lane reads what operators of formats 1 and 2 told each other, as it is
// left in their write-ahead logs and in evidence.
//
// Requests travelled in a [Parcel]. For each batch, each operator wrote a lane: a hash chain
// of signed [Record] values with its holds and its verdicts. At the close it signed a [Report].
package lane

import (
	"fmt"

	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/mtc"
)

// MaxParcelRequests is the most that a parcel has.
const MaxParcelRequests = 256

// A Parcel is a run of requests, still encoded.
type Parcel [][]byte

// ParseParcel splits a parcel. The result aliases body.
func ParseParcel(body []byte) (Parcel, error) {
	const head = 1 + 8 + 8 // its sender, its batch, and when it was packed
	r := wire.NewReader(body)
	r.Raw(head)
	parcel := make(Parcel, r.Count(MaxParcelRequests))
	for i := range parcel {
		parcel[i] = r.Bytes()
	}
	if err := r.Done(); err != nil {
		return nil, fmt.Errorf("parcel: %w", err)
	}
	return parcel, nil
}

// A ParcelRef is the form in which a hold names a parcel.
type ParcelRef struct {
	Name  mtc.Hash
	Batch uint64
	Cost  int
}

func (r ParcelRef) fits(lane uint64) bool { return r.Batch == lane || r.Batch+1 == lane }
