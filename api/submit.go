package api

import (
	"errors"
	"fmt"

	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
)

// A Submission carries 1 to MaxBulk encoded requests.
type Submission struct {
	Requests [][]byte `json:"requests"`
}

// A SubmitResponse answers each request of a Submission, in order. What the
// receipts of one parcel share, which is most of their size, is sent once.
type SubmitResponse struct {
	Results []SubmitResult `json:"results"`
	Parcels []Parcel       `json:"parcels,omitempty"`
}

// A SubmitResult has either a request's place in a parcel or a problem.
type SubmitResult struct {
	ID      request.ID `json:"id,omitzero"` // absent if the request did not parse
	Place   *Place     `json:"place,omitempty"`
	Problem *Problem   `json:"problem,omitempty"`
}

// A Place is the part of a receipt that is one request's own.
type Place struct {
	Parcel int        `json:"parcel"` // index in the response's parcels
	Index  int        `json:"index"`
	Path   []mtc.Hash `json:"path,omitempty"`
}

// A Parcel is the part of a receipt that requests share.
type Parcel struct {
	Batch  uint64   `json:"batch"`
	Digest mtc.Hash `json:"digest"`
	Count  int      `json:"count"`
	Holds  [][]byte `json:"holds"`
}

// SetReceipt makes receipt the answer to request i.
func (s *SubmitResponse) SetReceipt(i int, receipt *request.HeldReceipt) {
	s.Results[i].Place = &Place{Parcel: s.addParcel(receipt), Index: receipt.Index, Path: receipt.Path}
}

func (s *SubmitResponse) addParcel(r *request.HeldReceipt) int {
	for n := len(s.Parcels) - 1; n >= 0; n-- {
		if p := &s.Parcels[n]; p.Digest == r.Digest && p.Batch == r.Batch {
			return n
		}
	}
	holds := make([][]byte, len(r.Holds))
	for n := range holds {
		holds[n] = r.Holds[n].Append(nil)
	}
	s.Parcels = append(s.Parcels, Parcel{Batch: r.Batch, Digest: r.Digest, Count: r.Count, Holds: holds})
	return len(s.Parcels) - 1
}

// Receipts puts the receipts back together, without verifying them. For each
// request there is a receipt or an error.
func (s *SubmitResponse) Receipts() ([]*request.HeldReceipt, []error) {
	holds, holdErrs := make([][]request.Hold, len(s.Parcels)), make([]error, len(s.Parcels))
	for n := range s.Parcels {
		holds[n], holdErrs[n] = parseHolds(s.Parcels[n].Holds)
	}
	receipts, errs := make([]*request.HeldReceipt, len(s.Results)), make([]error, len(s.Results))
	for i, result := range s.Results {
		switch at := result.Place; {
		case result.Problem != nil:
			errs[i] = result.Problem.Err()
		case at == nil || at.Parcel < 0 || at.Parcel >= len(s.Parcels):
			errs[i] = errors.New("the answer has neither a receipt nor a problem")
		case holdErrs[at.Parcel] != nil:
			errs[i] = holdErrs[at.Parcel]
		default:
			p := &s.Parcels[at.Parcel]
			receipts[i] = &request.HeldReceipt{
				Batch: p.Batch, Digest: p.Digest, Count: p.Count,
				Index: at.Index, Path: at.Path, Holds: holds[at.Parcel],
			}
		}
	}
	return receipts, errs
}

func parseHolds(encoded [][]byte) ([]request.Hold, error) {
	var holds []request.Hold
	for _, b := range encoded {
		h, err := request.ParseHold(b)
		if err != nil {
			return nil, fmt.Errorf("receipt: %w", err)
		}
		holds = append(holds, h)
	}
	return holds, nil
}
