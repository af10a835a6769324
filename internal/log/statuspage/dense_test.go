package statuspage

import (
	"encoding/base64"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	made "github.com/lantern-trust/lantern/internal/lab/history"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/operator/issuertest"
	"github.com/lantern-trust/lantern/revocation"
)

// mirrorOf returns the page of a mirror that has l. No batch is due, so it needs no word from the operators.
func mirrorOf(l *logtest.Log) http.Handler {
	return New(Options{Store: l.Store, HTTP: http.DefaultClient, Now: time.Now})
}

func wantCertificate(t *testing.T, page http.Handler, der []byte, phrases ...string) {
	t.Helper()
	wantText(t, submit(page, asking(asPEM("CERTIFICATE", der))), 200, phrases...)
}

func TestADenseLogIsShown(t *testing.T) {
	logtest.EachDense(t, []int{3, 0, 700}, func(t *testing.T, l *logtest.Log) {
		page, n := mirrorOf(l), l.Latest().Number
		wantText(t, submit(page, nil), 200, fmt.Sprint("Newest batch: ", n), "published within 1s. Entries: 700. Signed by 7 of 7")
		wantCertificate(t, page, l.Certificate(0, 1), "Certificate Valid", "in batch 0")
		for _, i := range []int{0, 699} { // one in each subtree
			index := l.Latest().Head().Start + uint64(i)
			_, to, _ := l.Latest().SubtreeOf(index)
			place, drawn := fmt.Sprintf("entry %d, in batch %d", index, n), to.Hash.String()[:10]+" signed batch head"
			wantCertificate(t, page, l.Certificate(n, i), "Certificate Valid", place, drawn)
			wantCertificate(t, page, l.Standalone(n, i), "Certificate Valid", place, drawn)
			wantText(t, submit(page, asking(fmt.Sprint(index))), 200, "signed by its validators", drawn)
			wantText(t, submit(page, asking(l.Author.Site(n, i).Names[0])), 200, fmt.Sprintf("%d batch %d", index, n))
		}
		wantText(t, submit(page, asking(fmt.Sprint(l.Latest().Head().Start-1))), 404, "No live batch")
	})
}

func TestWhatADenseLogDoesNotBearOutIsNotValid(t *testing.T) {
	logtest.EachDense(t, []int{3}, func(t *testing.T, l *logtest.Log) {
		other, n := l.Fork(), l.Count()
		other.Append(3, logtest.Everyone)
		wantCertificate(t, mirrorOf(l), other.Standalone(n, 1), "Certificate Valid", "by its own signatures", "!this entry")
		wantCertificate(t, mirrorOf(l), other.Certificate(n, 1), "Does not verify", "not published")

		w := l.Append(3, logtest.Everyone)
		wantCertificate(t, mirrorOf(l), other.Certificate(n, 1), "Does not verify", "!this entry")
		wantCertificate(t, mirrorOf(l), other.Standalone(n, 1), "has another entry", "!Certificate Valid", "!this entry")

		l.Revoke(0, revocation.New([]revocation.Range{revocation.One(w.Head().Start)}, nil))
		wantCertificate(t, mirrorOf(l), l.Certificate(n, 0), "Revoked")
		wantCertificate(t, mirrorOf(l), l.Standalone(n, 0), "Revoked")
	})
}

func TestAValidatorThatSignedOnlyASliceCountsUpToThere(t *testing.T) {
	logtest.EachDense(t, []int{3}, func(t *testing.T, l *logtest.Log) {
		plain := *l.Author
		l.Author.Sites = func(batch uint64, i int) (made.Site, bool) {
			site := plain.Site(batch, i)
			site.Names, site.Validators = []string{fmt.Sprintf("short%d.test", i)}, issuertest.Set(1, 2, 3, 4, 7)
			return site, true
		}
		w := l.Append(2, everyone&^issuertest.Set(7))
		l.Slice(7, w.Size-1)
		page := mirrorOf(l)
		wantCertificate(t, page, l.Certificate(w.Number, 0), "Certificate Valid", "operator-7 yes signed")
		wantCertificate(t, page, l.Certificate(w.Number, 1), "Not usable yet", "Yet to sign: operator-7", "operator-7 yes not signed")
		wantText(t, submit(page, asking(fmt.Sprint(w.Size-2))), 200, "signed by its validators")
		wantText(t, submit(page, asking(fmt.Sprint(w.Size-1))), 200, "Not usable yet")
		wantText(t, submit(page, asking("short0.test")), 200, "!not usable yet")
		wantText(t, submit(page, asking("short1.test")), 200, "not usable yet")
	})
}

func TestALongCertificateIsPostedOnToAnOperator(t *testing.T) {
	logtest.EachDense(t, []int{3}, func(t *testing.T, l *logtest.Log) {
		long, operator := l.Standalone(l.Latest().Number, 0), l.Policy().Operator(1).URL
		w := submit(mirrorOf(l), asking(asPEM("CERTIFICATE", long)))
		wantText(t, w, 200, "Ask an operator: operator-1")
		posted := `name="certificate" value="` + base64.RawURLEncoding.EncodeToString(long) + `"`
		if body := w.Body.String(); !strings.Contains(body, posted) || !strings.Contains(body, `formaction="`+operator+`/"`) {
			t.Error("the operator is not asked about the certificate")
		}
		if _, targets, _ := strings.Cut(w.Header().Get("Content-Security-Policy"), "form-action"); !strings.Contains(targets, " "+strings.Join(strings.Split(operator, "/")[:3], "/")) {
			t.Errorf("a browser may post only to%s", targets)
		}
	})
}
