package chromium

import (
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/revocation"
	"github.com/lantern-trust/lantern/window"
)

// This file has all that depends on Chromium's version. The messages are those of
// its PKI metadata components, and each field is given with its name there.

// Versions are the major versions of Chromium that are known to read a profile.
// They verify certificates of draft -05.
const Versions = "156"

// Features must be given to --enable-features. Without the second, the files are
// read only once the browser has been idle for some seconds.
const Features = "VerifyMTCs,ImprovedStartupBestEffortDelay:StartupDelayFailsafeTimeout/1ms"

const (
	issuersComponent = "PKIMetadata"
	headsComponent   = "PKIMetadataFastpush"
	componentVersion = "1"
	manifest         = `{"version":"` + componentVersion + `"}`
)

// notAKey stands where Chromium demands the CA's key. There must never be one:
// Chromium would trust it with one cosigner, and not with five of seven.
const notAKey = "no key"

type file struct {
	component, name string
	data            []byte
}

// files returns a profile's files. All that changes from one window to the next
// is in one of them, so that no head is ever trusted without its revoked ranges.
func files(p *policy.Policy, w *window.Window, revoked *revocation.List, now time.Time) []file {
	return []file{
		{issuersComponent, "crs.pb", rootStore()},
		{issuersComponent, "mtc_config.pb", issuers(p, provedTime(p, w, now))},
		{issuersComponent, "manifest.json", []byte(manifest)},
		{headsComponent, "mtc_metadata.pb", heads(p, w, revoked, now)},
		{headsComponent, "manifest.json", []byte(manifest)},
	}
}

// provedTime is now, unless the window shows the clock to be slow.
func provedTime(p *policy.Policy, w *window.Window, now time.Time) time.Time {
	return time.Unix(max(now.Unix(), p.Close(w.Number).Unix()), 0)
}

// rootStore is older than the built-in one, so it leaves the public roots alone.
// Without it the issuers are not read.
func rootStore() []byte { return number(2, 1) } // version

func issuers(p *policy.Policy, now time.Time) []byte {
	const usable, public, mldsa44, issuer, draft05 = 3, 2, 1, 1, 1
	always := message(2, number(1, 1)) // since: one second after the epoch
	return message(1,
		message(1, number(1, uint64(now.Unix()))), // timestamp
		number(3, 1), // compatibility version
		message(5,
			message(2, []byte(p.CAID)),
			message(3, number(1, usable), always),             // state
			message(4, message(1, []byte("Lantern")), always), // operator
			message(5, []byte(notAKey)),
			number(7, issuer), number(8, public), number(14, mldsa44), number(15, draft05),
		),
	)
}

// heads relies on a list's ranges being in order and apart, since Chromium consults only
// one of them for a serial number.
func heads(p *policy.Policy, w *window.Window, revoked *revocation.List, now time.Time) []byte {
	var ranges []byte
	for r := range revoked.Ranges() {
		ranges = append(ranges, message(4, number(1, mtc.Serial(r.Start)), number(2, mtc.Serial(r.End)))...)
	}
	return slices.Concat(
		number(1, uint64(min(provedTime(p, w, now).Unix(), p.Close(w.Number+1).Unix()))), // update time, which an old window does not renew
		message(2, ranges, message(5, mtc.KeyID(p.CAID)), landmarks(p, w)),
	)
}

// landmarks ends with the last batch that Chromium can read. It tells servers of that
// one, and they would otherwise prefer a certificate that it refuses to one that it takes.
func landmarks(p *policy.Policy, w *window.Window) []byte {
	end := w.Number + 1
	for end > w.First() && p.At(end-1).MTCDraft != mtc.Draft5 {
		end--
	}
	if end == w.First() {
		return nil
	}
	log := slices.Concat(
		number(1, mtc.LogNumber),
		message(2, number(2, mtc.Landmark(w.First())), number(3, mtc.Landmark(end-1))), // active landmarks
	)
	for _, s := range Subtrees(w) {
		log = append(log, message(3, number(1, s.Start), number(2, s.End), message(3, s.Hash[:]))...) // trusted subtree
	}
	return message(6, log)
}

func number(field protowire.Number, n uint64) []byte {
	return protowire.AppendVarint(protowire.AppendTag(nil, field, protowire.VarintType), n)
}

// message encodes a string, bytes, or a message with the given fields.
func message(field protowire.Number, parts ...[]byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(nil, field, protowire.BytesType), slices.Concat(parts...))
}
