package gateway

import (
	"bytes"
	"context"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/selwyn-commons/holdfast/internal/gateway/auth"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// requestKeyCluster has a catalog that records request keys, and accepts the zero credential.
type requestKeyCluster struct{ *mockCluster }

func (c requestKeyCluster) GetDirectory() *wire.Directory {
	directory := c.mockCluster.GetDirectory()
	directory.CatalogVersion, directory.Credentials = wire.CatalogVersion3, []*wire.Credential{{}}
	return directory
}

// Another attempt succeeds and its file is deleted between this attempt's batched intent and its call of BeginUpload.
func TestLateAttemptWritesNoCopyAfterBatchWithoutTargets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newMockCluster(3)
		var requestKey atomic.Pointer[[]byte]
		wire.WriteBatch.Handle(c.leader.mux, func(_ context.Context, request *wire.WriteBatchRequest) (*wire.WriteBatchResponse, error) {
			result := &wire.ShardWriteResult{CommitUpload: &wire.CommitUploadResponse{IsRepeated: true}}
			if intent := request.Writes[0].GetBeginUpload(); intent != nil && requestKey.CompareAndSwap(nil, &intent.RequestKey) {
				result = &wire.ShardWriteResult{}
			}
			return &wire.WriteBatchResponse{Results: []*wire.ShardWriteResult{result}}, nil
		})
		wire.BeginUpload.Handle(c.leader.mux, func(ctx context.Context, request *wire.BeginUploadRequest) (*wire.BeginUploadResponse, error) {
			if len(request.RequestKey) > 0 && bytes.Equal(request.RequestKey, *requestKey.Load()) {
				return nil, link.Errorf(link.CodeAborted, "the request has succeeded already")
			}
			return c.beginUpload(ctx, request)
		})
		g, file := c.startGateway(t, Config{Cluster: requestKeyCluster{c}}), c.generateFile(1, 100)
		upload, err := g.Receive(t.Context(), bytes.NewReader(file.data), -1)
		if err != nil {
			t.Fatal(err)
		}
		defer upload.Close()
		ctx := auth.NewActorContext(t.Context(), httptest.NewRequestWithContext(t.Context(), http.MethodPut, "/", nil), &auth.Credential{}, "")
		if created, err := g.Store(ctx, upload, nil); created || err != nil {
			t.Errorf("Store returned %t, %v; expected false and no error", created, err)
		}
		for _, peer := range c.peers {
			if peer.getCopy(file.id) != nil {
				t.Errorf("peer %d has a copy of the deleted file", peer.id)
			}
		}
	})
}
