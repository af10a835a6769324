package main

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/lantern-trust/lantern/internal/base/userfile"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/mtctls"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/verify"
	"github.com/lantern-trust/lantern/window"
)

func newVerifyCommand() *cobra.Command {
	var (
		trust    trustFlags
		name, at string
		offline  bool
	)
	cmd := &cobra.Command{
		Use:   "verify --policy FILE [--name NAME] CERTIFICATE",
		Short: "Check a certificate as a relying party would",
		Long: `Check that a certificate, in PEM or DER, is in date and for the name, that its
proof leads to a signed batch head, and that a quorum of the operators which
validated it have signed that head. The exit status is 0 only if all that holds.

The standalone form carries those signatures, and needs only the policy. The
compact form needs a window.

` + trustHelp,
		Example: `  lantern verify --policy policy.toml --name example.com cert.pem
  lantern verify --policy policy.toml --offline standalone.pem
  lantern verify --policy policy.toml --source https://mirror.example.org cert.pem
  lantern verify --policy policy.toml --view saved.view --at 2027-03-02T12:00:00Z cert.pem`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			der, err := userfile.Load(args[0], userfile.Certificate)
			if err != nil {
				return err
			}
			if cmd.Flags().Changed("name") {
				if name, err = userfile.Name(name); err != nil {
					return fmt.Errorf("--name: %w", err)
				}
			}
			if at != "" {
				now, err := parseTime("--at", at)
				if err != nil {
					return err
				}
				trust.options.Now = func() time.Time { return now }
			}
			return trust.verify(cmd, der, name, offline)
		},
	}
	trust.addTo(cmd)
	cmd.Flags().StringVar(&name, "name", "", "a DNS `name` that the certificate must cover")
	cmd.Flags().StringVar(&at, "at", "", "check at this `time` (RFC 3339) and not now")
	cmd.Flags().BoolVar(&offline, "offline", false, "ask no one: use the policy alone, and --view or --state if given")
	cmd.MarkFlagsMutuallyExclusive("offline", "source")
	return cmd
}

func parseTime(flag, text string) (time.Time, error) {
	t, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return t, fmt.Errorf("%s %q: want a time with an offset, such as 2027-03-01T00:00:00Z", flag, text)
	}
	return t, nil
}

const trustHelp = `Windows come from the operators, from --source, or with no network from
--view. Whatever their source, they count only with a quorum of signatures.`

// trustFlags say which consortium to trust, and where its windows come from.
type trustFlags struct {
	policy  policyLoader
	view    string
	options mtctls.Options
}

func (f *trustFlags) addTo(cmd *cobra.Command) {
	f.options.Now = time.Now
	flags := cmd.Flags()
	f.policy = policyFlag(cmd)
	flags.StringSliceVar(&f.options.Sources, "source", nil, "the `URL` of a mirror or operator to ask; may be repeated (default: the operators)")
	flags.StringVar(&f.options.StateFile, "state", "", "keep the newest view in this `file`, and never go back from it")
	flags.StringVar(&f.view, "view", "", "ask no one, and use this `file`: a saved /v1/view, or one that --state wrote")
	cmd.MarkFlagsMutuallyExclusive("view", "source")
	cmd.MarkFlagsMutuallyExclusive("view", "state")
}

// open returns an updater that holds --view or --state.
func (f *trustFlags) open(p *policy.Policy) (*mtctls.Updater, error) {
	u, err := mtctls.NewUpdater(p, f.options)
	if err == nil && f.view != "" {
		_, err = userfile.Load(f.view, func(data []byte) (window.View, error) {
			view, err := window.ParseView(p, data)
			if err != nil {
				return nil, err
			}
			return view, u.Verifier().Update(view)
		})
	}
	return u, err
}

// verify checks a certificate, with no network if offline is set.
func (f *trustFlags) verify(cmd *cobra.Command, der []byte, name string, offline bool) error {
	p, err := f.policy()
	if err != nil {
		return err
	}
	u, err := f.open(p)
	if err != nil {
		return err
	}
	if offline || f.view != "" {
		err = u.Verifier().Verify(der, name, f.options.Now())
	} else {
		err = u.Verify(cmd.Context(), der, name)
	}
	if offline && errors.Is(err, verify.ErrWindowTooOld) && !errors.Is(err, verify.ErrNotYetValid) {
		return fmt.Errorf("%w\nThis is the compact form. Check standalone.pem instead, or give --view", err)
	}
	if err != nil {
		return err
	}
	c, err := mtc.ParseCertificate(der)
	if err != nil {
		return err
	}
	// A verifier takes a signed batch as proof that its clock is slow. This is no clock.
	if cmd.Flags().Changed("at") && f.options.Now().Before(c.NotBefore) {
		return fmt.Errorf("%w: it is valid from %s", verify.ErrNotYetValid, c.NotBefore.Format(time.RFC3339))
	}
	batch, _ := p.BatchOf(c.NotBefore)
	p = u.Verifier().Policy().At(batch)
	signers := u.Verifier().View().Signers(batch) | cosigners(p, c)
	_, err = fmt.Fprintf(cmd.OutOrStdout(), "Valid for %s until %s.\nOperators %v validated it and signed batch %d.\n",
		strings.Join(c.Names, ", "), c.NotAfter.Format(time.RFC3339), policy.Set(c.Validators)&signers, batch)
	return err
}

// cosigners returns the operators that have a signature in a certificate.
func cosigners(p *policy.Policy, c *mtc.Certificate) (set policy.Set) {
	for _, o := range p.Operators {
		for _, s := range c.Signatures {
			if bytes.Equal(s.Cosigner, mtc.BinaryID(o.CosignerID)) {
				set = set.With(o.Number)
			}
		}
	}
	return set
}
