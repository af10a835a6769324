package message

import (
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// A Reply is what an operator tells a door of its parcel. Only the yeses are signed.
type Reply struct {
	Parcel      mtc.Hash
	Endorsement *seal.Endorsement // nil if there is no yes
	Noes        []No
}

// A No is the reason for refusing one item of a parcel.
type No struct {
	Item int
	request.Verdict
}

func (c *Reply) Marshal() []byte {
	var w wire.Writer
	w.Hash(c.Parcel)
	if w.Bool(c.Endorsement != nil); c.Endorsement != nil {
		w.Bytes(c.Endorsement.Marshal())
	}
	w.U32(len(c.Noes))
	for _, no := range c.Noes {
		w.U16(no.Item)
		w.U8(int(no.Problem))
		w.Bool(no.Final)
		w.U8(int(no.Name))
		w.Bytes([]byte(request.Printable(no.Detail, request.MaxDetailSize)))
	}
	return w
}

func parseReply(p *policy.Policy, body []byte) (c *Reply, err error) {
	r := wire.NewReader(body)
	c = &Reply{Parcel: r.Hash()}
	if r.Bool() {
		if c.Endorsement, err = seal.ParseEndorsement(p, r.Bytes()); err != nil {
			return nil, err
		}
	}
	for range r.Count(seal.MaxItems) {
		no := No{r.U16(), request.Verdict{Problem: request.Problem(r.U8()), Final: r.Bool(), Name: uint8(r.U8()), Detail: string(r.Bytes())}}
		if no.Yes() || no.Detail != request.Printable(no.Detail, request.MaxDetailSize) {
			r.Fail("a no has no problem, or a detail that is too long or not printable")
		}
		c.Noes = append(c.Noes, no)
	}
	return c, r.Done()
}
