package owner

import (
	"crypto"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"syscall"

	"github.com/lantern-trust/lantern/internal/base/userfile"
)

// No private key is ever destroyed. Whatever replaces or removes a file first
// saves its key in keysDir, where nobody else may read it and nothing removes it.

var endOfKey = regexp.MustCompile(`-----END [A-Z0-9 ]*PRIVATE KEY-----`)

// savedKeyFile is where the key with this public half is saved.
func savedKeyFile(spki []byte) string { return filepath.Join(keysDir, shortHash(spki)+".key") }

func shortHash(data []byte) string {
	hash := sha256.Sum256(data)
	return hex.EncodeToString(hash[:8])
}

// spare saves the private key that a file has, and any certificate of another CA's.
func (f *folder) spare(file string) error {
	data, err := userfile.Read(f.path(file))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if err := f.spareOrdinary(file, data); err != nil {
		return err
	}
	key, err := userfile.PrivateKey(data)
	switch {
	case err == nil:
		_, err = f.saveSigner(key)
		return err
	case endOfKey.Match(data) || file == keyFile: // such as one that is encrypted
		return f.saveKey(savedKeyFile(data), data)
	}
	return nil
}

// saveSigner saves a key, and returns its public half.
func (f *folder) saveSigner(key crypto.Signer) (spki []byte, err error) {
	if spki, err = userfile.SPKI(key); err != nil {
		return nil, err
	}
	text, err := userfile.EncodePrivateKey(key)
	if err != nil {
		return nil, err
	}
	return spki, f.saveKey(savedKeyFile(spki), text)
}

func (f *folder) saveKey(file string, data []byte) error {
	if f.holds(file, data) {
		return nil
	}
	if err := f.makeDir(keysDir); err != nil {
		return err
	}
	if err := f.writeLike(file, data, nil, 0); err != nil {
		return err
	}
	return f.sync(keysDir)
}

// makeDir makes a folder in the directory for good, if it is missing.
func (f *folder) makeDir(sub string) error {
	if f.has(sub) {
		return nil
	}
	if err := f.addDir(sub); err != nil {
		return err
	}
	return f.sync(filepath.Dir(sub))
}

// addDir makes a folder. It belongs to the directory's owner, who could not renew if root's run had left it to root.
func (f *folder) addDir(sub string) error {
	if err := os.Mkdir(f.path(sub), 0o755); err != nil {
		return err
	}
	if info, err := os.Stat(f.dir); err == nil {
		_ = os.Lchown(f.path(sub), int(info.Sys().(*syscall.Stat_t).Uid), -1) // only root can, or needs to
	}
	return nil
}
