package main

import (
	"encoding/json"
	"sync"

	"github.com/spf13/cobra"

	"github.com/lantern-trust/lantern/internal/operator/config"
	"github.com/lantern-trust/lantern/policy"
)

// configFlag gives cmd the --config flag, and returns where its value will be.
func configFlag(cmd *cobra.Command) *string {
	path := cmd.Flags().StringP("config", "c", config.DefaultPath, "the operator's configuration `file`")
	cobra.CheckErr(cmd.MarkFlagFilename("config", "toml"))
	return path
}

// A policyLoader reads the file that --policy names.
type policyLoader func() (*policy.Policy, error)

// policyFlag gives cmd the required flag --policy.
func policyFlag(cmd *cobra.Command) policyLoader {
	path := cmd.Flags().String("policy", "", "the consortium's policy `file`")
	cobra.CheckErr(cmd.MarkFlagFilename("policy", "toml"))
	require(cmd, "policy")
	return sync.OnceValues(func() (*policy.Policy, error) { return policy.Load(*path) }) // it may be a pipe
}

// configLoader is configFlag for a command that only reads the file.
func configLoader(cmd *cobra.Command) func() (*config.Config, error) {
	path := configFlag(cmd)
	return func() (*config.Config, error) { return config.Load(*path) }
}

// runWith has cmd read what a flag names, and give that to run with its arguments.
func runWith[T any](cmd *cobra.Command, load func() (T, error), run func(T, []string) error) *cobra.Command {
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		loaded, err := load()
		if err != nil {
			return err
		}
		return run(loaded, args)
	}
	return cmd
}

func require(cmd *cobra.Command, flags ...string) {
	for _, flag := range flags {
		cobra.CheckErr(cmd.MarkFlagRequired(flag))
	}
}

// printJSON writes a value for people and scripts alike.
func printJSON(cmd *cobra.Command, value any) error {
	out := json.NewEncoder(cmd.OutOrStdout())
	out.SetIndent("", "  ")
	return out.Encode(value)
}
