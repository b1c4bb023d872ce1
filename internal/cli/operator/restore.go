package operator

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/consensus"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// restartAdvice applies once a replica may exist, because restore refuses such coordinators.
const restartAdvice = "empty the coordinators' data directories, and run restore again"

// Backup is an open backup file whose checksum has been verified.
type Backup struct {
	Summary BackupSummary
	// Directory is the cluster's directory at the time of the backup.
	Directory *wire.Directory
	// ClosedBuckets were public in the backup. Restore sets it.
	ClosedBuckets []string
	file          *os.File
	content       *io.SectionReader
}

// OpenBackup reads and verifies a whole backup file. The caller must call Close.
func OpenBackup(path string, key crypt.Key) (*Backup, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	backup := &Backup{file: file}
	if err := backup.verifyContent(key); err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", path, err), file.Close())
	}
	return backup, nil
}

func (b *Backup) verifyContent(key crypt.Key) error {
	info, err := b.file.Stat()
	if err != nil {
		return err
	}
	b.content = io.NewSectionReader(b.file, 0, info.Size())
	var recordBytes int64
	header, err := readBackup(b.content, key, func(chunk *wire.StateChunk) error {
		recordBytes += int64(len(chunk.Records))
		if err := consensus.DecodeRecords(chunk.Records, func(_, _ []byte) error { return nil }); err != nil {
			return link.Errorf(link.CodeCorrupt, "the backup is damaged: %v", err)
		}
		return nil
	})
	if err == nil {
		b.Summary, b.Directory = summarizeBackup(header, recordBytes), header.Directory
	}
	return err
}

// Close closes the file.
func (b *Backup) Close() error { return b.file.Close() }

// MakeDirectory returns the backup's directory in a new epoch, on the given coordinators. editSettings may change only
// the replica count and raise the numbers of copies, because the records depend on the other settings.
func (b *Backup) MakeDirectory(coordinatorAddresses []string, editSettings func(*wire.Settings) error) (*wire.Directory, error) {
	directory, edited := proto.CloneOf(b.Directory), proto.CloneOf(b.Directory.Settings)
	if err := editSettings(edited); err != nil {
		return nil, err
	}
	directory.Settings.RaiseCopyCounts(edited)
	if directory.Settings.ReplicaCount = edited.ReplicaCount; !proto.Equal(directory.Settings, edited) {
		return nil, fmt.Errorf("only the replica count can differ from the backup's settings {%v}, and target, spare and floor can be higher", b.Directory.Settings)
	}
	for directory.Epoch == b.Directory.Epoch {
		fresh, err := wire.NewDirectory(coordinatorAddresses, directory.Settings, nil)
		if err != nil {
			return nil, err
		}
		directory.Epoch, directory.CoordinatorAddresses, directory.Groups = fresh.Epoch, fresh.CoordinatorAddresses, fresh.Groups
		directory.CatalogVersion = fresh.CatalogVersion
	}
	return directory, nil
}

// Restore creates the directory's cluster on empty coordinators, with the backup's records. With a nil backup the
// catalog has no files. It returns once every group has a leader. waitTimeout bounds each wait for coordinators.
func (s *Session) Restore(ctx context.Context, directory *wire.Directory, backup *Backup, waitTimeout time.Duration) error {
	// Version 1 would let holdfast init take the cluster for an interrupted one of its own.
	directory.Version++
	now := time.Now()
	directory = s.mergeGatewayDirectories(ctx, directory, backup, now)
	request := &wire.FinishRestoreRequest{Directory: directory, TimeMs: now.UnixMilli(), HasBackup: backup != nil}
	if err := catalog.CheckRestoreTime(time.UnixMilli(request.TimeMs)); err != nil {
		return err
	}
	for _, address := range directory.CoordinatorAddresses {
		if err := s.waitForCoordinator(ctx, address, waitTimeout); err != nil {
			return err
		}
		// Each coordinator derives its replicas' first state itself, by the rules of the directory's version.
		if err := wire.CheckProgramVersion(ctx, s.getServer(address), address, directory.CatalogVersion); err != nil {
			return fmt.Errorf("%w, or use the restore command of its release; nothing was changed", err)
		}
		if _, err := wire.Bootstrap.Call(ctx, s.getServer(address), &wire.BootstrapRequest{Directory: directory, DryRun: true, DialedAddress: address}); err != nil {
			return fmt.Errorf("%w; restore needs coordinators with empty data directories, and changed nothing", err)
		}
	}
	if backup != nil {
		_, err := readBackup(backup.content, s.ClusterFile.Key, func(chunk *wire.StateChunk) error {
			buckets, err := closePublicBuckets(chunk)
			if err != nil {
				return err
			}
			backup.ClosedBuckets = append(backup.ClosedBuckets, buckets...)
			return s.stageChunk(ctx, directory, chunk)
		})
		if err != nil {
			return fmt.Errorf("%w; no replica was created, so restore can be run again", err)
		}
	}
	var calls errgroup.Group
	for _, address := range directory.CoordinatorAddresses {
		calls.Go(func() error {
			if _, err := wire.FinishRestore.Call(ctx, timeoutCaller{s.pool.Get(address), waitTimeout}, request); err != nil {
				return fmt.Errorf("create the replicas on %s: %w; %s", address, err, restartAdvice)
			}
			return nil
		})
	}
	if err := calls.Wait(); err != nil {
		return err
	}
	s.logger.Info("replicas created")
	if err := s.waitUntil(ctx, waitTimeout, func() error { return checkPlacement(directory, s.GetCoordinatorStatuses(ctx, directory)) }); err != nil {
		return fmt.Errorf("wait for the restored groups' leaders: %w; %s", err, restartAdvice)
	}
	return nil
}

// stageChunk sends a chunk to every member of its group.
func (s *Session) stageChunk(ctx context.Context, directory *wire.Directory, chunk *wire.StateChunk) error {
	if int(chunk.GroupId) >= len(directory.Groups) {
		return link.Errorf(link.CodeCorrupt, "the backup has changed since it was verified")
	}
	request := &wire.StageRestoreRequest{Epoch: directory.Epoch, Chunk: &wire.StateChunk{GroupId: chunk.GroupId, Sequence: chunk.Sequence, Last: chunk.Last}}
	var calls errgroup.Group
	for _, address := range directory.Groups[chunk.GroupId].ListAddresses() {
		calls.Go(func() error {
			if _, _, err := wire.StageRestore.CallWithPayload(ctx, s.getServer(address), request, chunk.Records); err != nil {
				return fmt.Errorf("send group %d to %s: %w", chunk.GroupId, address, err)
			}
			return nil
		})
	}
	err := calls.Wait()
	if err == nil && chunk.Last {
		s.logger.Info("group sent", "group", chunk.GroupId, "groups", len(directory.Groups))
	}
	return err
}
