package shardleader

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// While a release waits, all shards together poll its peer about once in idlePollInterval, and each at least once in maxPollInterval.
const (
	idlePollInterval = 500 * time.Millisecond
	maxPollInterval  = time.Minute
)

// pollBackoff spaces the polls of a peer while they and their answers repeat, because each costs the volunteer traffic.
type pollBackoff struct {
	request      *wire.PollReleasesRequest
	response     *wire.PollReleasesResponse
	connectionID uint64
	// changeTime is that of the first poll with request and response, and pollTime that of the last.
	changeTime, pollTime time.Time
}

// isDue is true at once for a new request or connection. Otherwise the interval is a quarter of the time without a change.
func (b *pollBackoff) isDue(request *wire.PollReleasesRequest, connectionID uint64) bool {
	interval := min(b.pollTime.Sub(b.changeTime)/4, time.Duration(request.ShardCount)*idlePollInterval, maxPollInterval)
	return connectionID != b.connectionID || !proto.Equal(request, b.request) || time.Since(b.pollTime) >= interval
}

func (b *pollBackoff) noteAnswer(request *wire.PollReleasesRequest, response *wire.PollReleasesResponse, connectionID uint64) {
	if b.pollTime = time.Now(); connectionID != b.connectionID || !proto.Equal(request, b.request) || !proto.Equal(response, b.response) {
		b.request, b.response, b.connectionID, b.changeTime = request, response, connectionID, b.pollTime
	}
}
