// Package trail keeps an operator's audit trail: a file of JSON lines that only grows. The
// operator and its commands all add to it. Each adds its line first, and does the deed only if that succeeds,
// unless the deed is a halt.
package trail

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/lantern-trust/lantern/internal/storage/disk"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// File is the trail's name in a data directory.
const File = "audit.jsonl"

// An Event is a kind of line. docs/operators/audit-trail.md describes each.
type Event string

// The events.
const (
	Start         Event = "start"
	Settings      Event = "settings"
	Halt          Event = "halt"
	Resume        Event = "resume"
	SignDecision  Event = "sign-decision"
	Notice        Event = "notice"
	Revocation    Event = "revocation"
	SignAmendment Event = "sign-amendment"
	Amendment     Event = "amendment"
	SignWindow    Event = "sign-window"
)

// A Trail is the path of one. Any number of goroutines and processes may use it at once.
type Trail string

// In returns the trail of a data directory.
func In(data string) Trail { return Trail(filepath.Join(data, File)) }

// Add returns once a line is on disk. Its members are given as to [slog.Logger.Info].
func (t Trail) Add(e Event, members ...any) error {
	record := slog.NewRecord(time.Now().UTC(), slog.LevelInfo, "", 0)
	record.Add("event", e)
	record.Add(members...)
	var line bytes.Buffer
	err := slog.NewJSONHandler(&line, &slog.HandlerOptions{ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr {
		if a.Key == slog.LevelKey || a.Key == slog.MessageKey {
			return slog.Attr{}
		}
		return a
	}}).Handle(context.Background(), record)
	if err == nil {
		err = t.write(line.Bytes())
	}
	if err != nil {
		return fmt.Errorf("cannot add to the audit trail: %w", err)
	}
	return nil
}

func (t Trail) write(line []byte) error {
	f, err := os.OpenFile(string(t), os.O_RDWR|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer f.Close()
	size, err := f.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	}
	dir, last := filepath.Dir(string(t)), []byte{'\n'}
	if size > 0 {
		_, err = f.ReadAt(last, size-1)
	} else if info, _ := os.Stat(dir); info != nil && os.Geteuid() == 0 { // The operator must be able to add to one that root began.
		_ = f.Chown(int(info.Sys().(*syscall.Stat_t).Uid), -1) // Not every file system has owners.
	}
	if err != nil {
		return err
	}
	if last[0] != '\n' { // A crash or a full disk has cut that line short.
		line = append([]byte{'\n'}, line...)
	}
	if _, err := f.Write(line); err != nil {
		return err
	}
	return errors.Join(f.Sync(), disk.Disk(nil).SyncDir(dir))
}

// OfDecision returns the members that describe a decision, or a part of one.
func OfDecision(d *request.Decision, approvers policy.Set) []any {
	var entries []string
	for r := range d.List.Ranges() {
		if r.End-r.Start == 1 {
			entries = append(entries, fmt.Sprint(r.Start))
		} else {
			entries = append(entries, fmt.Sprintf("%d-%d", r.Start, r.End-1))
		}
	}
	members := []any{"reason", d.Reason, "approvers", approvers, "list", d.List.Hash(), "count", d.List.Count()}
	if d.IsNotice() {
		members = append(members, "renew_from", d.RenewFrom, "renew_by", d.RenewBy)
	} else if keys := d.List.Keys(); len(keys) > 0 {
		members = append(members, "keys", keys)
	}
	return append(members, "entries", strings.Join(entries, " "))
}

// A Line has the members that Lantern reads back.
type Line struct {
	Time      time.Time  `json:"time"`
	Event     Event      `json:"event"`
	Reason    string     `json:"reason"`
	Approvers policy.Set `json:"approvers"`
	Entries   string     `json:"entries"`
	Keys      []mtc.Hash `json:"keys"`
	Number    int        `json:"number"`
	SHA256    mtc.Hash   `json:"sha256"`
}

// Each visits the whole lines of some events, oldest first. A trail that does not exist has none.
func (t Trail) Each(visit func(Line), events ...Event) error {
	f, err := os.Open(string(t))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer f.Close()
	for r := bufio.NewReader(f); err == nil; {
		var text []byte
		var line Line
		text, err = r.ReadBytes('\n')
		head := string(text[:min(len(text), 80)]) // The event follows the time.
		if slices.ContainsFunc(events, func(e Event) bool { return strings.Contains(head, `"event":"`+string(e)+`"`) }) && json.Unmarshal(text, &line) == nil {
			visit(line)
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// Last returns the newest line of some events, or the zero Line.
func (t Trail) Last(events ...Event) (last Line, _ error) {
	err := t.Each(func(line Line) { last = line }, events...)
	return last, err
}

// AddHalt adds a line for a halt, or for its end if the reason is "", unless the trail says that already.
// A halt that gets no line leaves a file beside the trail, and the next call adds it. So its end gets a line,
// however it comes.
func (t Trail) AddHalt(reason string, members ...any) (err error) {
	owed := string(t) + ".owed"
	if was, absent := os.ReadFile(owed); absent == nil {
		if err = t.addHalt(cmp.Or(string(was), "its reason was not stored")); err == nil {
			err = os.Remove(owed)
		}
	}
	if err == nil {
		err = t.addHalt(reason, members...)
	}
	if err != nil && reason != "" {
		_ = os.WriteFile(owed, []byte(reason), 0o644) // On a full disk it stays empty, which is enough.
		_ = disk.Disk(nil).SyncDir(filepath.Dir(owed))
	}
	return err
}

func (t Trail) addHalt(reason string, members ...any) error {
	switch last, err := t.Last(Halt, Resume); {
	case err != nil || last.Reason == reason:
		return err
	case reason == "":
		return t.Add(Resume, members...)
	}
	return t.Add(Halt, append([]any{"reason", reason}, members...)...)
}
