package peer

import (
	"maps"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// A leader checks the other copies of a file before it asks this peer to remove or activate one. The request can then wait in a
// socket buffer for as long as this process or a gateway is suspended, so it carries a token from the time of that check.

// makeFencingToken encodes now in wall-clock time, which also advances while the computer sleeps. The offset hides the
// clock, and invalidates the tokens of other boots.
func makeFencingToken(bootID uint64, now time.Time) int64 { return int64(bootID>>2) + now.UnixMilli() }

// checkFencingToken accepts 0, which recover and the leaders of earlier releases send for dead generations.
func checkFencingToken(bootID uint64, token int64, now time.Time) error {
	if current := makeFencingToken(bootID, now); token != 0 && (token > current || token < current-wire.FencingTokenLifetime.Milliseconds()) {
		return link.Errorf(link.CodeAborted, "fencing_token was not issued in the last %v", wire.FencingTokenLifetime)
	}
	return nil
}

// removalFence lets a leader rely on bytes whose removal may be in flight. The zero value is ready for concurrent use.
type removalFence struct {
	// mutex is held for reading from the check of a token to the end of its removal.
	mutex sync.RWMutex
	// lastRevokedTokens is keyed by volume ID.
	lastRevokedTokens map[uint64]int64
}

// runRemoval calls remove unless token has expired or was revoked.
func (f *removalFence) runRemoval(bootID, volumeID uint64, token int64, remove func() error) error {
	if token == 0 {
		return remove()
	}
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	now := time.Now()
	if err := checkFencingToken(bootID, token, now); err != nil {
		return err
	}
	// A revocation is in the future after a backward step of the clock, and would refuse new tokens for as long.
	if lastRevoked := f.lastRevokedTokens[volumeID]; token <= lastRevoked && lastRevoked <= makeFencingToken(bootID, now.Add(wire.FencingTokenLifetime)) {
		return link.Errorf(link.CodeAborted, "fencing_token was revoked for volume %016x", volumeID)
	}
	return remove()
}

// revokeTokens returns once no token that was issued earlier can remove a file of the volume.
func (f *removalFence) revokeTokens(bootID, volumeID uint64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.lastRevokedTokens == nil {
		f.lastRevokedTokens = map[uint64]int64{}
	}
	current := makeFencingToken(bootID, time.Now())
	maps.DeleteFunc(f.lastRevokedTokens, func(_ uint64, token int64) bool { return token < current-wire.FencingTokenLifetime.Milliseconds() })
	f.lastRevokedTokens[volumeID] = current
}
