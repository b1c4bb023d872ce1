package store

import (
	"errors"
	"io/fs"
	"strings"

	"github.com/selwyn-commons/holdfast/internal/base/pebbleutil"
)

// A damaged database may be repairable, and the catalog's only copy. So its snapshots move with it, and return with it.

// quarantineDatabase keeps the latest damaged database. One without snapshots has no log, so it replaces no earlier one.
func quarantineDatabase(options Options) error {
	filesystem, databasePath, damagedPath := options.Filesystem, options.getPath(databaseDirectoryName), options.getPath(damagedDirectoryName)
	names, err := filesystem.List(options.getPath(snapshotDirectoryName))
	if err != nil {
		return err
	}
	if _, err := filesystem.Stat(damagedPath); err == nil && len(names) == 0 {
		return filesystem.RemoveAll(databasePath)
	}
	if err := filesystem.RemoveAll(damagedPath); err != nil {
		return err
	}
	if err := moveSnapshots(options, names, options.Directory, databasePath); err != nil {
		return err
	}
	return filesystem.Rename(databasePath, damagedPath)
}

// quarantineOrphanedSnapshots keeps the snapshots that a new database finds, because they belong to an absent one.
func quarantineOrphanedSnapshots(options Options) error {
	names, err := options.Filesystem.List(options.getPath(snapshotDirectoryName))
	if err != nil || len(names) == 0 {
		return err
	}
	if err := moveSnapshots(options, names, options.Directory, options.getPath(damagedDirectoryName)); err != nil {
		return err
	}
	return pebbleutil.SyncDirectory(options.Filesystem, options.Directory)
}

// reinstateSnapshots takes the snapshots out of a database that was moved back, or whose quarantine was interrupted.
func reinstateSnapshots(options Options) error {
	path := options.getPath(databaseDirectoryName, snapshotDirectoryName)
	names, err := options.Filesystem.List(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if err := moveSnapshots(options, names, options.getPath(databaseDirectoryName), options.Directory); err != nil {
		return err
	}
	return options.Filesystem.Remove(path)
}

// moveSnapshots durably moves the files names from the snapshot directory in sourceParent to the one in targetParent.
func moveSnapshots(options Options, names []string, sourceParent, targetParent string) error {
	filesystem := options.Filesystem
	source, target := filesystem.PathJoin(sourceParent, snapshotDirectoryName), filesystem.PathJoin(targetParent, snapshotDirectoryName)
	if err := filesystem.MkdirAll(target, 0o700); err != nil {
		return err
	}
	if err := pebbleutil.SyncDirectory(filesystem, targetParent); err != nil {
		return err
	}
	for _, name := range names {
		if err := filesystem.Rename(filesystem.PathJoin(source, name), filesystem.PathJoin(target, name)); err != nil {
			return err
		}
	}
	return pebbleutil.SyncDirectory(filesystem, target)
}

// removeQuarantinedSnapshots frees the space of a group that has been refilled.
func (d *database) removeQuarantinedSnapshots(groupID uint32) {
	names, err := d.options.Filesystem.List(d.options.getPath(damagedDirectoryName, snapshotDirectoryName))
	for _, name := range names {
		if strings.HasPrefix(name, makeSnapshotPrefix(groupID)) {
			err = errors.Join(err, d.options.Filesystem.Remove(d.options.getPath(damagedDirectoryName, snapshotDirectoryName, name)))
		}
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		d.options.Logger.Warn("a quarantined snapshot stays until the group's next snapshot", "group", groupID, "error", err)
	}
}
