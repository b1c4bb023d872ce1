package httpapi

import (
	"context"
	"io"

	"github.com/selwyn-commons/holdfast/internal/gateway"
	"github.com/selwyn-commons/holdfast/internal/gateway/api/filebody"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// Backend is the storage behind the API. Its errors wrap those of package gateway.
type Backend interface {
	filebody.Source
	// Put stores body, whose length is sizeHint, or unknown when that is -1. It stores nothing if verify fails.
	Put(ctx context.Context, body io.Reader, sizeHint int64, verify func(sha256 [32]byte) error) (StoredFile, error)
	Stat(ctx context.Context, sha256 [32]byte) (size int64, err error)
	// Delete succeeds for an unknown file.
	Delete(ctx context.Context, sha256 [32]byte) error
	ListCopies(ctx context.Context, sha256 [32]byte) (fileID string, answer *wire.ListCopiesResponse, err error)
	GetShardStatuses(ctx context.Context) ([]*wire.ShardStatus, error)
	// NewBackgroundWriter returns output, slowed while other requests wait.
	NewBackgroundWriter(ctx context.Context, output io.Writer) io.Writer
	// ScrapeShardStatuses may return statuses from some seconds before the call.
	ScrapeShardStatuses(ctx context.Context) ([]*wire.ShardStatus, error)
}

// StoredFile is the result of an acknowledged upload.
type StoredFile struct {
	SHA256  [32]byte
	Size    int64
	Created bool
}

// NewGatewayBackend returns the Backend that a gateway provides.
func NewGatewayBackend(files *gateway.Gateway) Backend { return gatewayBackend{files} }

type gatewayBackend struct{ *gateway.Gateway }

func (b gatewayBackend) Put(ctx context.Context, body io.Reader, sizeHint int64, verify func(sha256 [32]byte) error) (StoredFile, error) {
	upload, err := b.Receive(ctx, body, sizeHint)
	if err != nil {
		return StoredFile{}, err
	}
	defer upload.Close()
	if err := verify(upload.SHA256); err != nil {
		return StoredFile{}, err
	}
	created, err := b.Store(ctx, upload, nil)
	return StoredFile{SHA256: upload.SHA256, Size: upload.Size, Created: created}, err
}

func (b gatewayBackend) Read(ctx context.Context, sha256 [32]byte, offset, length int64, isPlayer bool) (filebody.Part, error) {
	return filebody.GatewaySource{Files: b.Gateway}.Read(ctx, sha256, offset, length, isPlayer)
}

func (b gatewayBackend) Delete(ctx context.Context, sha256 [32]byte) error {
	_, err := b.Gateway.Delete(ctx, sha256)
	return err
}

func (b gatewayBackend) ListCopies(ctx context.Context, sha256 [32]byte) (string, *wire.ListCopiesResponse, error) {
	fileID, answer, err := b.DescribeFile(ctx, sha256)
	return fileID.String(), answer, err
}
