package checking

import (
	"bytes"
	"encoding/json"
	"net/netip"

	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/internal/validate"
	"github.com/lantern-trust/lantern/internal/validate/challenge"
)

// A coder writes fields, or reads them if it has a reader. So each type lists its fields once.
type coder struct {
	out wire.Writer
	in  *wire.Reader
}

// AppendBinary implements encoding.BinaryAppender.
func (t *task) AppendBinary(b []byte) ([]byte, error) {
	c := coder{out: b}
	c.task(t)
	return c.out, nil
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (t *task) UnmarshalBinary(b []byte) error {
	c := coder{in: wire.NewReader(b)}
	c.task(t)
	return c.in.Done()
}

// AppendBinary implements encoding.BinaryAppender.
func (r *report) AppendBinary(b []byte) ([]byte, error) {
	c := coder{out: b}
	c.report(r)
	return c.out, nil
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (r *report) UnmarshalBinary(b []byte) error {
	c := coder{in: wire.NewReader(b)}
	c.report(r)
	return c.in.Done()
}

func (c *coder) task(t *task) {
	number(c, &t.ID)
	if has(c, &t.Step) {
		c.step(t.Step)
	}
	for i := range list(c, &t.Prove) {
		c.bytes(&t.Prove[i])
	}
	if has(c, &t.Finalize) {
		c.bytes(&t.Finalize.Body)
		c.bytes(&t.Finalize.Key)
		c.texts(&t.Finalize.Names)
	}
	if has(c, &t.Setup) {
		c.rare(t.Setup)
	}
}

func (c *coder) report(r *report) {
	number(c, &r.ID)
	if has(c, &r.Result) {
		c.result(r.Result)
	}
	c.texts(&r.Proofs)
	if has(c, &r.Room) {
		c.rare(r.Room)
		c.texts(&r.Allowances)
	}
}

func (c *coder) step(s *validate.Step) {
	number(c, &s.Kind)
	number(c, &s.Timeout)
	number(c, &s.Method)
	number(c, &s.Attempt)
	c.flags(&s.NoCAA, &s.First, &s.Follows)
	c.text(&s.Name)
	c.text(&s.Thumbprint)
	c.text(&s.Account)
	c.text(&s.Domain)
	c.bytes(&s.Key)
	c.bytes(&s.AccountKey)
	for i := range list(c, &s.Addresses) {
		c.address(&s.Addresses[i])
	}
	if c.in != nil {
		s.Order = c.in.Hash()
	} else {
		c.out.Hash(s.Order)
	}
}

func (c *coder) result(r *validate.Result) {
	c.flags(&r.Ours, &r.Unreached, &r.DNSSEC)
	c.texts(&r.Records)
	for i := range list(c, &r.Addresses) {
		c.address(&r.Addresses[i])
	}
	for i := range list(c, &r.Hops) {
		c.hop(&r.Hops[i])
	}
	if has(c, &r.Failure) {
		f := r.Failure
		number(c, &f.Problem)
		number(c, &f.Cause)
		number(c, &f.RetryAfter)
		number(c, &f.FreshAfter)
		c.flags(&f.Distrusted)
		c.text(&f.Detail)
	}
}

func (c *coder) hop(h *challenge.Hop) {
	address, port := h.Address.Addr(), h.Address.Port()
	c.address(&address)
	if number(c, &port); c.in != nil {
		h.Address = netip.AddrPortFrom(address, port)
	}
	number(c, &h.Status)
	c.text(&h.URL)
	c.text(&h.Error)
}

// address leaves out any zone.
func (c *coder) address(a *netip.Addr) {
	if c.in != nil {
		*a, _ = netip.AddrFromSlice(c.in.Bytes()) // or it is not valid, and leads nowhere
	} else {
		c.out.Bytes(a.AsSlice())
	}
}

func number[T ~uint8 | ~uint16 | ~uint64 | ~int | ~int64](c *coder, n *T) {
	if c.in != nil {
		*n = T(c.in.U64())
	} else {
		c.out.U64(uint64(*n))
	}
}

func (c *coder) flags(flags ...*bool) {
	for _, flag := range flags {
		if c.in != nil {
			*flag = c.in.Bool()
		} else {
			c.out.Bool(*flag)
		}
	}
}

func (c *coder) bytes(b *[]byte) {
	if c.in == nil {
		c.out.Bytes(*b)
	} else if read := c.in.Bytes(); len(read) > 0 {
		*b = bytes.Clone(read)
	}
}

func (c *coder) text(s *string) {
	if c.in != nil {
		*s = string(c.in.Bytes())
	} else {
		c.out.U32(len(*s))
		c.out = append(c.out, *s...)
	}
}

func (c *coder) texts(all *[]string) {
	for i := range list(c, all) {
		c.text(&(*all)[i])
	}
}

// rare is for what is sent too seldom for its cost to matter.
func (c *coder) rare(value any) {
	if c.in == nil {
		encoded, _ := json.Marshal(value) // it is plain data
		c.out.Bytes(encoded)
	} else if err := json.Unmarshal(c.in.Bytes(), value); err != nil {
		c.in.Fail("%w", err)
	}
}

// has codes whether a pointer is set. The caller then codes what it points to.
func has[T any](c *coder, p **T) bool {
	set := *p != nil
	if c.flags(&set); set && c.in != nil {
		*p = new(T)
	}
	return set
}

// list codes a list's length, and returns it. The caller then codes the elements, of which each takes four bytes or more.
func list[T any](c *coder, all *[]T) int {
	if c.in == nil {
		c.out.U32(len(*all))
	} else if n := c.in.Count(c.in.Len() / 4); n > 0 {
		*all = make([]T, n)
	}
	return len(*all)
}
