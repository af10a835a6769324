package slicesim

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/lantern-trust/lantern/policy"
)

// steps puts lines of the trace in words, each with the folders under internal/ that do it in an operator.
var steps = []struct{ line, words, folders string }{
	{`^client orders`, "the client makes an order, and asks for its challenge", "acme, protocol/order"},
	{`^1→2 order.Ask`, "  2 is asked to try the challenge", "acme/runner, protocol/order"},
	{`^1 passes`, "1 checks the site and its CAA: a pass", "validate"},
	{`^2 passes`, "  2 checks the site and its CAA: a pass", "validate"},
	{`^(\d)→1 order.Answer`, "1 has the pass of $1", "protocol/order, protocol/passes"},
	{`^1 submits .*passed by (.*)`, "the client finalizes, with passes by $1", "acme, protocol/order"},
	{`^1 performs .slicer.Prepare`, "1 stamps the order with the open batch", "protocol/slicer, operator/slicedriver"},
	{`^1→2 parcel`, "  2 has the parcel with the order", "protocol/seal, operator/peer"},
	{`^1 performs .slicer.Examine`, "1 decides the order", "protocol/verdict"},
	{`^2 performs .slicer.Examine`, "  2 decides the order", "protocol/verdict"},
	{`^(\d)→1 reply to \w+: \d=1@`, "1 has the endorsement of $1", "protocol/slicer, storage/wal"},
	{`^1→2 seal`, "  2 has the seal", "protocol/seal"},
	{`^(\d)→1 proposal of \d, slice (\d)`, "1 has the proposal of $1 for slice $2, and computes its head", "protocol/apply"},
	{`^(\d)→1 (prevote|precommit)s`, "1 has the $2 of $1", "protocol/agree"},
	{`^1 performs the append`, "1 appends the slice's entry", "log/logstore, operator/origins"},
	{`^1 signs slice (\d)`, "1 signs the head of slice $1", "operator/keys"},
	{`^(\d)→1 signatures`, "1 has the signature of $1", "protocol/slicer"},
	{`^1 performs the publication of (\d) \((.*)\)`, "1 publishes slice $1, signed by $2", "log/logstore, log/logserver"},
	{`^1 answers .*stage included`, "1 acknowledges the order", "protocol/slicer"},
	{`^1 answers .*stage complete.*Index:(\d+)`, "the client can have the certificate of entry $1", "operator/slicehost, acme"},
}

// "go test -run Transcript -rewrite" writes it anew.
func TestTranscriptOfAnOrder(t *testing.T) {
	datadriven.RunTest(t, "testdata/order", func(t *testing.T, _ *datadriven.TestData) string {
		var transcript strings.Builder
		for line := range strings.Lines(traceOfAnOrder(t)) {
			_, event, _ := strings.Cut(strings.TrimSpace(line), " ")
			for _, step := range steps {
				pattern := regexp.MustCompile(step.line + ".*")
				told := fmt.Sprintf("%-62s %s\n", pattern.ReplaceAllString(event, step.words), step.folders)
				if pattern.MatchString(event) && !strings.Contains(transcript.String(), told) {
					transcript.WriteString(told)
				}
			}
		}
		return transcript.String()
	})
}

func traceOfAnOrder(t *testing.T) string {
	var trace strings.Builder
	r := newRun(1, &trace)
	result := r.play(func() {
		r.storm, r.syncTime, r.steadyDisks, r.calm, r.trueKeys = time.Minute, time.Millisecond, true, true, true
		r.found(policy.Policy{Instant: true, Period: time.Hour}, 4, 0)
		r.healed = r.everyone
		for from := range r.everyone.All() {
			for to := range r.everyone.All() {
				r.paths[from][to].latency = time.Duration(50+3*from) * time.Millisecond
			}
		}
		r.addProcesses()
		r.after(time.Second, func() { r.subscribe(func(*subscriber) {}) })
		r.after(5*time.Second, func() {
			trace.Reset()
			r.tracef("client orders")
			r.processes[0].life.place(r.subscribers[0], r.keys[0], 1, func(*site) {})
		})
		r.after(10*time.Second, func() { r.over = true })
	})
	if result.Violation != nil || result.Counts["certificates shown to a relying party"] != 1 {
		t.Fatalf("no certificate was verified: %v\n%s", result.Violation, &trace)
	}
	return trace.String()
}
