package revoke

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/client"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/revocation"
)

type linkTo func(*http.Request) http.Handler

func (l linkTo) RoundTrip(r *http.Request) (*http.Response, error) {
	answer := httptest.NewRecorder()
	l(r).ServeHTTP(answer, r)
	return answer.Result(), nil
}

func TestANoticeOutlivesItsSigners(t *testing.T) {
	log := logtest.NewWithPolicy(t, policy.Policy{Start: time.Now().Add(-9 * time.Hour / 2).Truncate(time.Second)}, 1)
	founding := log.Policy()
	board := func(path string) *Board { return OpenBoard(nil, path, log.Store, logtest.Logger(t)) }
	signed := func(from time.Time) []byte {
		d := &request.Decision{List: revocation.New([]revocation.Range{{Start: 0, End: 1 << 20}}, nil), RenewFrom: from, RenewBy: from.Add(time.Hour)}
		for number := 1; number <= 5; number++ {
			logtest.Must(t, d.Approve(founding, number, policytest.Keys(number, 0).Cosign))
		}
		return must(json.Marshal(api.Notice{Decision: d.Marshal()}))
	}
	from, path := time.Now().Truncate(time.Second), filepath.Join(t.TempDir(), NoticeFile)
	logtest.Must(t, board(path).take(signed(from)))
	log.Amend(policytest.Evict(1), policytest.Rotate(2))
	if err := board(filepath.Join(t.TempDir(), NoticeFile)).take(signed(from)); err != nil {
		t.Errorf("in the handover, the operators in force cannot give notice: %v", err)
	}
	log.Append(0, logtest.Everyone)

	restarted, forged := board(path), signed(from.Add(time.Hour))
	if restarted.Notice() == nil || restarted.take(forged) == nil {
		t.Fatal("after a restart the notice is lost, or retired keys replace it")
	}
	empty, liar := board(filepath.Join(t.TempDir(), NoticeFile)), http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(forged) })
	serving := map[int]http.Handler{1: liar, 2: liar, 3: liar, 4: restarted, 5: restarted, 6: restarted, 7: empty}

	urls := map[int]string{}
	for number := range serving {
		urls[number] = fmt.Sprint("http://operator.test:", number)
	}
	owner := client.New(founding, client.Options{URLs: urls, HTTP: &http.Client{Transport: linkTo(func(r *http.Request) http.Handler {
		if r.URL.Path == api.PathNotice {
			return serving[must(strconv.Atoi(r.URL.Port()))]
		}
		return log.Handler
	})}})
	for range 10 { // It asks in any order.
		if d, err := owner.Notice(t.Context()); err != nil || d == nil || !d.RenewFrom.Equal(from) {
			t.Fatalf("an owner gets %+v, %v", d, err)
		}
	}
	empty.poll(t.Context(), 7, func(peer int) *http.Client {
		return &http.Client{Transport: linkTo(func(*http.Request) http.Handler { return serving[peer] })}
	})
	if d := board(empty.path).Notice(); d == nil || !d.RenewFrom.Equal(from) {
		t.Errorf("an operator that lacked it has %+v", d)
	}
}

func TestNoticesOfOneRankEndAsOneEverywhere(t *testing.T) {
	log, now := logtest.New(t, 1), time.Now().Truncate(time.Second)
	var boards [2]*Board
	for i := range boards {
		from := now.Add(time.Duration(i) * time.Hour)
		d := &request.Decision{List: revocation.New([]revocation.Range{{Start: 0, End: 1 << 20}}, nil), RenewFrom: from, RenewBy: from.Add(time.Hour), Outranks: now.Add(72 * time.Hour)}
		for number := 1; number <= 5; number++ {
			logtest.Must(t, d.Approve(log.Policy(), number, policytest.Keys(number, 0).Cosign))
		}
		boards[i] = OpenBoard(nil, filepath.Join(t.TempDir(), NoticeFile), log.Store, logtest.Logger(t))
		logtest.Must(t, boards[i].take(must(json.Marshal(api.Notice{Decision: d.Marshal()}))))
	}
	for i, b := range boards {
		b.poll(t.Context(), 7, func(int) *http.Client {
			return &http.Client{Transport: linkTo(func(*http.Request) http.Handler { return boards[1-i] })}
		})
		if from := b.Notice().RenewFrom; !from.Equal(now) {
			t.Errorf("board %d has the notice from %v", i, from)
		}
	}
}

func TestAMissedNoticeIsFetchedAsSoonAsThePeersAnswer(t *testing.T) {
	inWorld(t, func(w *world) {
		_, index := w.issue("owner", "site", "a.test")
		d := &request.Decision{List: revocation.New([]revocation.Range{revocation.One(index)}, nil), RenewFrom: time.Now(), RenewBy: time.Now().Add(time.Hour)}
		for i, k := range w.author.Keys {
			logtest.Must(t, d.Approve(w.Policy, i+1, k.Cosign))
		}
		logtest.Must(t, w.Board.post(d))
		var reached atomic.Bool
		peers := &http.Client{Transport: linkTo(func(*http.Request) http.Handler {
			if reached.Load() {
				return w.Board
			}
			return http.NotFoundHandler()
		})}
		absentee := OpenBoard(nil, filepath.Join(t.TempDir(), NoticeFile), w.Judge.Log, w.Logger)
		ctx, stop := context.WithCancel(context.Background())
		defer stop()
		go func() { _ = absentee.Run(ctx, 7, func(int) *http.Client { return peers }) }()
		time.Sleep(time.Second)
		reached.Store(true)
		if time.Sleep(2 * time.Second); absentee.Notice() == nil {
			w.Error("it lacks the notice")
		}
	})
}

// sure stands in for peers that keep saying that they have no newer notice.
func sure(b *Board) *Board {
	b.heard.Store(new(time.Now().AddDate(1, 0, 0)))
	return b
}

func TestADoorThatMayHaveMissedANoticeCannotTell(t *testing.T) {
	inWorld(t, func(w *world) {
		_, index := w.issue("owner", "site", "a.test")
		d := &request.Decision{List: revocation.New([]revocation.Range{revocation.One(index)}, nil), RenewFrom: time.Now(), RenewBy: time.Now().Add(time.Hour)}
		for i, k := range w.author.Keys {
			logtest.Must(t, d.Approve(w.Policy, i+1, k.Cosign))
		}
		theirs, dir := w.Board, filepath.Join(t.TempDir(), "absent")
		w.Board = OpenBoard(nil, filepath.Join(dir, NoticeFile), w.Judge.Log, w.Logger)
		var reached atomic.Int64 // Operator 1 is silent, and those above this number are busy.
		peer := func(operator int) *http.Client {
			return &http.Client{Transport: linkTo(func(*http.Request) http.Handler {
				return http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
					switch {
					case operator == 1:
						<-r.Context().Done()
					case operator <= int(reached.Load()):
						theirs.ServeHTTP(out, r)
					default:
						http.Error(out, "{}", http.StatusServiceUnavailable)
					}
				})
			})}
		}
		expect := func(when string, wantEarly, wantSure bool) {
			if at, err := w.RenewEarly(index); at.IsZero() == wantEarly || (err == nil) != wantSure {
				w.Errorf("%s: renew at %v, %v", when, at, err)
			}
		}
		expect("before its first poll", false, false)
		ctx, stop := context.WithCancel(context.Background())
		defer stop()
		reached.Store(4)
		go func() { _ = w.Board.Run(ctx, 7, peer) }()
		time.Sleep(sureFor)
		expect("on the word of three", false, false)
		reached.Store(5)
		time.Sleep(sureFor)
		for range 2 * sureFor / time.Second {
			time.Sleep(time.Second)
			expect("on the word of four", false, true)
		}
		reached.Store(0)
		logtest.Must(t, theirs.post(d))
		time.Sleep(sureFor + time.Second)
		expect("cut off", false, false)
		reached.Store(5)
		time.Sleep(sureFor)
		expect("with a disk that cannot take the notice", false, false)
		logtest.Must(t, os.Mkdir(dir, 0o700))
		time.Sleep(sureFor)
		expect("in the end", true, true)
	})
}
