package readproxy

import (
	"context"
	"io"
	"sync/atomic"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
)

// maxSilence is how long a request waits for a silent gateway if its response has begun, or no other gateway can take it.
const maxSilence = 10 * time.Second

// attempt is one request to one confirmed gateway. It has no timeout, because the verification of a large response takes
// minutes. Instead it ends when its gateway becomes silent.
type attempt struct {
	targets *targetFinder
	// addresses are those of the request's attempts so far. The last is this one's.
	addresses []string
	// isDecided is set by the response's header, or by the decision to use another gateway, whichever comes first.
	isDecided atomic.Bool
	// waitsForClient is set between the reads of the response's body. The rest of that may be in the sockets, and outlast its gateway.
	waitsForClient atomic.Bool
}

// watchedBody maintains attempt.waitsForClient.
type watchedBody struct {
	io.ReadCloser
	attempt *attempt
}

func (b watchedBody) Read(buffer []byte) (int, error) {
	b.attempt.waitsForClient.Store(false)
	defer b.attempt.waitsForClient.Store(true)
	return b.ReadCloser.Read(buffer)
}

func (a *attempt) getAddress() string { return a.addresses[len(a.addresses)-1] }

// waitForSilence returns when the attempt must be cancelled, or ctx ends.
func (a *attempt) waitForSilence(ctx context.Context) {
	for answeredAt := time.Now(); syncutil.Sleep(ctx, searchInterval); {
		switch {
		case a.waitsForClient.Load() || a.targets.isResponsive(ctx, a.getAddress()):
			answeredAt = time.Now()
		case time.Since(answeredAt) >= maxSilence:
			return
		case len(a.addresses) < maxAttempts && a.targets.findTarget(ctx, a.addresses) != "" && !a.isDecided.Swap(true):
			return
		}
	}
}
