package statuspage

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/window"
)

func TestACertificateOfTheOpenBatchIsFoundAndValid(t *testing.T) {
	for _, closed := range [][]int{nil, {3}} {
		logtest.EachDense(t, closed, func(t *testing.T, l *logtest.Log) {
			s := l.Grow(300, logtest.Everyone)
			revoked := s.Size - 2
			page := New(Options{Store: l.Store, HTTP: http.DefaultClient, Now: time.Now, Revoking: func(index uint64) (bool, error) { return index == revoked, nil }})
			wantText(t, submit(page, nil), 200, fmt.Sprintf("Batch %d is open, with 300 entries", s.Batch))
			for _, i := range []int{0, 299} {
				index, drawn := l.Shown().Start+uint64(i), s.Root.String()[:10]+" signed slice head"
				wantCertificate(t, page, l.Instant(i), "Certificate Valid", fmt.Sprintf("entry %d, in batch %d", index, s.Batch), drawn, "compact form")
				for _, typed := range []string{fmt.Sprint(index), fmt.Sprint(mtc.Serial(index)), fmt.Sprintf("serial=%014X", mtc.Serial(index))} {
					wantText(t, submit(page, asking(typed)), 200, "signed by its validators", fmt.Sprintf("entry %d,", index), drawn)
				}
				wantText(t, submit(page, asking(l.Author.Site(s.Batch, i).Names[0])), 200, fmt.Sprintf("%d batch %d", index, s.Batch), "!not usable", "!revoked")
			}
			wantText(t, submit(page, asking(fmt.Sprint(s.Size))), 404, "No live batch")

			wantCertificate(t, page, l.Instant(298), "Revoked", "once batch", "!Certificate Valid")
			wantText(t, submit(page, asking(fmt.Sprint(revoked))), 200, "Revoked")
			wantText(t, submit(page, asking(l.Author.Site(s.Batch, 298).Names[0])), 200, "revoked")
		})
	}
}

func TestWithoutInstantThePageShowsNoOpenEntry(t *testing.T) {
	l := logtest.New(t, 3)
	l.Author.Format = window.Format3
	s := l.Grow(1, logtest.Everyone)
	wantText(t, submit(mirrorOf(l), asking(fmt.Sprint(s.Size-1))), 404, "No live batch")
	wantText(t, submit(mirrorOf(l), asking(l.Author.Site(s.Batch, 0).Names[0])), 200, "No entry for this name")
}

func TestAnOperatorThatCannotTellOfARevocationVouchesForNothing(t *testing.T) {
	l := logtest.NewDense(t, mtc.Draft5)
	s := l.Grow(1, logtest.Everyone)
	page := New(Options{Store: l.Store, HTTP: http.DefaultClient, Now: time.Now, Revoking: func(uint64) (bool, error) { return false, logstore.ErrNotYet }})
	wantCertificate(t, page, l.Instant(0), revocationsUnread, "!Certificate Valid")
	for _, q := range []string{fmt.Sprint(s.Size - 1), l.Author.Site(s.Batch, 0).Names[0]} {
		wantText(t, submit(page, asking(q)), 200, revocationsUnread)
	}
}
