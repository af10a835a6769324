package acme

import (
	"encoding/base64"
	"math/big"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/lantern-trust/lantern/mtc"
)

const maxCertificateID = 128

type renewalInfo struct {
	SuggestedWindow struct {
		Start string `json:"start"`
		End   string `json:"end"`
	} `json:"suggestedWindow"`
}

// parseCertificateID returns the serial number in an identifier of RFC 9773,
// section 4.1. Its first part is the authority key identifier, which is empty
// for a certificate of this CA.
func parseCertificateID(id string) (*big.Int, error) {
	keyID, text, ok := strings.Cut(id, ".")
	_, keyErr := base64.RawURLEncoding.DecodeString(keyID)
	serial, err := base64.RawURLEncoding.DecodeString(text)
	if !ok || keyErr != nil || err != nil || len(serial) == 0 || len(id) > maxCertificateID {
		return nil, malformed("a certificate's identifier is its authority key identifier and serial number in base64url, joined by a dot")
	}
	return new(big.Int).SetBytes(serial), nil
}

// renewalInfo suggests when to renew (RFC 9773): in the middle seventh of the
// certificate's life, which for an hourly CA is from day 6 to day 8. Clients pick
// a random moment in it, so they renew weekly on average, and a crowd that came
// in one batch spreads wider at each renewal.
func (s *Service) renewalInfo(r *http.Request) (response, error) {
	serial, err := parseCertificateID(r.PathValue("certificate"))
	if err != nil {
		return response{}, err
	}
	batch, ok := s.batchOf(serial)
	if !ok {
		return response{}, notFound("this operator knows no certificate with that serial number")
	}
	from := s.Policy.Close(batch)
	life := s.Policy.NotAfter(batch).Sub(from) + time.Second
	start := from.Add(life / 7 * 3).Round(time.Second)

	var info renewalInfo
	info.SuggestedWindow.Start = timestamp(start)
	info.SuggestedWindow.End = timestamp(start.Add(max(life/7, time.Second)))
	return response{body: info, retryAfter: min(6*s.Policy.Period, 6*time.Hour)}, nil
}

// batchOf returns the batch of a certificate. For one that has expired it
// returns the newest batch that has.
func (s *Service) batchOf(serial *big.Int) (uint64, bool) {
	index, ok := mtc.SerialIndex(serial.Uint64())
	newest := s.Log.Latest()
	if !ok || !serial.IsUint64() || newest == nil {
		return 0, false
	}
	if index < newest.Batches[0].Start && newest.First() > 0 {
		return newest.First() - 1, true
	}
	i := slices.IndexFunc(newest.Batches, func(b mtc.Subtree) bool { return b.Start <= index && index < b.End })
	return newest.First() + uint64(i), i >= 0
}
