package hub

import (
	"context"
	"time"

	"github.com/selwyn-commons/holdfast/internal/wire"
)

// getLastSeen serves GetLastSeen.
func (l *changeLog) getLastSeen(_ context.Context, request *wire.LastSeenRequest) (*wire.LastSeenResponse, error) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	if l.online[request.PeerId] != nil {
		return &wire.LastSeenResponse{Seen: true}, nil
	}
	if departure, ok := l.departures[request.PeerId]; ok {
		return &wire.LastSeenResponse{Seen: true, AbsenceMs: time.Since(departure).Milliseconds()}, nil
	}
	return &wire.LastSeenResponse{}, nil
}
