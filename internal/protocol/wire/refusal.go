package wire

import (
	"unique"

	"github.com/lantern-trust/lantern/request"
)

// WriteNo encodes a verdict of no, whose detail must be [request.Printable].
func WriteNo(w *Writer, v request.Verdict) {
	w.U8(int(v.Problem))
	w.Bool(v.Final)
	w.U8(int(v.Name))
	w.U8(len(v.Detail))
	*w = append(*w, v.Detail...)
}

// ReadNo decodes a verdict of no. Equal details share their memory.
func ReadNo(r *Reader) request.Verdict {
	v := request.Verdict{Problem: request.Problem(r.U8()), Final: r.Bool(), Name: uint8(r.U8())}
	v.Detail = unique.Make(string(r.Raw(r.U8()))).Value()
	if v.Yes() || v.Detail != request.Printable(v.Detail, request.MaxDetailSize) {
		r.Fail("a no needs a problem and a short, printable detail")
	}
	return v
}
