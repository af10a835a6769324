package order

import (
	"fmt"
	"slices"
	"strings"

	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// version is that of a stored order. Version 1 is the first release's, and
// lacks what [Order.writeAdditions] writes.
const version = 2

func (t *Terms) write(w *wire.Writer) {
	w.U64(t.Batch)
	w.Bytes(t.Account)
	w.Bytes(t.Salt)
	w.U32(len(t.Names))
	for _, name := range t.Names {
		w.Bytes([]byte(name))
	}
}

// readTerms decodes terms that are within the limits of a request. They do not
// keep their packet in memory. The names share one string, since each ask about an order repeats them all.
func readTerms(r *wire.Reader) Terms {
	field := func(r *wire.Reader, limit int) []byte { return r.Raw(r.Count(limit)) }
	t := Terms{Batch: r.Batch(), Account: slices.Clone(field(r, request.MaxKeySize)), Salt: slices.Clone(field(r, request.MaxSaltSize))}
	t.Names = make([]string, r.Count(request.MaxNames))
	ahead, size := *r, 0
	for range t.Names {
		size += len(field(&ahead, request.MaxNameSize))
	}
	var all strings.Builder
	all.Grow(size)
	for i := range t.Names {
		start := all.Len()
		all.Write(field(r, request.MaxNameSize))
		t.Names[i] = all.String()[start:]
	}
	return t
}

func writeVerdict(w *wire.Writer, v request.Verdict) {
	w.Bool(!v.Yes())
	if !v.Yes() {
		lane.WriteNo(w, v)
	}
}

// readVerdict decodes a verdict, whose detail is short and printable.
func readVerdict(r *wire.Reader) request.Verdict {
	if r.Bool() {
		return lane.ReadNo(r)
	}
	return request.Verdict{}
}

// Append appends the order as it is stored.
func (o *Order) Append(to []byte) []byte {
	w := wire.Writer(to)
	w.U8(version)
	o.write(&w)
	for _, result := range o.Results {
		w.Bool(result.Tried)
		writeVerdict(&w, result.Verdict)
	}
	w.U32(len(o.Authzs))
	for _, a := range o.Authzs {
		w.U8(int(a.State))
		w.U8(int(a.Method))
		w.U64(uint64(a.At))
		w.Bytes(nil) // version 1 has the client's request for the challenge here
		w.Bytes(a.Problem)
	}
	w.Bytes(o.Passes)
	w.U64(uint64(o.Failed))
	w.U64(uint64(o.Missed))
	w.Bytes([]byte(o.Replaces))
	w.Hash(o.KeyHash)
	w.U64(o.Due)
	w.Bytes(o.Receipt)
	o.writeAdditions(&w)
	return w
}

func (o *Order) writeAdditions(w *wire.Writer) {
	w.Bytes([]byte(o.Owner))
	w.Hash(o.Reserved)
	for _, result := range o.Results {
		w.U8(int(result.Method))
		w.U64(uint64(result.Verdict.Checked))
	}
	for _, a := range o.Authzs {
		w.U8(len(a.Results))
		for _, result := range a.Results {
			w.U8(result.Operator)
			writeVerdict(w, result.Verdict)
		}
	}
	if len(o.Unsent)+len(o.Abandoned) > 0 {
		w.Bytes(o.Unsent)
		w.Bytes([]byte(o.Abandoned))
	}
}

// Unmarshal decodes a stored order, which keeps b.
func Unmarshal(id mtc.Hash, b []byte) (*Order, error) {
	r := wire.NewReader(b)
	v := r.U8()
	if v != 1 && v != version {
		r.Fail("it has version %d, not 1 or %d", v, version)
	}
	o := &Order{ID: id, Terms: readTerms(r)}
	o.Results = make([]Result, len(o.Names))
	for i := range o.Results {
		o.Results[i] = Result{Tried: r.Bool(), Verdict: readVerdict(r)}
	}
	for range r.Count(len(o.Names)) {
		a := Authz{State: State(r.U8()), Method: request.Method(r.U8()), At: int64(r.U64())}
		if a.State > Skipped {
			r.Fail("unknown state %d", a.State)
		}
		r.Bytes()
		a.Problem = r.Bytes()
		o.Authzs = append(o.Authzs, a)
	}
	o.Passes, o.Failed, o.Missed = r.Bytes(), policy.Set(r.U64()), policy.Set(r.U64())
	o.Replaces = string(r.Bytes())
	o.KeyHash, o.Due, o.Receipt = r.Hash(), r.U64(), r.Bytes()
	if v == version {
		o.readAdditions(r)
	} else if o.IsOwn() {
		o.Owner, _ = request.Thumbprint(o.Account) // the key has signed for the order
	}
	if err := r.Done(); err != nil {
		return nil, fmt.Errorf("stored order %v: %w", id, err)
	}
	return o, nil
}

func (o *Order) readAdditions(r *wire.Reader) {
	o.Owner, o.Reserved = string(r.Bytes()), r.Hash()
	for i := range o.Results {
		o.Results[i].Method, o.Results[i].Verdict.Checked = request.Method(r.U8()), int64(r.U64())
	}
	for i := range o.Authzs {
		for range r.U8() {
			o.Authzs[i].Results = append(o.Authzs[i].Results, OperatorResult{r.U8(), readVerdict(r)})
		}
	}
	if r.More() {
		o.Unsent, o.Abandoned = r.Bytes(), string(r.Bytes())
	}
}
