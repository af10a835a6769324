package main

import (
	"cmp"
	"crypto/ecdsa"
	crand "crypto/rand"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"math/rand/v2"
	"slices"
	"time"
)

// A request is for a certificate or its revocation, as docs/reference/api.md has them.
type request struct {
	about event
	raw   []byte
}

type status struct {
	State     string
	Batch     uint64
	Entries   [1]struct{ Index uint64 }
	Inclusion struct {
		Entry struct{ Index uint64 }
		Path  []string
		Slice []byte
	}
	Type, Detail string // of a problem
}

// sign returns a request, and its order's ID. The order begins with head, and only http-01 has a salt.
func (w *world) sign(kind string, head []byte, method byte, signer, subject key, name string) (*request, []byte) {
	message := func(label string, body ...[]byte) []byte {
		return slices.Concat([]byte("lantern/v1 "+label+"\x00"), w.policy, slices.Concat(body...))
	}
	bytes16 := func(b []byte) []byte { return append(binary.BigEndian.AppendUint16(nil, uint16(len(b))), b...) }
	bytes8 := func(s string) []byte { return append([]byte{byte(len(s))}, s...) }
	one, batch := []byte{0, 0, 0, 1}, binary.BigEndian.AppendUint32(nil, uint32(time.Since(w.start)/w.period))
	order := slices.Concat(head, batch, []byte{method}, bytes16(signer.spki()), bytes8(when(method == 1, crand.Text()[:16])), []byte{1}, bytes8(name))
	orderID := hash(message("order", order))
	id := slices.Concat(batch, hash(message("request", orderID, hash(subject.spki()))))
	signature := get(ecdsa.SignASN1(crand.Reader, signer.PrivateKey, hash(message("account", one, hash([]byte{0}, id)))))
	return &request{
		about: event{Kind: kind, Signer: signer.thumbprint(), Name: name, Key: subject.hash(), ID: hex.EncodeToString(id)},
		raw:   slices.Concat(order, bytes16(subject.spki()), bytes16(slices.Concat(one, make([]byte, 4), bytes16(signature)))),
	}, orderID
}

// native asks for a certificate. One in four is then revoked at once at any door: by its account, its key or a stranger.
func (w *world) native(p *process, signer key, name string, tries int) {
	subject := newKey()
	r, orderID := w.sign("native", []byte{1}, 1, signer, subject, name)
	w.respond(name, b64(hash([]byte("lantern/v1 token\x00"), orderID, []byte(name))), signer)
	w.note(event{Kind: "ask", Signer: r.about.Signer, Name: name, Key: r.about.Key})
	e := w.settle(p, r, tries)
	if e.Status != "included" || tries < ownersTries || rand.IntN(4) > 0 {
		return
	}
	revoker := pick([]key{signer, subject, newKey()})
	if revoker == signer || revoker == subject {
		w.note(event{Kind: "owner revokes", Name: name})
	}
	list := binary.AppendUvarint([]byte{0x71, 0}, 2*e.Index)
	head := slices.Concat([]byte{2}, get(hex.DecodeString(e.ID)), make([]byte, 36), []byte{0, byte(len(list))}, list)
	r, _ = w.sign("revocation", head, 5, revoker, subject, name)
	w.settle(pick(w.doors), r, tries)
}

// settle sends a request until it has an outcome, or has had its tries.
func (w *world) settle(p *process, r *request, tries int) (e event) {
	for range tries {
		if e = w.submit(p, r); !slices.Contains([]string{"", "pending", "tryLater"}, cmp.Or(e.Status, e.Problem)) {
			break
		}
		time.Sleep(time.Second)
	}
	if e.Status == "included" || e.Status == "revoked" {
		w.ordersMu.Lock()
		defer w.ordersMu.Unlock()
		w.requests = append(w.requests, r)
	}
	return e
}

func (w *world) submit(p *process, r *request) event {
	var answer struct {
		Results [1]struct{ Status, Problem status }
	}
	e := r.about
	body, _ := w.call(p, &e, "/v1/requests", get(json.Marshal(object{"requests": [][]byte{r.raw}})))
	if _ = json.Unmarshal(body, &answer); answer.Results[0].Status.State == "" { // There may be no answer.
		return w.noteStatus(e, answer.Results[0].Problem)
	}
	return w.noteStatus(e, answer.Results[0].Status)
}

// askAgain sends an acknowledged request once more, as an owner does who has missed the answer, or asks for its status.
func (w *world) askAgain(p *process) {
	w.ordersMu.Lock()
	requests := w.requests
	w.ordersMu.Unlock()
	if len(requests) == 0 {
		return
	}
	r := pick(pick([][]*request{requests, requests[max(0, len(requests)-10):]}))
	if rand.IntN(2) == 0 {
		w.submit(p, r)
		return
	}
	e, s := r.about, status{}
	body, _ := w.call(p, &e, "/v1/requests/"+e.ID, nil)
	_ = json.Unmarshal(body, &s) // There may be no answer.
	w.noteStatus(e, s)
}

func (w *world) noteStatus(e event, s status) event {
	const sizeAt = 2 + 32 + 3*8 // in a signed slice; the root follows
	if in := s.Inclusion; len(in.Slice) >= sizeAt+40 {
		w.note(event{Kind: "inclusion", At: e.At, Op: e.Op, Code: e.Code, Name: e.Name, Index: in.Entry.Index, Proof: in.Path,
			End: binary.BigEndian.Uint64(in.Slice[sizeAt:]), Hash: hex.EncodeToString(in.Slice[sizeAt+8 : sizeAt+40])})
	}
	e.Status, e.Batch, e.Index, e.Problem, e.Detail = s.State, s.Batch, s.Entries[0].Index, s.Type, s.Detail
	return w.note(e)
}
