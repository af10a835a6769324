package witness

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	cosignature "github.com/transparency-dev/formats/note"
	"golang.org/x/mod/sumdb/note"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/lantern-trust/lantern/internal/log/logclient"
	"github.com/lantern-trust/lantern/internal/log/logserver"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/window"
)

// A fakeWitness follows tlog-witness, and checks proofs with package tlog.
type fakeWitness struct {
	line   string // of a policy
	signer note.Signer

	mu      sync.Mutex
	size    int64
	root    tlog.Hash
	knows   string // a part of the one signature line that it takes, or empty for any
	instead http.HandlerFunc
}

func newWitness(t *testing.T, label string) *fakeWitness {
	secret, public, err := note.GenerateKey(rand.Reader, label+".test")
	logtest.Must(t, err)
	w := new(fakeWitness)
	w.signer, err = cosignature.NewSignerForCosignatureV1(secret)
	logtest.Must(t, err)
	w.line = fmt.Sprintf("witness %s %s %s\n", label, public, logtest.Serve(t, w))
	return w
}

func (w *fakeWitness) ServeHTTP(rw http.ResponseWriter, r *http.Request) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.instead != nil {
		w.instead(rw, r)
		return
	}
	body, _ := io.ReadAll(r.Body)
	parts := strings.Split(string(body), "\n\n")
	head, text := strings.Split(parts[0], "\n"), strings.Split(parts[1], "\n")
	var old, size int64
	_, _ = fmt.Sscanf(head[0]+" "+text[1], "old %d %d", &old, &size)
	root, _ := tlog.ParseHash(text[2])
	var proof tlog.TreeProof
	for _, line := range head[1:] {
		hash, _ := tlog.ParseHash(line)
		proof = append(proof, hash)
	}
	switch {
	case len(body) > 10<<10 || old > size:
		rw.WriteHeader(http.StatusBadRequest)
	case !strings.Contains(parts[2], w.knows):
		rw.WriteHeader(http.StatusForbidden)
	case old != w.size:
		rw.WriteHeader(http.StatusConflict)
		_, _ = fmt.Fprintln(rw, w.size)
	case old > 0 && tlog.CheckTree(proof, size, root, old, w.root) != nil:
		rw.WriteHeader(http.StatusUnprocessableEntity)
	default:
		w.size, w.root = size, root
		signed, _ := note.Sign(&note.Note{Text: parts[1] + "\n"}, w.signer)
		_, _ = rw.Write(signed[len(parts[1])+2:])
	}
}

// An operator pushes a log, and serves it with what comes back.
type operator struct {
	*Pusher
	client *logclient.Client
}

func newOperator(t *testing.T, l *logtest.Log, p *Policy) *operator {
	o := &operator{Pusher: NewPusher(p, l.Store, prometheus.NewRegistry(), logtest.Logger(t))}
	server := logserver.New(l.Store, logserver.Limits{}, logtest.Logger(t))
	server.ServeWitnessed(o.Cosigned)
	var err error
	o.client, err = logclient.New(logtest.Serve(t, server), l.Policy(), nil)
	logtest.Must(t, err)
	return o
}

func (o *operator) pushTo(t *testing.T, i int) error { return o.push(t.Context(), o.witnesses[i]) }

func mustParse(t *testing.T, text string) *Policy {
	p, err := parse([]byte(text))
	logtest.Must(t, err)
	return p
}

func check(t *testing.T, p *Policy, l *logtest.Log, der []byte, operators ...*operator) ([]string, error) {
	c, err := mtc.ParseCertificate(der)
	logtest.Must(t, err)
	head, err := c.Head()
	logtest.Must(t, err)
	var clients []*logclient.Client
	for _, o := range operators {
		clients = append(clients, o.client)
	}
	return p.Check(t.Context(), window.Origin(l.Policy()), clients, head)
}

func TestACertificateIsWitnessedOnceItsEntryIsCosigned(t *testing.T) {
	logtest.EachDense(t, []int{300, 70}, func(t *testing.T, l *logtest.Log) {
		p := mustParse(t, newWitness(t, "a").line+"quorum a")
		o, n := newOperator(t, l, p), l.Latest().Number
		if _, err := check(t, p, l, l.Certificate(n, 3), o); !errors.Is(err, ErrUnwitnessed) {
			t.Fatalf("before any push: %v", err)
		}
		logtest.Must(t, o.pushTo(t, 0))
		l.Grow(600, logtest.Everyone)
		if _, err := check(t, p, l, l.Instant(599), o); !errors.Is(err, errBehind) {
			t.Fatalf("after the last push: %v", err)
		}
		logtest.Must(t, o.pushTo(t, 0))
		for i, der := range [][]byte{l.Certificate(n-1, 299), l.Certificate(n, 3), l.Standalone(n, 69), l.Instant(599)} {
			if names, err := check(t, p, l, der, o); err != nil || fmt.Sprint(names) != "[a.test]" {
				t.Errorf("certificate %d: %v, %v", i, names, err)
			}
		}
		if _, _, err := window.VerifyCheckpoint(l.Policy(), o.Cosigned(path(p.witnesses[0]))); err != nil {
			t.Errorf("what is served lacks the operators' signatures: %v", err)
		}
	})
}

func TestAWitnessVouchesForOneSideOfAFork(t *testing.T) {
	l, p := logtest.NewDense(t, mtc.Draft9, 10), mustParse(t, newWitness(t, "a").line+"quorum a")
	fork := l.Fork()
	l.Append(20, logtest.Everyone)
	fork.Append(20, logtest.Everyone)
	honest, forking := newOperator(t, l, p), newOperator(t, fork, p)
	logtest.Must(t, honest.pushTo(t, 0))
	if err := forking.pushTo(t, 0); err == nil || !strings.Contains(err.Error(), "signed a fork") {
		t.Fatalf("the second side: %v", err)
	}
	if _, err := check(t, p, l, l.Certificate(1, 5), forking, honest); err != nil {
		t.Error(err)
	}
	if _, err := check(t, p, l, fork.Certificate(1, 5), forking, honest); !errors.Is(err, errFork) {
		t.Errorf("the second side's certificate: %v", err)
	}
	// The true cosignature, beside the fork's tiles.
	forking.held.Store(path(p.witnesses[0]), honest.Cosigned(path(p.witnesses[0])))
	if _, err := check(t, p, l, fork.Certificate(1, 5), forking); !errors.Is(err, ErrUnwitnessed) || errors.Is(err, errFork) {
		t.Errorf("with a borrowed cosignature: %v", err)
	}
}

func TestWitnessesCountEachByItsOwnCheckpoint(t *testing.T) {
	l := logtest.NewDense(t, mtc.Draft9, 10)
	p := mustParse(t, newWitness(t, "a").line+newWitness(t, "b").line+newWitness(t, "c").line+"group g 2 a b c\nquorum g")
	first, second := newOperator(t, l, p), newOperator(t, l, p)
	logtest.Must(t, first.pushTo(t, 0))
	logtest.Must(t, second.pushTo(t, 0))
	if _, err := check(t, p, l, l.Certificate(0, 1), first, second); !errors.Is(err, ErrUnwitnessed) {
		t.Fatalf("one witness at two operators: %v", err)
	}
	l.Append(5, logtest.Everyone)
	logtest.Must(t, second.pushTo(t, 2))
	if names, err := check(t, p, l, l.Certificate(0, 1), first, second); err != nil || fmt.Sprint(names) != "[a.test c.test]" {
		t.Errorf("%v, %v", names, err)
	}
}

func TestACosignatureOnAnotherLogOrByAnotherKeyIsNone(t *testing.T) {
	l, w := logtest.NewDense(t, mtc.Draft9, 10), newWitness(t, "a")
	p := mustParse(t, w.line+"quorum a")
	o := newOperator(t, l, p)
	checkpoint, _ := l.Checkpoint()
	text := strings.TrimSuffix(string(textOf(checkpoint)), "\n")
	for signer, text := range map[note.Signer]string{w.signer: "other" + text, newWitness(t, "a").signer: text} {
		signed, err := note.Sign(&note.Note{Text: text}, signer)
		logtest.Must(t, err)
		o.held.Store(path(p.witnesses[0]), signed)
		if _, err := check(t, p, l, l.Certificate(0, 1), o); !errors.Is(err, ErrUnwitnessed) {
			t.Errorf("%s: %v", signed, err)
		}
	}
}

func TestAWitnessNeedsToKnowOnlyOneKey(t *testing.T) {
	l, w := logtest.NewDense(t, mtc.Draft9, 10), newWitness(t, "a")
	o := newOperator(t, l, mustParse(t, w.line+"quorum a"))
	w.knows = mtc.NoteName(l.Policy().Operator(4).CosignerID) + " "
	logtest.Must(t, o.pushTo(t, 0))
}

func TestABadAnswerIsNamedAndTheLastCosignatureStays(t *testing.T) {
	l, w := logtest.NewDense(t, mtc.Draft9, 10), newWitness(t, "a")
	o := newOperator(t, l, mustParse(t, w.line+"quorum a"))
	logtest.Must(t, o.pushTo(t, 0))
	held := o.Cosigned(path(o.witnesses[0]))
	l.Append(5, logtest.Everyone)
	for _, c := range []struct {
		status     int
		body, want string
	}{
		{200, "", "no valid cosignature"},
		{200, string(held[bytes.LastIndex(held, []byte("— ")):]), "no valid cosignature"},
		{200, strings.Repeat("x", 1<<20), "no valid cosignature"},
		{403, "", "lantern vkeys"},
		{404, "", "lantern vkeys"},
		{409, "-1\n", `size as "-1\n"`},
		{409, "5\n", "changes with each call"},
		{409, "99999\n", "larger than this one"},
		{500, "a\nb", `500: "a\nb"`},
	} {
		w.mu.Lock()
		w.instead = func(rw http.ResponseWriter, _ *http.Request) {
			rw.WriteHeader(c.status)
			_, _ = io.WriteString(rw, c.body)
		}
		w.mu.Unlock()
		if err := o.pushTo(t, 0); err == nil || !strings.Contains(err.Error(), c.want) || !bytes.Equal(o.Cosigned(path(o.witnesses[0])), held) {
			t.Errorf("status %d, want %q: %v", c.status, c.want, err)
		}
	}
}

func TestAPolicyMustDemandSomething(t *testing.T) {
	a := newWitness(t, "a").line
	mustParse(t, "\ufeff# ours\r\n"+strings.TrimSpace(a)+" \r\n\r\nquorum a\r\n")
	for text, want := range map[string]string{
		"":                             "must define a quorum",
		a + "quorum none":              "needs no witness",
		a + "group g 0 a\nquorum g":    "needs no witness",
		a + "group g 2 a a\nquorum g":  "counts twice",
		"witness a key https://a.test": "invalid witness config",
		strings.Replace(a, "http://", "ftp://", 1) + "quorum a": "http or https",
	} {
		if _, err := parse([]byte(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: %v, want %q", text, err, want)
		}
	}
}
