// Package demo tells Lantern's story on a real cluster, and checks each step.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/lantern-trust/lantern/client"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/lab/cluster"
	"github.com/lantern-trust/lantern/internal/lab/rig"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/internal/log/logclient"
	"github.com/lantern-trust/lantern/mtctls"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/verify"
)

const (
	setting = "[consortium]\nperiod = '10s'\nlifetime = 30\nmirrors = 3"
	// patience bounds the whole story, which takes about ten seconds.
	patience = 5 * time.Minute
)

type story struct {
	*rig.Rig
	out     io.Writer
	client  *client.Client
	browser *verify.Verifier // knows only the policy and what mirrors tell it
	issued  []*site
}

// Run starts a cluster in dir, tells the story to out, and stops the cluster.
// It returns an error if anything does not turn out as promised.
func Run(ctx context.Context, dir string, out io.Writer) (err error) {
	s, err := scenario.Parse([]byte(setting))
	if err != nil {
		return err
	}
	fmt.Fprintln(out, "Starting seven operators and three mirrors, each a process of its own...")
	r, err := rig.Start(ctx, s, rig.Options{Options: cluster.Options{Dir: dir}})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, r.Close()) }()
	fmt.Fprintf(out, "It takes %d of the %d to issue. A batch closes every %v (in real life, every hour), and no owner waits for that.\n",
		r.Policy.Quorum, len(r.Operators), r.Policy.Period)

	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	t := &story{Rig: r, out: out, client: client.New(r.Policy, client.Options{}), browser: verify.New(r.Policy)}
	chapters := []func(context.Context) error{t.honestSite, t.liesToTwo, t.liesToThree, t.twoKilled, t.batchCloses}
	for i, chapter := range chapters {
		fmt.Fprintf(out, "\n%d. ", i+1)
		if err := chapter(ctx); err != nil {
			return fmt.Errorf("step %d: %w", i+1, err)
		}
	}
	fmt.Fprintln(out, "\nEvery step was checked. For a cluster to play with: lantern-lab up --dir DIR")
	return nil
}

func (t *story) say(format string, args ...any) { fmt.Fprintf(t.out, "   "+format+"\n", args...) }

func (t *story) honestSite(ctx context.Context) error {
	fmt.Fprintln(t.out, "honest.test shows its challenge response to all seven operators.")
	site, err := t.issue(ctx, "honest.test", 0)
	if err != nil {
		return err
	}
	version, err := site.handshake(ctx, t.browser)
	if err != nil {
		return err
	}
	t.say("A client that trusts only the policy file completes a %s handshake with it.", version)
	if t.browser.Verify(site.certificate, "bank.test", time.Now()) == nil {
		return errors.New("the certificate verified for another name")
	}
	t.say("The same client refuses that certificate for bank.test.")
	return nil
}

func (t *story) liesToTwo(ctx context.Context) error {
	fmt.Fprintln(t.out, "patchy.test lies to operators 2 and 5.")
	_, err := t.issue(ctx, "patchy.test", set(2, 5))
	return err
}

func (t *story) liesToThree(ctx context.Context) error {
	fmt.Fprintln(t.out, "hijacked.test lies to operators 1, 4 and 7, as if an attacker had the routes of only four.")
	fooled := set(1, 4, 7)
	_, err := t.obtain(ctx, "hijacked.test", fooled)
	if err == nil {
		return errors.New("it was issued")
	}
	rejected, ok := errors.AsType[*client.RejectedError](err)
	if !ok {
		return err
	}
	t.say("Rejected. What each operator saw:")
	var refusers policy.Set
	for _, v := range rejected.Status.Verdicts {
		t.say("  operator %d: %v", v.Operator, v)
		if !v.Yes {
			refusers = refusers.With(v.Operator)
		}
	}
	if refusers != fooled {
		return fmt.Errorf("the operators that said no are %v, not %v", refusers, fooled)
	}
	return nil
}

func (t *story) twoKilled(ctx context.Context) error {
	fmt.Fprintln(t.out, "Operators 3 and 6 are killed. Then survivor.test asks.")
	dead := set(3, 6)
	for number := range dead.All() {
		t.Operator(number).Kill()
	}
	site, err := t.issue(ctx, "survivor.test", 0)
	if err == nil && site.validators&dead != 0 {
		return fmt.Errorf("the entry names %v as validators", site.validators)
	}
	return err
}

func (t *story) batchCloses(ctx context.Context) error {
	fmt.Fprintln(t.out, "The batch closes. Each certificate then has a compact form, though some of its validators are dead.")
	for _, s := range t.issued {
		var compact []byte
		for _, mirror := range t.Mirrors {
			var err error
			if compact, err = t.consult(ctx, mirror, s); err != nil {
				return fmt.Errorf("%s: %w", mirror.Name, err)
			}
		}
		t.say("%s: %d bytes, which verify by what each of the three mirrors serves.", s.name, len(compact))
	}
	return nil
}

// issue obtains a certificate that is due, and has the browser verify it.
func (t *story) issue(ctx context.Context, name string, lieTo policy.Set) (*site, error) {
	asked := time.Now()
	s, err := t.obtain(ctx, name, lieTo)
	if err != nil {
		return nil, err
	}
	if s.validators&lieTo != 0 {
		return nil, fmt.Errorf("the entry names %v as validators, but %v were lied to", s.validators, lieTo)
	}
	t.say("Issued in %.1f s: %d bytes, validated by operators %v.", time.Since(asked).Seconds(), len(s.certificate), s.validators)
	t.issued = append(t.issued, s)
	if err = t.browser.Verify(s.certificate, name, time.Now()); verify.NeedsView(err) { // Its batch had just closed, so it is compact.
		_, err = t.consult(ctx, t.Mirrors[0], s)
	}
	return s, err
}

// consult waits until the compact form of the site's certificate verifies with
// what one mirror serves, and passes that view on to the browser.
func (t *story) consult(ctx context.Context, mirror *cluster.Node, s *site) (compact []byte, err error) {
	log, err := logclient.New(mirror.URL, t.Policy, nil)
	builder, unbuilt := mtctls.NewBuilder(t.Policy, mtctls.Options{Sources: []string{mirror.URL}})
	if err := errors.Join(err, unbuilt); err != nil {
		return nil, err
	}
	fresh := verify.New(t.Policy)
	attempt := func() error {
		view, err := log.View(ctx)
		if err == nil {
			compact, err = builder.Compact(ctx, s.certificate)
		}
		if err != nil {
			return err
		}
		return errors.Join(fresh.Update(view), fresh.Verify(compact, s.name, time.Now()))
	}
	if !pace.Poll(ctx, 100*time.Millisecond, func() bool { err = attempt(); return err == nil }) {
		return nil, err
	}
	if err := t.browser.Update(fresh.View()); !errors.Is(err, verify.ErrRollback) {
		return compact, err
	}
	return compact, nil
}

func set(operators ...int) (s policy.Set) {
	for _, number := range operators {
		s = s.With(number)
	}
	return s
}
