package dashboard

import (
	"cmp"
	"context"
	"encoding/hex"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const maxListedVolunteers = 20

// Risks lists the worst files at risk, and the absent peers that hold the most of all such files.
type Risks struct {
	Files      []FileAtRisk `json:"files"`
	Volunteers []Volunteer  `json:"volunteers"`
	// HasAllNames is false when a file without a name may have one that the search did not reach.
	HasAllNames bool `json:"has_all_names"`
	// IsComplete is false when a shard did not answer, so that its files and their volunteers are missing.
	IsComplete bool `json:"is_complete"`

	// searchDuration is zero if a shard's search failed, because a timeout is no measure of its cost.
	searchDuration time.Duration
}

func (r *Risks) getLifetime() time.Duration { return costFactor * r.searchDuration }

// FileAtRisk has its first wire.MaxFoundNames names in ascending order. Name is the first of them, or empty.
type FileAtRisk struct {
	FileID          string   `json:"file_id"`
	Name            string   `json:"name"`
	Names           []string `json:"names"`
	HasMoreNames    bool     `json:"has_more_names"`
	ReachableCopies int64    `json:"reachable_copies"`
	AbsentHolders   []*Peer  `json:"absent_holders"`
}

func (f *FileAtRisk) addNames(found *wire.FoundNames) {
	// The parts of an upload share its key.
	names := slices.Compact(slices.Sorted(slices.Values(slices.Concat(f.Names, found.Names))))
	f.Name, f.Names = names[0], names[:min(len(names), wire.MaxFoundNames)]
	f.HasMoreNames = f.HasMoreNames || found.HasMore || len(names) > len(f.Names)
}

// Volunteer is an absent peer, and the files to which its return would add a reachable copy.
type Volunteer struct {
	Peer             *Peer `json:"peer"`
	FilesAtRisk      int64 `json:"files_at_risk"`
	UnreachableFiles int64 `json:"unreachable_files"`
}

func (p *Peer) canReturn() bool { return p != nil && p.State != "online" && p.State != "revoked" }

// listVolunteers puts the holders of unreachable files first.
func (s *snapshot) listVolunteers() []Volunteer {
	volunteers := []Volunteer{}
	for _, peer := range s.peers {
		if peer.filesAtRisk > 0 && peer.canReturn() {
			volunteers = append(volunteers, Volunteer{Peer: peer, FilesAtRisk: peer.filesAtRisk, UnreachableFiles: peer.unreachableFiles})
		}
	}
	slices.SortStableFunc(volunteers, func(a, b Volunteer) int {
		return cmp.Or(cmp.Compare(b.UnreachableFiles, a.UnreachableFiles), cmp.Compare(b.FilesAtRisk, a.FilesAtRisk))
	})
	return volunteers[:min(len(volunteers), maxListedVolunteers)]
}

func (d *Dashboard) getRisks(request *http.Request) (any, error) {
	return d.risks.getValue(request.Context())
}

func (d *Dashboard) loadRisks(ctx context.Context, _ *Risks) (*Risks, error) {
	current, err := d.snapshot.getValue(ctx)
	if err != nil {
		return nil, err
	}
	risks := &Risks{Files: []FileAtRisk{}, Volunteers: current.volunteers, HasAllNames: true, IsComplete: len(current.overview.MissingShards) == 0}
	var fileIDs [][]byte
	for _, volume := range current.volumesAtRisk {
		for _, entry := range volume.Files {
			file := FileAtRisk{FileID: hex.EncodeToString(entry.FileId), Names: []string{}, ReachableCopies: volume.ReachableCopies, AbsentHolders: []*Peer{}}
			for _, peerID := range entry.PeerIds {
				if peer := current.peersByID[peerID]; peer.canReturn() {
					file.AbsentHolders = append(file.AbsentHolders, peer)
				}
			}
			risks.Files, fileIDs = append(risks.Files, file), append(fileIDs, entry.FileId)
		}
	}
	if len(fileIDs) == 0 {
		return risks, nil
	}
	startTime := time.Now()
	responses := d.findNames(ctx, uint32(current.overview.ShardCount), fileIDs)
	if !slices.Contains(responses, nil) {
		risks.searchDuration = time.Since(startTime)
	}
	for _, response := range responses {
		risks.HasAllNames = risks.HasAllNames && response != nil && !response.IsTruncated
		for index := range risks.Files {
			if found := response.GetFiles()[uint32(index)]; len(found.GetNames()) > 0 {
				risks.Files[index].addNames(found)
			}
		}
	}
	return risks, nil
}

// findNames returns each shard's response, or nil if it failed.
func (d *Dashboard) findNames(ctx context.Context, shardCount uint32, fileIDs [][]byte) []*wire.FindNamesResponse {
	responses := make([]*wire.FindNamesResponse, shardCount)
	var group sync.WaitGroup
	for shard := range shardCount {
		group.Go(func() {
			leader := d.config.Cluster.GetLeader(wire.GetShardGroup(shard))
			if response, err := call(ctx, wire.FindNames, leader, &wire.FindNamesRequest{Shard: shard, FileIds: fileIDs}); err == nil {
				responses[shard] = response
			}
		})
	}
	group.Wait()
	return responses
}
