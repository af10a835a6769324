package owner

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lantern-trust/lantern/internal/base/userfile"
)

// A site whose keys are stolen first gets a note of them. From then on every run, the timer's
// too, takes their certificates to be due, leaves those as soon as it can, and never asks
// with such a key. The note also tells a run that resumes which keys are the new ones.

const (
	theftFile = keysDir + "/stolen.json"
	// resumeFor is how long a note stands for the theft at hand. After that, a run is for another.
	resumeFor = 24 * time.Hour
)

type theftNote struct {
	Noted time.Time `json:"noted"`
	Keys  []string  `json:"keys"` // as savedKeyFile names them
}

func parseTheftNote(data []byte) (*theftNote, error) {
	note := new(theftNote)
	return note, json.Unmarshal(data, note)
}

// loadTheft reads the note afresh. One that is damaged must stop no renewal, and a later window lists its keys.
func (f *folder) loadTheft() {
	note, err := load(f, theftFile, parseTheftNote)
	if f.theft = note; err != nil {
		f.theft = nil
	}
}

func (f *folder) isStolen(spki []byte) bool {
	return f.theft != nil && slices.Contains(f.theft.Keys, savedKeyFile(spki))
}

// retireAccount puts the directory's account key away if it is stolen, since it could revoke the next certificate.
func (f *folder) retireAccount() error {
	if f.theft == nil {
		return nil
	}
	if spki, _ := userfile.Load(f.path(accountFile), userfile.PublicKey); f.isStolen(spki) {
		return os.Rename(f.path(accountFile), f.path(strings.TrimSuffix(savedKeyFile(spki), ".key")+".account"))
	}
	return nil
}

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
	uncompacted uint64

	mu      sync.Mutex // held for the rest
	keys    loot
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
	r := &recovery{Theft: &theft, session: session, keys: make(loot), bySite: map[string]loot{}, left: map[string]error{}, notes: map[string][]string{}}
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
	if r.NoWait || listed == 0 || served == 0 {
		return errors.Join(left, unreloaded)
	}

	session.printf("You may stop this now. The timer then adds the compact forms, which browsers need, at its next run after the close.")
	if err := session.awaitList(ctx, r.keys, max(last, r.uncompacted)); err != nil {
		return errors.Join(err, left, unreloaded)
	}
	r.Say("Batch %d has revoked the keys.", last)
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
	var group errgroup.Group
	group.SetLimit(r.session.parallel)
	for _, dir := range dirs {
		group.Go(func() error {
			err := ctx.Err()
			if err == nil {
				err = r.note(&site{session: r.session, folder: &folder{dir: dir}})
			}
			r.leave(dir, err)
			noted.Add(1)
			return nil
		})
	}
	_ = group.Wait()
}

// note adds a site's stolen keys to the run's. They are revoked even if the note cannot be written.
func (r *recovery) note(s *site) error {
	if err := s.checkTrusted(); err != nil { // Its settings could name another's key.
		return err
	}
	s.recorded, _ = load(s.folder, settingsFile, parseSettings) // The renewal reports the error.
	keys, err := s.loot()
	s.loadTheft()
	resumes := s.theft != nil && !r.New && time.Since(s.theft.Noted).Abs() < resumeFor
	if resumes {
		maps.DeleteFunc(keys, func(spki string, _ *takenKey) bool { return !s.isStolen([]byte(spki)) })
	} else {
		err = errors.Join(err, s.noteTheft(keys))
	}

	r.mu.Lock()
	defer r.mu.Unlock()
	r.keys.merge(keys)
	if r.bySite[s.dir] = keys; resumes && (r.resumed.IsZero() || s.theft.Noted.Before(r.resumed)) {
		r.resumed = s.theft.Noted
	}
	for _, note := range s.beyondReach() {
		r.notes[note] = append(r.notes[note], s.dir)
	}
	return err
}

// noteTheft adds to keys those that the site would ask with next, and notes them all as stolen.
func (s *site) noteTheft(keys loot) error {
	if key, err := s.readKey(keyFile); err == nil {
		keys.add(key)
	}
	if s.recorded != nil {
		if key, err := s.givenKey(s.recorded); err == nil {
			keys.add(key)
		}
	}
	note := theftNote{Noted: time.Now().UTC().Truncate(time.Second)}
	for _, key := range keys {
		if _, err := s.saveSigner(key.Signer); err != nil { // for a run that resumes
			return err
		}
		note.Keys = append(note.Keys, savedKeyFile(key.spki))
	}
	if account, err := userfile.Load(s.path(accountFile), userfile.PublicKey); err == nil {
		note.Keys = append(note.Keys, savedKeyFile(account))
	}
	slices.Sort(note.Keys)
	data, err := json.Marshal(note)
	if err := cmp.Or(err, s.makeDir(keysDir)); err != nil {
		return err
	}
	return errors.Join(s.write(theftFile, append(data, '\n')), s.sync(keysDir))
}

// beyondReach names the site's other keys, which only its owner can replace.
func (s *site) beyondReach() (notes []string) {
	if s.recorded != nil && s.recorded.Account != "" {
		account, _ := filepath.Abs(s.path(s.recorded.Account))
		notes = append(notes, "the account's key "+account+" can revoke the new certificates. If it is stolen too, replace it, and any CAA record that names it, and run lantern renew --force")
	}
	if s.recorded != nil && s.recorded.Certificate != "" {
		notes = append(notes, "the ACME client's account can revoke the new certificates. If its key is stolen too, deactivate it and register again")
	}
	if s.recorded != nil && s.recorded.DNSPersist {
		notes = append(notes, "whoever has the old account's key can get certificates until you remove its _validation-persist records. A new account needs new ones, which lantern request --dns-persist prints")
	}
	files, _ := s.list("", ".pem") // The renewal reports the error.
	if s.recorded != nil && len(s.recorded.Ordinary) > 0 || slices.ContainsFunc(files, func(file string) bool {
		return !slices.Contains([]string{keyFile, certificateFile, standaloneFile, previousFile, serverFile}, file) && s.certificateIn(file) == nil && s.hasCertificate(file)
	}) {
		notes = append(notes, "there is an ordinary certificate too. Replace its key, and have its own CA revoke it")
	}
	return notes
}

func (f *folder) hasCertificate(file string) bool {
	_, err := userfile.Load(f.path(file), userfile.Certificate)
	return err == nil
}

func (r *recovery) renew(ctx context.Context) (results []Result, _ error) {
	report := func(result Result) { results = append(results, result) }
	err := Renew(ctx, Renewal{Options: r.Options, Dirs: slices.Sorted(maps.Keys(r.bySite)), Reload: r.Reload, Report: report})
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
		k := (&folder{dir: result.Dir}).pairIn(serverFile)
		if k != nil && len(k.key) > 0 && r.bySite[result.Dir] != nil && r.keys[string(k.PublicKey)] == nil {
			if served++; k.compact == nil {
				batch, _ := r.Policy.BatchOfValidity(k.NotBefore, k.NotAfter)
				r.uncompacted = max(r.uncompacted, batch)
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
