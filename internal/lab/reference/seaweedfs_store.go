package reference

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"

	"github.com/selwyn-commons/holdfast/internal/lab/reference/workload"
)

// seaweedStore implements workload.Store. Every read is by name, without authentication.
type seaweedStore struct{ options *Options }

func getFilerPath(file workload.File) string {
	if file.IsVideo {
		return fmt.Sprintf("/videos/%d.mp4", file.Index)
	}
	return fmt.Sprintf("/photos/%d.jpg", file.Index)
}

func (s seaweedStore) getGatewayURL(gatewayIndex int, path string) string {
	return s.options.getGatewayURL(gatewayIndex, httpPort).String() + path
}

func (s seaweedStore) NewHealthRequest(ctx context.Context, gatewayIndex int) (*http.Request, error) {
	return http.NewRequestWithContext(ctx, http.MethodGet, s.getGatewayURL(gatewayIndex, "/healthz"), nil)
}

func (s seaweedStore) NewReadRequest(ctx context.Context, gatewayIndex int, read workload.Request) (*http.Request, error) {
	return http.NewRequestWithContext(ctx, http.MethodGet, s.getGatewayURL(gatewayIndex, getFilerPath(read.File)), nil)
}

func (s seaweedStore) NewUploadRequest(ctx context.Context, gatewayIndex int, file workload.File) (*http.Request, error) {
	return http.NewRequestWithContext(ctx, http.MethodPut, s.getGatewayURL(gatewayIndex, "/upload"+getFilerPath(file)), nil)
}

func (seaweedStore) IsAcknowledgementCorrect(body []byte, file workload.File) bool {
	var acknowledged struct{ Size int64 }
	return json.Unmarshal(body, &acknowledged) == nil && acknowledged.Size == file.Size
}

func (seaweedStore) DownloadWithLibrary(context.Context, *http.Client, workload.Request, io.Writer) error {
	return errors.ErrUnsupported
}
