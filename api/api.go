// Package api defines the paths and JSON bodies of an operator's HTTP API,
// which docs/reference/api.md describes. Package client speaks it.
package api

import (
	"time"
)

// The paths, below an operator's URL.
const (
	PathRequests = "/v1/requests"        // POST a Submission; GET /{id} for a Status
	PathStatus   = "/v1/requests/status" // POST a StatusQuery
	PathPolicy   = "/v1/policy"          // GET the policy file
	PathHealth   = "/v1/health"          // GET a Health
	PathEvidence = "/v1/evidence"        // GET an Evidence
)

// Limits on one call.
const (
	MaxBulk     = 1000             // requests or IDs
	MaxBodySize = 4 << 20          // bytes sent to an operator
	MaxWait     = 60 * time.Second // how long a status call is held
)

// Evidence lists an operator's proofs that another has lied. Each can be
// checked with the policy file alone.
type Evidence struct {
	Evidence [][]byte `json:"evidence"`
}
