package main

import (
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/lantern-trust/lantern/internal/base/userfile"
	"github.com/lantern-trust/lantern/policy"
)

func newPolicyCommand() *cobra.Command {
	var (
		draft policy.Policy
		start string
	)
	cmd := &cobra.Command{
		Use:   "policy --ca-id ID --start TIME OPERATOR.toml...",
		Short: "Assemble the operators' public files into the policy file",
		Long: `Assemble the public files that "lantern keygen" wrote into the policy file.

The policy goes to standard output and its hash to standard error. The same
values give the same hash, in any order of files. Before anyone starts, each
operator should check its own keys in the file, and compare the hash that
"lantern inspect" shows with every other operator's.`,
		Example: `  lantern policy --ca-id 32473.1 --start 2027-03-01T00:00:00Z */operator.toml > policy.toml`,
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) (err error) {
			if draft.Start, err = parseTime("--start", start); err != nil {
				return err
			}
			for _, name := range []string{"period", "window", "quorum", "lifetime", "capacity", "draft"} {
				if f := cmd.Flag(name); f.Changed && strings.TrimSuffix(f.Value.String(), "s") == "0" { // A policy reads zero as its default.
					return fmt.Errorf("--%s cannot be zero; leave it out for the default", name)
				}
			}
			draft.TestSuffixes, draft.CAAIdentities = lowerNames(draft.TestSuffixes), lowerNames(draft.CAAIdentities)
			draft.SharedURL = strings.TrimRight(draft.SharedURL, "/")
			for _, path := range paths {
				o, err := userfile.Load(path, policy.ParseOperator)
				if err != nil {
					return err
				}
				draft.Operators = append(draft.Operators, o)
			}
			if !draft.Instant {
				draft.TallyVersion = policy.SlicesOnly
			}
			p, err := policy.New(draft)
			if err != nil {
				return err
			}
			if err := p.CheckNew(time.Now()); err != nil {
				return err
			}
			if _, err := cmd.OutOrStdout().Write(p.Marshal()); err != nil {
				return err
			}
			cmd.PrintErrf("Policy hash: %s\n", p.Hash())
			if overdue := p.OpenBatch(time.Now()); overdue > 0 {
				cmd.PrintErrf("The start is past: the operators will publish %d empty batches before they issue.\n", overdue)
			}
			return nil
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&draft.CAID, "ca-id", "", "the CA's ID: the consortium's enterprise number and more components")
	flags.StringVar(&start, "start", "", "when batch 0 opens (RFC 3339)")
	flags.DurationVar(&draft.Period, "period", 0, "time between batches (default 1h)")
	flags.IntVar(&draft.WindowLength, "window", 0, "batches that are valid at once (default 336)")
	flags.IntVar(&draft.Quorum, "quorum", 0, "operators that must validate and sign (default, and only choice: 2f+1 of 3f+1)")
	flags.Uint64Var(&draft.Lifetime, "lifetime", 0, "batches for which a request counts (default: three hours' worth)")
	flags.BoolVar(&draft.Instant, "instant", true, "give certificates within seconds; with =false, only at their batch's close")
	flags.Uint8Var((*uint8)(&draft.MTCDraft), "draft", 0, "the `number` of the draft that certificates follow, 5 or 9 (default 5)")
	flags.Uint64Var(&draft.Capacity, "capacity", policy.DefaultCapacity, "entries that one batch may have")
	flags.StringSliceVar(&draft.CAAIdentities, "caa-identity", nil, "a domain `name` by which CAA records allow this CA; may be repeated")
	flags.StringVar(&draft.SharedURL, "shared-url", "", "the `URL` of the consortium's own name, under which every operator serves ACME")
	flags.StringSliceVar(&draft.TestSuffixes, "test-suffix", nil, "a non-public `suffix` to certify, for tests only")
	require(cmd, "ca-id", "start")
	return cmd
}

// lowerNames returns domain names as a policy spells them.
func lowerNames(typed []string) (names []string) {
	for _, name := range typed {
		names = append(names, strings.ToLower(strings.Trim(name, ".")))
	}
	return names
}
