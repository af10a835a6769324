package tally

import "github.com/lantern-trust/lantern/internal/protocol/lane"

// A reader gets parcels' contents for one goroutine. Requests come in the order of their
// parcels, so it keeps only the last.
type reader struct {
	in       *Input
	parcel   *lane.Parcel
	contents *lane.Contents
}

// read returns nil if the parcel is shelved and cannot be read back. The tally then has no result.
func (r *reader) read(p *lane.Parcel) *lane.Contents {
	if p != r.parcel {
		if r.parcel, r.contents = p, p.Contents(); r.contents == nil {
			r.contents = r.in.Reload(p)
		}
	}
	return r.contents
}
