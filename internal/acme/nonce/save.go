package nonce

import (
	"crypto/aes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	random "math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/lantern-trust/lantern/internal/storage/disk"
)

// A header begins the saved file, and the ring follows it.
type header struct {
	Key   [16]byte
	Next  uint64
	Saved int64 // in Unix seconds
}

// A seal is in a second file. Its token is also in the machine's memory until the next start, so no copy of the disk has both.
type seal struct {
	Token string
	Lives []life
}

const (
	sealSuffix = ".seal"
	// maxAge outlasts an upgrade.
	maxAge = 10 * time.Minute
	// maxLives is how many restarts a nonce outlasts.
	maxLives = 16
)

// Resume returns the Source that was last saved at path, if that was a moment ago and has not been resumed, and
// otherwise one with a fresh key. It removes the file, since a second use of it would
// make spent nonces good again.
func Resume(d disk.Disk, path string) (*Source, error) {
	s := &Source{lives: unseal(path)}
	saved, err := os.ReadFile(path)
	if err == nil {
		err = errors.Join(os.Remove(path), os.RemoveAll(path+sealSuffix), d.SyncDir(filepath.Dir(path)))
	}
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	_, err = binary.Decode(saved, binary.BigEndian, &s.header)
	if age := time.Since(time.Unix(s.Saved, 0)); err != nil || age < 0 || age > maxAge || s.Key == [16]byte{} || s.lives == nil {
		s.header, s.lives, saved = header{}, nil, nil
		rand.Read(s.Key[:])
	}
	s.lives = append(s.lives[max(0, len(s.lives)-maxLives):], life{s.Next, random.Uint64()})
	s.unused = make([]byte, span/8)
	copy(s.unused, saved[min(len(saved), binary.Size(s.header)):])
	s.block, _ = aes.NewCipher(s.Key[:]) // fails only for a wrong key size
	return s, nil
}

// unseal returns the lives of the file at path, or nil if its token is gone. It uses that up.
func unseal(path string) []life {
	token, _ := os.Readlink(tokenPath(path)) // The removal meets any error again.
	if os.Remove(tokenPath(path)) != nil {
		token = ""
	}
	data, _ := os.ReadFile(path + sealSuffix) // Without it, nothing tells the file from a backup.
	var s seal
	if json.Unmarshal(data, &s) == nil && s.Token == token {
		return s.Lives
	}
	return nil
}

// tokenPath is that of a link whose target is the token.
func tokenPath(path string) string {
	path, _ = filepath.Abs(path) // With no working directory, the file cannot be used either.
	return fmt.Sprintf("/dev/shm/lantern-nonces-%x", sha256.Sum256([]byte(path)))
}

// Save keeps the Source for the next start. It must not be used afterwards.
func (s *Source) Save(d disk.Disk, path string) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.Saved = time.Now().Unix()
	head, _ := binary.Append(nil, binary.BigEndian, s.header) // its size is fixed
	token := rand.Text()
	sealed, _ := json.Marshal(seal{token, s.lives}) // numbers and text cannot fail
	if err := errors.Join(os.Symlink(token, tokenPath(path)), d.Replace(path+sealSuffix, filepath.Dir(path), 0o600, sealed)); err != nil {
		return err
	}
	return d.Replace(path, filepath.Dir(path), 0o600, head, s.unused[:min(s.Next/8+1, span/8)])
}
