package survey

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/policy"
)

// WriteText writes the report for a person.
func (r *Report) WriteText(out io.Writer) error {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintf(w, "Policy\t%v\n", r.Policy)
	if latest := r.Window; latest != nil {
		fmt.Fprintf(w, "Window\t%d, %s, with %d new entries; signed by %v\n", latest.Number, r.closing(latest.Closed), latest.Entries, latest.Signers)
	}
	switch {
	case r.NextBatch == nil:
		fmt.Fprintln(w, "Next\tunknown")
	case r.Hearsay:
		fmt.Fprintf(w, "Next\tbatch %d %s, by the operators' own word\n", *r.NextBatch, r.closing(*r.NextClose))
	default:
		fmt.Fprintf(w, "Next\tbatch %d %s\n", *r.NextBatch, r.closing(*r.NextClose))
	}
	if a := r.Amendment; a != nil {
		fmt.Fprintf(w, "Amendment\t%d is on its way: in force from batch %d, which opens at %s. Keep old keys until window %[2]d is published.\n",
			a.Number, a.Batch, a.Opens.UTC().Format(time.RFC3339))
		for _, change := range a.Changes {
			fmt.Fprintf(w, "\t%s\n", plain(change))
		}
	}

	fmt.Fprintln(w, "\nOPERATOR\tSTATE\tSERVES\tSIGNED\tSLICE\tPEERS\tBACKLOG\tCLOCK\tDISAGREES")
	releases, allowances := claims{}, claims{}
	for _, o := range r.Operators {
		own, clock, disagrees := "-\t-\t-", "-", "-"
		if h := o.Health; h != nil {
			up := slices.DeleteFunc(slices.Clone(h.Peers), func(p api.Peer) bool { return !p.Up })
			own = fmt.Sprintf("%d\t%d/%d\t%d", h.Slice, len(up), len(r.Operators)-1, h.Backlog)
			releases.add(o.Number, cmp.Or(h.Release, "unknown"))
			allowances.add(o.Number, h.Allowances[:min(len(h.Allowances), maxAllowances)]...)
		}
		if o.ClockOffset != nil {
			clock = fmt.Sprintf("%+.3fs", o.ClockOffset.Seconds())
		}
		if o.Disagreement != nil {
			disagrees = fmt.Sprintf("%.1f%%", 100**o.Disagreement)
		}
		fmt.Fprintf(w, "%d %s\t%s\t%s\t%s\t%s\t%s\t%s\n", o.Number, o.Name, o.State, number(o.Serves), number(o.Signed), own, clock, disagrees)
	}
	r.writeWorkers(w)
	if len(r.Mirrors) > 0 {
		fmt.Fprintln(w, "\nMIRROR\tSTATE\tSERVES")
	}
	for _, m := range r.Mirrors {
		fmt.Fprintf(w, "%s\t%s\t%s\n", m.URL, m.State, number(m.Serves))
	}

	fmt.Fprintln(w)
	releases.write(w, "Release")
	allowances.write(w, "For tests only")
	for _, warning := range r.Warnings {
		fmt.Fprintln(w, "Warning:", plain(warning))
	}
	for _, problem := range r.Problems {
		fmt.Fprintln(w, "Problem:", plain(problem))
	}
	switch {
	case !r.Healthy:
	case len(r.Warnings) > 0:
		fmt.Fprintln(w, "Issuing, with warnings.")
	case r.Amendment != nil:
		fmt.Fprintln(w, "Healthy, with an amendment on its way.")
	default:
		fmt.Fprintln(w, "Healthy.")
	}
	return w.Flush()
}

func (r *Report) writeWorkers(w io.Writer) {
	heading := "\nWORKER\tSTATE\tROLES\n"
	for _, o := range r.Operators {
		for _, worker := range o.workers() {
			// Cells are cut, since a wide one would widen every row.
			fmt.Fprintf(w, "%s%d %.63s\t%.16s\t%.32s\n", heading, o.Number, plain(worker.Name), plain(string(worker.State)), plain(cmp.Or(strings.Join(worker.Roles, ", "), "-")))
			heading = ""
		}
	}
}

// maxAllowances keeps one operator from filling the screen.
const maxAllowances = 16

// claims holds who says each thing of itself.
type claims map[string]policy.Set

func (c claims) add(operator int, texts ...string) {
	for _, text := range texts {
		c[text] = c[text].With(operator)
	}
}

// write gives one line to all that the same operators say.
func (c claims) write(w io.Writer, label string) {
	said := map[policy.Set][]string{}
	for _, text := range slices.Sorted(maps.Keys(c)) {
		said[c[text]] = append(said[c[text]], plain(text))
	}
	for _, operators := range slices.Sorted(maps.Keys(said)) {
		fmt.Fprintf(w, "%s: %s (at %v)\n", label, strings.Join(said[operators], "; "), operators)
	}
}

func (r *Report) closing(at time.Time) string {
	if until := at.Sub(r.Time); until > 0 {
		return fmt.Sprintf("closes in %v", until.Round(time.Second))
	}
	return fmt.Sprintf("closed %v ago", r.Time.Sub(at).Round(time.Second))
}

func number(n *uint64) string {
	if n == nil {
		return "-"
	}
	return fmt.Sprint(*n)
}

// plain makes one line of text that may quote a server, safe for a terminal.
func plain(text string) string {
	return fmt.Sprintf("%.300s", strings.Map(func(r rune) rune {
		if !unicode.IsPrint(r) {
			return '?'
		}
		return r
	}, text))
}
