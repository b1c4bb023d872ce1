package shardleader

// A peer that starts without its drive enrols on the empty mount point, and looks like one whose disk was erased. Its
// volunteer may erase the drive once it has left. So a leave does not end while that drive may have the only
// reachable copy of a file.

import (
	"fmt"
	"time"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// checkLostFiles fails if a leaving holder lacks a file that it may have received, and no other holder can serve it.
func (r *releaseScheduler) checkLostFiles(volume *catalog.Volume, leaving *catalog.Holder) error {
	if !r.index.releases[leaving.PeerID].allVolumes {
		return nil
	}
	lost := leaving.SelectReserved(leaving.Missing)
	if leaving.Missing == volume.Live { // Its empty slots may have been freed for a repair.
		lost = volume.Live
	}
	return r.checkReadable(volume, lost.Subtract(leaving.Undelivered).Subtract(leaving.Corrupt))
}

// checkEmptiedVolumes fails if a leaving peer lost a volume within the departure timeout, and no holder can serve one of its files. It
// also fails while the volumes of a drive that has returned are not on record again.
func (r *releaseScheduler) checkEmptiedVolumes(leaving *peerState) error {
	if leaving.readBack != nil {
		return fmt.Errorf("the copies of %d volumes that are not on record are being read back", len(leaving.readBack.volumeIDs))
	}
	timeout := r.Settings.GetDepartureTimeout()
	start := time.Now().Add(-r.PeerTable.ConvertToRealTime(timeout, timeout))
	for _, state := range r.index.volumeList {
		if !state.volume.WasEmptiedAfter(leaving.ID, start) {
			continue
		}
		if err := r.checkReadable(state.volume, state.volume.Live); err != nil {
			return err
		}
	}
	return nil
}

// checkOfflineSiblings covers a shared invitation, with which the mount point gets a peer ID of its own. It fails if an
// offline peer of the same computer has a file that no other holder can serve.
func (r *releaseScheduler) checkOfflineSiblings(leaving *peerState) error {
	for _, sibling := range r.index.peerList {
		if !isSameComputer(leaving.Spec, sibling.Spec) || sibling.IsOnline() {
			continue
		}
		for _, state := range sibling.volumes {
			if err := r.checkReadable(state.volume, state.volume.ListCopies(state.volume.FindPeer(sibling.ID))); err != nil {
				return err
			}
		}
	}
	return nil
}

// isSameComputer also compares the boot IDs, because a computer ID depends on the address that one gateway sees.
func isSameComputer(spec, other *wire.PeerSpec) bool {
	return spec.GetComputerId() != 0 && spec.GetComputerId() == other.GetComputerId() ||
		spec.GetComputerBootId() != 0 && spec.GetComputerBootId() == other.GetComputerBootId()
}

func (r *releaseScheduler) checkReadable(volume *catalog.Volume, files seqset.Set) error {
	if unreadable := files.Subtract(r.index.listReadableFiles(volume)); !unreadable.IsEmpty() {
		return fmt.Errorf("%d files of volume %016x that this computer stored are not in the data directory, and have no reachable copy; "+
			"if its drive is disconnected, connect it", unreadable.Count(), volume.ID)
	}
	return nil
}
