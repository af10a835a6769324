// Command comet is a node whose core is CometBFT, with a block for each batch.
package main

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/node"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/privval"
	pb "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/proxy"
	"github.com/cometbft/cometbft/types"

	"github.com/lantern-trust/lantern/journal/experiments/cometbft/rig"
)

// proposeTimeout is the same as ours.
const proposeTimeout = 1500 * time.Millisecond

type core struct {
	*rig.Node
	comet *node.Node
}

func main() { rig.Main(newCore) }

func key(operator int) ed25519.PrivKey { return ed25519.GenPrivKeyFromSecret([]byte{byte(operator)}) }

func peerAddresses(n *rig.Node) (addresses []string) {
	for operator, address := range n.Own {
		if operator != n.Self {
			addresses = append(addresses, p2p.IDAddressString(p2p.PubKeyToID(key(operator).PubKey()), address))
		}
	}
	return addresses
}

func tuned(n *rig.Node) *config.Config {
	c := config.DefaultConfig().SetRoot(n.Dir)
	c.RPC.ListenAddress, c.TxIndex.Indexer, c.Mempool.Broadcast = "", "null", false
	c.P2P.ListenAddress, c.P2P.PersistentPeers = "tcp://"+n.Own[n.Self], strings.Join(peerAddresses(n), ",")
	c.P2P.PexReactor, c.P2P.AddrBookStrict, c.P2P.AllowDuplicateIP = false, false, true
	c.P2P.FlushThrottleTimeout = time.Millisecond
	s := c.Consensus
	s.CreateEmptyBlocks, s.TimeoutCommit, s.SkipTimeoutCommit = false, 0, true
	s.PeerGossipSleepDuration, s.PeerQueryMaj23SleepDuration = 2*time.Millisecond, rig.GossipGap
	s.TimeoutPropose, s.TimeoutPrevote = proposeTimeout, 500*time.Millisecond
	s.TimeoutPrecommit = 50 * time.Millisecond // it waits this long even after a quorum for nil
	return c
}

func newCore(n *rig.Node) rig.Core {
	cfg := tuned(n)
	config.EnsureRoot(n.Dir)
	genesis := &types.GenesisDoc{ChainID: "lantern", GenesisTime: time.Unix(1e9, 0)}
	var validators []*types.Validator
	for operator := range n.Policy.Members().All() {
		public := key(operator).PubKey()
		genesis.Validators = append(genesis.Validators, types.GenesisValidator{PubKey: public, Power: 1})
		validators = append(validators, types.NewValidator(public, 1))
	}
	rig.Check(genesis.ValidateAndComplete())
	leader := func(height int64) int {
		proposer := types.NewValidatorSet(validators).CopyIncrementProposerPriority(int32(height - 1)).GetProposer()
		return 1 + slices.IndexFunc(validators, func(v *types.Validator) bool { return v.PubKey.Equals(proposer.PubKey) })
	}
	if _, err := os.Stat(cfg.PrivValidatorStateFile()); err != nil {
		privval.NewFilePV(key(n.Self), cfg.PrivValidatorKeyFile(), cfg.PrivValidatorStateFile()).Save()
	}
	comet := rig.Must(node.NewNode(cfg,
		signer{privval.LoadFilePV(cfg.PrivValidatorKeyFile(), cfg.PrivValidatorStateFile()), n},
		&p2p.NodeKey{PrivKey: key(n.Self)},
		proxy.NewConnSyncLocalClientCreator(&app{node: n, leader: leader}),
		func() (*types.GenesisDoc, error) { return genesis, nil },
		config.DefaultDBProvider, node.DefaultMetricsProvider(cfg.Instrumentation),
		log.NewFilter(log.NewTMLogger(os.Stderr), log.AllowError())))
	return &core{n, comet}
}

func (c *core) Run(ctx context.Context) {
	rig.Check(c.comet.Start())
	for _, address := range peerAddresses(c.Node) {
		// Left alone, it waits up to 3 s before it dials. It still does if this fails.
		go func() { _ = c.comet.Switch().DialPeerWithAddress(rig.Must(p2p.NewNetAddressString(address))) }()
	}
	for c.comet.ConsensusReactor().WaitSync() {
		time.Sleep(5 * time.Millisecond)
	}
	c.Emit(rig.Event{Kind: rig.Ready})
	// A transaction that never leaves this node starts its timers.
	for started := uint64(0); ; {
		c.Await(ctx, func() bool { _, ok := c.Cut(c.Closed()); return ok && c.Closed() > started })
		started = c.Closed()
		_ = c.comet.Mempool().CheckTx(trigger(started), nil, mempool.TxInfo{}) // refused if the batch is decided
	}
}

// CometBFT has links of its own.
func (*core) Receive(int, []byte) {}
func (*core) Disconnected(int)    {}

// A signer is CometBFT's own, which refuses to contradict its disk. It also
// tells the driver what it has signed.
type signer struct {
	*privval.FilePV
	node *rig.Node
}

func (s signer) SignVote(chain string, v *pb.Vote) error {
	step := map[pb.SignedMsgType]string{pb.PrevoteType: "prevote", pb.PrecommitType: "precommit"}[v.Type]
	return s.tell(s.FilePV.SignVote(chain, v), v.Height, v.Round, step, v.BlockID)
}

func (s signer) SignProposal(chain string, p *pb.Proposal) error {
	return s.tell(s.FilePV.SignProposal(chain, p), p.Height, p.Round, "proposal", p.BlockID)
}

func (s signer) tell(err error, height int64, round int32, step string, block pb.BlockID) error {
	if err == nil {
		s.node.Emit(rig.Event{Kind: rig.Signed, Batch: uint64(height), Round: int(round), Step: step, Value: fmt.Sprintf("%x", block.Hash)})
	}
	return err
}
