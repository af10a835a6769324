package keys

// WithNewPeerKey returns keys that share only the cosigning key with k. They are bound
// to the same log.
func (k *Keys) WithNewPeerKey() *Keys {
	renewed := FromSeeds(k.cosignSeed, Generate().peerSeed)
	renewed.log = k.log
	return renewed
}

// WithNewCosignKey returns keys that share only the peer key with k.
func (k *Keys) WithNewCosignKey() *Keys { return FromSeeds(Generate().cosignSeed, k.peerSeed) }
