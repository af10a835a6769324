package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/lantern-trust/lantern/internal/operator/keys"
)

func newKeygenCommand() *cobra.Command {
	var (
		name, url, peerAddress, cosignerID, dir string
		number                                  int
	)
	cmd := &cobra.Command{
		Use:   "keygen",
		Short: "Make an operator's keys",
		Long: `Make an operator's keys, and write two files:

  operator.key   the private keys, which never leave this operator
  operator.toml  the public part, for whoever runs "lantern policy"

An existing key file is never replaced.`,
		Example: `  lantern keygen --name "Example Trust" --number 3 \
    --url https://ca.example.org --peer-address ca.example.org:7000 --out /etc/lantern`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			k := keys.Generate()
			o := k.Public()
			o.Number, o.Name, o.CosignerID = number, name, cosignerID
			o.URL, o.PeerAddress = strings.TrimRight(url, "/"), peerAddress
			if err := o.Check(); err != nil {
				return err
			}
			if err := os.MkdirAll(dir, 0o755); err != nil {
				return err
			}
			private, public := filepath.Join(dir, "operator.key"), filepath.Join(dir, "operator.toml")
			if _, err := os.Lstat(public); err == nil {
				return fmt.Errorf("%s exists: choose another --out, or move it away", public)
			}
			if err := k.Save(private); err != nil {
				return err
			}
			if err := os.WriteFile(public, o.Marshal(), 0o644); err != nil {
				return err
			}
			cmd.Printf("Wrote %s (keep it secret) and %s (send it to the other operators).\n", private, public)
			return nil
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&name, "name", "", "the operator's name")
	flags.IntVar(&number, "number", 0, "the operator's number, 1 to 63, as agreed with the others")
	flags.StringVar(&url, "url", "", "where the operator will serve the public API and the log")
	flags.StringVar(&peerAddress, "peer-address", "", "the `host:port` at which other operators will reach it")
	flags.StringVar(&cosignerID, "cosigner-id", "", "the operator's ID in checkpoints (default: one derived from the CA's ID)")
	flags.StringVar(&dir, "out", ".", "the `directory` to write to")
	for _, required := range []string{"name", "number", "url", "peer-address"} {
		cobra.CheckErr(cmd.MarkFlagRequired(required))
	}
	return cmd
}
