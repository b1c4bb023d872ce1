package peertable

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/selwyn-commons/holdfast/internal/base/fsutil"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/heapimage"
	"github.com/selwyn-commons/holdfast/internal/policy"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// ModelSaveInterval is the span of history whose replay makes a coordinator save the model.
	ModelSaveInterval = 6 * time.Hour
	// modelVersion must increase when the policy derives other values from the same history.
	// TestModelVersionMatchesThePolicy detects such a change.
	modelVersion = 5
)

// History is the root group's record of the peers.
type History struct {
	Reader pebble.Reader
	Root   catalog.RootState
	// ModelPath, if not empty, names a file that keeps the result of a replay, so that the next one resumes from it.
	// The file can be deleted at any time.
	ModelPath string
	Logger    *slog.Logger
}

// savedModel is the policy's model after the observations up to cursor.
type savedModel struct {
	origin     modelOrigin
	cursor     []byte
	now        time.Duration
	peerIDs    []uint64
	population *policy.Population
}

// modelOrigin is everything but the observations that a model depends on.
type modelOrigin struct {
	version, epoch   uint32
	historyVersion   uint64
	departureTimeout time.Duration
	policyName       string
}

// SaveModel brings the model file up to date, if it is ModelSaveInterval behind the history.
func (h History) SaveModel() error {
	_, err := h.replayObservations()
	return err
}

// replayToEnd is replayObservations up to the last observation, which is not stored if it had no change.
func (h History) replayToEnd() (*PeerTable, error) {
	r, err := h.replayObservations()
	if err == nil {
		r.advance(time.Duration(h.Root.Meta.LastObservationMs) * time.Millisecond)
	}
	return r, err
}

// replayObservations returns a peer table that has only a table, as of the last stored observation.
func (h History) replayObservations() (*PeerTable, error) {
	settings := ConvertSettings(h.Root.Directory.Settings)
	origin := modelOrigin{modelVersion, h.Root.Directory.Epoch, h.Root.Meta.HistoryVersion, settings.DepartureTimeout, settings.Name}
	model, err := h.readModel(origin)
	if err != nil {
		if !errors.Is(err, fs.ErrNotExist) {
			h.Logger.Info("replaying all uptime history", "path", h.ModelPath, "reason", err)
		}
		model = &savedModel{origin: origin, population: policy.NewPopulation(settings)}
	}
	model.population.SetRedundancy(settings.Target, settings.Spare, settings.Floor)
	r := &PeerTable{table: Table{Population: model.population, Now: model.now, indexes: map[uint64]policy.PeerIndex{}}}
	r.computers.isTrial = h.Root.Directory.Settings.GetIsTrial()
	for _, peerID := range model.peerIDs {
		r.addRow(peerID, policy.PeerIndex(len(r.table.Peers)))
	}
	err = catalog.ScanPeers(h.Reader, func(peerID uint64, spec *wire.PeerSpec) {
		r.table.storeRow(r.putPeer(peerID, spec))
	})
	if err != nil {
		return nil, err
	}
	start := model.now
	model.cursor, err = catalog.ScanHistory(h.Reader, model.cursor, func(observation *wire.Observation) {
		r.advance(time.Duration(observation.PolicyMs) * time.Millisecond)
		if start == 0 {
			start = r.table.Now
		}
		r.observeAll(observation.UnknownPeerIds, policy.Unknown)
		r.observeAll(observation.OfflinePeerIds, policy.Offline)
		r.observeAll(observation.OnlinePeerIds, policy.Online)
		r.table.restoreLearnedLabels(observation)
	})
	if err != nil {
		return nil, err
	}
	if h.ModelPath != "" && r.table.Now-start >= ModelSaveInterval {
		h.writeModel(model, &r.table)
	}
	return r, nil
}

func (h History) readModel(origin modelOrigin) (*savedModel, error) {
	image, err := os.ReadFile(h.ModelPath)
	if err != nil {
		return nil, err
	}
	model, err := heapimage.Decode[savedModel](image)
	switch {
	case err != nil:
		return nil, err
	case model.origin != origin:
		return nil, fmt.Errorf("the saved model has origin %+v; expected %+v", model.origin, origin)
	case model.now.Milliseconds() < h.Root.Meta.PrunedBeforeMs:
		return nil, errors.New("the observations that follow the saved model were pruned")
	}
	return model, nil
}

// writeModel only logs a failure, which costs time at the next start and nothing else.
func (h History) writeModel(model *savedModel, table *Table) {
	model.now = table.Now
	for _, peer := range table.Peers[len(model.peerIDs):] {
		model.peerIDs = append(model.peerIDs, peer.ID)
	}
	if err := fsutil.WriteFileAtomic(h.ModelPath, heapimage.Encode(model), 0o600); err != nil {
		h.Logger.Warn("the peer model was not saved; the next start replays more history", "error", err)
	}
}
