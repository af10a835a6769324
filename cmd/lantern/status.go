package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/lantern-trust/lantern/internal/cli/survey"
	"github.com/lantern-trust/lantern/internal/operator/config"
	"github.com/lantern-trust/lantern/policy"
)

func newStatusCommand() *cobra.Command {
	var (
		policyPath string
		mirrors    []string
		asJSON     bool
		timeout    time.Duration
	)
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show the state of every operator",
		Long: `Ask every operator in the policy how it is, and verify the newest window that
each one serves. It needs no key, so anyone with the policy file can run it.

The exit status is 1 if a batch is late, fewer than a quorum are healthy, or two
signed windows conflict.`,
		Example: `  lantern status
  lantern status --policy policy.toml --mirror https://mirror.example.net --json`,
		Args: cobra.NoArgs,
	}
	configPath := configFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if policyPath == "" {
			c, err := config.Load(*configPath)
			if err != nil {
				return fmt.Errorf("%w (name a policy file with --policy, or a configuration with --config)", err)
			}
			policyPath = c.Policy
		}
		p, err := policy.Load(policyPath)
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(cmd.Context(), timeout)
		defer cancel()
		report, err := survey.Take(ctx, p, mirrors)
		if err != nil {
			return err
		}
		if asJSON {
			err = printJSON(cmd, report)
		} else {
			err = report.WriteText(cmd.OutOrStdout())
		}
		if err == nil && !report.Healthy {
			return errors.New("the consortium is not healthy")
		}
		return err
	}
	flags := cmd.Flags()
	flags.StringVar(&policyPath, "policy", "", "the consortium's policy `file` (default: the configuration's)")
	flags.StringSliceVar(&mirrors, "mirror", nil, "the `URL` of a mirror to check as well")
	flags.BoolVar(&asJSON, "json", false, "print JSON")
	flags.DurationVar(&timeout, "timeout", 5*time.Second, "how long to wait for answers")
	cmd.MarkFlagsMutuallyExclusive("policy", "config")
	return cmd
}
