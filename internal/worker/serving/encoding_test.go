package serving

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/lantern-trust/lantern/internal/base/serve"
)

var fullReport = report{ID: 1, Waited: 2, Signed: new(true), Over: true, Leaving: true, Expiry: 3, Call: &call{
	Method: "a", Target: "bb", Source: "c", ContentType: "d", Origin: "e", Agent: "f", Host: "g", Body: []byte("h"), Room: serve.Fair, SignedBy: digest{4},
}}

func TestAnItemArrivesWholeAndKeepsNothingOfItsBytes(t *testing.T) {
	fullTask := task{
		ID: 1, Welcome: true, Park: true, NoRoom: true, Key: []byte("a"), Answer: &serve.Reply{Status: 201, Fields: serve.Fields("b"), Body: []byte("c")},
		Presence: &presence{Hosts: []string{"d", "e"}, Aside: "f", Busy: true, Unsure: true},
	}
	var gotReport, gotTask = new(report), new(task)
	one, other := must(fullReport.AppendBinary(nil)), must(fullTask.AppendBinary(nil))
	must(0, gotReport.UnmarshalBinary(one))
	must(0, gotTask.UnmarshalBinary(other))
	clear(one)
	clear(other)
	if !reflect.DeepEqual(gotReport, &fullReport) || !reflect.DeepEqual(gotTask, &fullTask) {
		t.Errorf("got %+v and %+v", gotReport, gotTask)
	}
}

// A worker may have been stolen.
func FuzzAReportHasOneEncoding(f *testing.F) {
	f.Add(must(fullReport.AppendBinary(nil)))
	f.Add(must(new(report).AppendBinary(nil)))
	f.Fuzz(func(t *testing.T, b []byte) {
		if r := new(report); r.UnmarshalBinary(b) == nil && !bytes.Equal(must(r.AppendBinary(nil)), b) {
			t.Errorf("%x reads as %+v", b, r)
		}
	})
}
