//go:build unix

package failover

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

// sendRequest returns the body of a successful response. token may be empty.
func sendRequest(ctx context.Context, client *http.Client, method, url, token string, body []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, clustertest.WaitTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode >= http.StatusMultipleChoices {
		err = fmt.Errorf("%s %s has status %d: %.500s", method, url, response.StatusCode, content)
	}
	return content, err
}

// startLoad repeats each operation in its own goroutine, and fails the test for each error. stop returns the number of calls.
func startLoad(c *clustertest.Cluster, operations ...func(index int) error) (stop func() int64) {
	ctx, cancel := context.WithCancel(c.T.Context())
	var workers sync.WaitGroup
	var callCount atomic.Int64
	for _, operation := range operations {
		workers.Go(func() {
			for index := 0; syncutil.Sleep(ctx, 20*time.Millisecond); index++ {
				if err := operation(index); err != nil && c.T.Context().Err() == nil {
					c.T.Errorf("at %s: %v", time.Now().Format(time.StampMilli), err)
				}
				callCount.Add(1)
			}
		})
	}
	c.T.Cleanup(workers.Wait)
	return func() int64 {
		cancel()
		workers.Wait()
		return callCount.Load()
	}
}
