package message

import (
	"math"

	"github.com/lantern-trust/lantern/internal/protocol/line"
	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/request"
)

// A Load is what an operator tells one front door of its room. The zero value has none.
type Load struct {
	Room int             // the names that it would check
	Fit  line.ByStanding // the names for which it has sockets
	Disk int64           // the bytes that are left of the door's share of its disk
	// Unable says that it can say yes to no certificate just now.
	Unable bool
	// Serves says that its own front door takes new orders, and has room for them.
	Serves bool
	// Halted is why it endorses no new certificate, or "". It may be any bytes.
	Halted string
}

func (l Load) write(w *wire.Writer) {
	for _, names := range append([]int{l.Room}, l.Fit[:]...) {
		w.U32(min(max(names, 0), math.MaxInt32))
	}
	w.U64(uint64(l.Disk))
	w.Bool(l.Unable)
	w.Bool(l.Serves)
	w.Bytes([]byte(l.Halted))
}

func readLoad(r *wire.Reader) Load {
	names := func() int {
		n := r.U32()
		if uint32(n) > math.MaxInt32 {
			r.Fail("room for %d names", uint32(n))
		}
		return n
	}
	l := Load{Room: names()}
	for standing := range l.Fit {
		l.Fit[standing] = names()
	}
	l.Disk, l.Unable, l.Serves = int64(r.U64()), r.Bool(), r.Bool()
	l.Halted = string(r.Raw(r.Count(request.MaxReason)))
	return l
}
