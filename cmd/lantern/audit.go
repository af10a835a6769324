package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/lantern-trust/lantern/internal/base/userfile"
	"github.com/lantern-trust/lantern/internal/log/audit"
	"github.com/lantern-trust/lantern/internal/log/witness"
	"github.com/lantern-trust/lantern/policy"
)

type auditFlags struct {
	options                               audit.Options
	policy                                policyLoader
	list, certificate, evidenceDir, check string
	witnesses                             string
	json                                  bool
}

func newAuditCommand() *cobra.Command {
	var f auditFlags
	cmd := &cobra.Command{
		Use:   "audit --policy FILE [URL...]",
		Short: "Check that operators and mirrors serve the log, whole and current",
		Long: `Check each operator, mirror or export, or with no URL the policy's operators.
By default everything is checked: windows, checkpoint, bulk reads and tiles.

  ok           nothing was found
  unwitnessed  too few of --witnesses have cosigned its log
  stale        it lacks windows, signatures or entries that others have
  unreachable  it did not answer
  wrong        it served what is not the log; evidence is written

The exit status is 0 only if every source is ok.`,
		Example: `  lantern audit --policy policy.toml https://mirror.example.net
  lantern audit --policy policy.toml --sample 100 --list mirrors.txt
  lantern audit --policy policy.toml --cert cert.pem --list mirrors.txt
  lantern audit --policy policy.toml --check-evidence evidence/audit-123.json`,
		RunE: f.run,
	}
	flags := cmd.Flags()
	f.policy = policyFlag(cmd)
	flags.StringVar(&f.list, "list", "", "a `file` with more URLs, one a line")
	flags.IntVar(&f.options.Sample, "sample", 0, "check only this many bundles of each source, at random")
	flags.StringVar(&f.certificate, "cert", "", "check only that this certificate `file`'s exact entry is at each source")
	flags.BoolVar(&f.options.SkipTiles, "skip-tiles", false, "leave out the tlog-tiles, which take a request each")
	flags.StringSliceVar(&f.options.References, "reference", nil, "a `URL` that shows how far the log has come (default: the operators)")
	flags.StringVar(&f.witnesses, "witnesses", "", witnessesHelp)
	flags.DurationVar(&f.options.Grace, "grace", 0, "time to catch up before a source is stale (default 30s, at most a period)")
	flags.DurationVar(&f.options.Timeout, "timeout", 15*time.Second, "time for each request")
	flags.StringVar(&f.evidenceDir, "evidence", "evidence", "the `directory` for evidence")
	flags.StringVar(&f.check, "check-evidence", "", "audit nothing, and check this evidence `file` with no network")
	flags.BoolVar(&f.json, "json", false, "write one JSON object for each source")
	cmd.MarkFlagsMutuallyExclusive("sample", "cert", "check-evidence")
	refuseEmpty(cmd)
	return cmd
}

func (f *auditFlags) run(cmd *cobra.Command, urls []string) (err error) {
	o := &f.options
	if o.Policy, err = f.policy(); err != nil {
		return err
	}
	if f.check != "" {
		return checkAuditEvidence(cmd, o.Policy, f.check)
	}
	if err := f.readFiles(urls); err != nil {
		return err
	}
	progress := newProgress(cmd)
	o.Progress = func(source string, done, total int) { progress("%s: checked %d of %d batches", source, done, total) }
	results, err := audit.Run(cmd.Context(), *o)
	if err != nil {
		return err
	}
	failed := 0
	for _, r := range results {
		if r.Verdict != audit.OK {
			failed++
		}
		err = errors.Join(err, f.report(cmd.OutOrStdout(), r))
	}
	if failed > 0 {
		err = errors.Join(fmt.Errorf("%d of %d sources failed the audit", failed, len(results)), err)
	}
	return err
}

func (f *auditFlags) readFiles(urls []string) (err error) {
	f.options.Sources = urls
	if f.options.Witnesses, err = witness.Load(f.witnesses); err != nil {
		return err
	}
	if f.list != "" {
		listed, err := userfile.Load(f.list, parseURLList)
		if err != nil {
			return err
		}
		f.options.Sources = append(urls, listed...)
	}
	if f.certificate != "" {
		f.options.Certificate, err = userfile.Load(f.certificate, userfile.Lantern)
	}
	return err
}

func parseURLList(data []byte) (urls []string, err error) {
	for line := range strings.Lines(strings.TrimPrefix(string(data), "\ufeff")) {
		line, _, _ = strings.Cut(line, "#")
		urls = append(urls, strings.Fields(line)...)
	}
	if len(urls) == 0 {
		return nil, errors.New("it lists no URL")
	}
	return urls, nil
}

// report prints a result even if its evidence cannot be saved.
func (f *auditFlags) report(out io.Writer, r audit.Result) error {
	var file string
	var saveErr error
	if r.Evidence != nil {
		file, saveErr = r.Evidence.Save(f.evidenceDir)
	}
	if f.json {
		return errors.Join(saveErr, json.NewEncoder(out).Encode(struct {
			audit.Result
			Evidence string `json:"evidence,omitempty"`
		}{r, file}))
	}
	detail := r.Reason
	if r.Verdict == audit.OK {
		detail = fmt.Sprintf("checked %d of %d windows, %d entries and %d tiles", r.Windows, r.Published, r.Entries, r.Tiles)
	}
	if r.NotHeld > 0 {
		detail += fmt.Sprintf("; the entries of %d expired batches are not held, though its setting would keep them", r.NotHeld)
	}
	if file != "" {
		detail += "; evidence in " + file
	}
	_, err := fmt.Fprintf(out, "%-11s  %s  %s\n", r.Verdict, r.Source, detail)
	return errors.Join(saveErr, err)
}

func checkAuditEvidence(cmd *cobra.Command, p *policy.Policy, path string) error {
	data, err := userfile.ReadUpTo(path, audit.MaxEvidenceSize)
	if err != nil {
		return err
	}
	e, err := audit.ParseEvidence(data)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	shown, err := e.Check(cmd.Context(), p)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	_, err = fmt.Fprintf(cmd.OutOrStdout(), "The evidence holds: %s\nThe auditor says that %q served it at %s.\n", shown, e.Source, e.Time.Format(time.RFC3339))
	return err
}
