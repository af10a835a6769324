package acme

import (
	"bytes"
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

// parseCertificateID reads an identifier of RFC 9773, section 4.1.
func parseCertificateID(id string) (keyID []byte, _ *big.Int, _ error) {
	first, second, ok := strings.Cut(id, ".")
	keyID, keyErr := base64.RawURLEncoding.DecodeString(first)
	serial, err := base64.RawURLEncoding.DecodeString(second)
	if !ok || keyErr != nil || err != nil || len(serial) == 0 || len(id) > maxCertificateID {
		return nil, nil, malformed("a certificate's identifier is its authority key identifier and serial number in base64url, joined by a dot")
	}
	return keyID, new(big.Int).SetBytes(serial), nil
}

// renewalInfo suggests when to renew (RFC 9773): in the middle seventh of the
// certificate's life, which for an hourly CA is from day 6 to day 8. Clients pick
// a random moment in it, so they renew weekly on average, and a crowd that came
// in one batch spreads wider at each renewal.
func (s *Service) renewalInfo(r *http.Request) (response, error) {
	keyID, serial, err := parseCertificateID(r.PathValue("certificate"))
	if err != nil {
		return response{}, err
	}
	if !bytes.Equal(keyID, mtc.KeyID(s.Policy.CAID)) {
		return response{}, notFound("the authority key identifier is another CA's")
	}
	batch, ok := s.batchOf(serial)
	switch {
	case !ok && s.published() < s.Policy.OpenBatch(s.Now()):
		// After a 404 a client stays away for hours (section 4.3.3).
		return response{}, tryLater(time.Minute, "this operator does not have the newest batch")
	case !ok:
		return response{}, notFound("this CA has no certificate with that serial number")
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
