package origins

import (
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/lantern-trust/lantern/internal/protocol/wire"
)

// The count of commits starts again whenever the slices are fetched again, so by itself it cannot
// tell which of two copies is older. Its upper bits are therefore a pairing: a random number that
// is drawn when recent is empty. Earlier releases' tables have the pairing zero.
const countBits = 32

var errTorn = damaged(errors.New("the entries' requests are not those of the recent slices"))

// match checks that the two tables belong together, and have all that the marks say that they
// have. It takes what [wal.Log.KeptFrom] says of each.
func (o *Origins) match(recentFrom, requestsFrom uint64) error {
	if o.last == 0 {
		o.written = uint64(rand.Uint32()|1) << countBits
		return nil
	}
	value, err := read(o.requests, kindWritten.at(0))
	if err != nil {
		return err
	}
	switch written := wire.NewReader(value).U64(); { // zero if there is none
	case written < o.written, written>>countBits != o.written>>countBits:
		return errTorn
	case recentFrom > o.whole:
		return damaged(fmt.Errorf("a file with the slices of batch %d is missing", recentFrom-1))
	case requestsFrom > o.oldest(o.open):
		return damaged(fmt.Errorf("a file with the requests of batch %d is missing", requestsFrom-1))
	default:
		o.written = written
		return nil
	}
}
