package operator

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// The histories from which an accepted loss can continue a group.

// The values of GroupSource.Source.
const (
	SourceBackup      = "backup"
	SourceLogStore    = "log store"
	SourceCoordinator = "coordinator"
	SourceNothing     = "nothing"
)

// GroupSource describes the history from which a restore continues a group.
type GroupSource struct {
	GroupID uint32 `json:"group"`
	Source  string `json:"source"`
	Address string `json:"address,omitempty"`
	// LastKnownTime is when the history was last known to be complete.
	LastKnownTime time.Time `json:"last_known_time,omitzero"`
}

// history is a group's state in one source.
type history struct {
	GroupSource
	length *wire.HistoryLength
	// directory is set only for the root group.
	directory *wire.Directory
	// replayed is set only for SourceLogStore.
	replayed *replayedLog
}

// Close releases the history's temporary files.
func (h *history) Close() error {
	if h.replayed == nil {
		return nil
	}
	return h.replayed.Close()
}

func convertTime(unixMs int64) time.Time {
	if unixMs == 0 {
		return time.Time{}
	}
	return time.UnixMilli(unixMs).UTC()
}

// findLongestSource returns the store or replica that has the most entries of a group.
func (v *stateQuery) findLongestSource(groupID uint32) GroupSource {
	source := GroupSource{GroupID: groupID, Source: SourceNothing}
	address, state := v.findLongestLog(groupID)
	if state != nil {
		source = GroupSource{groupID, SourceLogStore, address, convertTime(state.TimeMs)}
	}
	lastIndex := state.GetLast().GetIndex()
	for address, status := range v.coordinators {
		if replica := v.coordinators.FindReplica(address, int(groupID)); replica.GetEpoch() != 0 && replica.AppliedIndex > lastIndex {
			source, lastIndex = GroupSource{groupID, SourceCoordinator, address, convertTime(status.LastObservationMs)}, replica.AppliedIndex
		}
	}
	return source
}

// selectServer returns the answers of the server at address alone, or with an empty address all answers.
func (v *stateQuery) selectServer(address string) *stateQuery {
	if address == "" {
		return v
	}
	return &stateQuery{coordinators: Statuses{address: v.coordinators[address]}, stores: v.stores, addresses: []string{address}}
}

// openHistory returns the most complete history of a group, among those of the servers and the backup. The caller must call Close.
func (a *lossAcceptance) openHistory(ctx context.Context, groupID uint32) (*history, error) {
	found := &history{GroupSource: a.stateQuery.selectServer(a.OnlySource).findLongestSource(groupID)}
	if err := a.loadHistory(ctx, found); err != nil {
		return nil, fmt.Errorf("read group %d from %s %s: %w", groupID, found.Source, found.Address, err)
	}
	if a.BackupFile == nil {
		return found, nil
	}
	saved := &history{GroupSource: GroupSource{groupID, SourceBackup, "", a.BackupFile.Summary.Created}, length: a.BackupFile.lengths[groupID], directory: a.BackupFile.Directory}
	if groupID == wire.RootGroup && found.directory.GetRestoredBackupMs() == saved.LastKnownTime.UnixMilli() {
		a.restoredEpoch = found.directory.GetEpoch()
	}
	switch {
	case a.restoredEpoch != 0 && found.length.GetEpoch() == a.restoredEpoch:
		return found, nil
	case found.length.GetEpochTimeMs() > saved.length.GetEpochTimeMs():
		return nil, errors.Join(link.Errorf(link.CodeConflict, "%s %s has a history of group %d that began with an accepted loss after the backup, so either may "+
			"have changes that the other lacks; omit the backup, or pass --only-from backup", found.Source, found.Address, groupID), found.Close())
	case found.Source == SourceNothing, found.length.Epoch != saved.length.GetEpoch(), found.length.EpochTimeMs < saved.length.GetEpochTimeMs():
	case found.length.GetChangeCount() >= saved.length.GetChangeCount():
		return found, nil
	}
	return saved, found.Close()
}

// loadHistory sets the fields of found that its source determines.
func (a *lossAcceptance) loadHistory(ctx context.Context, found *history) (err error) {
	switch server := a.getServer(found.Address); found.Source {
	case SourceLogStore:
		if found.replayed, err = replayLog(ctx, server, found.GroupID, a.stateQuery.stores[found.Address][found.GroupID]); err != nil {
			return err
		}
		found.length = catalog.MeasureHistory(found.replayed.machine)
		if root, isRoot := found.replayed.machine.(*catalog.Root); isRoot {
			found.directory = root.GetState().Directory
		}
	case SourceCoordinator:
		if found.length = a.stateQuery.coordinators.FindReplica(found.Address, int(found.GroupID)).Length; found.GroupID == wire.RootGroup {
			found.directory, err = wire.WatchDirectory.Call(ctx, server, &wire.WatchDirectoryRequest{})
		}
	}
	return err
}
