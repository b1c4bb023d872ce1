package httpapi

import (
	"context"
	"fmt"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/gateway"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestAbandonedRequestIsCountedApartFromFailures(t *testing.T) {
	backend := &memoryBackend{Err: gateway.ErrUnavailable}
	path, handler := backend.addFile([]byte("a")), newTestHandler(Config{Backend: backend})
	sendRead := func(ctx context.Context, target string) string {
		request, response := httptest.NewRequestWithContext(ctx, "GET", target, nil), httptest.NewRecorder()
		request.Header.Set("Authorization", "Bearer "+readerToken)
		handler.ServeHTTP(response, request)
		return response.Body.String()
	}
	cancelledContext, cancel := context.WithCancel(t.Context())
	cancel()
	sendRead(cancelledContext, path)
	sendRead(t.Context(), path)
	metrics := sendRead(t.Context(), "/metrics")
	for _, suffix := range []string{`status="499"} 1`, `status="503"} 1`} {
		if !strings.Contains(metrics, suffix+"\n") {
			t.Errorf("metrics lack a line that ends with %s:\n%s", suffix, metrics)
		}
	}
}

// statusCountingBackend counts the rounds in which a gateway asks every shard.
type statusCountingBackend struct {
	*memoryBackend
	roundCount atomic.Int64
}

func (b *statusCountingBackend) GetShardStatuses(ctx context.Context) ([]*wire.ShardStatus, error) {
	b.roundCount.Add(1)
	return b.memoryBackend.GetShardStatuses(ctx)
}

func TestScrapesOfManyGatewaysShareTheirCallsToShards(t *testing.T) {
	const gatewayCount = 16
	backend := &statusCountingBackend{memoryBackend: &memoryBackend{Shards: []*wire.ShardStatus{{}}}}
	for range gatewayCount {
		request, response := httptest.NewRequestWithContext(t.Context(), "GET", "/metrics", nil), httptest.NewRecorder()
		request.Header.Set("Authorization", "Bearer "+readerToken)
		if newTestHandler(Config{Backend: backend}).ServeHTTP(response, request); !strings.Contains(response.Body.String(), "holdfast_cluster_files") {
			t.Fatalf("the metrics lack the cluster's values:\n%s", response.Body)
		}
	}
	var symptom error
	if count := backend.roundCount.Load(); count >= gatewayCount {
		symptom = fmt.Errorf("one scrape of %d gateways asked every shard %d times", gatewayCount, count)
	}
	testutil.ExpectFailure(t, "each scrape of /metrics asks every shard", symptom)
}
