package main

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/lantern-trust/lantern/internal/cli/watch"
	"github.com/lantern-trust/lantern/internal/log/logsearch"
)

// logFlags say which log to search, and where.
type logFlags struct {
	policy  policyLoader
	sources []string
}

func (f *logFlags) addTo(cmd *cobra.Command) {
	f.policy = policyFlag(cmd)
	cmd.Flags().StringSliceVar(&f.sources, "source", nil, "the `URL` of a mirror, operator or export to read (default: the operators)")
}

func (f *logFlags) open() (*logsearch.Log, error) {
	p, err := f.policy()
	if err != nil {
		return nil, err
	}
	return logsearch.Open(p, f.sources)
}

func newWatchCommand() *cobra.Command {
	var (
		log  logFlags
		o    watch.Options
		from uint64
	)
	cmd := &cobra.Command{
		Use:   "watch --policy FILE [--site DIR]... [--key FILE]... DOMAIN...",
		Short: "List every entry for your domains, and mark keys that you don't know",
		Long: `List every live entry for the domains and their subdomains, and every wildcard
that covers one. That takes in the open batch, if certificates are instant.
With --follow, go on to new entries as they are published.

A revoked entry is marked so, and with --follow it is listed again when that
happens. An unknown key counts all the same: whoever had it may have used it.

A key of --key counts for every domain. Each line of --keys-file has a domain to
watch, and then the keys that count only for it, as hashes or files. --site knows
the key of each certificate and unfinished request, for its names. Once a
certificate is revoked it knows only that entry, so a stranger's for a key that
you have retired shows. With --follow, all are read again as it goes.

An entry with any other key is a surprise. --webhook or --exec is given each as
JSON, and is called again until it takes it. With --state that holds across
restarts, and each run lists only what is new.

It reads and verifies whole batches, about 55 bytes an entry, so no source can
hide an entry or learn the domains. A mirror close by makes it quick.

Exit status:
  0  the log was searched to its end, and has no key that you did not list
  1  it has a key that you did not list, whatever else has failed; only with
     --key, --keys-file or --site
  2  could not check: bad input, a hook that fails, or a log that cannot be read
     or is out of date`,
		Annotations: map[string]string{failureStatus: "2"},
		Example: `  lantern watch --policy policy.toml --site /etc/lantern/sites example.com
  lantern watch --policy policy.toml --key key.pem example.com
  lantern watch --policy policy.toml --keys-file keys.txt --follow --state ./watch --webhook https://alerts.example.com/lantern`,
		RunE: func(cmd *cobra.Command, domains []string) (err error) {
			if o.Policy, err = log.policy(); err != nil {
				return err
			}
			if cmd.Flags().Changed("from") {
				o.From = &from
			}
			o.Sources, o.Domains, o.Out, o.Notes, o.Progress = log.sources, domains, cmd.OutOrStdout(), cmd.ErrOrStderr(), newProgress(cmd)
			if err = watch.Run(cmd.Context(), o); errors.Is(err, watch.ErrSurprise) {
				return exitError{1, err}
			}
			return err
		},
	}
	log.addTo(cmd)
	flags := cmd.Flags()
	flags.StringArrayVar(&o.Keys, "key", nil, "keys of yours: a `file` of keys, CSRs or certificates, or a key's hash as printed")
	flags.StringVar(&o.KeysFile, "keys-file", "", "a `file` in which each line has a domain, and then its keys")
	flags.StringArrayVar(&o.Sites, "site", nil, "certificates of yours: a `directory` that lantern request or install made, or a folder of them")
	flags.StringVar(&o.NamesFile, "names-file", "", "a `file` with more domains")
	flags.Uint64Var(&from, "from", 0, "the first `batch` to search, unless --state has a place; 0 is all history (default: the oldest live batch)")
	flags.BoolVar(&o.Follow, "follow", false, "keep running, and report new entries")
	flags.BoolVar(&o.JSON, "json", false, "write one JSON object for each entry")
	flags.StringVar(&o.State, "state", "", "a `directory` in which to keep its place, made if missing")
	flags.StringVar(&o.Hook.URL, "webhook", "", "a `URL` to which to post each surprise")
	flags.StringVar(&o.Hook.Program, "exec", "", "a `program` to run for each surprise, which is its standard input")
	flags.StringVar(&o.Admin, "admin", "", "the `address` at which to serve /metrics and /debug/pprof/, to anyone who can connect (default: none)")
	cmd.MarkFlagsMutuallyExclusive("webhook", "exec")
	refuseEmpty(cmd)
	return cmd
}
