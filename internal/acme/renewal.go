package acme

import (
	"bytes"
	"encoding/base64"
	"errors"
	"math/big"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/protocol/order"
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
// in one batch spreads wider at each renewal. The window of a revoked certificate
// is in the past, and that of one in the operators' notice is short. It comes
// sooner once a key that may have signed its slice is retired. The client
// is asked back soon by an operator that may have missed a notice, or lacks a batch that is due.
func (s *Server) renewalInfo(r *http.Request) (response, error) {
	index, err := s.indexIn(r.PathValue("certificate"))
	if err != nil {
		return response{}, err
	}
	// Only a later notice could put off a renewal that is due.
	at, unsure := s.Revoker.RenewEarly(index)
	if at.IsZero() || at.After(s.Now()) || unsure != nil {
		if err := s.current(r.Context()); err != nil {
			return response{}, err
		}
		at, unsure = s.Revoker.RenewEarly(index)
		if lacking, ok := errors.AsType[*api.RetryError](unsure); ok {
			return response{}, tryLater(s.pause(), lacking.Reason)
		}
	}
	batch, found := s.batchOf(index)
	if !found {
		return response{}, noSuchSerial()
	}
	from := s.Policy.Close(batch)
	life := s.Policy.NotAfter(batch).Sub(from) + time.Second
	start := from.Add(life / 7 * 3).Round(time.Second)
	length := max(life/7, time.Second)
	if from, by := s.newest().Replacement(batch); !by.IsZero() && by.Before(start.Add(length)) {
		start, length = from, max(by.Sub(from), time.Second)
	}
	if !at.IsZero() && at.Before(start.Add(length)) {
		start, length = at, min(s.Policy.Period, 30*time.Minute)
	}

	var info renewalInfo
	info.SuggestedWindow.Start = timestamp(start)
	info.SuggestedWindow.End = timestamp(start.Add(length))
	again := min(6*s.Policy.Period, 6*time.Hour)
	if unsure != nil || s.published() < s.Policy.OpenBatch(s.Now()) {
		again = jitter(min(s.Policy.Period, time.Hour) / 4)
	}
	return response{body: info, retryAfter: again}, nil
}

// indexIn returns the index in the log that a certificate's identifier names.
func (s *Server) indexIn(id string) (uint64, error) {
	keyID, serial, err := parseCertificateID(id)
	if err != nil {
		return 0, err
	}
	if !bytes.Equal(keyID, mtc.KeyID(s.Policy.CAID)) {
		return 0, notFound("the authority key identifier is another CA's")
	}
	if index, ok := mtc.SerialIndex(serial.Uint64()); ok && serial.IsUint64() {
		return index, nil
	}
	return 0, noSuchSerial()
}

func noSuchSerial() *problem { return notFound("this CA has no certificate with that serial number") }

// checkReplaces applies RFC 9773, section 5. The log does not say which account
// ordered a certificate, so each account's claims are kept apart: a claim gains it
// nothing, and hinders no other. If the account's claim is this very order, and still
// pending, it returns that: the client may never have had the answer. One that is ready may have been refused at finalize.
func (s *Server) checkReplaces(c *call, names []string, wishes order.Wishes) (same *order.Order, _ error) {
	id := wishes.Replaces
	// An owner who moves to this CA renews another's certificate.
	if keyID, _, err := parseCertificateID(id); id == "" || err == nil && !bytes.Equal(keyID, mtc.KeyID(s.Policy.CAID)) {
		return nil, nil
	}
	index, err := s.indexIn(id)
	if err != nil {
		return nil, malformed(`"replaces": %v`, err)
	}
	if _, found := s.batchOf(index); !found {
		if err := s.awaitCurrent(c); err != nil {
			return nil, err
		}
		if _, found = s.batchOf(index); !found {
			return nil, malformed(`"replaces": %v`, noSuchSerial())
		}
	}
	// An entry that has expired, or that this operator is still copying, is taken on trust.
	if entry, err := s.Log.Entry(index); err == nil && !slices.ContainsFunc(entry.Names, func(name string) bool { return slices.Contains(names, name) }) {
		return nil, malformed(`"replaces": that certificate has none of this order's names`)
	}
	earlier, err := s.Orders.Store.Replacing(c.account.ID, id)
	if err != nil {
		return nil, nil //nolint:nilerr // there is no such order
	}
	if earlier, err = s.Orders.Show(c.Context(), c.deadline, earlier, false); err == nil && !earlier.IsOwn() && !earlier.IsFinalized() {
		earlier, err = s.untilSure(c, earlier.ID, s.Orders.Seek) // It is forgotten, and may have been finalized since.
	}
	if errors.Is(err, order.ErrUnknown) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	switch status := s.statusBeforeOutcome(earlier); {
	case status == statusInvalid, s.outcome(c.Context(), earlier).failure != nil:
		return nil, nil //nolint:nilerr // it is invalid
	case status == statusPending && slices.Equal(earlier.Names, names) && earlier.Wishes() == wishes:
		return earlier, nil
	}
	return nil, newProblem(http.StatusConflict, typeAlreadyReplaced, "the order %s already replaces that certificate", s.home(c)+pathOrder+earlier.ID.String())
}

// replacedBy returns what an order replaces, if anything. Other operators than its front door have that from its terms.
func (s *Server) replacedBy(o *order.Order) string {
	if o.IsOwn() {
		return o.Replaces
	}
	id := o.Wishes().Replaces
	if _, _, err := parseCertificateID(id); err != nil {
		return ""
	}
	return id
}

// batchOf returns the batch of a certificate. For one that has expired it
// returns the newest batch that has. One in the open batch is taken on trust.
func (s *Server) batchOf(index uint64) (uint64, bool) {
	newest := s.Log.Latest()
	if order.MayBeInOpenBatch(s.Policy, newest, index) {
		return s.published(), true
	}
	if newest == nil {
		return 0, false
	}
	if index < newest.Batches[0].Start && newest.First() > 0 {
		return newest.First() - 1, true
	}
	i := slices.IndexFunc(newest.Batches, func(b mtc.Subtree) bool { return b.Start <= index && index < b.End })
	return newest.First() + uint64(i), i >= 0
}
