package main

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/lantern-trust/lantern/internal/base/userfile"
	"github.com/lantern-trust/lantern/internal/cli/owner"
	"github.com/lantern-trust/lantern/internal/log/logsearch"
	"github.com/lantern-trust/lantern/mtc"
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

type watchFlags struct {
	logFlags
	keys, sites  []string
	namesFile    string
	from         uint64
	follow, json bool
}

func newWatchCommand() *cobra.Command {
	var f watchFlags
	cmd := &cobra.Command{
		Use:   "watch --policy FILE [--site DIR]... [--key FILE]... DOMAIN...",
		Short: "List every entry for your domains, and mark keys that you don't know",
		Long: `List every live entry for the domains and their subdomains, and every wildcard
that covers one. That takes in the open batch, if certificates are instant.
With --follow, go on to new entries as they are published.

A revoked entry is marked so, and with --follow it is listed again when that
happens. An unknown key counts all the same: whoever had it may have used it.

--site knows the keys of a site's certificates and of its unfinished request.
Once a certificate is revoked it knows only that entry, so a stranger's for a
key that you have retired shows. With --follow it reads them again as it goes.

It reads and verifies whole batches, about 55 bytes an entry, so no source can
hide an entry or learn the domains. A mirror close by makes it quick.

Exit status:
  0  the log was searched to its end, and has no key that you did not list
  1  it has a key that you did not list; only if any --site or --key is given
  2  could not check: bad input, or the log cannot be read or is out of date`,
		Annotations: map[string]string{failureStatus: "2"},
		Example: `  lantern watch --policy policy.toml --site /etc/lantern/sites example.com
  lantern watch --policy policy.toml --key key.pem example.com
  lantern watch --policy policy.toml --source http://127.0.0.1:8080 --from 0 --follow --json example.com`,
		RunE: f.run,
	}
	f.addTo(cmd)
	flags := cmd.Flags()
	flags.StringArrayVar(&f.keys, "key", nil, "keys of yours: a `file` of keys, CSRs or certificates, or a key's hash as printed")
	flags.StringArrayVar(&f.sites, "site", nil, "certificates of yours: a `directory` that lantern request or install made, or a folder of them")
	flags.StringVar(&f.namesFile, "names-file", "", "a `file` with more domains")
	flags.Uint64Var(&f.from, "from", 0, "the first `batch` to search; 0 is all history (default: the oldest live batch)")
	flags.BoolVar(&f.follow, "follow", false, "keep running, and report new entries")
	flags.BoolVar(&f.json, "json", false, "write one JSON object for each entry")
	refuseEmpty(cmd)
	return cmd
}

func (f *watchFlags) run(cmd *cobra.Command, args []string) error {
	w, err := f.read(args)
	if err != nil {
		return err
	}
	if cmd.Flags().Changed("from") {
		w.From = &f.from
	}
	log, err := f.open()
	if err != nil {
		return err
	}
	var batches, entries, unknown int
	progress := newProgress(cmd)
	var doubt error // that the newest batches were among those searched
	w.Warn = func(err error) {
		if f.follow {
			cmd.PrintErrln("warning:", err)
		} else {
			doubt = fmt.Errorf("newer entries may have been missed: %w", err)
		}
	}
	list := func(found []logsearch.Sighting) error {
		for _, s := range found {
			if entries++; !s.KnownKey {
				unknown++
			}
			if err := f.print(cmd.OutOrStdout(), s); err != nil {
				return err
			}
		}
		return nil
	}
	w.ReportOpen = func(batch uint64, found []logsearch.Sighting) error {
		err := list(found)
		if err == nil && (len(found) > 0 || !f.follow) {
			cmd.PrintErrf("Searched batch %d, which is still open: %d entries in all, %d with an unknown key.\n", batch, entries, unknown)
		}
		return err
	}
	w.Report = func(batch, newest uint64, found []logsearch.Sighting) error {
		if err := list(found); err != nil {
			return err
		}
		if batches++; batch < newest {
			progress("Searched up to batch %d of %d.", batch, newest)
		} else {
			cmd.PrintErrf("Searched %d batches, up to batch %d: %d entries, %d with an unknown key.\n", batches, batch, entries, unknown)
		}
		return nil
	}
	w.Revoked = func(s logsearch.Sighting) error { return f.print(cmd.OutOrStdout(), s) }
	err = log.Watch(cmd.Context(), w)
	err = errors.Join(err, doubt)
	if unknown > 0 && len(f.keys)+len(f.sites) > 0 { // which stands, whatever could not be checked
		return exitError{1, errors.Join(fmt.Errorf("%d entries have a key that you did not list", unknown), err)}
	}
	return err
}

func (f *watchFlags) read(args []string) (w logsearch.Watch, err error) {
	w.Follow = f.follow
	if f.namesFile != "" {
		if w.Domains, err = userfile.Load(f.namesFile, userfile.Names); err != nil {
			return w, err
		}
	}
	for _, arg := range args {
		domain, err := userfile.Name(arg)
		if err != nil {
			return w, err
		}
		w.Domains = append(w.Domains, domain)
	}
	if len(w.Domains) == 0 {
		return w, errors.New("name at least one domain to watch")
	}
	for _, key := range f.keys {
		var hash mtc.Hash
		if hash.UnmarshalText([]byte(key)) == nil {
			w.KnownKeys = append(w.KnownKeys, hash)
			continue
		}
		keys, err := userfile.LoadPublicKeys(key)
		if err != nil {
			return w, err
		}
		w.WholeKeys = append(w.WholeKeys, keys...)
	}
	w.Holdings = func() ([][]byte, map[uint64]mtc.Hash, error) { return owner.Holdings(f.sites) }
	for _, spki := range w.WholeKeys {
		w.KnownKeys = append(w.KnownKeys, sha256.Sum256(spki))
	}
	return w, nil
}

func (f *watchFlags) print(out io.Writer, s logsearch.Sighting) error {
	if f.json {
		return json.NewEncoder(out).Encode(s)
	}
	mark := "UNKNOWN KEY"
	if s.KnownKey {
		mark = "known key"
	}
	var revoked string
	if s.Revoked != nil {
		revoked = fmt.Sprintf("  revoked in batch %d", s.Revoked.Batch)
	}
	_, err := fmt.Fprintf(out, "%-11s  %s  batch %d  entry %d  %s  %q%s\n",
		mark, s.KeyHash, s.Batch, s.Index, s.NotBefore.Format(time.RFC3339), strings.Join(s.Names, " "), revoked)
	return err
}
