package consensus

import (
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/base/pebbleutil"
	"github.com/selwyn-commons/holdfast/internal/logstore/logstorepb"
)

// Each name in the host's directory, except addressFileName and restoreFileName, is groupPrefix, the decimal group ID and one of these suffixes.
const (
	groupPrefix = "group-"

	databaseSuffix  = ""
	tombstoneSuffix = ".removed"   // formatVersion, then the encoded Membership that excludes this host
	stagingSuffix   = ".snapshot"  // tables of an incoming snapshot; deleted at start
	importSuffix    = ".import"    // tables of a restore; deleted at start
	preparedSuffix  = ".prepared"  // a database that CommitRestore installs
	discardedSuffix = ".discarded" // the database that the latest DiscardGroup moved aside; never read
	temporarySuffix = ".tmp"       // a tombstone being written or a database being deleted; deleted at start
)

func (h *Host) getPath(groupID uint32, suffix string) string {
	return h.config.filesystem.PathJoin(h.config.Directory, fmt.Sprintf("%s%d%s", groupPrefix, groupID, suffix))
}

// scanDirectory loads the tombstones, deletes temporary files and returns the IDs of the groups that have a database.
func (h *Host) scanDirectory() ([]uint32, error) {
	filesystem := h.config.filesystem
	if err := pebbleutil.CreateDirectory(filesystem, h.config.Directory); err != nil {
		return nil, err
	}
	names, err := filesystem.List(h.config.Directory)
	if err != nil {
		return nil, err
	}
	var groupIDs []uint32
	for _, name := range names {
		rest, hasPrefix := strings.CutPrefix(name, groupPrefix)
		digits, _, _ := strings.Cut(rest, ".")
		number, err := strconv.ParseUint(digits, 10, 32)
		if !hasPrefix || err != nil {
			continue
		}
		groupID := uint32(number)
		switch suffix := rest[len(digits):]; suffix {
		case databaseSuffix:
			groupIDs = append(groupIDs, groupID)
		case tombstoneSuffix:
			h.tombstones[groupID], err = h.readTombstone(groupID)
		case stagingSuffix, importSuffix, temporarySuffix:
			err = filesystem.RemoveAll(h.getPath(groupID, suffix))
		}
		if err != nil {
			return nil, err
		}
	}
	return groupIDs, nil
}

// deleteDatabase renames the database first, so that a crash never leaves part of one.
func (h *Host) deleteDatabase(groupID uint32) error {
	filesystem, temporaryPath := h.config.filesystem, h.getPath(groupID, temporarySuffix)
	if err := filesystem.Rename(h.getPath(groupID, databaseSuffix), temporaryPath); err != nil {
		return err
	}
	if err := pebbleutil.SyncDirectory(filesystem, h.config.Directory); err != nil {
		return err
	}
	return filesystem.RemoveAll(temporaryPath)
}

// DiscardGroup stops this host's replica of a group, if it has one, and moves its database aside. It also forgets a removal.
func (h *Host) DiscardGroup(groupID uint32) error {
	h.lifecycleMutex.Lock()
	defer h.lifecycleMutex.Unlock()
	return h.discardGroup(groupID)
}

// discardGroup is DiscardGroup for a caller that holds lifecycleMutex.
func (h *Host) discardGroup(groupID uint32) error {
	filesystem := h.config.filesystem
	if group := h.GetGroup(groupID); group != nil {
		group.cancel()
		<-group.closed
		if err := h.discardDatabase(group); err != nil {
			return err
		}
	}
	h.mutex.Lock()
	delete(h.groups, groupID)
	delete(h.tombstones, groupID)
	h.mutex.Unlock()
	return errors.Join(filesystem.RemoveAll(h.getPath(groupID, tombstoneSuffix)), pebbleutil.SyncDirectory(filesystem, h.config.Directory))
}

func (h *Host) discardDatabase(group *Group) error {
	if !group.GetStatus().HasState {
		return h.deleteDatabase(group.id)
	}
	path := h.getPath(group.id, discardedSuffix)
	if err := h.config.filesystem.RemoveAll(path); err != nil {
		return err
	}
	group.logger.Warn("replica discarded", "path", path)
	return h.config.filesystem.Rename(h.getPath(group.id, databaseSuffix), path)
}

func (h *Host) writeTombstone(groupID uint32, membership *logstorepb.Configuration) error {
	data, err := proto.MarshalOptions{}.MarshalAppend([]byte{formatVersion}, membership)
	if err != nil {
		return err
	}
	return h.writeFileAtomically(h.getPath(groupID, tombstoneSuffix), h.getPath(groupID, temporarySuffix), data)
}

// writeFileAtomically durably replaces a file of the host's directory.
func (h *Host) writeFileAtomically(path, temporaryPath string, data []byte) error {
	filesystem := h.config.filesystem
	file, err := filesystem.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := filesystem.Rename(temporaryPath, path); err != nil {
		return err
	}
	return pebbleutil.SyncDirectory(filesystem, h.config.Directory)
}

func (h *Host) readTombstone(groupID uint32) (*logstorepb.Configuration, error) {
	path := h.getPath(groupID, tombstoneSuffix)
	data, err := readFile(h.config.filesystem, path)
	if err != nil {
		return nil, err
	}
	if len(data) == 0 || data[0] != formatVersion {
		return nil, fmt.Errorf("tombstone %s does not have format version %d", path, formatVersion)
	}
	membership := &logstorepb.Configuration{}
	if err := proto.Unmarshal(data[1:], membership); err != nil {
		return nil, fmt.Errorf("decoding tombstone %s: %w", path, err)
	}
	return membership, nil
}

func readFile(filesystem vfs.FS, path string) ([]byte, error) {
	file, err := filesystem.Open(path)
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(file)
	return data, errors.Join(err, file.Close())
}
