package judge

import (
	"fmt"
	"time"
)

// The rules for revocation.
const (
	WronglyRevoked Rule = "P1/wrongly-revoked"
	NotRevoked     Rule = "P4/not-revoked"
)

// Revoked is what one batch's list has, and what it costs a relying party.
type Revoked struct {
	Batch   uint64 `json:"batch"`
	Indexes uint64 `json:"indexes"`
	Keys    int    `json:"keys"`
	Bytes   int    `json:"bytes"`
	// Verify is the time to verify a sound certificate with all the run's lists.
	Verify time.Duration `json:"verify_ns"`
}

func (r Revoked) String() string {
	return fmt.Sprintf("batch %d revoked %d indexes and %d keys, in %d bytes; verifying takes %v", r.Batch, r.Indexes, r.Keys, r.Bytes, r.Verify)
}
