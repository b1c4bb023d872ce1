package operator

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// makeEmptyDirectory returns the directory of a cluster whose root group is lost, with the operator's settings.
func (a *lossAcceptance) makeEmptyDirectory(ctx context.Context) (*wire.Directory, error) {
	if a.Settings == nil {
		return nil, link.Errorf(link.CodeInvalid, "none of the servers %v has the cluster's settings; name a backup, a server with --log-stores, "+
			"or the lost cluster's --shards and other settings", a.stateQuery.addresses)
	}
	return &wire.Directory{Version: 1, Settings: a.Settings}, a.checkShardCount(ctx, a.Settings)
}

// makeEpochDirectory returns the directory of the epoch that follows stored. The gateways' directories may be old, which
// harms nothing that only rises: the epoch's time, the numbers of copies, and the gateways that a delete awaits.
func (a *lossAcceptance) makeEpochDirectory(stored *wire.Directory) (*wire.Directory, error) {
	directory, err := planDirectory(stored, a.RestoreOptions)
	if err != nil {
		return nil, err
	}
	timeMs, usedEpochs := advanceEpochTime(time.Now().UnixMilli(), stored.EpochTimeMs), append(a.stateQuery.listEpochs(), stored.Epoch)
	for _, answer := range a.stateQuery.gatewayDirectories {
		if isLaterDirectory(answer, stored) {
			addGateways(directory, answer.GatewayAddresses)
			directory.MergeGatewayProcesses(answer)
		}
		directory.Settings.RaiseCopyCounts(answer.Settings)
		timeMs = advanceEpochTime(timeMs, answer.EpochTimeMs)
	}
	epoch := stored.Epoch
	for slices.Contains(usedEpochs, epoch) {
		epoch = 1 + rand.Uint32N(wire.MaxEpoch)
	}
	directory.BeginEpoch(epoch, timeMs)
	directory.RestoredBackupMs, directory.RestoredSources = a.getBackupTimeMs(), a.OnlySources
	directory.CatalogVersion, directory.Credentials = wire.CurrentCatalogVersion, []*wire.Credential{a.Credential}
	// Version 1 would let holdfast init take the cluster for an interrupted one of its own.
	directory.Version++
	return directory, nil
}

// getBackupTimeMs returns zero without a backup.
func (a *lossAcceptance) getBackupTimeMs() int64 {
	if a.BackupFile == nil {
		return 0
	}
	return a.BackupFile.Summary.Created.UnixMilli()
}

// isLaterDirectory reports whether answer may have changes that saved lacks. Only versions of one epoch are comparable.
func isLaterDirectory(answer, saved *wire.Directory) bool {
	if answer.GetEpoch() == saved.Epoch {
		return answer.GetVersion() > saved.Version
	}
	return answer.GetEpochTimeMs() >= saved.EpochTimeMs
}

// addGateways registers addresses, because deletes and revocations await only the registered gateways.
func addGateways(directory *wire.Directory, addresses []string) {
	for _, address := range addresses {
		if !slices.Contains(directory.GatewayAddresses, address) {
			directory.GatewayAddresses = append(directory.GatewayAddresses, address)
		}
	}
}

// advanceEpochTime returns timeMs, unless the clock went back since an earlier epoch began. The time's seconds are the
// counter of the first ballot, so they must then exceed that epoch's by more than the number of its cold starts.
func advanceEpochTime(timeMs, earlierMs int64) int64 {
	if timeMs > earlierMs {
		return timeMs
	}
	return earlierMs + time.Hour.Milliseconds()
}
