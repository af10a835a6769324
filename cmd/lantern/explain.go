package main

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/lantern-trust/lantern/internal/base/userfile"
	"github.com/lantern-trust/lantern/internal/cli/decision"
	"github.com/lantern-trust/lantern/internal/operator/config"
	"github.com/lantern-trust/lantern/internal/storage/datadir"
	"github.com/lantern-trust/lantern/internal/validate/observe"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

func newExplainCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "explain (CERTIFICATE | --entry N)",
		Short: "Show why a certificate was issued, and whether it was revoked",
		Long: `Show who asked for a live certificate, which operators passed it, what this operator
saw when it checked the names, and the operators' decisions that cover it.

It reads the data directory, and works while the operator runs.`,
		Example: "  sudo -u lantern lantern explain cert.pem\n  sudo -u lantern lantern explain --entry 2049",
		Args:    cobra.MaximumNArgs(1),
	}
	path := configFlag(cmd)
	index := cmd.Flags().Uint64("entry", 0, "the `number` of the certificate's entry, in place of its file")
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		if cmd.Flags().Changed("entry") == (len(args) == 1) {
			return errors.New("give either a certificate's file, or --entry N")
		}
		var cert *mtc.Certificate
		if len(args) == 1 {
			if cert, err = userfile.Load(args[0], userfile.Lantern); err != nil {
				return err
			}
			*index = cert.Index
		}
		return explain(cmd, *path, *index, cert)
	}
	return cmd
}

// explain checks that cert is the entry's, unless it is nil.
func explain(cmd *cobra.Command, path string, index uint64, cert *mtc.Certificate) error {
	c, err := config.Load(path)
	if err != nil {
		return err
	}
	p, err := policy.Load(c.Policy)
	if err != nil {
		return err
	}
	e, err := decision.ReadEntry(p, c.Data, index)
	if err != nil {
		return err
	}
	if cert != nil && (!bytes.Equal(cert.PublicKey, e.Request.Key) || !slices.Equal(cert.Names, e.Request.Names)) {
		return fmt.Errorf("the certificate claims entry %d, which has other names or another key in this log", index)
	}
	cmd.Println(e)
	seen, err := observe.ForRequest(datadir.Layout(c.Data).Observations, e.ID)
	for _, o := range seen {
		printObservation(cmd.OutOrStdout(), o)
	}
	if len(seen) == 0 && err == nil {
		return fmt.Errorf("this operator has no observations of the request: run this at operators %v", e.Validators)
	}
	return err
}
