package operator

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"github.com/selwyn-commons/holdfast/internal/base/fsutil"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/consensus"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// shardHistories has the history of each shard of a backup, by group ID.
type shardHistories map[uint32]*catalog.ExportedHistory

func (h shardHistories) addChunk(chunk *wire.StateChunk) error {
	if chunk.GroupId == wire.RootGroup {
		return nil
	}
	if h[chunk.GroupId] == nil {
		h[chunk.GroupId] = &catalog.ExportedHistory{}
	}
	return consensus.DecodeRecords(chunk.Records, h[chunk.GroupId].AddRecord)
}

// readShardHistories returns no history if the file at path is absent or empty.
func readShardHistories(path string, key crypt.Key) (shardHistories, error) {
	histories := shardHistories{}
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return histories, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err == nil && info.Size() > 0 {
		_, err = readBackup(io.NewSectionReader(file, 0, info.Size()), key, histories.addChunk)
	}
	return histories, err
}

// protectEarlierBackup precedes the replacement of path by a backup of the current histories. If the file may have
// changes that those lack, it is saved as keptPath, or the replacement is refused until holdfast recover has run.
func (s *Session) protectEarlierBackup(path string, current shardHistories) (keptPath string, err error) {
	histories, err := readShardHistories(path, s.ClusterFile.Key)
	if err != nil {
		s.logger.Warn("the earlier backup failed verification", "path", path, "error", err)
		return keepBackup(path)
	}
	isIncluded := true
	for groupID, earlier := range histories {
		history := current[groupID]
		if history != nil && history.IncludesHistory(earlier) {
			continue
		}
		if history != nil && history.IsRecoveringInEpoch(earlier) {
			return "", link.Errorf(link.CodeConflict, "the catalog went back in time, and may lack names of this earlier backup, which is unchanged; "+
				"restore it, run holdfast recover to continue without those names, or choose another path")
		}
		isIncluded = false
	}
	if isIncluded {
		return "", nil
	}
	return keepBackup(path)
}

// keepBackup gives the file at path a second name, from its modification time and the end of its checksum.
func keepBackup(path string) (keptPath string, err error) {
	if path, err = fsutil.ResolvePath(path); err != nil {
		return "", err
	}
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return "", err
	}
	suffix := make([]byte, min(4, info.Size()))
	if _, err := file.ReadAt(suffix, info.Size()-int64(len(suffix))); err != nil {
		return "", err
	}
	keptPath = fmt.Sprintf("%s.kept-%s-%x", path, info.ModTime().UTC().Format("20060102T150405Z"), suffix)
	if os.Link(path, keptPath) == nil {
		directory, _ := fsutil.SplitPath(path)
		return keptPath, fsutil.SyncDirectory(directory)
	}
	// The filesystem has no hard links, or an interrupted backup has created this one.
	return keptPath, fsutil.WriteStreamAtomic(keptPath, 0o600, func(output io.Writer) error {
		_, err := io.Copy(output, file)
		return err
	})
}
