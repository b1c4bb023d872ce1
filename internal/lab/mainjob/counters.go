package mainjob

import (
	"context"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/httpfetch"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/lab/counters"
)

const counterInterval = 15 * time.Second

// sumGatewayCounters returns the increase of all gateways' counters during duration.
func sumGatewayCounters(ctx context.Context, manifest localcluster.Manifest, duration time.Duration) map[string]float64 {
	ctx, cancel := context.WithTimeout(ctx, duration)
	defer cancel()
	var (
		group sync.WaitGroup
		mutex sync.Mutex
	)
	sums := map[string]float64{}
	for _, url := range manifest.Gateways {
		group.Go(func() {
			increases := counters.SumIncreases(ctx, counterInterval, func(ctx context.Context) (map[string]float64, error) {
				return fetchCounters(ctx, url, manifest.Token)
			})
			mutex.Lock()
			defer mutex.Unlock()
			for name, increase := range increases {
				sums[name] += increase
			}
		})
	}
	group.Wait()
	return sums
}

func fetchCounters(ctx context.Context, gatewayURL, token string) (map[string]float64, error) {
	ctx, cancel := context.WithTimeout(ctx, counterInterval)
	defer cancel()
	body, err := httpfetch.FetchBodyWithToken(ctx, gatewayURL+"/metrics", token)
	if err != nil {
		return nil, err
	}
	return counters.Parse(body)
}
