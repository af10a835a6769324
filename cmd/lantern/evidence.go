package main

import (
	"github.com/spf13/cobra"

	"github.com/lantern-trust/lantern/internal/base/userfile"
	"github.com/lantern-trust/lantern/internal/protocol/evidence"
	"github.com/lantern-trust/lantern/internal/protocol/message"
)

func newEvidenceCommand() *cobra.Command {
	var loadPolicy policyLoader
	cmd := &cobra.Command{
		Use:   "evidence --policy FILE PROOF...",
		Short: "Check a proof that an operator contradicted itself",
		Long: `Check that each file holds two conflicting statements, both signed by the same
operator, and say who signed them. It needs only the policy file.

Operators keep such files in the evidence folder of their data directory.`,
		Example: "  lantern evidence --policy policy.toml /var/lib/lantern/evidence/*",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) error {
			p, err := loadPolicy()
			if err != nil {
				return err
			}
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
		},
	}
	loadPolicy = policyFlag(cmd)
	return cmd
}
