package store

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"regexp"
	"slices"

	"github.com/selwyn-commons/holdfast/internal/base/pebbleutil"
	"github.com/selwyn-commons/holdfast/internal/logstore"
)

var damagedDirectoryPattern = regexp.MustCompile(`^` + regexp.QuoteMeta(damagedDirectoryName) + `(\.[0-9]+)?$`)

// A damaged database may be repairable, and the catalog's only copy. So its snapshots move with it, and return with it.

// quarantineDatabase moves the database to the first free name. It deletes the earlier ones whose groups have all been refilled.
func quarantineDatabase(options Options) error {
	filesystem, databasePath := options.Filesystem, options.getPath(databaseDirectoryName)
	names, err := filesystem.List(options.getPath(snapshotDirectoryName))
	if err != nil {
		return err
	}
	quarantines, err := listQuarantines(options)
	if err != nil {
		return err
	}
	for path, quarantinedNames := range quarantines {
		if len(quarantinedNames) == 0 {
			if err := filesystem.RemoveAll(path); err != nil {
				return err
			}
		}
	}
	damagedPath := options.getPath(damagedDirectoryName)
	for number := 2; len(quarantines[damagedPath]) > 0; number++ {
		damagedPath = options.getPath(fmt.Sprintf("%s.%d", damagedDirectoryName, number))
	}
	if err := moveSnapshots(options, names, options.Directory, databasePath); err != nil {
		return err
	}
	return filesystem.Rename(databasePath, damagedPath)
}

// listQuarantines returns the names of the quarantined snapshots by the path of their damaged database.
func listQuarantines(options Options) (map[string][]string, error) {
	directoryNames, err := options.Filesystem.List(options.Directory)
	if err != nil {
		return nil, err
	}
	quarantines := map[string][]string{}
	for _, directoryName := range directoryNames {
		if !damagedDirectoryPattern.MatchString(directoryName) {
			continue
		}
		names, err := options.Filesystem.List(options.getPath(directoryName, snapshotDirectoryName))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		quarantines[options.getPath(directoryName)] = names
	}
	return quarantines, nil
}

func quarantineSnapshots(options Options, names []string) error {
	if err := moveSnapshots(options, names, options.Directory, options.getPath(damagedDirectoryName)); err != nil {
		return err
	}
	return pebbleutil.SyncDirectory(options.Filesystem, options.Directory)
}

// locateSnapshots takes the snapshots that the states name out of the quarantines. A group that then has none counts as empty.
func (d *database) locateSnapshots() error {
	quarantines, err := listQuarantines(d.options)
	if err != nil {
		return err
	}
	names, err := d.options.Filesystem.List(d.options.getPath(snapshotDirectoryName))
	if err != nil {
		return err
	}
	states := maps.Clone(d.getStates())
	for groupID, state := range states {
		isPresent := false
		for _, snapshot := range state.Snapshots {
			name := makeSnapshotName(groupID, snapshot)
			for path, quarantinedNames := range quarantines {
				if !slices.Contains(names, name) && slices.Contains(quarantinedNames, name) {
					if err := moveSnapshots(d.options, []string{name}, path, d.options.Directory); err != nil {
						return err
					}
					names = append(names, name)
				}
			}
			isPresent = isPresent || slices.Contains(names, name)
		}
		if logstore.IsFilled(state) && !isPresent {
			d.options.Logger.Error("a group's snapshots are absent, so it counts as empty until it is refilled, or the store starts with them",
				"group", groupID, "directory", d.options.getPath(snapshotDirectoryName))
			d.unusableLogs[groupID], states[groupID] = state, logstore.ClearLog(state)
		}
	}
	d.states.Store(&states)
	return nil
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
	if err := pebbleutil.CreateDirectory(filesystem, target); err != nil {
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
	quarantines, err := listQuarantines(d.options)
	for path, names := range quarantines {
		for _, name := range selectGroupSnapshots(names, groupID) {
			err = errors.Join(err, d.options.Filesystem.Remove(d.options.Filesystem.PathJoin(path, snapshotDirectoryName, name)))
		}
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		d.options.Logger.Warn("a quarantined snapshot stays until the group's next snapshot", "group", groupID, "error", err)
	}
}
