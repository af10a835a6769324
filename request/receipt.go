package request

// A Receipt says where the log has a request. A client makes one only from a slice that a quorum has signed.
type Receipt struct {
	Batch uint64 `json:"batch"`
	// Index is that of the request's entry. A revocation has none.
	Index uint64 `json:"index"`
}
