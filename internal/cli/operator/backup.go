package operator

import (
	"context"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/fsutil"
	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// exportRenewInterval is how often the exports that wait for their turn are kept open.
	exportRenewInterval = 30 * time.Second
	// exportConcurrency is the number of groups whose chunks a backup interleaves, and so the number that a restore stages in parallel.
	exportConcurrency = 16
)

// SaveBackup replaces the file at path only with the complete output of write, which is the WriteBackup of a session or a client.
func SaveBackup(ctx context.Context, path string, write func(context.Context, io.Writer) (BackupSummary, error)) (summary BackupSummary, err error) {
	err = fsutil.WriteStreamAtomic(path, 0o600, func(output io.Writer) (err error) {
		summary, err = write(ctx, output)
		return err
	})
	return summary, err
}

// WriteBackup writes every key of every group to output, encrypted. It holds one chunk of each group that it is reading.
func (s *Session) WriteBackup(ctx context.Context, output io.Writer) (BackupSummary, error) {
	directory, err := s.GetCurrentDirectory(ctx)
	if err != nil {
		return BackupSummary{}, err
	}
	header := &wire.BackupHeader{CreatedMs: time.Now().UnixMilli(), Directory: directory, Ancestries: map[uint32][]byte{}}
	exports, err := s.fixViews(ctx, len(directory.Groups))
	if err != nil {
		return BackupSummary{}, err
	}
	for groupID, export := range exports {
		header.Ancestries[uint32(groupID)] = export.Ancestry
	}
	summary, err := writeBackup(output, s.ClusterFile.Key, header, func(write func(*wire.StateChunk) error) error { return s.exportGroups(ctx, exports, write) })
	if err != nil {
		s.closeExports(ctx, exports)
	}
	return summary, err
}

// exportGroups reads the root group, and then several shards at a time. It calls write concurrently.
func (s *Session) exportGroups(ctx context.Context, exports []*wire.BeginExportResponse, write func(*wire.StateChunk) error) (err error) {
	groupCount := len(exports)
	ctx, cancel := context.WithCancel(ctx)
	var renewals sync.WaitGroup
	defer renewals.Wait()
	defer cancel()
	renewals.Go(func() { s.renewExports(ctx, exports) })
	saveGroup := func(ctx context.Context, groupID uint32) error {
		err := readExport(ctx, s.getExporter(groupID, exports[groupID]), groupID, exports[groupID], write)
		if err == nil {
			s.logger.Info("group saved", "group", groupID, "groups", groupCount)
		}
		return err
	}
	if err = saveGroup(ctx, wire.RootGroup); err == nil {
		err = visitConcurrently(ctx, uint32(groupCount-1), exportConcurrency, func(ctx context.Context, shard uint32) error { return saveGroup(ctx, wire.GetShardGroup(shard)) })
	}
	if err != nil {
		return fmt.Errorf("%w; run backup again", err)
	}
	return nil
}

func (s *Session) renewExports(ctx context.Context, exports []*wire.BeginExportResponse) {
	for syncutil.Sleep(ctx, exportRenewInterval) {
		for index, export := range exports {
			// A finished export fails here, and an unfinished one that fails also fails its next read.
			_, _ = wire.RenewExport.Call(ctx, s.getExporter(uint32(index), export), &wire.ReadExportRequest{GroupId: uint32(index), ExportId: export.ExportId})
		}
	}
}

// readExport passes each chunk of an export to write.
func readExport(ctx context.Context, exporter link.Caller, groupID uint32, export *wire.BeginExportResponse, write func(*wire.StateChunk) error) error {
	request := &wire.ReadExportRequest{GroupId: groupID, ExportId: export.ExportId}
	for sequence, isLast := uint64(0), false; !isLast; sequence++ {
		chunk, records, err := wire.ReadExport.CallWithPayload(ctx, link.WithBackground(exporter), request, nil)
		// Each execution of ReadExport consumes a chunk, including one whose response was lost.
		if err == nil && chunk.Sequence != sequence {
			err = link.Errorf(link.CodeUnavailable, "chunk %d was lost with a connection", sequence)
		}
		if err != nil {
			return fmt.Errorf("read group %d from %s: %w", groupID, export.Address, err)
		}
		chunk.Records, isLast = records, chunk.Last
		if err := write(chunk); err != nil {
			return err
		}
	}
	return nil
}
