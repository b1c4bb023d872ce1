package gateway

import (
	"context"
	"fmt"
	"os"
	"runtime"
	"time"

	"github.com/selwyn-commons/holdfast/internal/admission"
	"github.com/selwyn-commons/holdfast/internal/crypt"
)

// newReadQueue reads HOLDFAST_ADMISSION, "DESIGN WINDOW LIFO_MILLISECONDS". It is an experiment; see journal/overload.md.
func newReadQueue() (*admission.Queue, error) {
	design, window, lifoMilliseconds := "off", 64, 200
	_, _ = fmt.Sscan(os.Getenv("HOLDFAST_ADMISSION"), &design, &window, &lifoMilliseconds)
	if design == "off" {
		window = 1 << 24
	}
	return admission.NewQueue(admission.Config{
		Window: window * runtime.GOMAXPROCS(0), MaxWaiting: 16384, LIFODelay: time.Duration(lifoMilliseconds) * time.Millisecond,
		PromotionDelay: time.Second, IsConcurrencyLimit: design == "limit",
	})
}

func computeCost(length int64) int {
	return int(1 + min(length, segmentWindow*segmentBytes)/crypt.ChunkSize)
}

// admitResponse waits until there is CPU time to build a response.
func (g *Gateway) admitResponse(ctx context.Context, shared *response) error {
	cost := computeCost(shared.key.length)
	if g.readQueue.TryAdmit(cost) {
		return nil
	}
	for previousCount := 1; ; {
		maxWait := time.Second + time.Duration(shared.key.length)*2*time.Microsecond - g.scheduler.getTailLatency()
		err := g.readQueue.Admit(ctx, cost, time.Now().Add(maxWait))
		if err == nil {
			return nil
		}
		g.responses.mutex.Lock()
		readerCount := shared.readerCount
		g.responses.mutex.Unlock()
		if readerCount <= previousCount {
			return fmt.Errorf("%w: %w", ErrOverloaded, err)
		}
		previousCount = readerCount
	}
}
