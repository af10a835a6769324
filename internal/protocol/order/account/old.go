package account

import (
	"bytes"
	"slices"

	"github.com/lantern-trust/lantern/internal/protocol/ending"
	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/request"
)

// Old is what this operator knew of a key's end under an earlier release, which kept endings beside the log. It never changes.
type Old struct {
	Key []byte
	// Ends has the owner's call that ended the key, or two that contradict each other.
	Ends []OldEnd
	// Backed says that this operator had sent its READY for the first of them, in Bracha's reliable
	// broadcast. Settled says that a quorum had.
	Backed, Settled bool
	// Closed says that the account was deactivated under the first release, which kept no signature.
	Closed bool
	// Account is the account that a change gave the key to.
	Account string
	// Follows is the key that this one was to replace, if this operator promised it so before that had any end.
	Follows string
}

// An OldEnd is a key change or, with no next key, a deactivation.
type OldEnd struct{ Signed, Next []byte }

const maxOldEnds = 2

// HasEnded reports whether there is an ending to import. o may be nil.
func (o *Old) HasEnded() bool { return o != nil && (o.Closed || len(o.Ends) > 0) }

func (o *Old) write(w *wire.Writer) {
	w.Bytes(o.Key)
	w.U32(len(o.Ends))
	for _, e := range o.Ends {
		w.Bytes(e.Signed)
		w.Bytes(e.Next)
	}
	w.Bool(o.Backed)
	w.Bool(o.Settled)
	w.Bool(o.Closed)
	w.Bytes([]byte(o.Account))
	w.Bytes([]byte(o.Follows))
}

func readOld(in *wire.Reader) *Old {
	return &Old{
		Key: readField(in, request.MaxKeySize), Ends: readOldEnds(in), Backed: in.Bool(), Settled: in.Bool(), Closed: in.Bool(),
		Account: string(in.Bytes()), Follows: string(in.Bytes()),
	}
}

func readOldEnds(in *wire.Reader) (ends []OldEnd) {
	for range in.Count(maxOldEnds) {
		ends = append(ends, OldEnd{readField(in, ending.MaxSigned), readField(in, request.MaxKeySize)})
	}
	return ends
}

// unmarshalOld decodes a record of any release from the second to dae14858. Each added to its end.
func unmarshalOld(stored []byte) Record {
	in := wire.NewReader(stored)
	r := Record{ID: readID(in), Key: ending.Canonical(readField(in, request.MaxKeySize))}
	r.Contacts = Contacts{URLs: readURLs(in), Revision: in.U64() + 1}
	old := Old{Key: r.Key, Ends: readOldEnds(in), Closed: in.Bool()}
	old.Backed = in.U64()&1 != 0 // The other bits are peers that called it closed. They are asked again.
	r.Local, old.Account = in.Bool(), string(in.Bytes())
	in.U64() // when it ended
	in.U64() // the policy of those peers
	promise, backing, _ := bytes.Cut(in.Raw(in.Len()), []byte{0})
	old.Follows, old.Settled = string(promise[min(len(promise), ending.IDSize):]), slices.Index(backing, 1) == 0

	if old.Account != "" && old.Account != r.ID || r.Key == nil { // It was no account of its own.
		r.Key, r.Contacts = nil, Contacts{}
	}
	if old.HasEnded() || old.Account != "" || old.Follows != "" {
		r.Old = &old
	}
	return r
}
