// Package judge turns what the load and the observers found into a run's
// report, and holds it to the scenario's bounds.
package judge

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"time"
)

// Version is that of findings and reports.
const Version = 1

// maxFileSize bounds the files that the judge reads.
const maxFileSize = 64 << 20

// Findings are what one part of a run, or several, found. They are small
// whatever the load, and those of different machines can be merged.
type Findings struct {
	Version    int         `json:"version"`
	Violations []Violation `json:"violations"`
	Load       Load        `json:"load"`
	Log        *Log        `json:"log,omitempty"`
	Revoked    []Revoked   `json:"revoked,omitempty"`
}

// Load is what became of the requests.
type Load struct {
	Planned int                  `json:"planned"` // by the scenario, for all machines together
	Classes map[string]*Outcomes `json:"classes,omitempty"`
	// OnTime counts the good requests that were issued by the first batch that
	// closed 30 s or more after their first attempt.
	OnTime int `json:"on_time"`
	// Spare counts those of them that began in the last 30 s of a period, and so had two batches.
	Spare int `json:"spare"`
	// CrossChecked counts outcomes that a second operator was asked for, and
	// Followed those that a client got for itself from any operators.
	CrossChecked int `json:"cross_checked"`
	Followed     int `json:"followed"`

	// Wait is for good requests of up to ten names, from the first byte to a verified certificate. SoundWait
	// has those whose front door is honest and is struck by no event, and Finalize the good orders at such doors.
	Wait      Waits     `json:"wait"`
	SoundWait Waits     `json:"sound_wait"`
	Finalize  Histogram `json:"finalize"`

	Ack        Histogram `json:"ack"`          // from the first attempt
	AckFromDue Histogram `json:"ack_from_due"` // from when the scenario wanted it sent
	Download   Histogram `json:"download"`     // from the close to a verified compact certificate
	// ReturningAck runs from when a good request was due to its receipt, or its first
	// valid name, for accounts whose last request passed; and NewAck for those that
	// have had no outcome. They cover the batches with a flood, if there are any.
	// An owner that got neither waited Never.
	ReturningAck Histogram `json:"returning_ack"`
	NewAck       Histogram `json:"new_ack"`
	// HeldUp has the waits that the load itself put owners to, but for the shortest.
	HeldUp Histogram `json:"held_up"`
	// Calls for good requests: by native ones that were put off, before their
	// receipts; by ACME orders before theirs; and by those orders in all.
	WaitingCalls  Mean `json:"waiting_calls"`
	OrderCalls    Mean `json:"order_calls"`
	AllOrderCalls Mean `json:"all_order_calls"`
	// FaultAck is AckFromDue for the good requests that were due around each event
	// that disables an operator, by the event's place in the scenario.
	FaultAck Series[Histogram] `json:"fault_ack,omitempty"`
	OrderAck Histogram         `json:"order_ack"` // from a good ACME order's start
	// Orders counts the ACME orders of good sites, and LostOrders those that became invalid.
	Orders     int `json:"orders"`
	LostOrders int `json:"lost_orders"`
	// Moved counts the good owners with stock clients whose front door was taken out.
	Moved int `json:"moved"`
	// Lapsed counts the good native requests that expired after their turn, and
	// LapsedInOutage those of them whose door, or a quorum, went down meanwhile.
	Lapsed         int `json:"lapsed"`
	LapsedInOutage int `json:"lapsed_in_outage"`
	// Losses counts the good requests that were not issued, by cause, and LostNames their names.
	Losses    map[string]int `json:"losses,omitempty"`
	LostNames int            `json:"lost_names"`
	// GoodOffered counts good requests by the run's batch in which they were due,
	// and GoodIssued by that of their certificate.
	GoodOffered Series[int] `json:"good_offered,omitempty"`
	GoodIssued  Series[int] `json:"good_issued,omitempty"`
	// Reasons counts the noes that blame a site and were compared with its log.
	Reasons      int       `json:"reasons"`
	FalseReasons Violation `json:"false_reasons,omitzero"`
	// Setbacks has an example of each cause of Losses.
	Setbacks map[string]string `json:"setbacks,omitempty"`
	// InvalidBy has the causes of LostOrders.
	InvalidBy Causes    `json:"invalid_by,omitempty"`
	FirstRuns FirstRuns `json:"first_runs,omitzero"`
	Flow
}

// A Mean adds up counts.
type Mean struct {
	Sum   int `json:"sum"`
	Count int `json:"count"`
}

// Add takes one count.
func (m *Mean) Add(n int) { m.merge(Mean{n, 1}) }

func (m *Mean) merge(other Mean) { m.Sum, m.Count = m.Sum+other.Sum, m.Count+other.Count }

func (m Mean) value() float64 { return ratio(float64(m.Sum), float64(m.Count)) }

// NoteLoss counts good requests that were not issued, and keeps the first example of each cause.
func (l *Load) NoteLoss(cause string, count int, example string) {
	if l.Losses == nil {
		l.Losses, l.Setbacks = make(map[string]int), make(map[string]string)
	}
	l.Losses[cause] += count
	l.Setbacks[cause] = cmp.Or(l.Setbacks[cause], example)
}

// A Series is a list that grows to fit.
type Series[T any] []T

// At returns element i.
func (s *Series[T]) At(i int) *T {
	if i >= len(*s) {
		*s = append(*s, make([]T, i+1-len(*s))...)
	}
	return &(*s)[i]
}

// Outcomes counts the requests of one class of site.
type Outcomes struct {
	Good     bool `json:"good"`
	Offered  int  `json:"offered"`
	Issued   int  `json:"issued"`
	Rejected int  `json:"rejected"`
	Refused  int  `json:"refused"`
	Unusable int  `json:"unusable"`
	Deferred int  `json:"deferred"`
	PutOff   int  `json:"put_off"` // told to come back, at least once
	Renewed  int  `json:"renewed"` // given up on, for a new request
	Unsent   int  `json:"unsent"`  // of those refused: the load was too far behind to send them
	// TurnedAway were put off with no place in line.
	TurnedAway int `json:"turned_away"`
	// Abandoned were acknowledged, and then their clients exited at an error. Left
	// had no outcome when their clients, or the run, stopped waiting.
	Abandoned int `json:"abandoned"`
	Left      int `json:"left_processing"`
}

func (o *Outcomes) add(other *Outcomes) {
	o.Offered += other.Offered
	o.Issued += other.Issued
	o.Rejected += other.Rejected
	o.Refused += other.Refused
	o.Unusable += other.Unusable
	o.Deferred += other.Deferred
	o.PutOff += other.PutOff
	o.TurnedAway += other.TurnedAway
	o.Renewed += other.Renewed
	o.Unsent += other.Unsent
	o.Abandoned += other.Abandoned
	o.Left += other.Left
}

// Class returns the counts of a class, which it adds if it is new.
func (l *Load) Class(name string, good bool) *Outcomes {
	if l.Classes == nil {
		l.Classes = make(map[string]*Outcomes)
	}
	if l.Classes[name] == nil {
		l.Classes[name] = &Outcomes{Good: good}
	}
	return l.Classes[name]
}

func (l *Load) merge(other Load) {
	l.Planned = max(l.Planned, other.Planned)
	for name, outcomes := range other.Classes {
		if outcomes != nil {
			l.Class(name, outcomes.Good).add(outcomes)
		}
	}
	for cause, count := range other.Losses {
		l.NoteLoss(cause, count, other.Setbacks[cause])
	}
	l.Flow.merge(other.Flow)
	l.FirstRuns.merge(other.FirstRuns)
	l.InvalidBy.merge(other.InvalidBy)
	l.OnTime += other.OnTime
	l.Spare += other.Spare
	l.Moved += other.Moved
	l.Lapsed += other.Lapsed
	l.LapsedInOutage += other.LapsedInOutage
	l.LostNames += other.LostNames
	l.WaitingCalls.merge(other.WaitingCalls)
	l.OrderCalls.merge(other.OrderCalls)
	l.AllOrderCalls.merge(other.AllOrderCalls)
	l.NewAck.merge(other.NewAck)
	l.HeldUp.merge(other.HeldUp)
	l.CrossChecked += other.CrossChecked
	l.Followed += other.Followed
	l.Wait.merge(other.Wait)
	l.SoundWait.merge(other.SoundWait)
	l.Finalize.merge(other.Finalize)
	l.Ack.merge(other.Ack)
	l.AckFromDue.merge(other.AckFromDue)
	l.Download.merge(other.Download)
	l.ReturningAck.merge(other.ReturningAck)
	l.OrderAck.merge(other.OrderAck)
	l.Orders += other.Orders
	l.LostOrders += other.LostOrders
	l.Reasons += other.Reasons
	l.FalseReasons.Merge(other.FalseReasons)
	for i, h := range other.FaultAck {
		l.FaultAck.At(i).merge(h)
	}
	for i, count := range other.GoodOffered {
		*l.GoodOffered.At(i) += count
	}
	for i, count := range other.GoodIssued {
		*l.GoodIssued.At(i) += count
	}
}

// Log is what the observers saw.
type Log struct {
	Batches []Batch `json:"batches"` // from the run's first
	// Expired counts the batches with a certificate that was seen to verify in
	// every window that lists it, and not in the next.
	Expired int `json:"expired"`
	// Repeats counts the entries of requests that already had one.
	Repeats int `json:"repeats"`
	// LiesDetected counts the wrong answers of declared liars.
	LiesDetected int `json:"lies_detected"`
	// LimitedVisits counts each operator's visits to the hosts that have limits.
	LimitedVisits map[int]int `json:"limited_visits,omitempty"`
}

// Batch is one published batch. Its times count from the scheduled close.
type Batch struct {
	Number  uint64 `json:"number"`
	Entries uint64 `json:"entries"`
	// Published is when an honest source first served the window and could serve
	// every entry, and Fetched when the observer had them all, checked.
	Published Seconds `json:"published_s"`
	Fetched   Seconds `json:"fetched_s"`
	// Usable is when the last of its certificates that ever verified did.
	Usable Seconds `json:"usable_s"`
	// Sites counts those first entered in this batch, and Prompt those of them whose
	// certificate verified within scenario.UsableWithin of its publication.
	Sites  int `json:"sites"`
	Prompt int `json:"prompt"`
	// Signed is how long after publication each honest operator that was up was
	// seen to have signed, or the end of the run if it never was.
	Signed map[int]Seconds `json:"signed_s,omitempty"`
	// GoodOffered and GoodIssued are this batch's part of the load's.
	GoodOffered int `json:"good_offered"`
	GoodIssued  int `json:"good_issued"`
}

// String describes the batch's publication.
func (b Batch) String() string {
	return fmt.Sprintf("batch %d: %d entries, published %.3f s after its close", b.Number, b.Entries, b.Published)
}

// Seconds is a duration as a report gives it.
type Seconds float64

// Between returns the seconds from one time to another.
func Between(from, to time.Time) Seconds { return Seconds(seconds(to.Sub(from))) }

func (s Seconds) duration() time.Duration { return time.Duration(float64(s) * 1e9) }

// Merge adds up the findings of a run's parts. Only one may have observed.
func Merge(parts ...Findings) Findings {
	var violations Violations
	all := Findings{Version: Version}
	for _, part := range parts {
		for _, v := range part.Violations {
			violations.add(v)
		}
		all.Load.merge(part.Load)
		all.Revoked = append(all.Revoked, part.Revoked...)
		if part.Log != nil && all.Log != nil {
			violations.Addf(IncompleteTrial, "there are findings from two observers")
		} else if part.Log != nil {
			all.Log = part.Log
		}
	}
	all.Violations = violations.List()
	return all
}

// ReadFindings reads a file that Findings.WriteFile wrote.
func ReadFindings(path string) (f Findings, err error) {
	if err = ReadJSON(path, &f); err == nil && f.Version != Version {
		err = fmt.Errorf("%s: not findings of version %d", path, Version)
	}
	return f, err
}

// WriteFile writes the findings as JSON.
func (f Findings) WriteFile(path string) error { return writeJSON(path, f) }

// ReadJSON decodes a file of at most 64 MiB.
func ReadJSON(path string, v any) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := json.NewDecoder(io.LimitReader(file, maxFileSize)).Decode(v); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

func writeJSON(path string, v any) error {
	data, err := json.MarshalIndent(v, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(data, '\n'), 0o644)
}
