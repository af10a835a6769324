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
	"testing/synctest"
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

type counted struct {
	http.ResponseWriter
	bytes *atomic.Int64
}

func (c counted) Write(b []byte) (int, error) {
	c.bytes.Add(int64(len(b)))
	return c.ResponseWriter.Write(b)
}

func TestALargeNoticeIsFetchedOnceAndLiarsSeldom(t *testing.T) {
	inWorld(t, func(w *world) {
		ranges := make([]revocation.Range, 2*maxPolled)
		for i := range ranges {
			ranges[i] = revocation.One(uint64(2 * i))
		}
		d := &request.Decision{List: revocation.New(ranges, nil), RenewFrom: time.Now(), RenewBy: time.Now().Add(time.Hour)}
		unsigned := must(json.Marshal(api.Notice{Decision: d.Marshal()}))
		for i, k := range w.author.Keys {
			logtest.Must(t, d.Approve(w.Policy, i+1, k.Cosign))
		}
		logtest.Must(t, w.Board.post(d))
		var sent, lies atomic.Int64
		peer := func(operator int) *http.Client {
			return &http.Client{Transport: linkTo(func(*http.Request) http.Handler {
				return http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
					if operator > 1 {
						w.Board.ServeHTTP(counted{out, &sent}, r)
						return
					}
					if r.URL.Query().Get("most") != strconv.Itoa(maxPolled) {
						lies.Add(1)
					}
					_, _ = out.Write(unsigned)
				})
			})}
		}
		dir := filepath.Join(t.TempDir(), "absent")
		door := OpenBoard(nil, filepath.Join(dir, NoticeFile), w.Judge.Log, w.Logger)
		ctx, stop := context.WithCancel(context.Background())
		defer stop()
		go func() { _ = door.Run(ctx, 7, peer) }()
		expect := func(when string, times int64, has bool) {
			time.Sleep(largePause)
			copies := sent.Load() / int64(len(w.Board.posted.Load().body))
			if copies != times || lies.Load() != times || (door.Notice() != nil) != has || (door.doubt() == nil) != has {
				w.Errorf("%s: %d copies and %d lies; it has the notice: %t; %v", when, copies, lies.Load(), door.Notice() != nil, door.doubt())
			}
		}
		expect("with a disk that cannot take it", 1, false)
		logtest.Must(t, os.Mkdir(dir, 0o700))
		expect("in the end", 2, true)
	})
}

func TestADoorIsUnsureWhileALatePeerMayBearANoticeOut(t *testing.T) {
	log := logtest.NewWithPolicy(t, policy.Policy{Start: time.Now().Add(-9 * time.Hour / 2).Truncate(time.Second)}, 1)
	d := &request.Decision{List: revocation.New([]revocation.Range{{Start: 0, End: 1 << 20}}, nil), RenewFrom: time.Now(), RenewBy: time.Now().Add(time.Hour)}
	for number := 1; number <= 5; number++ {
		logtest.Must(t, d.Approve(log.Policy(), number, policytest.Keys(number, 0).Cosign))
	}
	log.Amend(policytest.Rotate(1))
	log.Append(0, logtest.Everyone)
	for _, last := range []int{6, 4} { // The even peers up to this one serve it.
		door := OpenBoard(nil, filepath.Join(t.TempDir(), NoticeFile), log.Store, logtest.Logger(t))
		synctest.Test(t, func(t *testing.T) {
			go door.poll(t.Context(), 7, func(operator int) *http.Client {
				return &http.Client{Transport: linkTo(func(*http.Request) http.Handler {
					time.Sleep(time.Duration(operator) * time.Second)
					var answer api.Notice
					if operator%2 == 0 && operator <= last {
						answer.Decision = d.Marshal()
					}
					return http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(answer) })
				})}
			})
			if time.Sleep(5500 * time.Millisecond); door.doubt() == nil {
				t.Error("it is sure, though two of five peers have shown a notice")
			}
			if time.Sleep(time.Second); door.doubt() != nil || (door.Notice() != nil) != (last == 6) {
				t.Errorf("after all answers, it has %v: %v", door.Notice(), door.doubt())
			}
		})
	}
}
