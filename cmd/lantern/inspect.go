package main

import (
	"github.com/spf13/cobra"

	"github.com/lantern-trust/lantern/internal/base/userfile"
	"github.com/lantern-trust/lantern/internal/cli/inspect"
	"github.com/lantern-trust/lantern/policy"
)

func newInspectCommand() *cobra.Command {
	var policyPath string
	cmd := &cobra.Command{
		Use:   "inspect [--policy FILE] FILE",
		Short: "Show what a certificate, policy or window says",
		Long: `Show what a file says: a certificate in PEM or DER, a policy, an operator's
public file, a signed window or slice, or a view. The last three need --policy.

This does not say whether to trust a certificate. "lantern verify" does.`,
		Example: `  lantern inspect cert.pem
  lantern inspect policy.toml
  curl -s https://mirror.example.org/v1/view | lantern inspect --policy policy.toml /dev/stdin`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			var p *policy.Policy
			if policyPath != "" {
				if p, err = policy.Load(policyPath); err != nil {
					return err
				}
			}
			description, err := userfile.Load(args[0], func(data []byte) (inspect.Description, error) { return inspect.File(data, p) })
			if err != nil {
				return err
			}
			return description.Write(cmd.OutOrStdout())
		},
	}
	cmd.Flags().StringVar(&policyPath, "policy", "", "the consortium's policy `file`")
	return cmd
}
