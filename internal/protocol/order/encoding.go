package order

import (
	"slices"

	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/request"
)

// These encodings serve both messages and stored orders.

func writeString(w *wire.Writer, s string) {
	w.U32(len(s))
	*w = append(*w, s...)
}

func (t *Terms) write(w *wire.Writer) {
	w.U64(t.Batch)
	w.Bytes(t.Account)
	w.Bytes(t.Salt)
	w.U32(len(t.Names))
	for _, name := range t.Names {
		writeString(w, name)
	}
}

// readTerms decodes terms that are within the limits of a request. They do not
// keep their packet in memory.
func readTerms(r *wire.Reader) Terms {
	field := func(limit int) []byte { return r.Raw(r.Count(limit)) }
	t := Terms{Batch: r.Batch(), Account: slices.Clone(field(request.MaxKeySize)), Salt: slices.Clone(field(request.MaxSaltSize))}
	t.Names = make([]string, r.Count(request.MaxNames))
	for i := range t.Names {
		t.Names[i] = string(field(request.MaxNameSize))
	}
	return t
}

func writeVerdict(w *wire.Writer, v request.Verdict) {
	w.Bool(!v.Yes())
	if !v.Yes() {
		wire.WriteNo(w, v)
	}
}

// readVerdict decodes a verdict, whose detail is short and printable.
func readVerdict(r *wire.Reader) request.Verdict {
	if r.Bool() {
		return wire.ReadNo(r)
	}
	return request.Verdict{}
}
