package peer

import (
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// A leader checks the other copies of a file before it orders this peer to remove one. The order can then wait in a
// socket buffer for as long as this process or a gateway is suspended, so it carries a token from the time of that check.

// makeOrderToken encodes now in wall-clock time, which also advances while the computer sleeps. The offset hides the
// clock, and invalidates the tokens of other boots.
func makeOrderToken(bootID uint64, now time.Time) int64 { return int64(bootID>>2) + now.UnixMilli() }

// checkOrderToken accepts 0, which a leader sends for dead generations.
func checkOrderToken(bootID uint64, token int64, now time.Time) error {
	if current := makeOrderToken(bootID, now); token != 0 && (token > current || token < current-wire.OrderTokenLifetime.Milliseconds()) {
		return link.Errorf(link.CodeAborted, "order_token was not issued in the last %v", wire.OrderTokenLifetime)
	}
	return nil
}
