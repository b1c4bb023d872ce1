package peer

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/selwyn-commons/holdfast/internal/base/fsutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// revocationsFileName has one record, which only the gateways can verify.
const revocationsFileName = "holdfast-revocations"

// handleExchangeRevocations replaces the record only for a gateway that has read it, so that none undoes another's change.
func (d *daemon) handleExchangeRevocations(_ context.Context, request *wire.ExchangeRevocationsRequest) (*wire.SealedRevocations, error) {
	if len(request.Sealed) > wire.MaxSealedRevocationsBytes {
		return nil, link.Errorf(link.CodeInvalid, "sealed has %d bytes; expected at most %d", len(request.Sealed), wire.MaxSealedRevocationsBytes)
	}
	d.revocationMutex.Lock()
	defer d.revocationMutex.Unlock()
	// Without its settings, the directory is the mount point of a drive that is away.
	if _, err := os.Stat(filepath.Join(d.directory, settingsFileName)); err != nil {
		return nil, err
	}
	path := filepath.Join(d.directory, revocationsFileName)
	stored, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	stored = stored[:min(len(stored), wire.MaxSealedRevocationsBytes)]
	if digest := sha256.Sum256(stored); len(request.Sealed) == 0 || !bytes.Equal(digest[:], request.ExpectedSha256) {
		return &wire.SealedRevocations{Sealed: stored}, nil
	}
	return &wire.SealedRevocations{Sealed: request.Sealed}, fsutil.WriteFileAtomic(path, request.Sealed, 0o600)
}
