package operator

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/release"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// archiveCopyCount is the number of gateways that get each archive from the operator. The others fetch it from those.
const archiveCopyCount = 3

// PublishRelease verifies the release in releaseDirectory, stores its archives on gateways, and starts its rollout.
func (s *Session) PublishRelease(ctx context.Context, releaseDirectory string, publicKeys []string, soak time.Duration) error {
	checksums, checksumsErr := os.ReadFile(filepath.Join(releaseDirectory, release.ChecksumsFileName))
	signature, signatureErr := os.ReadFile(filepath.Join(releaseDirectory, release.SignatureFileName))
	if err := errors.Join(checksumsErr, signatureErr); err != nil {
		return fmt.Errorf("%w; expected the output of 'make release', signed with 'minisign -Sm %s'", err, release.ChecksumsFileName)
	}
	signed := &wire.SignedRelease{Checksums: checksums, Signature: signature}
	manifest, err := release.VerifyManifest(signed, publicKeys)
	if err != nil {
		return link.Errorf(link.CodeDenied, "%v", err)
	}
	directory, err := s.GetCurrentDirectory(ctx)
	if err != nil {
		return err
	}
	for _, platform := range slices.Sorted(maps.Keys(manifest.Archives)) {
		archive := manifest.Archives[platform]
		if err := s.distributeArchive(ctx, directory.GatewayAddresses, filepath.Join(releaseDirectory, archive.Name), archive.SHA256); err != nil {
			return err
		}
	}
	return s.ChangeRollout(ctx, &wire.ChangeRolloutRequest{Publish: &wire.Rollout{Version: manifest.Version, Release: signed, SoakMs: soak.Milliseconds()}})
}

// distributeArchive stores an archive on the first gateways that answer.
func (s *Session) distributeArchive(ctx context.Context, gatewayAddresses []string, path string, digest release.Digest) error {
	content, err := release.ReadArchive(path, digest)
	if err != nil {
		return err
	}
	copyCount := 0
	for _, address := range gatewayAddresses {
		if err := s.storeArchive(ctx, address, content, digest); err != nil {
			s.logger.Warn("a gateway did not store an archive", "gateway", address, "archive", path, "error", err)
		} else if copyCount++; copyCount == archiveCopyCount {
			break
		}
	}
	if copyCount == 0 {
		return link.Errorf(link.CodeUnavailable, "none of the gateways %v stored %s", gatewayAddresses, path)
	}
	return nil
}

func (s *Session) storeArchive(ctx context.Context, address string, content []byte, digest release.Digest) error {
	for offset := 0; offset < len(content); offset += release.PartBytes {
		end := min(offset+release.PartBytes, len(content))
		request := &wire.ArchivePart{Sha256: digest[:], Offset: int64(offset), IsLast: end == len(content)}
		if _, _, err := wire.StoreArchive.CallWithPayload(ctx, s.getServer(address), request, content[offset:end]); err != nil {
			return err
		}
	}
	return nil
}

// ChangeRollout commits a change of the rollout.
func (s *Session) ChangeRollout(ctx context.Context, request *wire.ChangeRolloutRequest) error {
	_, err := wire.ChangeRollout.Call(ctx, s.getLeader(wire.RootGroup), request)
	return err
}

// GetRolloutStatus returns the progress of the rollout, and the peers' versions.
func (s *Session) GetRolloutStatus(ctx context.Context) (*wire.RolloutStatus, error) {
	return wire.GetRolloutStatus.Call(ctx, s.getLeader(wire.RootGroup), &wire.Empty{})
}
