package owner

import (
	"cmp"
	"encoding/base64"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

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
	// Whole says that Keys has those that the site keeps elsewhere too. An earlier release's note lacks them.
	Whole bool `json:"whole,omitempty"`
	// Shared is where accountFile led, if it was a link.
	Shared string `json:"shared,omitempty"`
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

// isCleared reports whether the note shows that a key which is kept elsewhere is a new one.
func (f *folder) isCleared(spki []byte) bool {
	return f.theft != nil && f.theft.Whole && !f.isStolen(spki)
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

// addNextKeys adds those that the site would ask with next.
func (s *site) addNextKeys(keys loot) {
	if key, err := s.readKey(keyFile); err == nil {
		keys.add(key)
	}
	if s.recorded != nil {
		if key, err := s.givenKey(s.recorded); err == nil {
			keys.add(key)
		}
	}
}

// noteTheft notes some keys as stolen, with the site's account, and the public halves of those that it keeps elsewhere.
func (s *site) noteTheft(keys loot, elsewhere [][]byte) error {
	note := &theftNote{Noted: time.Now().UTC().Truncate(time.Second), Whole: true}
	if _, err := os.Readlink(s.path(accountFile)); err == nil {
		note.Shared, _ = realPath(s.path(accountFile)) // A link to nothing has no key.
	}
	s.theft = note
	if s.recorded != nil && s.recorded.PublicKey != "" {
		spki, _ := base64.StdEncoding.DecodeString(s.recorded.PublicKey) // parseSettings has checked it.
		elsewhere = append(elsewhere, spki)
	}
	for _, spki := range elsewhere {
		note.Keys = append(note.Keys, savedKeyFile(spki))
	}
	for _, key := range keys {
		if _, err := s.saveSigner(key.Signer); err != nil { // for a run that resumes
			return err
		}
		note.Keys = append(note.Keys, savedKeyFile(key.spki))
	}
	if account, err := userfile.Load(s.path(accountFile), userfile.PublicKey); err == nil {
		note.Keys = append(note.Keys, savedKeyFile(account))
	}
	note.Keys = slices.Compact(slices.Sorted(slices.Values(note.Keys)))
	data, err := json.Marshal(note)
	if err := cmp.Or(err, s.makeDir(keysDir)); err != nil {
		return err
	}
	return errors.Join(s.write(theftFile, append(data, '\n')), s.sync(keysDir))
}

// beyondReach names the site's other keys, which only its owner can replace.
func (s *site) beyondReach() (notes []string) {
	var account string
	if s.recorded != nil && s.recorded.Account != "" {
		account, _ = filepath.Abs(s.path(s.recorded.Account))
	} else if s.theft != nil {
		account = s.theft.Shared
	}
	if account != "" {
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
