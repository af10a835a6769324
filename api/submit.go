package api

// A Submission carries 1 to MaxBulk encoded requests. A [StatusResponse] answers it.
type Submission struct {
	Requests [][]byte `json:"requests"`
}
