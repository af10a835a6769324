package doctor

import (
	"context"
	"fmt"
	"log/slog"
	"slices"

	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/internal/log/mirror"
	"github.com/lantern-trust/lantern/internal/operator/keys"
	"github.com/lantern-trust/lantern/internal/storage/datadir"
	"github.com/lantern-trust/lantern/policy"
)

// amendments brings the policy up to date from the operator's own log, and holds the
// keys to it. It reports whether the operator has a seat and the keys for it.
func (e *exam) amendments(ctx context.Context) bool {
	dir := datadir.Layout(e.config.Data).Log
	if recalled := mirror.Recall(ctx, dir, e.Policy, e.CheckPledges); recalled != e.Policy {
		e.note(Warn, "amendments", "neither the policy file nor the log has all that the keys have served under", "the operator fetches them when it starts")
		e.Policy = recalled
	}
	e.Policy = logstore.ReadPolicy(dir, e.Policy)
	newest := e.Policy
	if err := e.CheckPledges(newest); err != nil {
		e.note(Fail, "keys", err, "")
		return false
	}
	if err := e.config.CheckPeers(newest); err != nil {
		e.note(Fail, "config", err, "")
	}
	if e.inForce = newest; newest.Revision() == 0 {
		return true
	}
	e.ok("amendments", "%d, the last in force from batch %d", newest.Revision(), newest.First())
	published := e.published()
	if newest.Operator(e.Number) == nil {
		return e.departure(published)
	}
	if e.keysUnder(newest) == nil {
		e.note(Fail, "keys", fmt.Sprintf("from batch %d the policy has other keys for this operator", newest.First()),
			"name the key file that the amendment lists in next_keys, and restart")
		return false
	}
	// A newcomer goes by the policy that admits it, and so does a log that is too far behind to tell.
	if before := newest.Previous(); published+1 == newest.First() && before.Operator(e.Number) != nil {
		if e.keysUnder(before) != nil {
			e.inForce = before
		} else {
			e.note(Warn, "keys", fmt.Sprintf("this operator has keys only from batch %d on, and counts as down until then", newest.First()),
				"if the old keys are not lost, name them in keys and these in next_keys, and restart")
		}
	}
	return true
}

// published returns how many windows the operator's log knows of.
func (e *exam) published() uint64 {
	log, err := logstore.OpenSnapshot(datadir.Layout(e.config.Data).Log, e.Policy, slog.New(slog.DiscardHandler))
	if err != nil { // Its faults are reported with the files.
		return 0
	}
	return log.Count()
}

// keyFiles checks that the operator can record its log, and each amendment, in its key files, and that their agents sign.
func (e *exam) keyFiles() {
	for _, k := range e.AllKeys() {
		if err := k.CheckRecording(e.Policy); err != nil && e.published() == 0 {
			e.note(Fail, "keys", err, "")
		} else if err := k.CheckWritable(); err != nil {
			e.note(Warn, "keys", fmt.Sprint("the next amendment cannot be recorded in the key file: ", err), "make it writable for the operator")
		}
		if err := k.CheckAgent(); err != nil {
			e.note(Fail, "agent", err, "start the agent with that key, and let the operator's user connect to its socket")
		} else if k.Agent() != "" {
			e.ok("agent", "%s signs with the cosigning key", k.Agent())
		}
	}
}

// departure reports whether an operator that an amendment removes may still be needed.
func (e *exam) departure(published uint64) bool {
	const keep = "keep it running at its URL, with its keys, until `lantern amend retired` says that they may go"
	without := e.Policy
	for without.Previous().Operator(e.Number) == nil {
		without = without.Previous()
	}
	if published > without.First() {
		e.note(Fail, "keys", fmt.Sprintf("an amendment has removed operator %d", e.Number), keep)
		return false
	}
	e.inForce = without.Previous()
	e.note(Warn, "keys", fmt.Sprintf("an amendment removes operator %d from batch %d on", e.Number, without.First()), keep)
	return e.keysUnder(e.inForce) != nil
}

// keysUnder returns the operator's keys that p lists, or nil if it has none.
func (e *exam) keysUnder(p *policy.Policy) *keys.Keys {
	me, all := p.Operator(e.Number), e.AllKeys()
	i := slices.IndexFunc(all, func(k *keys.Keys) bool {
		return me.PeerKey.Equal(k.Public().PeerKey) && me.CosignKey.Equal(k.Public().CosignKey)
	})
	if i < 0 {
		return nil
	}
	return all[i]
}
