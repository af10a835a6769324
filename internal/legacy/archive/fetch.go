package archive

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

// PeerPattern is where peers ask for lists. The answer is sections of the file,
// each after its size(4): the header, and then all from the given page up to the
// index. 404 means that the operator lacks the list, and has no way to make it.
const PeerPattern = "GET /outcomes/{batch}/{page}"

// namesPart, in place of a page, asks only for the section with the names of the pages.
const namesPart = "names"

const (
	// turnTime is how long one peer may take, before the next goes on from there.
	turnTime = 20 * time.Second
	// promptTime is how long a peer may take over a list, and still be asked first for the next.
	promptTime = time.Second
	// lostPause is how often peers are asked again for a list that none had, if an
	// owner wants it.
	lostPause = 10 * time.Second
	// servingRate is the bytes a second that one peer can take, whatever the others do.
	servingRate = 32 << 20
)

var errNotHeld = errors.New("the peer does not have the list")

func (a *Archive) peersIn(p *policy.Policy) (peers []int) {
	for number := range p.Members().All() {
		if number != a.Self {
			peers = append(peers, number)
		}
	}
	// Operators that catch up together begin with different peers.
	split := a.Self % max(len(peers), 1)
	return slices.Concat(peers[split:], peers[:split])
}

// fillGaps fetches the missing lists: those that owners ask for, and then the newest.
func (a *Archive) fillGaps(ctx context.Context) {
	var peers []int // the last that was of use comes first
	revision := -1
	for ctx.Err() == nil {
		if p := a.newest(); p.Revision() != revision {
			peers, revision = a.peersIn(p), p.Revision()
		}
		a.mu.Lock()
		queue := slices.Sorted(maps.Keys(a.gaps))
		a.mu.Unlock()
		for len(queue) > 0 && ctx.Err() == nil {
			a.fillAsked(ctx, peers)
			if n := queue[len(queue)-1]; a.wanted(n, false) {
				a.fill(ctx, n, peers)
			}
			queue = queue[:len(queue)-1]
		}
		if a.Missing() == 0 {
			select {
			case <-a.toFetch:
			case <-ctx.Done():
			}
		}
		pace.For(ctx, retryPause/4)
	}
}

func (a *Archive) fillAsked(ctx context.Context, peers []int) {
	a.mu.Lock()
	asked := a.asked
	a.asked = nil
	a.mu.Unlock()
	if asked != nil && a.wanted(*asked, true) {
		a.fill(ctx, *asked, peers)
	}
}

func (a *Archive) wanted(n uint64, asked bool) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	g := a.gaps[n]
	return g != nil && (!g.lost || asked && time.Since(g.triedAt) > lostPause)
}

// fill tries once to get list n. It may reorder peers.
func (a *Archive) fill(ctx context.Context, n uint64, peers []int) {
	w, err := a.Log.Window(n)
	if err != nil {
		return // The log is fetching it.
	}
	j := &job{Archive: a, name: w.Outcomes}
	defer j.close()
	if j.salvage(ctx, n) == nil || j.drain(ctx.Err, &working{policy: a.newest(), read: a.Read}) == nil {
		_ = j.finish(ctx) // It reports its own failure.
		return
	}
	lacking := 0
	for fruitless := 0; fruitless < len(peers) && ctx.Err() == nil; {
		before, began := j.next(), time.Now()
		err := j.fetch(ctx, peers[0], n)
		if err == nil {
			if time.Since(began) > promptTime {
				rotate(peers)
			}
			_ = j.finish(ctx)
			return
		}
		a.Logger.Debug("cannot fetch an outcome list", "batch", n, "peer", peers[0], "error", err)
		fruitless++
		if j.next() > before {
			fruitless, lacking = 0, 0
		} else if errors.Is(err, errNotHeld) {
			lacking++
		}
		rotate(peers)
	}
	// A quorum computed the list. If so many lack it that one of them is an honest
	// operator of that quorum, it is from before archives were kept.
	if lacking >= a.Policy.Quorum-1 {
		a.giveUp(n)
		return
	}
	pace.For(ctx, retryPause/4) // or peers that are down would be dialed without rest
}

func rotate(peers []int) { copy(peers, append(slices.Clone(peers[1:]), peers[0])) }

func (a *Archive) giveUp(n uint64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if g := a.gaps[n]; g != nil {
		if !g.lost {
			a.Logger.Error("no peer has an outcome list, so its owners are told that it has expired", "batch", n)
		}
		*g = gap{lost: true, triedAt: time.Now()}
	}
}

// salvage takes the good front of a damaged file. If only its index was bad, that is all.
func (j *job) salvage(ctx context.Context, n uint64) error {
	f, err := openFile(j.Dir, n)
	if err != nil {
		return err
	}
	defer f.Close()
	names := sync.OnceValues(func() ([]mtc.Hash, error) { return parseNames(f.names()) })
	return j.drain(ctx.Err, untrusted{j.newest(), f.section, names})
}

func (j *job) fetch(ctx context.Context, peer int, n uint64) error {
	ctx, cancel := context.WithTimeout(ctx, turnTime)
	defer cancel()
	answer, err := j.call(ctx, peer, n, strconv.Itoa(j.next()))
	if err != nil {
		return err
	}
	defer answer.Close()
	stream, names := bufio.NewReader(answer), sync.OnceValues(func() ([]mtc.Hash, error) { return parseNames(j.agreed(ctx, n, namesPart)) })
	return j.drain(ctx.Err, untrusted{j.newest(), func(int) ([]byte, error) { return readSection(stream) }, names})
}

// call asks a peer for a part of list n.
func (a *Archive) call(ctx context.Context, peer int, n uint64, part string) (io.ReadCloser, error) {
	call, err := http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprintf("https://peer/outcomes/%d/%s", n, part), nil)
	if err != nil {
		return nil, err
	}
	resp, err := a.Peer(peer).Do(call)
	if err != nil {
		return nil, err
	}
	if resp.StatusCode == http.StatusOK {
		return resp.Body, nil
	}
	_ = resp.Body.Close() // It has nothing to say.
	if resp.StatusCode == http.StatusNotFound {
		return nil, errNotHeld
	}
	return nil, errors.New(resp.Status)
}

func readSection(stream io.Reader) ([]byte, error) {
	var size uint32
	if err := binary.Read(stream, binary.BigEndian, &size); err != nil {
		return nil, err
	}
	if size > maxSection {
		return nil, fmt.Errorf("a section of %d bytes is over the limit", size)
	}
	data := make([]byte, size)
	_, err := io.ReadFull(stream, data)
	return data, err
}

// ServeHTTP answers a peer's call of PeerPattern.
func (a *Archive) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	n, badBatch := strconv.ParseUint(r.PathValue("batch"), 10, 64)
	page, badPage := strconv.ParseUint(r.PathValue("page"), 10, 24)
	part := r.PathValue("page")
	if badBatch != nil || badPage != nil && part != namesPart && part != droppedPart {
		w.WriteHeader(http.StatusBadRequest)
		return
	}
	if status := a.statusOf(n); status != http.StatusOK {
		w.WriteHeader(status)
		return
	}
	f, err := openFile(a.Dir, n)
	if err == nil {
		defer f.Close()
		_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(2 * turnTime))
		switch share := a.serving[a.Caller(r)]; part {
		case namesPart:
			err = sendSection(r.Context(), w, share, f.names)
		case droppedPart:
			err = a.failedToReadMarks(n, a.sendMarks(r.Context(), w, share, n))
		default:
			err = a.send(r.Context(), w, share, f, int(page))
		}
	}
	if errors.Is(err, ErrDamaged) || errors.Is(err, os.ErrNotExist) {
		_ = a.failedToRead(n, err) // The peer finds the answer cut short.
	}
}

func (a *Archive) statusOf(n uint64) int {
	a.mu.Lock()
	defer a.mu.Unlock()
	switch g := a.gaps[n]; {
	case n < a.floor && a.dated, g != nil && !g.damaged:
		return http.StatusNotFound
	case n < a.floor, n >= a.next, g != nil:
		return http.StatusServiceUnavailable
	}
	return http.StatusOK
}

func (a *Archive) send(ctx context.Context, w io.Writer, share *rate.Limiter, f *file, page int) error {
	for i := headerSection; i < pageSection(f.pages); i = max(i+1, pageSection(page)) {
		if err := sendSection(ctx, w, share, func() ([]byte, error) { return f.section(i) }); err != nil {
			return err
		}
	}
	return nil
}

// sendMarks sends list n's marks, if it has any. They go a section at a time, so that a peer
// which reads nothing holds little memory.
func (a *Archive) sendMarks(ctx context.Context, w io.Writer, share *rate.Limiter, n uint64) error {
	f, err := openPath(droppedPath(a.Dir, n), n)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer f.Close()
	err = binary.Write(w, binary.BigEndian, uint32(f.table))
	for i := 0; i < f.sections() && err == nil; i++ {
		var data []byte
		if data, err = f.section(i); err == nil {
			err = share.WaitN(ctx, len(data))
		}
		if err == nil {
			_, err = w.Write(data)
		}
	}
	return err
}

func sendSection(ctx context.Context, w io.Writer, share *rate.Limiter, read func() ([]byte, error)) error {
	data, err := read()
	if err == nil {
		err = share.WaitN(ctx, len(data))
	}
	if err == nil {
		err = binary.Write(w, binary.BigEndian, uint32(len(data)))
	}
	if err == nil {
		_, err = w.Write(data)
	}
	return err
}
