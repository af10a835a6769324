package keys

import (
	"crypto"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

// A checkpoint or a subtree names its log by the CA's ID alone. A consortium that
// was founded again with the same keys would make them cosign two conflicting logs,
// which is what proves a key dishonest. So before its first signature, a key file
// gains a line with the hash of the founding policy. It is in the file itself so
// that it follows the key into copies, and PEM readers pass over it.
const logPrefix = "Signs only for the log of policy "

func logLine(p *policy.Policy) string { return logPrefix + p.Hash().String() }

// parseLog returns the hash of the policy that a key file names first, in hexadecimal. If a full disk or
// a power cut has left that line unfinished, it has only some digits, until a later line has more.
func parseLog(data []byte) (founding string, _ error) {
	for _, rest := range strings.Split(string(data), logPrefix)[1:] {
		line, _, _ := strings.Cut(rest, "\n")
		digits := strings.ToLower(strings.TrimSpace(line))
		if len(digits) > 2*mtc.HashSize || strings.Trim(digits, "0123456789abcdef") != "" {
			return "", fmt.Errorf("the line that names its log is damaged: %.80q is no hash", line)
		}
		if strings.HasPrefix(digits, founding) {
			founding = digits
		}
	}
	return founding, nil
}

// Allows returns an error if the keys have signed for another log than p's.
func (k *Keys) Allows(p *policy.Policy) error { return allows(k.log, p) }

func allows(founding string, p *policy.Policy) error {
	if strings.HasPrefix(p.Hash().String(), founding) {
		return nil
	}
	return fmt.Errorf("these keys have signed for the log of policy %v, and the policy file has hash %v: "+
		"a key signs for one log only, so put the old policy back, or make new keys for the new consortium", founding, p.Hash())
}

// Dedicate sees to it that the key file names p's log before Cosign signs anything more, whoever holds it already.
// It fails if the file names another, or names none and cannot be written.
//
// begun says that the operator already holds part of the log, and so may have signed
// it under the first release. The line is then added at once, and an unwritable
// file is no reason to stop: this is not a second log.
func (k *Keys) Dedicate(p *policy.Policy, begun bool, log *slog.Logger) error {
	if err := k.Allows(p); err != nil || k.log == p.Hash().String() {
		return err
	}
	if err := k.CheckRecording(p); err != nil {
		if !begun {
			return err
		}
		log.Warn("nothing stops these keys from signing for a second log", "error", err)
		return nil
	}
	k.dedicated.policy.Store(p)
	if begun {
		return k.dedicated.record()
	}
	return nil
}

// CheckRecording returns an error if the key file does not name p's log, and cannot be made to.
func (k *Keys) CheckRecording(p *policy.Policy) error {
	if err := k.CheckWritable(); err != nil && k.log != p.Hash().String() {
		return fmt.Errorf("the key file must record which log it signs for: make it writable, or add the line %q to it: %w", logLine(p), err)
	}
	return nil
}

// CheckWritable returns an error if no line can be added to the key file.
func (k *Keys) CheckWritable() error {
	f, err := os.OpenFile(k.path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	return f.Close()
}

// dedicated is a signer that records its log before its first signature. Until then
// the keys are free, so an operator that was given a wrong policy file loses nothing.
type dedicated struct {
	crypto.Signer
	path   string
	policy atomic.Pointer[policy.Policy] // nil in a command that signs only approvals, which name their log

	mu       sync.Mutex
	recorded bool
}

func (d *dedicated) Sign(rand io.Reader, message []byte, opts crypto.SignerOpts) ([]byte, error) {
	if err := d.record(); err != nil {
		return nil, err
	}
	return d.Signer.Sign(rand, message, opts)
}

func (d *dedicated) record() error {
	d.mu.Lock()
	defer d.mu.Unlock()
	p := d.policy.Load()
	if p == nil || d.recorded {
		return nil
	}
	if err := appendLog(d.path, p); err != nil {
		return fmt.Errorf("key file %s: %w", d.path, err)
	}
	d.recorded = true
	return nil
}

// appendLog reads the file back after it writes, so that of two processes with
// different policies only the first goes on.
func appendLog(path string, p *policy.Policy) error {
	founding, err := readLog(path)
	if err := errors.Join(err, allows(founding, p)); err != nil {
		return err
	}
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	if founding != p.Hash().String() {
		_, err = f.WriteString("\n" + logLine(p) + "\n")
	}
	if err := errors.Join(err, f.Sync(), f.Close()); err != nil {
		return err
	}
	founding, err = readLog(path)
	return errors.Join(err, allows(founding, p))
}

func readLog(path string) (string, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return "", err
	}
	return parseLog(data)
}
