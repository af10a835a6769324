package judge

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/scenario"
)

// Flow is what a load found about its rate, and about who waited where.
type Flow struct {
	// EachSecond counts certificates by the second of the load in which their owners had them.
	EachSecond Series[int] `json:"each_second,omitempty"`
	Providers  Group       `json:"providers"` // of ACME
	Small      Group       `json:"small"`     // all other accounts
	// Recovered has the waits from the bounds' recovered_at on.
	Recovered Waits `json:"recovered"`
	// LateSmall and LateProviders say which of those owners waited, and where.
	LateSmall     Group `json:"late_small"`
	LateProviders Group `json:"late_providers"`
	// WronglyHeldBack counts the groups' HeldBack, but for providers whose orders had not been taken.
	WronglyHeldBack int `json:"wrongly_held_back"`
	// CatchUp is each operator's longest time from the end of a fault until it had the newest slice.
	CatchUp     map[int]Seconds `json:"catch_up_s,omitempty"`
	SitesHeldUp time.Duration   `json:"sites_held_up_ns"`
	LabCPU      time.Duration   `json:"lab_cpu_ns"` // of the processes that send the load
}

// A Group is the good requests of one kind of account.
type Group struct {
	Wait  Waits                 `json:"wait"`
	Steps map[string]*Histogram `json:"steps,omitempty"` // of ACME orders
	// HeldBack counts the answers 429 and 503 from doors that were not out, by step.
	HeldBack map[string]int `json:"held_back,omitempty"`
}

// Step returns the times of a step, which it adds if it is new.
func (g *Group) Step(name string) *Histogram {
	if g.Steps[name] == nil {
		put(&g.Steps, name, new(Histogram))
	}
	return g.Steps[name]
}

// NoteHeldBack adds to HeldBack.
func (g *Group) NoteHeldBack(where string, count int) {
	put(&g.HeldBack, where, g.HeldBack[where]+count)
}

// NoteCatchUp adds to CatchUp.
func (f *Flow) NoteCatchUp(operator int, took Seconds) {
	put(&f.CatchUp, operator, max(f.CatchUp[operator], took))
}

func put[K comparable, V any](m *map[K]V, key K, value V) {
	if *m == nil {
		*m = make(map[K]V)
	}
	(*m)[key] = value
}

func (g *Group) merge(other Group) {
	g.Wait.merge(other.Wait)
	for name, times := range other.Steps {
		if times != nil {
			g.Step(name).merge(*times)
		}
	}
	for where, count := range other.HeldBack {
		g.NoteHeldBack(where, count)
	}
}

func (f *Flow) merge(other Flow) {
	for i, count := range other.EachSecond {
		*f.EachSecond.At(i) += count
	}
	f.Providers.merge(other.Providers)
	f.Small.merge(other.Small)
	f.Recovered.merge(other.Recovered)
	f.LateSmall.merge(other.LateSmall)
	f.LateProviders.merge(other.LateProviders)
	for operator, took := range other.CatchUp {
		f.NoteCatchUp(operator, took)
	}
	f.WronglyHeldBack += other.WronglyHeldBack
	f.SitesHeldUp, f.LabCPU = max(f.SitesHeldUp, other.SitesHeldUp), f.LabCPU+other.LabCPU
}

// rate returns the certificates a second between two times of the load.
func (f *Flow) rate(from, to time.Duration) float64 {
	first, end, sum := int(from.Seconds()), int(max(from, to).Seconds()), 0
	for _, count := range f.EachSecond[min(first, len(f.EachSecond)):min(end, len(f.EachSecond))] {
		sum += count
	}
	return tenths(ratio(float64(sum), float64(end-first)))
}

// FlowReport is the part of a report that comes from Flow.
type FlowReport struct {
	// Rate is certificates a second from the end of the first minute, or quarter of a shorter load, until the last
	// request is due. OutageRate is for the time in which all the events that take operators out are in force.
	Rate       float64 `json:"rate"`
	OutageRate float64 `json:"outage_rate,omitempty"`
	// Rates has the rate in each twelfth of the load's length, and in those after it.
	Rates           []float64       `json:"rates"`
	CatchUp         map[int]Seconds `json:"catch_up_s,omitempty"`
	Small           GroupReport     `json:"small"`
	Providers       GroupReport     `json:"providers"`
	Recovered       Spread          `json:"recovered_wait_s"`
	LateSmall       GroupReport     `json:"recovered_small,omitzero"`
	LateProviders   GroupReport     `json:"recovered_providers,omitzero"`
	WronglyHeldBack int             `json:"wrongly_held_back"`
	// Disk is the bytes for each certificate, by store, at the operator that has most.
	Disk        map[string]int64 `json:"disk_bytes_per_certificate,omitempty"`
	SitesHeldUp float64          `json:"sites_held_up_s"`
	LabCPU      float64          `json:"lab_cpu_s"`
}

// A GroupReport sums up a Group.
type GroupReport struct {
	Wait     Spread            `json:"wait_s"`
	Steps    map[string]Spread `json:"steps_s,omitempty"`
	HeldBack map[string]int    `json:"held_back,omitempty"`
}

func (g *Group) report() GroupReport {
	r := GroupReport{Wait: g.Wait.Spread(), HeldBack: g.HeldBack}
	for name, times := range g.Steps {
		put(&r.Steps, name, times.Spread())
	}
	return r
}

func (r *Report) measureFlow(s *scenario.Scenario, f *Flow) {
	const parts = 12
	length := s.Load.Length(s.Consortium.Period.Duration)
	r.FlowReport = FlowReport{
		Rate: f.rate(min(length/4, time.Minute), length), OutageRate: f.rate(s.Outage()), CatchUp: f.CatchUp,
		Recovered: f.Recovered.Spread(), Small: f.Small.report(), Providers: f.Providers.report(), WronglyHeldBack: f.WronglyHeldBack,
		LateSmall: f.LateSmall.report(), LateProviders: f.LateProviders.report(),
		SitesHeldUp: seconds(f.SitesHeldUp), LabCPU: seconds(f.LabCPU),
	}
	part := max(length/parts, time.Second)
	for from := time.Duration(0); from < min(time.Duration(len(f.EachSecond))*time.Second, 2*length); from += part {
		r.Rates = append(r.Rates, f.rate(from, from+part))
	}
	var fullest map[string]int64
	for _, o := range r.Operators {
		if total(o.Disk) > total(fullest) {
			fullest = o.Disk
		}
	}
	for store, size := range fullest {
		if each := int64(ratio(float64(size), float64(r.Issued))); each > 0 {
			put(&r.Disk, store, each)
		}
	}
}

func total(stores map[string]int64) (sum int64) {
	for _, size := range stores {
		sum += size
	}
	return sum
}

func (r *FlowReport) slowestCatchUp() (slowest float64) {
	for _, took := range r.CatchUp {
		slowest = max(slowest, float64(took))
	}
	return slowest
}

func (r *FlowReport) summarize(line func(show bool, format string, args ...any)) {
	line(r.Rate > 0, "issued a second: %.0f once under way; over time %.0f", r.Rate, r.Rates)
	line(r.OutageRate > 0, " in the outage %.0f; seconds to catch up, by operator: %s", r.OutageRate, pairs(r.CatchUp))
	for i, g := range []GroupReport{r.Small, r.Providers, r.LateSmall, r.LateProviders} {
		name, steps := []string{"small accounts", "providers", "small accounts from recovered_at", "providers from recovered_at"}[i], []named{{"wait", g.Wait}}
		for _, step := range slices.Sorted(maps.Keys(g.Steps)) {
			steps = append(steps, named{step, g.Steps[step]})
		}
		line(len(g.Steps) > 0, "%s:%s", name, spreads(steps...))
		line(len(g.HeldBack) > 0, " held back: %s", pairs(g.HeldBack))
	}
	line(len(r.Disk) > 0, "disk: %d bytes for each certificate: %s", total(r.Disk), pairs(r.Disk))
	line(r.LabCPU > 0, "the lab: %.0f CPU-s; its sites were up to %.2f s late", r.LabCPU, r.SitesHeldUp)
}

// pairs prints a map in the order of its keys.
func pairs(m any) string { return strings.TrimPrefix(fmt.Sprint(m), "map") }
