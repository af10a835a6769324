package mirror_test

import (
	"encoding/json"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/log/audit"
	"github.com/lantern-trust/lantern/internal/log/export"
	"github.com/lantern-trust/lantern/internal/log/logclient"
	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/log/mirror"
	"github.com/lantern-trust/lantern/mtctls"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/verify"
	"github.com/lantern-trust/lantern/window"
)

// replace has a newcomer, who serves the log at a URL of its own, take a seat.
func replace(t *testing.T, l *logtest.Log, leaver, newcomer int) {
	url := logtest.Serve(t, l.Handler)
	l.Amend(policytest.Evict(leaver), policytest.Admit(newcomer), func(p *policy.Policy) { p.Operators[len(p.Operators)-1].URL = url })
	l.Append(3, logtest.Everyone)
}

func amendThrice(t *testing.T, l *logtest.Log) {
	replace(t, l, 1, 8)
	l.Amend(policytest.Rotate(3), policytest.Evict(2))
	l.Append(0, logtest.Everyone)
	replace(t, l, 4, 9)
	l.Append(300, logtest.Everyone)
}

func auditOne(t *testing.T, p *policy.Policy, url string) audit.Result {
	results, err := audit.Run(t.Context(), audit.Options{Policy: p, Sources: []string{url}, Grace: time.Millisecond})
	logtest.Must(t, err)
	return results[0]
}

func TestReadersFollowFromTheFoundingPolicy(t *testing.T) {
	start := time.Now().Truncate(time.Second).Add(-8 * time.Hour) // so that the last amendment is in force
	l := logtest.NewWithPolicy(t, policy.Policy{WindowLength: logtest.WindowLength, Start: start}, 5)
	founding, state := l.Policy(), filepath.Join(t.TempDir(), "view")
	running, offline := emptyCopy(t, l), emptyCopy(t, l)
	follower, _ := follow(t, running, mirror.Options{})
	_, stop := follow(t, offline, mirror.Options{})
	awaitWhole(t, offline, l)
	stop()
	refresh := func(sources ...string) {
		t.Helper()
		u, err := mtctls.NewUpdater(founding, mtctls.Options{StateFile: state, Sources: sources})
		logtest.Must(t, err)
		logtest.Must(t, u.Refresh(t.Context()))
		if got := u.Verifier().View()[0]; got.Hash() != l.Latest().Hash() || u.Verifier().Policy().RevisionHash() != l.Policy().RevisionHash() {
			t.Fatalf("the updater has window %d and %d amendments", got.Number, u.Verifier().Policy().Revision())
		}
	}
	refresh()

	amendThrice(t, l)
	refresh()
	awaitWhole(t, running, l)
	logtest.Eventually(t, "the sources are the operators in force", func() bool {
		return slices.EqualFunc(follower.Sources(), l.Policy().Operators, func(s mirror.SourceStatus, o policy.Operator) bool { return s.URL == o.URL })
	})
	offline = logtest.Open(t, offline.Dir, founding, logstore.Config{})
	follow(t, offline, mirror.Options{}, running.URL)
	awaitWhole(t, offline, l)

	dir := t.TempDir()
	snapshot, err := logstore.OpenSnapshot(offline.Dir, founding, logtest.Logger(t))
	logtest.Must(t, err)
	_, err = export.Run(t.Context(), snapshot, export.Options{Dir: dir})
	logtest.Must(t, errors.Join(err, os.Remove(state)))
	static := logtest.Serve(t, http.FileServer(http.Dir(dir)))
	refresh(static)
	if r := auditOne(t, founding, static); r.Verdict != audit.OK {
		t.Errorf("the export is %s: %s", r.Verdict, r.Reason)
	}
	results, err := audit.Run(t.Context(), audit.Options{Policy: founding, Sample: 1})
	logtest.Must(t, err)
	if !slices.EqualFunc(results, l.Policy().Operators, func(r audit.Result, o policy.Operator) bool { return r.Source == o.URL && r.Verdict == audit.OK }) {
		t.Errorf("the audit of the operators gave %+v", results)
	}
}

func TestAWithheldAmendmentShowsAsStale(t *testing.T) {
	l := logtest.New(t, 5)
	founding := l.Policy()
	amendThrice(t, l)
	answering := func(second http.HandlerFunc) string {
		mux := http.NewServeMux()
		mux.Handle("/", l.Handler)
		mux.Handle(api.AmendmentPath(2), second)
		return logtest.Serve(t, mux)
	}
	withholder := answering(http.NotFound)
	if r := auditOne(t, founding, withholder); r.Verdict != audit.Stale || !strings.Contains(r.Reason, "amendment 2") {
		t.Errorf("the withholder is %s: %s", r.Verdict, r.Reason)
	}
	c, _ := logclient.New(withholder, founding, nil)
	for n := range l.Count() {
		// Window 3 records the second amendment.
		if _, err := c.Window(t.Context(), n); n < 3 && err != nil || n >= 3 && !errors.Is(err, logclient.ErrMissing) {
			t.Errorf("window %d: %v", n, err)
		}
	}

	replayer := answering(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(l.Chain().MarshalRecord(1)) })
	r := auditOne(t, founding, replayer)
	if r.Verdict != audit.Wrong {
		t.Fatalf("the replayer is %s: %s", r.Verdict, r.Reason)
	}
	data, _ := json.Marshal(r.Evidence)
	evidence, err := audit.ParseEvidence(data)
	logtest.Must(t, err)
	_, err = evidence.Check(t.Context(), founding)
	logtest.Must(t, err)

	copied := logtest.NewCopy(t, founding, logstore.Config{})
	follow(t, copied, mirror.Options{}, withholder, replayer, l.URL)
	awaitWhole(t, copied, l)
}

func TestAStoreTakesNothingUnderAReplacedPolicy(t *testing.T) {
	l := logtest.New(t, 5)
	founding, unamended, rival := l.Policy(), l.Fork(), l.Fork()
	replace(t, l, 1, 8)
	for range 4 * logtest.WindowLength { // until no batch is listed on both sides
		unamended.Append(0, logtest.Everyone)
		rival.Append(0, logtest.Everyone)
	}
	replace(t, rival, 2, 9)
	for _, fork := range []*logtest.Log{unamended, rival} {
		if err := l.Publish(fork.Latest()); !errors.Is(err, logstore.ErrConflict) {
			t.Errorf("got %v", err)
		}
	}
	if err := unamended.Publish(l.Latest()); !errors.Is(err, logstore.ErrConflict) || unamended.Chain().Len() > 0 {
		t.Errorf("an amendment that the store's windows ignore: %v", err)
	}

	alone, err := window.ParseSigned(l.Policy(), l.Latest().Marshal())
	logtest.Must(t, err)
	if err := logtest.NewCopy(t, founding, logstore.Config{}).Publish(alone); !errors.Is(err, logstore.ErrNotYet) {
		t.Errorf("a window without its amendment: %v", err)
	}
}

func TestAQuorumThatIgnoresAnAmendmentIsAFork(t *testing.T) {
	l := logtest.New(t, 5)
	founding, c, unamended := l.Policy(), emptyCopy(t, l), l.Fork()
	replace(t, l, 1, 8)
	for range 3 {
		unamended.Append(0, logtest.Everyone)
	}
	_, stop := follow(t, c, mirror.Options{})
	awaitWhole(t, c, l)
	stop()
	follow(t, c, mirror.Options{}, unamended.URL)
	logtest.Eventually(t, "the mirror has the evidence", func() bool { return c.Progress().Forks > 0 })
	if c.Latest().Hash() != l.Latest().Hash() {
		t.Errorf("the mirror went over to window %d of the fork", c.Latest().Number)
	}

	u, err := mtctls.NewUpdater(founding, mtctls.Options{Sources: []string{unamended.URL}})
	logtest.Must(t, errors.Join(err, u.Verifier().Update(l.View())))
	if err := u.Refresh(t.Context()); !errors.As(err, new(*verify.ConflictError)) {
		t.Errorf("the updater says: %v", err)
	}
}

func TestReplacedKeysCannotVouchForALargerLog(t *testing.T) {
	l := logtest.New(t, 5)
	founding, unamended := l.Policy(), l.Fork()
	l.Amend(policytest.Rotate(1), policytest.Rotate(2))
	l.Append(0, logtest.Everyone)
	l.Append(0, logtest.Everyone)
	c, _ := logclient.New(unamended.URL, founding, nil)
	checkpoint := func() error {
		note, err := c.UncheckedCheckpoint(t.Context())
		logtest.Must(t, err)
		_, err = c.CheckCheckpoint(note, l.Latest())
		return err
	}
	if err := checkpoint(); err != nil {
		t.Errorf("an old checkpoint: %v", err)
	}
	unamended.Append(1000, firstFive)
	if err := checkpoint(); !errors.As(err, new(*logclient.WrongError)) {
		t.Errorf("a new one: %v", err)
	}
}

func TestADamagedAmendmentIsFetchedAgain(t *testing.T) {
	l := logtest.New(t, 5)
	founding, c := l.Policy(), emptyCopy(t, l)
	amendThrice(t, l)
	_, stop := follow(t, c, mirror.Options{})
	awaitWhole(t, c, l)
	stop()
	logtest.FlipBit(t, filepath.Join(c.Dir, "amendments", "002"), 100)
	if err := logstore.Check(c.Dir, founding); !errors.Is(err, logstore.ErrDamaged) {
		t.Errorf("got %v", err)
	}
	c = logtest.Open(t, c.Dir, founding, logstore.Config{})
	follow(t, c, mirror.Options{})
	awaitWhole(t, c, l)
	logtest.Must(t, logstore.Check(c.Dir, founding))
}
