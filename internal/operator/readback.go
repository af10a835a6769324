package operator

import (
	"encoding/binary"
	"errors"
	"sync/atomic"

	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/tally"
	"github.com/lantern-trust/lantern/internal/storage/wal"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// readBack reads single requests from their stored parcels. Owners come for their certificates
// one by one, and a parcel is hundreds of times the size of a request. So it remembers where the
// requests are in the parcels that it has lately read. It is safe for concurrent use.
type readBack [1 << 14]atomic.Pointer[layout]

type layout struct {
	parcel mtc.Hash
	body   int // where that begins in the stored message
	spans  []lane.Span
}

func (b *readBack) request(log *wal.Log, p *policy.Policy, o tally.Outcome) (*request.Request, error) {
	place := &b[int(binary.BigEndian.Uint16(o.Parcel[:]))%len(b)]
	if l := place.Load(); l != nil && l.parcel == o.Parcel && o.Position < len(l.spans) {
		span := l.spans[o.Position]
		// A part has no checksum. The ID covers all that an owner is told.
		if part, err := log.ReadPart(o.Parcel, l.body+int(span.Start), l.body+int(span.End)); err == nil {
			if r, err := request.Parse(part); err == nil && r.ID(p) == o.ID {
				return r, nil
			}
		}
	}
	raw, err := log.Read(o.Parcel)
	if err != nil {
		return nil, err
	}
	_, body, err := message.Split(raw)
	if err != nil {
		return nil, err
	}
	spans, err := lane.Spans(p, body)
	if err != nil || o.Position >= len(spans) {
		return nil, errors.Join(errors.New("the parcel lacks the request"), err)
	}
	place.Store(&layout{o.Parcel, len(raw) - len(body), spans})
	return request.Parse(body[spans[o.Position].Start:spans[o.Position].End])
}
