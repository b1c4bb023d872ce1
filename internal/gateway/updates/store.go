// Package updates keeps the archives of releases on a gateway, by SHA-256, and serves them to peers. The gateway needs
// no trust: a peer verifies an archive against the release's signed checksums.
package updates

import (
	"context"
	"encoding/hex"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sync/semaphore"

	"github.com/selwyn-commons/holdfast/internal/base/fsutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/release"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// maxFileCount keeps the archives of three releases. The oldest files beyond it are deleted.
const maxFileCount = 24

type store struct {
	directory    string
	listGateways func() []link.Caller
	// fetchSemaphore allows one search of the other gateways at a time.
	fetchSemaphore *semaphore.Weighted
}

// RegisterHandlers serves the archives in directory. A missing one is fetched from the first of listGateways that has it.
func RegisterHandlers(mux *link.Mux, directory string, listGateways func() []link.Caller) {
	s := &store{directory, listGateways, semaphore.NewWeighted(1)}
	wire.StoreArchive.HandleWithPayload(mux, s.storePart)
	wire.ReadStoredArchive.HandleWithPayload(mux, s.readStoredPart)
	wire.ReadArchive.HandleWithPayload(mux, s.readPart)
}

func (s *store) getPath(request *wire.ArchivePart) (string, error) {
	if len(request.Sha256) != len(release.Digest{}) || request.Offset < 0 || request.Offset > release.MaxArchiveBytes {
		return "", link.Errorf(link.CodeInvalid, "sha256 has %d bytes and offset is %d; expected 32 bytes and 0 to %d", len(request.Sha256), request.Offset, release.MaxArchiveBytes)
	}
	return filepath.Join(s.directory, hex.EncodeToString(request.Sha256)), nil
}

// storePart makes the archive readable with its last part, if it then has its checksum.
func (s *store) storePart(_ context.Context, request *wire.ArchivePart, part []byte) (*wire.Empty, []byte, error) {
	path, err := s.getPath(request)
	if err == nil && request.Offset == 0 {
		err = s.prepareDirectory()
	}
	if err != nil {
		return nil, nil, err
	}
	file, err := os.OpenFile(path+".part", os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, nil, err
	}
	if _, err = file.WriteAt(part, request.Offset); err == nil && request.IsLast {
		err = errors.Join(release.CheckDigest(file, release.Digest(request.Sha256)), file.Sync())
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return nil, nil, errors.Join(err, os.Remove(file.Name()))
	}
	if request.IsLast {
		err = errors.Join(fsutil.Rename(file.Name(), path), fsutil.SyncDirectory(s.directory))
	}
	return &wire.Empty{}, nil, err
}

// prepareDirectory makes room for another file.
func (s *store) prepareDirectory() error {
	if err := fsutil.CreateDirectory(s.directory); err != nil {
		return err
	}
	entries, err := os.ReadDir(s.directory)
	var files []fs.FileInfo
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil {
			files = append(files, info)
		}
	}
	slices.SortFunc(files, func(left, right fs.FileInfo) int { return right.ModTime().Compare(left.ModTime()) })
	for _, file := range files[min(len(files), maxFileCount-1):] {
		_ = os.Remove(filepath.Join(s.directory, file.Name())) // A failure costs only space.
	}
	return err
}

// readStoredPart verifies the archive at the start of each download, and deletes a damaged one.
func (s *store) readStoredPart(_ context.Context, request *wire.ArchivePart, _ []byte) (*wire.Empty, []byte, error) {
	path, err := s.getPath(request)
	if err != nil {
		return nil, nil, err
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, nil, link.Errorf(link.CodeNotFound, "archive %x is not stored", request.Sha256)
	}
	defer file.Close()
	if request.Offset == 0 {
		if err := release.CheckDigest(file, release.Digest(request.Sha256)); err != nil {
			return nil, nil, link.Errorf(link.CodeNotFound, "archive %x was damaged: %v", request.Sha256, errors.Join(err, os.Remove(path)))
		}
	}
	part, err := io.ReadAll(io.NewSectionReader(file, request.Offset, release.PartBytes))
	return &wire.Empty{}, part, err
}

func (s *store) readPart(ctx context.Context, request *wire.ArchivePart, _ []byte) (*wire.Empty, []byte, error) {
	response, part, err := s.readStoredPart(ctx, request, nil)
	if link.GetCode(err) != link.CodeNotFound {
		return response, part, err
	}
	if err := s.fetchArchive(ctx, request); err != nil {
		return nil, nil, err
	}
	return s.readStoredPart(ctx, request, nil)
}

func (s *store) fetchArchive(ctx context.Context, request *wire.ArchivePart) error {
	if err := s.fetchSemaphore.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.fetchSemaphore.Release(1)
	path, _ := s.getPath(request) // The caller has validated request.
	if _, err := os.Stat(path); err == nil {
		return nil
	}
	if err := s.prepareDirectory(); err != nil {
		return err
	}
	for _, gateway := range s.listGateways() {
		if err := fsutil.WriteStreamAtomic(path, 0o600, func(file io.Writer) error {
			return release.DownloadArchive(ctx, wire.ReadStoredArchive, gateway, release.Digest(request.Sha256), file)
		}); err == nil || ctx.Err() != nil {
			return err
		}
	}
	return link.Errorf(link.CodeNotFound, "no gateway has archive %x; the operator must publish the release again", request.Sha256)
}
