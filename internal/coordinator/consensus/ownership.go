package consensus

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/selwyn-commons/holdfast/internal/logstore/logstorepb"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

// addressFileName is the file in the host's directory that has the address of the member whose replicas are there.
const addressFileName = "address"

// inferredAddressSuffix follows an address that is only known to be a member's, so another member's may correct it.
// To the group, another member's disk is an old one.
const inferredAddressSuffix = " inferred"

// claimDirectory returns CodeConflict if databases, which all have state, belong to another address. A replica that
// started under it would find itself in no membership, and delete its database. Otherwise it records the host's address.
func (h *Host) claimDirectory(databases map[uint32]*database) error {
	path := h.config.filesystem.PathJoin(h.config.Directory, addressFileName)
	content, err := readFile(h.config.filesystem, path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	owner, isInferred := strings.CutSuffix(strings.TrimSpace(string(content)), inferredAddressSuffix)
	if owner == h.config.Address {
		return nil
	}
	const advice = "advertise the former address, or start on an empty data directory and run holdfast coordinators replace"
	if owner != "" && !isInferred && len(databases) > 0 {
		return link.Errorf(link.CodeConflict, "the replicas in %s belong to %s, but the advertised address is %s; %s",
			h.config.Directory, owner, h.config.Address, advice)
	}
	// Earlier releases wrote no address file, so only the memberships show the owner.
	for groupID, db := range databases {
		log, err := loadLog(db.DB)
		if err != nil {
			return fmt.Errorf("opening group %d: %w", groupID, err)
		}
		includesHost := func(membership *logstorepb.Configuration) bool { return isMember(membership, h.config.Address) }
		if !includesHost(log.membership) && !slices.ContainsFunc(log.pendingMemberships, includesHost) {
			return link.Errorf(link.CodeConflict, "the replica in %s belongs to one of %v, but the advertised address is %s; %s",
				h.getPath(groupID, databaseSuffix), listMembers(log.membership), h.config.Address, advice)
		}
	}
	line := h.config.Address
	if len(databases) > 0 {
		line += inferredAddressSuffix
	}
	return h.writeFileAtomically(path, path+temporarySuffix, []byte(line+"\n"))
}

// InspectDirectory reports what a Config.Directory, which need not exist, has of any group.
func InspectDirectory(directory string) (hasDatabases, hasTombstones bool, err error) {
	entries, err := os.ReadDir(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return false, false, nil
	}
	for _, entry := range entries {
		if name, suffix := entry.Name(), filepath.Ext(entry.Name()); strings.HasPrefix(name, groupPrefix) {
			hasDatabases, hasTombstones = hasDatabases || suffix == databaseSuffix || suffix == preparedSuffix, hasTombstones || suffix == tombstoneSuffix
		}
	}
	return hasDatabases, hasTombstones, err
}

// ListRemovingVoters returns the voters of the membership that has removed this host from a group, or nil.
func (h *Host) ListRemovingVoters(groupID uint32) []string {
	return h.getTombstone(groupID).GetVoters()
}

// checkManifestMarker refuses a database that has tables or write-ahead logs but no manifest marker. Pebble would
// create an empty database in its directory and delete those files.
func (h *Host) checkManifestMarker(path string) error {
	names, err := h.config.filesystem.List(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	hasMarker := slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, "marker.manifest.") })
	hasData := slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, ".sst") || strings.HasSuffix(name, ".log") })
	if hasData && !hasMarker {
		return errors.New("it has data but no file marker.manifest.*; put the file back, or move the directory away so that the other replicas fill a new one")
	}
	return err
}
