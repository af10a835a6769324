package driver

import (
	"fmt"
	"os"
	"runtime"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/internal/protocol/lane/lanetest"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/node"
	"github.com/lantern-trust/lantern/internal/protocol/tally"
	"github.com/lantern-trust/lantern/internal/storage/wal"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/window"
)

// flood has a liar hold junk in the open batch, and say no to each request with all the details that a lane has room for.
func (s *scribe) flood(liar, requests, parcelSize int) {
	const recordSize = 512
	for serial := 0; serial < requests; {
		var bodies [][]byte
		record := lane.Record{Operator: liar, Batch: s.batch}
		for ; len(record.No) < recordSize && len(bodies) < lane.MaxHolds && serial < requests; serial += parcelSize {
			var packed []*request.Request
			for i := range min(parcelSize, requests-serial) {
				packed = append(packed, lanetest.Request(s.batch, (serial+i)*8+liar))
			}
			body := lanetest.Parcel(s.batch, serial, packed...)
			parcel := lanetest.Parse(s.Policy, body)
			bodies, record.Holds = append(bodies, body), append(record.Holds, parcel.Ref())
			for _, id := range parcel.IDs {
				record.No = append(record.No, lane.Refusal{ID: id, Verdict: request.Refusal(request.DNS, 0, fmt.Sprintf("%0128x", id[:]))})
			}
		}
		s.tips[liar] = lanetest.Record(s.Policy, s.tips[liar], record)
		s.hear(message.Record, s.tips[liar].Sign(s.Policy, lanetest.Unsigned))
		for _, body := range bodies {
			s.hear(message.Parcel, body)
		}
		s.step()
	}
}

func (s *scribe) Prove(requests []*request.Request, _ []request.ID) { clear(requests) }
func (s *scribe) Read(name mtc.Hash) ([]byte, error)                { return s.log.Read(name) }

func (s *scribe) Cosign(p *policy.Policy, w *window.Window, at time.Time) (window.Signature, error) {
	return s.Keys.(message.Keyring).Cosign(p, w, at)
}

func liveHeap() uint64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // The first only frees the handles of package unique.
	runtime.ReadMemStats(&stats)
	return stats.HeapAlloc
}

// floodBatches has two liars flood more batches than are kept, and calls closed after each.
func (s *scribe) floodBatches(requests, parcelSize int, closed func()) {
	for peer := 2; peer <= 5; peer++ { // They end its recovery.
		s.Receive(peer, &message.Message{Body: &message.Heartbeat{Echo: message.Stamp{Boot: s.Boot, Serial: 1}}})
	}
	for range s.Policy.Lifetime + 3 {
		s.flood(6, requests, parcelSize)
		s.flood(7, requests, parcelSize)
		s.close()
		s.rehearsed = nil
		closed()
	}
	check(s.t, s.log.Close())
}

func TestLiarsDetailsLeaveMemory(t *testing.T) {
	fs := wal.Dir(t.TempDir())
	s := newScribe(t, fs)
	s.floodBatches(2*lane.MaxParcelRequests, lane.MaxParcelRequests, func() {})
	restarted, log, err := Open(s.Config, fs, s.Policy.Close(s.batch-1))
	check(t, err)
	defer log.Close()
	for name, history := range map[string]tally.History{"running": s.Summary().Outcomes, "restarted": restarted.Summary().Outcomes} {
		if len(history) < 2 || len(history[0].Pages) == 0 {
			t.Fatalf("%s: the lists are not flooded", name)
		}
		for _, list := range history {
			for _, page := range list.Pages {
				if o := page.Outcome(0); page.Body != nil || (len(o.No) > 0) != (o.State == tally.Waiting && list.Batch == s.batch-1) {
					t.Fatalf("%s: list %d has a page of %d bytes, and %+v", name, list.Batch, len(page.Body), o)
				}
			}
		}
	}
}

func TestALongListIsStagedInParts(t *testing.T) {
	dir := t.TempDir()
	s, list := newScribe(t, wal.Dir(dir)), new(tally.List)
	defer s.log.Close()
	for i := range stagedPages + 1 {
		list.Pages = append(list.Pages, tally.NewPage(s.Policy, []tally.Outcome{{Entry: uint64(i)}}))
	}
	check(t, Perform(&node.StageOutcomes{List: list}, s))
	for _, page := range list.Pages {
		_, err := s.Read(page.Name)
		check(t, err)
	}
	if files, err := os.ReadDir(dir); err != nil || len(files) < 2 {
		t.Errorf("it is written at once: %v, %v", files, err)
	}
}

// BenchmarkFlood fills two lanes at the default capacity, and gives the most that is live after a close.
func BenchmarkFlood(b *testing.B) {
	for _, parcelSize := range []int{lane.MaxParcelRequests, 1} {
		b.Run(fmt.Sprint("parcels of ", parcelSize), func(b *testing.B) {
			for b.Loop() {
				s, most := newScribe(b, wal.Dir(b.TempDir())), uint64(0)
				s.floodBatches(int(s.Policy.Capacity), parcelSize, func() { most = max(most, liveHeap()) })
				b.ReportMetric(float64(most>>20), "MiB-live")
			}
		})
	}
}
