package order

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
	"slices"

	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/policy"
)

// Keys sign and check commit numbers. Their methods are those of message.Keyring.
type Keys interface {
	Serves(p *policy.Policy) bool
	Sign(p *policy.Policy, message []byte) ([]byte, error)
	Signed(p *policy.Policy, operator int, message, signature []byte) bool
}

// A Commit is a front door's signed word that its orders were synced up to a number.
type Commit struct {
	Door int
	// Revision is that of the policy which brought the signing key in. Any number under
	// a later key is the higher, so whoever has a retired one cannot outbid the door.
	Revision  int
	Number    uint64
	Signature []byte
}

func (c Commit) isAbove(other Commit) bool {
	return cmp.Or(cmp.Compare(c.Revision, other.Revision), cmp.Compare(c.Number, other.Number)) > 0
}

// Message returns what is signed.
func (c Commit) Message(p *policy.Policy) []byte {
	var w wire.Writer
	c.Signature = nil
	c.write(&w)
	return p.Message("order commit", w)
}

func (c Commit) write(w *wire.Writer) {
	w.U8(c.Door)
	w.U32(c.Revision)
	w.U64(c.Number)
	w.Bytes(c.Signature)
}

const mostNumber = 1 << 62

func readCommit(r *wire.Reader) Commit {
	c := Commit{Door: r.U8(), Revision: r.U32(), Number: r.U64(), Signature: slices.Clone(r.Raw(r.Count(ed25519.SignatureSize)))}
	if c.Number > mostNumber {
		r.Fail("commit number %d is too high", c.Number)
	}
	return c
}

func writeCommits(w *wire.Writer, commits []Commit) {
	w.U32(len(commits))
	for _, c := range commits {
		c.write(w)
	}
}

func readCommits(r *wire.Reader) (commits []Commit) {
	for range r.Count(policy.MaxOperator) {
		commits = append(commits, readCommit(r))
	}
	return commits
}

// Marshal returns the stored form.
func (c *Commits) Marshal() []byte {
	var w wire.Writer
	w.U64(c.Run)
	w.U64(c.KeptFrom)
	w.U64(c.ForgottenBefore)
	writeCommits(&w, c.Highest)
	return w
}

// UnmarshalCommits decodes that. A store that has never had any has nil.
func UnmarshalCommits(stored []byte) (Commits, error) {
	if stored == nil {
		return Commits{}, nil
	}
	r := wire.NewReader(stored)
	c := Commits{r.U64(), r.U64(), r.U64(), readCommits(r)}
	if err := r.Done(); err != nil {
		return Commits{}, fmt.Errorf("the stored commit numbers: %w", err)
	}
	return c, nil
}
