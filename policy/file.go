package policy

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/cloudflare/circl/sign/mldsa/mldsa44"
	"github.com/pelletier/go-toml/v2"

	"github.com/lantern-trust/lantern/internal/base/tomlfile"
	"github.com/lantern-trust/lantern/mtc"
)

const (
	// MaxSize is the size of the largest founding policy file that is parsed.
	MaxSize = tomlfile.MaxSize
	// maxAmendedSize is that of a file with amendments.
	maxAmendedSize = 64 << 20
)

const fileVersion = 1

// policyFile is the layout of a policy file, and of the policy in JSON.
type policyFile struct {
	Version       int               `toml:"version" json:"version"`
	CAID          string            `toml:"ca_id" json:"ca_id"`
	Start         time.Time         `toml:"start" json:"start"`
	Period        tomlfile.Duration `toml:"period" json:"period"`
	WindowLength  int               `toml:"window_length" json:"window_length"`
	Quorum        int               `toml:"quorum" json:"quorum"`
	Lifetime      uint64            `toml:"lifetime" json:"lifetime"`
	Patience      tomlfile.Duration `toml:"patience" json:"patience"`
	Capacity      uint64            `toml:"capacity" json:"capacity"`
	TallyVersion  int               `toml:"tally_version" json:"tally_version"`
	TestSuffixes  []string          `toml:"test_suffixes,omitempty" json:"test_suffixes,omitempty"`
	CAAIdentities []string          `toml:"caa_identities,omitempty" json:"caa_identities,omitempty"`
	SharedURL     string            `toml:"shared_url,omitempty" json:"shared_url,omitempty"`
	Instant       bool              `toml:"instant,omitempty" json:"instant,omitempty"`
	Draft         mtc.Draft         `toml:"draft,omitempty" json:"draft,omitempty"`
	Operators     []operatorFile    `toml:"operator" json:"operators"`
}

type operatorFile struct {
	Number      int    `toml:"number" json:"number"`
	Name        string `toml:"name" json:"name"`
	CosignerID  string `toml:"cosigner_id,omitempty" json:"cosigner_id"`
	URL         string `toml:"url" json:"url"`
	ACMEURL     string `toml:"acme_url,omitempty" json:"acme_url,omitempty"`
	PeerAddress string `toml:"peer_address" json:"peer_address"`
	PeerKey     string `toml:"peer_key" json:"peer_key"`
	CosignKey   string `toml:"cosign_key" json:"cosign_key"`
}

// publicFile is what an operator brings to the founding of a consortium.
type publicFile struct {
	Version  int          `toml:"version"`
	Operator operatorFile `toml:"operator"`
}

// Load reads and parses the policy file at path.
func Load(path string) (*Policy, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("policy: %w", err)
	}
	defer f.Close()
	data, err := io.ReadAll(io.LimitReader(f, maxAmendedSize+1))
	if err != nil {
		return nil, fmt.Errorf("policy: %w", err)
	}
	p, err := Parse(data)
	if err != nil {
		return nil, fmt.Errorf("policy %s: %w", path, err)
	}
	return p, nil
}

// Parse parses a policy file, which has at most MaxSize bytes before its amendments.
// Unknown and repeated keys are errors.
func Parse(data []byte) (*Policy, error) {
	founding, amendments, _ := bytes.Cut(data, []byte(amendmentsTable))
	p, err := parseFounding(bytes.TrimSuffix(founding, []byte("\r")))
	switch {
	case err != nil:
		return nil, err
	case len(data) > maxAmendedSize:
		return nil, fmt.Errorf("larger than %d bytes", maxAmendedSize)
	}
	return p.withAmendments(amendments)
}

func parseFounding(data []byte) (*Policy, error) {
	var f policyFile
	if err := decode(data, &f, &f.Version); err != nil {
		return nil, err
	}
	// TOML reads a time without an offset in the machine's zone, which would
	// give one file several hashes.
	var raw struct{ Start any }
	if err := toml.Unmarshal(trimBOM(data), &raw); err != nil {
		return nil, err
	}
	if _, ok := raw.Start.(time.Time); !ok {
		return nil, errors.New("start must be an unquoted time with an offset, such as 2027-01-01T00:00:00Z")
	}
	p := Policy{
		CAID: f.CAID, Start: f.Start, Period: f.Period.Duration, WindowLength: f.WindowLength,
		Quorum: f.Quorum, Lifetime: f.Lifetime, Patience: f.Patience.Duration, Capacity: f.Capacity,
		TestSuffixes: f.TestSuffixes, TallyVersion: f.TallyVersion, CAAIdentities: f.CAAIdentities,
		SharedURL: f.SharedURL, Instant: f.Instant, MTCDraft: f.Draft,
	}
	for _, of := range f.Operators {
		o, err := of.operator()
		if err != nil {
			return nil, err
		}
		p.Operators = append(p.Operators, o)
	}
	return New(p)
}

// Marshal returns the policy file, with every value spelled out. That of an amended
// policy has the founding values, and then the amendments.
func (p *Policy) Marshal() []byte { return p.appendAmendments(encode(p.Founding().file())) }

func (p *Policy) file() policyFile {
	f := policyFile{
		Version: fileVersion, CAID: p.CAID, Start: p.Start, Period: tomlfile.Duration{Duration: p.Period}, WindowLength: p.WindowLength,
		Quorum: p.Quorum, Lifetime: p.Lifetime, Patience: tomlfile.Duration{Duration: p.Patience}, Capacity: p.Capacity,
		TestSuffixes: p.TestSuffixes, TallyVersion: p.TallyVersion, CAAIdentities: p.CAAIdentities, SharedURL: p.SharedURL,
	}
	if p.NeedsSlices() { // otherwise the file is one that earlier releases read
		f.Instant, f.Draft = p.Instant, p.MTCDraft
	}
	for _, o := range p.Operators {
		f.Operators = append(f.Operators, o.file())
	}
	return f
}

// MarshalJSON returns p's values and the consortium's hash, for display.
func (p *Policy) MarshalJSON() ([]byte, error) {
	return json.Marshal(struct {
		Hash         string   `json:"hash"`
		Revision     int      `json:"revision,omitempty"`
		RevisionHash mtc.Hash `json:"revision_hash,omitzero"`
		First        uint64   `json:"first_batch,omitempty"`
		policyFile
	}{p.hash.String(), p.link.revision, p.link.hash, p.link.first, p.file()})
}

// ParseOperator parses an operator's public file of at most MaxSize bytes.
func ParseOperator(data []byte) (Operator, error) {
	var f publicFile
	if err := decode(data, &f, &f.Version); err != nil {
		return Operator{}, err
	}
	return f.Operator.operator()
}

// Marshal returns the operator's public file.
func (o *Operator) Marshal() []byte {
	return encode(publicFile{Version: fileVersion, Operator: o.file()})
}

func (o *Operator) file() operatorFile {
	return operatorFile{
		Number: o.Number, Name: o.Name, CosignerID: o.CosignerID, URL: o.URL, PeerAddress: o.PeerAddress, ACMEURL: o.ACMEURL,
		PeerKey:   base64.StdEncoding.EncodeToString(o.PeerKey),
		CosignKey: base64.StdEncoding.EncodeToString(o.CosignKey.Bytes()),
	}
}

func (f operatorFile) operator() (o Operator, err error) {
	o = Operator{
		Number: f.Number, Name: f.Name, CosignerID: f.CosignerID, URL: f.URL, PeerAddress: f.PeerAddress, ACMEURL: f.ACMEURL,
		CosignKey: new(mldsa44.PublicKey),
	}
	if o.PeerKey, err = base64.StdEncoding.DecodeString(f.PeerKey); err != nil {
		return Operator{}, fmt.Errorf("operator %d: peer_key: %w", f.Number, err)
	}
	cosignKey, err := base64.StdEncoding.DecodeString(f.CosignKey)
	if err == nil {
		err = o.CosignKey.UnmarshalBinary(cosignKey)
	}
	if err != nil {
		return Operator{}, fmt.Errorf("operator %d: cosign_key: %w", f.Number, err)
	}
	return o, o.Check()
}

func encode(file any) []byte {
	data, err := toml.Marshal(file)
	if err != nil {
		panic(err) // the layouts hold only types that TOML has
	}
	return data
}

// decode parses TOML strictly into file, of which version is a field.
func decode(data []byte, file any, version *int) error {
	err := tomlfile.Decode(data, file)
	if *version > fileVersion || err == nil && *version != fileVersion {
		return fmt.Errorf("version is %d, but this release reads version %d", *version, fileVersion)
	}
	return err
}

func trimBOM(data []byte) []byte { return bytes.TrimPrefix(data, []byte("\ufeff")) }
