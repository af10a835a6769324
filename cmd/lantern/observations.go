package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"strings"

	"github.com/spf13/cobra"

	"github.com/lantern-trust/lantern/internal/base/userfile"
	"github.com/lantern-trust/lantern/internal/operator/config"
	"github.com/lantern-trust/lantern/internal/storage/datadir"
	"github.com/lantern-trust/lantern/internal/validate/observe"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
)

func newObservationsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "observations (REQUEST-ID | NAME | --failed N)",
		Short: "Show what this operator saw when it validated a request or a name",
		Long: `Show each attempt that this operator made: its time, the DNS records and
addresses that it found, the connections that it made, and the result.

It reads the data directory, and works while the operator runs. A request's ID
is quick to find. A name is looked for in all that is kept, which takes longer.`,
		Example: `  lantern observations www.example.com
  lantern observations --json "$REQUEST_ID"
  lantern observations --failed 20`,
		Args: cobra.MaximumNArgs(1),
	}
	path := configFlag(cmd)
	asJSON := cmd.Flags().Bool("json", false, "print one JSON object for each attempt")
	failed := cmd.Flags().Uint16("failed", 0, "show the last `N` attempts that failed, for any name")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if (len(args) == 0) == (*failed == 0) {
			return errors.New("give one of a request's ID, a name, or --failed N")
		}
		c, err := config.Load(*path)
		if err != nil {
			return err
		}
		var found []observe.Observation
		if dir := datadir.Layout(c.Data).Observations; *failed > 0 {
			found, err = observe.Failures(dir, int(*failed))
		} else if found, err = findObservations(dir, args[0]); len(found) == 0 {
			return cmp.Or(err, fmt.Errorf("no observations of %s: this operator has not checked it, or no longer keeps them", args[0]))
		}
		for _, o := range found {
			if !*asJSON {
				printObservation(cmd.OutOrStdout(), o)
			} else if err := json.NewEncoder(cmd.OutOrStdout()).Encode(o); err != nil {
				return err
			}
		}
		return err
	}
	return cmd
}

func findObservations(dir, key string) ([]observe.Observation, error) {
	if !strings.Contains(key, ".") {
		var id request.ID
		if err := id.UnmarshalText([]byte(key)); err != nil {
			return nil, fmt.Errorf("%.80q is neither a DNS name nor a request's ID: %w", key, err)
		}
		return observe.ForRequest(dir, id)
	}
	name, err := userfile.Name(key)
	if err != nil {
		return nil, err
	}
	return observe.ForName(dir, name)
}

// printable is for what a site or another operator has chosen, such as a name that was refused.
func printable(value any) string { return request.Printable(fmt.Sprint(value), math.MaxInt) }

func printObservation(w io.Writer, o observe.Observation) {
	line := func(label string, value any) { fmt.Fprintf(w, "  %-9s %s\n", label, printable(value)) }
	passed := "passed"
	if o.ControlOnly {
		passed = "showed control, only for a revocation; CAA was not checked"
	}
	fmt.Fprintf(w, "%s  %s  %s  %s\n", o.Time.Format("2006-01-02T15:04:05.000Z07:00"), printable(o.Name), o.Method, cmp.Or(o.Problem, passed))
	if o.Request != (request.ID{}) {
		line("request", o.Request)
	} else {
		line("order", o.Order)
	}
	if o.Account != "" {
		line("account", o.Account)
	}
	if o.Key != (mtc.Hash{}) {
		line("key", o.Key)
	}
	if o.CAAOnly {
		line("scope", "CAA only; the challenge was passed earlier")
	}
	for _, record := range o.Records {
		line("record", record)
	}
	for _, address := range o.Addresses {
		line("address", address)
	}
	if o.DNSSEC {
		line("dnssec", "every answer was verified")
	}
	for _, hop := range o.Hops {
		if hop.URL != "" {
			line("redirect", fmt.Sprintf("%q", hop.URL))
		}
		if hop.Status != 0 {
			line("connect", fmt.Sprintf("%v: status %d", hop.Address, hop.Status))
		} else {
			line("connect", cmp.Or(hop.Error, hop.Address.String()))
		}
	}
	if o.Omitted > 0 {
		line("omitted", fmt.Sprintf("%d records, addresses or hops, for lack of room", o.Omitted))
	}
	if o.Detail != "" {
		line("reason", o.Detail)
	}
}
