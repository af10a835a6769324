package native

import (
	"bytes"
	"fmt"

	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

const (
	fullPacket = 128 << 10
	// MaxPacket is the size of the largest packet.
	MaxPacket = fullPacket + 5 + request.MaxSize
)

// A packet is a row of messages, each of which starts with its kind.
const (
	kindAsk = 1 + iota
	kindAnswer
	kindDrop
)

// A Message is an [Ask], an [Answer] or a [Drop]. A repeat of any is harmless.
type Message interface{ write(*wire.Writer) }

// An Ask is a door's question about a request. The ID leaves out the proof, which is checked at endorsement.
// Only the verdict on an ACME revocation depends on it, so the receiver must check that one first.
type Ask struct {
	ID      request.ID // not sent, but worked out from the request
	Request *request.Request
}

// An Answer is an operator's verdict so far.
type Answer struct {
	ID      request.ID
	Verdict request.Verdict
}

// A Drop says that its door needs no answer any more.
type Drop struct{ ID request.ID }

func (a Ask) write(w *wire.Writer) {
	w.U8(kindAsk)
	w.U32(a.Request.Size())
	*w = a.Request.Append(*w)
}

func (a Answer) write(w *wire.Writer) {
	w.U8(kindAnswer)
	w.Raw(a.ID[:])
	v := a.Verdict
	if w.U8(int(v.Problem)); !v.Yes() {
		w.Bool(v.Final)
		w.U8(int(v.Name))
		w.Raw(v.Others[:])
		w.Bytes([]byte(request.Printable(v.Detail, request.MaxDetailSize)))
	}
}

func (d Drop) write(w *wire.Writer) {
	w.U8(kindDrop)
	w.Raw(d.ID[:])
}

// Marshal returns a packet of messages.
func Marshal(messages ...Message) []byte {
	var w wire.Writer
	for _, m := range messages {
		m.write(&w)
	}
	return w
}

// Parse decodes a packet, and keeps none of its bytes.
func Parse(p *policy.Policy, packet []byte) (messages []Message, _ error) {
	if len(packet) > MaxPacket {
		return nil, fmt.Errorf("a packet of %d bytes is over the limit of %d", len(packet), MaxPacket)
	}
	r := wire.NewReader(packet)
	for r.More() {
		switch kind := r.U8(); kind {
		case kindAsk:
			messages = append(messages, readAsk(p, r))
		case kindAnswer:
			messages = append(messages, Answer{readID(r), readVerdict(r)})
		case kindDrop:
			messages = append(messages, Drop{readID(r)})
		default:
			r.Fail("a message of unknown kind %d", kind)
		}
	}
	if err := r.Done(); err != nil {
		return nil, err
	}
	return messages, nil
}

func readAsk(p *policy.Policy, r *wire.Reader) Ask {
	asked, err := request.Parse(bytes.Clone(r.Bytes()))
	if err != nil {
		r.Fail("%w", err)
		return Ask{}
	}
	if asked.Method == request.ACME && asked.Revocation == nil {
		r.Fail("an ACME order is checked name by name")
	}
	return Ask{asked.ID(p), asked}
}

func readID(r *wire.Reader) (id request.ID) {
	copy(id[:], r.Raw(len(id)))
	return id
}

func readVerdict(r *wire.Reader) (v request.Verdict) {
	if v.Problem = request.Problem(r.U8()); v.Yes() {
		return v
	}
	v.Final, v.Name = r.Bool(), uint8(r.U8())
	copy(v.Others[:], r.Raw(len(v.Others)))
	if v.Detail = string(r.Bytes()); v.Detail != request.Printable(v.Detail, request.MaxDetailSize) {
		r.Fail("a detail is too long, or not printable")
	}
	return v
}
