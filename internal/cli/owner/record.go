package owner

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"

	"github.com/lantern-trust/lantern/internal/base/tomlfile"
	"github.com/lantern-trust/lantern/internal/base/userfile"
)

// The flags of a request replace settingsFile once they have brought a certificate. The owner edits
// that file too, and the later word counts.

// editionOf returns a name for what the text of a settingsFile says about renewals.
func editionOf(text []byte) string {
	var said map[string]any
	if tomlfile.Decode(text, &said) != nil {
		return shortHash(text)
	}
	delete(said, "ordinary")
	return shortHash(fmt.Appendf(nil, "%q", said))
}

// settingsText returns nil if there is no file. Whatever reads or replaces it reports any other error.
func (f *folder) settingsText() []byte {
	text, _ := userfile.Read(f.path(settingsFile))
	return text
}

func (s *site) loadRecorded() (err error) {
	s.edition = editionOf(s.settingsText())
	s.recorded, err = load(s.folder, settingsFile, parseSettings)
	return err
}

// loadSettings reads the site's settings, and those of its unfinished request.
func (s *site) loadSettings() error {
	err := s.loadRecorded()
	s.settings = s.recorded
	if err := s.loadPending(); err != nil {
		s.pending = nil
		return err
	}
	if s.pending == nil || s.pending.Settings == "" {
		return err
	}
	if p := s.pending; p.Replaces != "" && p.Replaces != s.edition && editionOf([]byte(p.Settings)) != s.edition {
		s.warnOfEdit()
		s.pending.Settings, s.pending.Replaces = "", ""
		return err
	}
	if s.settings, err = parseSettings([]byte(s.pending.Settings)); err != nil {
		return fmt.Errorf("%s: %w; delete the file to start a new request", s.path(pendingFile), err)
	}
	return nil
}

func (s *site) warnOfEdit() {
	s.once("Warning: %s has changed since lantern request began, so renewals go by the file, and not by that command's flags.", s.path(settingsFile))
}

// listedOrdinary returns what settingsFile lists for servers, which read that whatever else it says.
func (f *folder) listedOrdinary() (files []string, _ error) {
	text := f.settingsText()
	var said map[string]any
	err := tomlfile.Decode(text, &said)
	listed, isList := said["ordinary"].([]any)
	if err == nil && !isList && said["ordinary"] != nil {
		err = errors.New("ordinary must be a list of files")
	}
	if err != nil && bytes.Contains(text, []byte("ordinary")) {
		return nil, fmt.Errorf("%s: %w; mend it, so that the ordinary certificate stays in service", f.path(settingsFile), err)
	}
	for _, file := range listed {
		files = append(files, fmt.Sprint(file))
	}
	return files, nil
}

func (s *site) saveSettings() (err error) {
	if s.settings == s.recorded {
		return nil
	}
	old := s.settingsText()
	if editionOf(old) != s.edition {
		s.warnOfEdit()
		edited, err := userfile.Load(s.path(settingsFile), parseSettings)
		if err == nil {
			s.settings, s.recorded = edited, edited
		}
		return err
	}
	if s.settings.Ordinary, err = s.listedOrdinary(); err != nil {
		return err
	}
	text, err := s.settings.marshal()
	if err := cmp.Or(err, s.spareSettings(old)); err != nil {
		return err
	}
	if err := s.write(settingsFile, text); err != nil {
		return err
	}
	s.recorded = s.settings
	return nil
}

// spareSettings keeps the text of a settingsFile, unless it is as lantern wrote it.
func (s *site) spareSettings(text []byte) error {
	var ours []byte
	if parsed, err := parseSettings(text); err == nil {
		ours, _ = parsed.marshal() // or else a copy is kept
	}
	if bytes.Equal(text, ours) {
		return nil
	}
	file := settingsFile + "." + shortHash(text) + ".old"
	s.printf("Note: the %s that you wrote is kept as %s.", settingsFile, s.path(file))
	return errors.Join(s.writeLike(file, text, nil, 0), s.sync(""))
}
