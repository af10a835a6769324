package main

import (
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
	cobra.CheckErr(cmd.MarkFlagRequired("policy"))
	return sync.OnceValues(func() (*policy.Policy, error) { return policy.Load(*path) }) // it may be a pipe
}
