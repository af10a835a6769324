package main

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/lantern-trust/lantern/internal/log/logclient"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

func newVkeysCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "vkeys --policy FILE",
		Short: "Print the operators' keys for stock transparency log tools",
		Long: `Print each operator's cosigning key as a C2SP verifier key, one a line. With
them, a tool that knows ML-DSA-44 cosignatures can verify the log's checkpoint.
Have it ask for a quorum of them: no one key speaks for the log.

The keys are those in force, by the amendments that the operators prove. Such
tools do not follow amendments, so run this again after one.

"lantern inspect" shows the policy's quorum, and the log's origin.`,
		Example: "  lantern vkeys --policy policy.toml > lantern.vkeys",
		Args:    cobra.NoArgs,
	}
	return runWith(cmd, policyFlag(cmd), func(p *policy.Policy, _ []string) (err error) {
		operators := logclient.Operators(p, nil)
		if p, err = operators.Newest(cmd.Context(), 5*time.Second); err != nil {
			cmd.PrintErrf("Warning: these keys may be retired, since %v\n", err)
		}
		// The checkpoint is signed by the operators of the newest window.
		inForce := p
		if p.Revision() > 0 {
			if published, err := operators.Published(cmd.Context(), 5*time.Second, p.First()+1); err != nil {
				cmd.PrintErrf("Warning: these keys may not be in force yet, since %v\n", err)
			} else {
				inForce = p.At(published - 1)
			}
		}
		if p.Revision() > inForce.Revision() {
			cmd.PrintErrf("Warning: amendment %d is on its way. Run this again once batch %d is published.\n", p.Revision(), p.First())
		}
		for _, o := range inForce.Operators {
			cmd.Println(window.VerifierKey(&o))
		}
		return nil
	})
}
