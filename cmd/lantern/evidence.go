package main

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/lantern-trust/lantern/internal/base/userfile"
	"github.com/lantern-trust/lantern/internal/log/logclient"
	"github.com/lantern-trust/lantern/internal/protocol/evidence"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/policy"
)

func newEvidenceCommand() *cobra.Command {
	var offline bool
	cmd := &cobra.Command{
		Use:   "evidence --policy FILE PROOF...",
		Short: "Check a proof that an operator contradicted itself",
		Long: `Check that each file holds two conflicting statements, both signed by the same
operator, and say who signed them. The keys are those of the statements' batch, so
it first asks the operators for amendments that the policy file lacks.

Operators keep such files in the evidence folder of their data directory.`,
		Example: "  lantern evidence --policy policy.toml /var/lib/lantern/evidence/*",
		Args:    cobra.MinimumNArgs(1),
	}
	cmd.Flags().BoolVar(&offline, "offline", false, "ask no one: the policy file has every amendment so far")
	return runWith(cmd, policyFlag(cmd), func(p *policy.Policy, paths []string) (err error) {
		if !offline {
			if p, err = logclient.Operators(p, nil).Newest(cmd.Context(), 5*time.Second); err != nil {
				cmd.PrintErrf("Warning: a later amendment may have changed the keys, since %v\n", err)
			}
		}
		cmd.PrintErrf("Going by the keys after %d amendments. Revision hash: %s\n", p.Revision(), p.RevisionHash())
		for _, path := range paths {
			finding, err := userfile.Load(path, func(proof []byte) (evidence.Finding, error) {
				return evidence.Check(p, message.NewVerifier(), proof)
			})
			if err != nil {
				return err
			}
			cmd.Printf("%s: %v\n", path, finding)
		}
		return nil
	})
}
