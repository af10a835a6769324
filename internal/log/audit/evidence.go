package audit

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/log/logclient"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

const (
	evidenceVersion = 1
	// MaxEvidenceSize has room for the largest bundle or view, in base64.
	MaxEvidenceSize = 64 << 20
)

// Evidence shows, with the policy file alone, that something is not the log.
//
// A fork is two windows, whose signatures name the operators at fault. Any
// other evidence is a transcript. Mirrors sign nothing, so it proves that the
// bytes are wrong; that the source served them is the auditor's word.
type Evidence struct {
	Version int       `json:"version"`
	Policy  mtc.Hash  `json:"policy"`
	Source  string    `json:"source"`
	Time    time.Time `json:"time"`
	Reason  string    `json:"reason"`
	// Path is that of the wrong answer, and empty for a fork.
	Path string `json:"path,omitempty"`
	// Windows are the signed windows that conflict, or that the answer fails.
	Windows [][]byte `json:"windows,omitempty"`
	// Answers holds the wrong answer, and those that tie it to a window, by path.
	Answers map[string][]byte `json:"answers,omitempty"`
	// Rival is a checkpoint that the one in Answers does not extend, for a fork within the open batch.
	Rival []byte `json:"rival,omitempty"`
}

func (e *Evidence) isFork() bool { return e.Path == "" && len(e.Windows) == 2 }

// An accusation is the error of a check that has found evidence.
type accusation struct{ evidence *Evidence }

func (a accusation) Error() string { return a.evidence.Reason }

func newEvidence(p *policy.Policy, source string, reason error, windows ...*window.Signed) *Evidence {
	e := &Evidence{Version: evidenceVersion, Policy: p.Hash(), Source: source, Time: time.Now().UTC(), Reason: reason.Error()}
	for _, w := range windows {
		e.Windows = append(e.Windows, w.MarshalAlone())
	}
	return e
}

// checkWindow reads what MarshalAlone wrote. Either side of a fork must pass, so it
// goes by the founding policy.
func checkWindow(p *policy.Policy, data []byte) (w *window.Signed, err error) {
	p = p.Founding()
	view := make(window.View, 1)
	if window.IsView(data) {
		view, err = window.ParseView(p, data)
	} else {
		view[0], err = window.ParseSigned(p, data)
	}
	if err != nil {
		return nil, err
	}
	return view[0], view[0].VerifyBare(p)
}

// Save writes the evidence to a new file in dir, and returns its path.
func (e *Evidence) Save(dir string) (string, error) {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return "", err
	}
	f, err := os.CreateTemp(dir, "audit-*.json")
	if err != nil {
		return "", err
	}
	encoder := json.NewEncoder(f)
	encoder.SetIndent("", "  ")
	return f.Name(), errors.Join(encoder.Encode(e), f.Close())
}

// ParseEvidence decodes evidence of at most MaxEvidenceSize bytes, unchecked.
func ParseEvidence(data []byte) (*Evidence, error) {
	if len(data) > MaxEvidenceSize {
		return nil, fmt.Errorf("evidence is larger than %d bytes", MaxEvidenceSize)
	}
	e := new(Evidence)
	if err := json.Unmarshal(data, e); err != nil {
		return nil, fmt.Errorf("not an audit's evidence: %w", err)
	}
	if e.Version != evidenceVersion || len(e.Windows) > 2 {
		return nil, fmt.Errorf("evidence has version %d and %d windows, want version %d and at most 2", e.Version, len(e.Windows), evidenceVersion)
	}
	return e, nil
}

// Check repeats the audit's check on the evidence, with no network, and
// returns what it shows. It believes nothing of Reason.
func (e *Evidence) Check(ctx context.Context, p *policy.Policy) (string, error) {
	if e.Policy != p.Hash() {
		return "", fmt.Errorf("the evidence is for policy %s, not %s", e.Policy, p.Hash())
	}
	var windows []*window.Signed
	for _, data := range e.Windows {
		w, err := checkWindow(p, data)
		if err != nil {
			return "", fmt.Errorf("the evidence rests on a bad window: %w", err)
		}
		windows = append(windows, w)
	}
	if e.isFork() {
		if fork := findFork(p, e.Source, windows[0], windows[1:]); fork != nil {
			return fork.Reason, nil
		}
		return "", errors.New("the two windows agree")
	}
	client, err := logclient.New("http://transcript.invalid", p, &http.Client{Transport: transcript(e.Answers)})
	if err != nil {
		return "", err
	}
	x := &exam{Options: &Options{Policy: p, Timeout: time.Minute}, client: client}
	err = x.replay(ctx, e.Path, e.Rival, windows)
	if e.Path == api.PathCheckpoint && errors.Is(err, window.ErrNoQuorum) && mayBeOfLaterKeys(p, e.Answers[e.Path], windows) {
		return "", errors.New("the checkpoint cannot be judged: its signatures may be by keys of an amendment that the evidence leaves out")
	}
	if again := x.evidence(err); again != nil {
		return again.Reason, nil
	}
	return "", errors.New("the evidence shows nothing wrong")
}

// mayBeOfLaterKeys reports whether a well-formed checkpoint has enough signatures, by whatever keys, and no
// window shows what policies there were by then. A checkpoint names none, and the accuser chose what to include.
func mayBeOfLaterKeys(p *policy.Policy, note []byte, windows []*window.Signed) bool {
	text, signatures, _ := strings.Cut(string(note), "\n\n")
	size, _ := strconv.ParseUint(strings.Split(text, "\n")[1], 10, 64)
	return strings.Count(signatures, "\n") >= p.Quorum && !slices.ContainsFunc(windows, func(w *window.Signed) bool { return w.Size > size })
}

// replay makes the check that reads path, given the windows that it needs.
func (e *exam) replay(ctx context.Context, path string, rival []byte, windows []*window.Signed) (err error) {
	// The auditor knew these amendments. The last may itself be the wrong answer.
	for err == nil {
		_, err = e.client.Extend(ctx, e.client.Chain())
	}
	_, noCheckpoint := e.client.UncheckedCheckpoint(ctx)
	var n, batch uint64
	_, notList := fmt.Sscanf(path, api.PathBatches+"/%d/revocations", &batch)
	switch _, notWindow := fmt.Sscanf(path, api.PathWindows+"/%d", &n); {
	case path == api.PathView:
		_, err = e.client.Windows(ctx)
	case path == api.PathPolicy:
		err = e.checkPolicy(ctx)
	case path == api.PathTip:
		_, _, err = e.client.Tip(ctx, "", 0)
	case path == api.SlicePath(0):
		err = e.checkSlice(ctx, windows...)
	case path == api.PathCheckpoint, noCheckpoint == nil:
		err = e.replayCheckpoint(ctx, rival, windows)
	case path == api.PathLandmarks:
		err = e.checkLandmarks(ctx)
	case strings.HasPrefix(path, api.PathUpdate):
		_, err = e.client.Changes(ctx, windows)
	case notWindow == nil:
		_, err = e.client.Window(ctx, n)
	case notList == nil && len(windows) > 0:
		err = e.checkList(ctx, windows[0], batch)
	case len(windows) > 0:
		err = e.replayEntries(ctx, path, windows[0], windows[len(windows)-1])
	}
	return err
}

// replayCheckpoint checks a checkpoint, and the open batch's tiles if it has those.
func (e *exam) replayCheckpoint(ctx context.Context, rival []byte, windows []*window.Signed) error {
	note, err := e.client.UncheckedCheckpoint(ctx)
	if err != nil {
		return err
	}
	log, err := e.client.CheckCheckpoint(note, windows...)
	if err != nil || log.End == 0 || len(windows) > 0 && log.End <= windows[0].Size {
		return err
	}
	t := &tree{exam: e, log: log, checkpoint: note, windows: windows}
	if other, err := e.client.CheckCheckpoint(rival, windows...); err == nil {
		return t.checkExtends(ctx, rival, other)
	}
	return t.checkOpen(ctx)
}

// replayEntries checks a tile against top, and what is of w's own batch against
// w. An entry tile may have been checked either way: an export has no bulk read.
func (e *exam) replayEntries(ctx context.Context, path string, top, w *window.Signed) error {
	head, _ := w.Batch(w.Number)
	tree, i := newTree(e, top), -1
	tile, isTile := api.ParseTile(path)
	if index := tile.Index << (8 * max(tile.Level, 0)); isTile && index < top.Size && tree.tile(0, index).Width > 0 {
		if _, err := tree.checkEntries(ctx, index); e.evidence(err) != nil {
			return err
		}
		i = int(index - head.Start/bundle.Width)
	} else {
		_, query, _ := strings.Cut(path, "?")
		_, _ = fmt.Sscanf(query, "from=%d", &i) // the path of an outline or an edge has none
	}
	b, err := e.checkOutline(ctx, w)
	switch {
	case err == nil && path == api.EdgePath(w.Number):
		return e.checkEdge(ctx, w, b)
	case err != nil || i < 0 || i >= bundle.Count(head):
		return err
	case isTile && tile.Level == 0:
		return tree.checkBundle(ctx, w, b, i)
	}
	return e.checkBundles(ctx, w, b, i, i+1)
}

// A transcript answers requests from a record of answers.
type transcript map[string][]byte

func (t transcript) RoundTrip(r *http.Request) (*http.Response, error) {
	answer, ok := t[r.URL.RequestURI()]
	resp := &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(bytes.NewReader(answer))}
	if !ok {
		resp.StatusCode = http.StatusNotFound
	}
	return resp, nil
}
