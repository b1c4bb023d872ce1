package peer

import (
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// A leader checks the other copies of a file before it asks this peer to remove or activate one. The request can then wait in a
// socket buffer for as long as this process or a gateway is suspended, so it carries a token from the time of that check.

// makeFencingToken encodes now in wall-clock time, which also advances while the computer sleeps. The offset hides the
// clock, and invalidates the tokens of other boots.
func makeFencingToken(bootID uint64, now time.Time) int64 { return int64(bootID>>2) + now.UnixMilli() }

// checkFencingToken accepts 0, which a leader sends for dead generations.
func checkFencingToken(bootID uint64, token int64, now time.Time) error {
	if current := makeFencingToken(bootID, now); token != 0 && (token > current || token < current-wire.FencingTokenLifetime.Milliseconds()) {
		return link.Errorf(link.CodeAborted, "fencing_token was not issued in the last %v", wire.FencingTokenLifetime)
	}
	return nil
}
