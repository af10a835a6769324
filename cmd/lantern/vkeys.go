package main

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/lantern-trust/lantern/window"
)

func newVkeysCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "vkeys --policy FILE",
		Short: "Print the operators' keys for stock transparency log tools",
		Long: `Print each operator's cosigning key as a C2SP verifier key, one a line. With
them, a tool that knows ML-DSA-44 cosignatures can verify the log's checkpoint.
Have it ask for a quorum of them: no one key speaks for the log.

The keys are those of the policy file. Such tools do not follow amendments:
after one, give this command the file that "lantern amend fetch" prints.

"lantern inspect" shows the policy's quorum, and the log's origin.`,
		Example: "  lantern vkeys --policy policy.toml > lantern.vkeys",
		Args:    cobra.NoArgs,
	}
	load := policyFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		p, err := load()
		if err != nil {
			return err
		}
		for _, o := range p.At(p.OpenBatch(time.Now())).Operators {
			cmd.Println(window.VerifierKey(&o))
		}
		return nil
	}
	return cmd
}
