package main

import (
	"context"
	"encoding/binary"
	"sync/atomic"

	abci "github.com/cometbft/cometbft/abci/types"

	"github.com/lantern-trust/lantern/journal/experiments/cometbft/rig"
)

// An app makes each block a trigger and a cut. Its hash never changes, since a
// change would cost a second block.
type app struct {
	abci.BaseApplication
	node   *rig.Node
	leader func(height int64) int
	height atomic.Int64
}

func trigger(batch uint64) []byte { return binary.BigEndian.AppendUint64(nil, batch) }

func (a *app) CheckTx(_ context.Context, r *abci.RequestCheckTx) (*abci.ResponseCheckTx, error) {
	if int64(binary.BigEndian.Uint64(r.Tx)) <= a.height.Load() {
		return &abci.ResponseCheckTx{Code: 1}, nil
	}
	return &abci.ResponseCheckTx{}, nil
}

func (a *app) PrepareProposal(ctx context.Context, r *abci.RequestPrepareProposal) (*abci.ResponsePrepareProposal, error) {
	if r.Height < rig.FirstBatch {
		return &abci.ResponsePrepareProposal{}, nil
	}
	var cut rig.Cut
	a.node.Await(ctx, func() (ok bool) { cut, ok = a.node.Cut(uint64(r.Height)); return ok })
	return &abci.ResponsePrepareProposal{Txs: [][]byte{trigger(uint64(r.Height)), cut[:]}}, nil
}

// ProcessProposal must say yes or no. To wait for data it can only block, and all
// of CometBFT's state machine with it.
func (a *app) ProcessProposal(ctx context.Context, r *abci.RequestProcessProposal) (*abci.ResponseProcessProposal, error) {
	if r.Height >= rig.FirstBatch {
		cut := rig.Cut(r.Txs[1])
		ctx, cancel := context.WithTimeout(ctx, proposeTimeout)
		defer cancel()
		if !a.node.Await(ctx, func() bool { hasData, _ := a.node.Evaluate(cut); return hasData }) {
			return &abci.ResponseProcessProposal{Status: abci.ResponseProcessProposal_REJECT}, nil
		}
		a.node.AwaitWindow(cut)
	}
	return &abci.ResponseProcessProposal{Status: abci.ResponseProcessProposal_ACCEPT}, nil
}

func (a *app) FinalizeBlock(ctx context.Context, r *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	a.height.Store(r.Height)
	if r.Height >= rig.FirstBatch {
		a.node.Decide(uint64(r.Height), rig.Cut(r.Txs[1]), a.leader(r.Height+1))
	}
	return a.BaseApplication.FinalizeBlock(ctx, r)
}
