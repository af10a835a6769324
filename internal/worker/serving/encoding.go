package serving

import (
	"bytes"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/base/serve"
	"github.com/lantern-trust/lantern/internal/protocol/wire"
)

// maxHosts bounds the names of a presence.
const maxHosts = 1 << 10

// AppendBinary implements encoding.BinaryAppender.
func (r *report) AppendBinary(b []byte) ([]byte, error) {
	w := wire.Writer(b)
	w.U64(r.ID)
	w.U64(uint64(r.Waited))
	w.U64(uint64(r.Expiry))
	w.Bool(r.Over)
	w.Bool(r.Leaving)
	if w.Bool(r.Signed != nil); r.Signed != nil {
		w.Bool(*r.Signed)
	}
	if w.Bool(r.Call != nil); r.Call != nil {
		size := 0
		for _, text := range r.Call.texts() {
			w.U32(len(*text))
			size += len(*text)
		}
		w.U32(size)
		for _, text := range r.Call.texts() {
			w = append(w, *text...)
		}
		w.Bytes(r.Call.Body)
		w.U8(int(r.Call.Room))
		w.Raw(r.Call.SignedBy[:])
	}
	return w, nil
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler. It keeps nothing of b, since a call may be held for long.
func (r *report) UnmarshalBinary(b []byte) error {
	in := wire.NewReader(b)
	r.ID, r.Waited, r.Expiry, r.Over, r.Leaving = in.U64(), time.Duration(in.U64()), int64(in.U64()), in.Bool(), in.Bool()
	if in.Bool() {
		r.Signed = new(in.Bool())
	}
	if !in.Bool() {
		return in.Done()
	}
	r.Call = new(call)
	texts := r.Call.texts()
	var sizes [len(texts)]int
	for i := range sizes {
		sizes[i] = in.U32()
	}
	all := string(in.Raw(in.U32()))
	for i, size := range sizes {
		if size > len(all) {
			in.Fail("a call's texts are cut short")
			break
		}
		*texts[i], all = all[:size], all[size:]
	}
	if all != "" {
		in.Fail("a call has more text than it names")
	}
	r.Call.Body, r.Call.Room, r.Call.SignedBy = bytes.Clone(in.Bytes()), serve.Room(in.U8()), digest(in.Hash())
	return in.Done()
}

func (c *call) texts() [7]*string {
	return [...]*string{&c.Method, &c.Target, &c.Source, &c.ContentType, &c.Origin, &c.Agent, &c.Host}
}

// AppendBinary implements encoding.BinaryAppender.
func (t *task) AppendBinary(b []byte) ([]byte, error) {
	w := wire.Writer(b)
	w.U64(t.ID)
	w.Bool(t.Welcome)
	w.Bool(t.Park)
	w.Bool(t.NoRoom)
	w.Bytes(t.Key)
	if w.Bool(t.Answer != nil); t.Answer != nil {
		w.U16(t.Answer.Status)
		w.Bytes(t.Answer.Fields)
		w.Bytes(t.Answer.Body)
	}
	if w.Bool(t.Presence != nil); t.Presence != nil {
		w.Bytes([]byte(t.Presence.Aside))
		w.Bool(t.Presence.Busy)
		w.Bool(t.Presence.Unsure)
		w.U32(len(t.Presence.Hosts))
		for _, host := range t.Presence.Hosts {
			w.Bytes([]byte(host))
		}
	}
	return w, nil
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler. It keeps nothing of b, since a client may be slow to take its answer.
func (t *task) UnmarshalBinary(b []byte) error {
	in := wire.NewReader(bytes.Clone(b))
	t.ID, t.Welcome, t.Park, t.NoRoom = in.U64(), in.Bool(), in.Bool(), in.Bool()
	if key := in.Bytes(); len(key) > 0 {
		t.Key = key
	}
	if in.Bool() {
		t.Answer = &serve.Reply{Status: in.U16(), Fields: slices.Clip(in.Bytes()), Body: in.Bytes()}
	}
	if in.Bool() {
		t.Presence = &presence{Aside: string(in.Bytes()), Busy: in.Bool(), Unsure: in.Bool()}
		for range min(in.U32(), maxHosts) {
			t.Presence.Hosts = append(t.Presence.Hosts, string(in.Bytes()))
		}
	}
	return in.Done()
}
