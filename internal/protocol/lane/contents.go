package lane

import (
	"slices"

	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
)

// Contents are what a tally reads of a parcel's requests that have enough yeses.
// They can be as large as the parcel. They never change.
type Contents struct {
	subjects    []byte
	subjectEnds []uint32
	revocations []*request.Revocation // by position; nil if no request is one
}

// Subject returns what the entry for the i'th request is made from.
func (c *Contents) Subject(i int) []byte {
	if i == 0 {
		return c.subjects[:c.subjectEnds[0]]
	}
	return c.subjects[c.subjectEnds[i-1]:c.subjectEnds[i]]
}

// Revocation returns what the i'th request revokes, or nil if it asks for a certificate.
func (c *Contents) Revocation(i int) *request.Revocation {
	if c.revocations == nil {
		return nil
	}
	return c.revocations[i]
}

// Only returns contents that have nothing but the requests at those positions.
func (c *Contents) Only(positions []uint16) *Contents {
	var kept [MaxParcelRequests]bool
	for _, i := range positions {
		kept[i] = true
	}
	part := &Contents{subjectEnds: make([]uint32, len(c.subjectEnds)), revocations: slices.Clone(c.revocations)}
	for i := range part.subjectEnds {
		if kept[i] {
			part.subjects = append(part.subjects, c.Subject(i)...)
		} else if part.revocations != nil {
			part.revocations[i] = nil
		}
		part.subjectEnds[i] = uint32(len(part.subjects))
	}
	return part
}

// Contents returns the parcel's contents, or nil if it is shelved.
func (c *Parcel) Contents() *Contents { return c.contents.Load() }

// Shelve drops the contents, which must be on disk. A tally may be running.
func (c *Parcel) Shelve() {
	contents := c.Contents()
	if contents == nil {
		return
	}
	c.keys = make([]mtc.Hash, len(c.IDs))
	for i := range c.keys {
		if !c.IsRevocation(i) {
			c.keys[i] = mtc.SubjectKeyHash(contents.Subject(i))
		}
	}
	c.contents.Store(nil)
}

// KeyHash returns the hash of the key that the i'th request asks a certificate for.
func (c *Parcel) KeyHash(i int) mtc.Hash {
	if contents := c.Contents(); contents != nil {
		return mtc.SubjectKeyHash(contents.Subject(i))
	}
	return c.keys[i]
}

// HasRevocations reports whether any of the requests is a revocation.
func (c *Parcel) HasRevocations() bool { return c.revokes != nil }

// IsRevocation reports whether the i'th request is one.
func (c *Parcel) IsRevocation(i int) bool { return c.revokes != nil && c.revokes[i] }
