package owner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lantern-trust/lantern/internal/base/pace"
)

// A Theft is the loss of every key that some sites have had.
type Theft struct {
	Options
	Dirs   []string
	New    bool   // the keys that a run of the last day has made are stolen too
	NoWait bool   // ends once the revocations are acknowledged, and leaves the rest to the timer
	Reload string // as in a Renewal
	// Say is given each line of the outcome.
	Say func(format string, args ...any)
}

// A LeftError counts the sites for which something is left to do.
type LeftError int

func (e LeftError) Error() string {
	return fmt.Sprintf("%d sites have something left: see to that, and run the same command again", int(e))
}

// A recovery is a Theft being dealt with.
type recovery struct {
	*Theft
	session *session
	// uncompacted is the last batch of a served certificate that lacks its compact form. It can be later than the revocations'.
	uncompacted *uint64

	mu      sync.Mutex // held for the rest
	keys    loot
	fresh   map[string]bool // by public half: the keys made since, if the run resumes
	bySite  map[string]loot
	left    map[string]error    // by directory
	notes   map[string][]string // the directories of which each is true
	resumed time.Time           // when the earliest note that stands was written
}

// Recover gives the sites new keys and certificates, serves those, and revokes the old keys.
// A key is revoked even if its site gets no certificate. Running it again resumes it.
func Recover(ctx context.Context, theft Theft) error {
	theft.Progress = newPrinter(theft.Progress) // for two sessions
	session, err := newSession(ctx, theft.Options)
	if err != nil {
		return err
	}
	r := &recovery{Theft: &theft, session: session, keys: make(loot), fresh: map[string]bool{}, bySite: map[string]loot{}, left: map[string]error{}, notes: map[string][]string{}}
	session.newestWindow(ctx)
	r.noteAll(ctx, findSites(r.Dirs, r.leave))

	// A revocation has no effect until the close, so it need not wait for the new certificates.
	var listing sync.WaitGroup
	listing.Go(func() { session.listKeys(ctx, r.keys) })
	results, unreloaded := r.renew(ctx)
	listing.Wait()
	for dir, keys := range r.bySite {
		r.leave(dir, r.keys.failures(keys))
	}
	served, left := r.summarize(results)
	listed, last := r.keys.acknowledged()
	if r.NoWait || listed == 0 && r.uncompacted == nil || served == 0 {
		return errors.Join(left, unreloaded)
	}

	session.printf("You may stop this now. The timer then adds the compact forms, which browsers need, at its next run after the close.")
	if err := session.awaitList(ctx, r.keys, max(last, *cmp.Or(r.uncompacted, &last))); err != nil {
		return errors.Join(err, left, unreloaded)
	}
	if listed > 0 {
		r.Say("Batch %d has revoked the keys.", last)
	}
	results, unreloaded = r.renew(ctx)
	_, left = r.summarize(results)
	return errors.Join(left, unreloaded)
}

// leave notes what is left to do about a site's keys, if anything.
func (r *recovery) leave(dir string, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if err != nil {
		r.left[dir] = errors.Join(r.left[dir], err)
	}
}

// noteAll takes no locks, so that a timer's run cannot hold up a revocation.
func (r *recovery) noteAll(ctx context.Context, dirs []string) {
	var noted atomic.Int64
	defer r.session.showWhile(func() string { return fmt.Sprintf("Noted the keys of %d of %d sites.", noted.Load(), len(dirs)) }, nil)()
	r.eachSite(dirs, r.findFresh)
	r.eachSite(dirs, func(s *site) {
		err := pace.Why(ctx)
		if err == nil {
			err = r.note(s)
		}
		r.leave(s.dir, err)
		noted.Add(1)
	})
}

func (r *recovery) eachSite(dirs []string, visit func(*site)) {
	pace.Each(dirs, r.session.parallel, func(_ int, dir string) { visit(&site{session: r.session, folder: &folder{dir: dir}}) })
}

// resumes reads a site's settings and its note, and reports whether that is of the theft at hand.
func (r *recovery) resumes(s *site) bool {
	s.recorded, _ = load(s.folder, settingsFile, parseSettings) // The renewal reports the error.
	s.loadTheft()
	return s.theft != nil && !r.New && time.Since(s.theft.Noted).Abs() < resumeFor
}

// findFresh notes the keys that a site has got since the theft. A site that has no note may share them.
func (r *recovery) findFresh(s *site) {
	if s.checkTrusted() != nil || !r.resumes(s) {
		return
	}
	keys, _ := s.loot() // note reports the error
	s.addNextKeys(keys)
	r.mu.Lock()
	defer r.mu.Unlock()
	for spki := range keys {
		if !s.isStolen([]byte(spki)) {
			r.fresh[spki] = true
		}
	}
}

// note adds a site's stolen keys to the run's. They are revoked even if the note cannot be written.
func (r *recovery) note(s *site) error {
	if err := s.checkTrusted(); err != nil { // Its settings could name another's key.
		return err
	}
	resumes := r.resumes(s)
	var elsewhere [][]byte
	keys, err := s.lootOf(func(spki []byte) bool {
		elsewhere = append(elsewhere, spki)
		return !resumes || !s.isCleared(spki)
	})
	var notes []string
	if resumes {
		maps.DeleteFunc(keys, func(spki string, _ *takenKey) bool { return !s.isStolen([]byte(spki)) })
	} else {
		s.addNextKeys(keys)
		found := len(keys)
		if maps.DeleteFunc(keys, func(spki string, _ *takenKey) bool { return r.fresh[spki] }); len(keys) < found {
			notes = append(notes, "it has a key that other sites have got since the theft, and that is kept. If it is stolen too, add --new")
		}
		err = errors.Join(err, s.noteTheft(keys, elsewhere))
	}

	r.mu.Lock()
	defer r.mu.Unlock()
	r.keys.merge(keys)
	if r.bySite[s.dir] = keys; resumes && (r.resumed.IsZero() || s.theft.Noted.Before(r.resumed)) {
		r.resumed = s.theft.Noted
	}
	for _, note := range append(notes, s.beyondReach()...) {
		r.notes[note] = append(r.notes[note], s.dir)
	}
	return err
}

func (r *recovery) renew(ctx context.Context) (results []Result, _ error) {
	report := func(result Result) { results = append(results, result) }
	err := Renew(ctx, Renewal{Options: r.Options, Dirs: slices.Sorted(maps.Keys(r.bySite)), Reload: r.Reload, Report: report, noWait: true})
	return results, err
}

// summarize says how things stand after a renewal, and returns how many sites serve a new key.
func (r *recovery) summarize(results []Result) (served int, err error) {
	left := make(map[string][]string)
	for dir, err := range r.left {
		left[dir] = []string{err.Error()}
	}
	for _, result := range results {
		if result.State == Busy {
			result.Error = errBusy.Error()
		}
		for _, why := range []string{result.Error, result.Alarm} {
			if why != "" {
				left[result.Dir] = append(left[result.Dir], why)
			}
		}
		f := &folder{dir: result.Dir}
		f.loadTheft()
		if k := f.pairIn(serverFile); k != nil && (len(k.key) > 0 || f.isCleared(k.PublicKey)) && r.bySite[result.Dir] != nil && r.keys[string(k.PublicKey)] == nil {
			if served++; k.compact == nil {
				batch, _ := r.Policy.BatchOfValidity(k.NotBefore, k.NotAfter)
				r.uncompacted = new(max(batch, *cmp.Or(r.uncompacted, &batch)))
			}
		}
	}
	for _, dir := range slices.Sorted(maps.Keys(left)) {
		r.Say("LEFT     %s: %s", dir, strings.ReplaceAll(strings.Join(left[dir], "\n"), "\n", "\n         "))
		err = LeftError(len(left))
	}
	r.sayNotes()
	summary := fmt.Sprintf("%d of %d sites serve a new key.", served, len(r.bySite))
	if listed, last := r.keys.acknowledged(); listed > 0 {
		summary += fmt.Sprintf(" %d old keys are revoked from the close of batch %d, at %s.", listed, last, r.Policy.Close(last).Local().Format("15:04:05 MST"))
	}
	r.Say("%s", summary)
	return served, err
}

func (r *recovery) sayNotes() {
	for _, note := range slices.Sorted(maps.Keys(r.notes)) {
		where := slices.Min(r.notes[note])
		if more := len(r.notes[note]) - 1; more > 0 {
			where += fmt.Sprintf(" and %d more", more)
		}
		r.Say("NOTE     %s: %s.", where, note)
	}
	if !r.resumed.IsZero() {
		r.Say("NOTE     This has resumed the run of %s, and kept the keys made since. If those are stolen too, add --new.", r.resumed.Format(time.RFC3339))
	}
}
