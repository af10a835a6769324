package main

import (
	"context"
	"encoding/pem"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/lantern-trust/lantern/internal/base/userfile"
	"github.com/lantern-trust/lantern/internal/log/logsearch"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/mtctls"
)

func newRebuildCommand() *cobra.Command {
	var (
		source       logFlags
		q            logsearch.Query
		key          string
		batch, entry uint64
		standalone   bool
	)
	cmd := &cobra.Command{
		Use:   "rebuild --policy FILE (--key FILE | --entry N)",
		Short: "Rebuild a lost certificate from the log and your public key",
		Long: `Search the log, newest batch first, for an entry with your key. Build its
certificate, verify it, and write it to standard output as PEM. Give --name if you
can: without it, the search may download the whole log.

With --entry, get the certificate of any live entry, by the number that lantern watch
prints. Only operators have its key, so that needs one among the sources.

With --standalone, write the form that also has five validators' signatures. It is
some 12 kB larger, and verifies with the policy file alone. It is the only form
until the entry's batch has closed.`,
		Example: `  lantern rebuild --policy policy.toml --key key.pem > cert.pem
  lantern rebuild --policy policy.toml --key key.pem --standalone > standalone.pem
  lantern rebuild --policy policy.toml --source https://mirror.example.net --key public.pem --name example.com`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if !cmd.Flags().Changed("entry") {
				if q.Key, err = userfile.Load(key, userfile.PublicKey); err != nil {
					return err
				}
			}
			if cmd.Flags().Changed("name") {
				if q.Name, err = userfile.Name(q.Name); err != nil {
					return fmt.Errorf("--name: %w", err)
				}
			}
			if cmd.Flags().Changed("batch") {
				q.Batch = &batch
			}
			log, err := source.open()
			if err != nil {
				return err
			}
			progress := newProgress(cmd)
			q.Progress = func(batch uint64) { progress("Searched back to batch %d.", batch) }
			var der []byte
			if q.Key == nil {
				der, err = log.Entry(cmd.Context(), entry)
			} else {
				der, err = log.Rebuild(cmd.Context(), q)
			}
			if err == nil && standalone {
				der, err = source.standalone(cmd.Context(), der)
			}
			if err != nil {
				return err
			}
			cert, err := mtc.ParseCertificate(der)
			if err != nil {
				return err
			}
			if q.Name == "" && q.Key != nil {
				cmd.PrintErrf("It is for %s. Anyone can have your public key certified: if those are not your names, add --name.\n", strings.Join(cert.Names, " "))
			}
			return pem.Encode(cmd.OutOrStdout(), &pem.Block{Type: "CERTIFICATE", Bytes: der})
		},
	}
	source.addTo(cmd)
	cmd.Flags().StringVar(&key, "key", "", "a `file` with the key: public, private, or in a CSR or an old certificate")
	cmd.Flags().StringVar(&q.Name, "name", "", "a DNS `name` that the certificate must cover; it makes the search much quicker")
	cmd.Flags().Uint64Var(&batch, "batch", 0, "the `number` of the one batch to search (default: the open one, and every live one)")
	cmd.Flags().BoolVar(&standalone, "standalone", false, "write the standalone form")
	cmd.Flags().Uint64Var(&entry, "entry", 0, "the `number` of an entry, in place of a key")
	cmd.MarkFlagsOneRequired("key", "entry")
	for _, other := range []string{"key", "name", "batch"} {
		cmd.MarkFlagsMutuallyExclusive("entry", other)
	}
	refuseEmpty(cmd)
	return cmd
}

func (f *logFlags) standalone(ctx context.Context, der []byte) ([]byte, error) {
	if c, err := mtc.ParseCertificate(der); err != nil || len(c.Signatures) > 0 {
		return der, err
	}
	p, err := f.policy()
	if err != nil {
		return nil, err
	}
	builder, err := mtctls.NewBuilder(p, mtctls.Options{Sources: f.sources})
	if err != nil {
		return nil, err
	}
	return builder.Standalone(ctx, der)
}
