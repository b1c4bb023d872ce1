package shardleader

import (
	"encoding/binary"
	"math/rand/v2"
	"sync"
)

// lockedSource makes a generator safe for concurrent use.
type lockedSource struct {
	mutex  sync.Mutex
	source rand.Source
}

// newRandom returns a generator whose earlier values do not predict its later ones, as audits require.
func newRandom(seed [32]byte) *rand.Rand {
	return rand.New(&lockedSource{source: rand.NewChaCha8(seed)})
}

func (s *lockedSource) Uint64() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.source.Uint64()
}

// drawProofNonce returns a value for wire.ProveRequest.Nonce. It is from Config.Seed, so that a simulation's seed determines it.
func (a *shardAccess) drawProofNonce() []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, a.random.Uint64()), a.random.Uint64())
}
