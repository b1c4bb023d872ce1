package gatewayd

import (
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// sufficientPeerCount is the number of peers that every cluster with a file has had.
	sufficientPeerCount = wire.AcknowledgementGroups
	// A running peer dials a gateway again within a heartbeat interval or maxReconnectDelay, and connects within reconnectMargin.
	maxReconnectDelay = 5 * time.Second
	reconnectMargin   = time.Second
	// absentPeerTimeout is how long further peers are awaited before fewer than sufficientPeerCount permit reads.
	absentPeerTimeout    = 30 * time.Second
	peerEvidenceInterval = 50 * time.Millisecond
)

// awaitsPeers reports whether peers may still show a revocation that the confirming servers lack.
func (d *daemon) awaitsPeers() bool {
	return d.revocations.getEvidence().answerCount < sufficientPeerCount && time.Since(d.startTime) < maxReconnectDelay+reconnectMargin
}

// hasQuorum reports whether most of the recent peers have kept running, and shown their records. The peers that connect first
// may be exactly those that were offline during a delete or a revocation.
func (e peerEvidence) hasQuorum() bool { return 2*e.recentRecordCount > e.recentCount }

// showsRemoval reports whether a record that is later than directory lacks the gateway at address.
func (e peerEvidence) showsRemoval(address string, directory *wire.Directory) bool {
	return e.latest != e.refuted && isLater(e.latest, directory) && !slices.Contains(e.latest.GatewayAddresses, address)
}

// isRemovalWitnessed also takes a later epoch for a removal until a server confirms the directory, because a restore
// can register a removed gateway again.
func (d *daemon) isRemovalWitnessed() bool {
	evidence, directory := d.revocations.getEvidence(), d.cluster.GetDirectory()
	return evidence.showsRemoval(d.config.AdvertiseAddress, directory) ||
		evidence.latest.GetEpochTimeMs() > directory.GetEpochTimeMs() && !d.isDirectoryConfirmed()
}

func (d *daemon) isServing() bool { return d.isReady.Load() && !d.isRemovalWitnessed() }

// permitsReads reports whether the peers substitute for a server's confirmation of directory and of the gateway's tombstones.
func (e peerEvidence) permitsReads(address string, directory *wire.Directory, hasTombstone func(*wire.Tombstone) bool) bool {
	// Earlier catalog versions do not list the revoked credentials.
	return directory.HasCatalogVersion(wire.CatalogVersion3) && e.confirmsDisk(address, directory) && (e.lastTombstone == nil || hasTombstone(e.lastTombstone.Tombstone))
}

// confirmsDisk reports whether the peers' quorum has answered, and no record shows a later epoch or the removal of the gateway at address.
func (e peerEvidence) confirmsDisk(address string, directory *wire.Directory) bool {
	// Deletes do not wait for a gateway that was removed.
	if !slices.Contains(directory.GetGatewayAddresses(), address) || e.showsRemoval(address, directory) {
		return false
	}
	delay := absentPeerTimeout
	if e.recordCount >= sufficientPeerCount {
		delay = min(directory.GetSettings().GetHeartbeatInterval(), maxReconnectDelay) + reconnectMargin
	}
	return e.hasQuorum() && time.Since(e.firstRecordTime) >= delay && e.latest.GetEpochTimeMs() <= directory.EpochTimeMs
}

// showsEarlierRelease reports whether no quorum can exist because of the peers' release: one has answered that it keeps no
// record, and so has every recent peer, if the disk lists any.
func (e peerEvidence) showsEarlierRelease() bool {
	return e.answerCount > e.recordCount && e.recentDowngradeCount == e.recentCount
}

// confirmsTombstones accepts a server's confirmation of directory in place of a quorum that cannot exist.
func (e peerEvidence) confirmsTombstones(address string, directory *wire.Directory, isDirectoryConfirmed bool) bool {
	if isDirectoryConfirmed {
		return e.showsEarlierRelease() || e.confirmsDisk(address, directory)
	}
	return directory.HasCatalogVersion(wire.CatalogVersion3) && e.confirmsDisk(address, directory)
}

// isDiskConfirmed is gateway.Config.IsDiskConfirmed. The gateway compares each shard's tombstones with the records itself.
func (d *daemon) isDiskConfirmed() bool {
	isDirectoryConfirmed := d.isDirectoryConfirmed() && !d.awaitsPeers()
	return d.revocations.getEvidence().confirmsTombstones(d.config.AdvertiseAddress, d.cluster.GetDirectory(), isDirectoryConfirmed)
}

// followPeerEvidence accepts credentials for reads while the peers permit it, until a server confirms the directory or ctx ends.
func (d *daemon) followPeerEvidence(ctx context.Context) {
	var accepted *wire.Directory
	// A load omits the tombstones of files that no peer has any more.
	hasTombstone := func(last *wire.Tombstone) bool { return d.files.HasTombstone(last) || d.files.HasUsableLoadMark() }
	for !d.isDirectoryConfirmed() && syncutil.Sleep(ctx, peerEvidenceInterval) {
		// The directory is read last, so that it has the revocations of the peers that were counted.
		evidence, directory := d.revocations.getEvidence(), d.cluster.GetDirectory()
		if !evidence.permitsReads(d.config.AdvertiseAddress, directory, hasTombstone) {
			directory = nil
		}
		if directory != accepted {
			if accepted == nil {
				d.config.Logger.Warn("no server has confirmed the directory; the peers have, for reads only", "peers", evidence.recordCount)
			}
			accepted = directory
			d.keyring.SetUnconfirmedDirectory(directory)
		}
	}
}

// newRecordSource returns the function revocationExchange.getOwnRecord.
func (d *daemon) newRecordSource() func() *wire.RevocationRecord {
	var lastTombstones map[string]*wire.TimedTombstone
	return func() *wire.RevocationRecord {
		directory, address := d.cluster.GetDirectory(), d.config.AdvertiseAddress
		if directory == nil {
			return nil
		}
		// A disk that may be old must not replace the record that shows it.
		if last := d.files.GetLastTombstone(); last != nil && d.isDirectoryConfirmed() && !proto.Equal(last, lastTombstones[address].GetTombstone()) {
			lastTombstones = map[string]*wire.TimedTombstone{address: {Tombstone: last, TimeMs: time.Now().UnixMilli()}}
		}
		record := &wire.RevocationRecord{Directory: extractRevocations(directory), LastTombstones: lastTombstones}
		// Peers that missed the times which show an old disk get them too.
		if timesMs := mergeTimes(d.files.GetTombstoneTimes(), d.revocations.getEvidence().tombstoneTimesMs); len(timesMs) > 0 {
			record.TombstoneTimes = map[string]*wire.TombstoneTimes{address: {TimesMs: timesMs}}
		}
		return record
	}
}

func (d *daemon) getStoredDirectory(context.Context, *wire.Empty) (*wire.Directory, error) {
	if directory := d.cluster.GetDirectory(); directory != nil {
		return directory, nil
	}
	return nil, link.Errorf(link.CodeUnavailable, "gateway %s has no directory yet", d.config.AdvertiseAddress)
}
