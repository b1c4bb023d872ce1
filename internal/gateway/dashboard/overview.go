package dashboard

import (
	"cmp"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// stabilityClassCount is the number of equal ranges into which availability is divided.
const stabilityClassCount = 5

// Overview is the cluster's health at one time. File counts leave out the missing shards.
type Overview struct {
	TimeMs                  int64    `json:"time_ms"`
	IsReplay                bool     `json:"is_replay"`
	Target                  uint32   `json:"target"`
	Floor                   uint32   `json:"floor"`
	UrgentFloor             int      `json:"urgent_floor"`
	ShardCount              int      `json:"shard_count"`
	MissingShards           []int    `json:"missing_shards,omitempty"`
	MissingGateways         []string `json:"missing_gateways,omitempty"`
	CoordinatorCount        int      `json:"coordinator_count"`
	MissingCoordinatorCount int      `json:"missing_coordinator_count"`
	MissingCoordinators     []string `json:"missing_coordinators,omitempty"`

	PeerCount    int            `json:"peer_count"`
	PeersByState map[string]int `json:"peers_by_state"`
	// PeersByVersion omits expired and revoked peers.
	PeersByVersion   map[string]int `json:"peers_by_version"`
	ChurnGroupCount  int            `json:"churn_group_count"`
	AcceptingUploads bool           `json:"accepting_uploads"`
	// UplinkBytesPerSecond is the capacity of the online peers, or 0 if none has a known rate.
	UplinkBytesPerSecond float64 `json:"uplink_bytes_per_second"`

	FileCount              int64   `json:"file_count"`
	FileBytes              int64   `json:"file_bytes"`
	FilesByReachableCopies []int64 `json:"files_by_reachable_copies"`
	FilesAtRisk            int64   `json:"files_at_risk"`
	FilesByCountedCopies   []int64 `json:"files_by_counted_copies"`
	// LowCopyFiles have at most half of the target's copies on online and departed peers.
	LowCopyFiles int64 `json:"low_copy_files"`
	// LostFiles are unreachable, and have no intact copy on an absent peer either.
	LostFiles       int64          `json:"lost_files"`
	OverLimitFiles  int64          `json:"over_limit_files"`
	ActiveTransfers int64          `json:"active_transfers"`
	VolumesAtRisk   []VolumeAtRisk `json:"volumes_at_risk"`

	Feed Feed `json:"feed"`

	Stability [stabilityClassCount]StabilityClass `json:"stability"`
	Capacity  Capacity                            `json:"capacity"`
}

// VolumeAtRisk is a volume with files below the urgent floor.
type VolumeAtRisk struct {
	ID              string  `json:"volume_id"`
	FileCount       int64   `json:"file_count"`
	ReachableCopies int64   `json:"reachable_copies"`
	Holders         []*Peer `json:"holders"`
}

// StabilityClass sums the peers in one range of availability, except expired and revoked ones.
type StabilityClass struct {
	PeerCount   int64 `json:"peer_count"`
	StoredBytes int64 `json:"stored_bytes"`
	ReadCount   int64 `json:"read_count"`
}

// Capacity sums the disks of all peers except expired and revoked ones. The quota of a leaving peer does not count.
type Capacity struct {
	QuotaBytes  int64 `json:"quota_bytes"`
	StoredBytes int64 `json:"stored_bytes"`
	// FreeBytes omits the reserve for repair.
	FreeBytes int64 `json:"free_bytes"`
	// UnlimitedPeerCount is the number of peers without a quota, which add nothing to QuotaBytes and FreeBytes.
	UnlimitedPeerCount int `json:"unlimited_peer_count"`
	// GrowthBytesPerDay counts every copy. It is nil until the samples span minGrowthSpan, or while a shard is missing.
	GrowthBytesPerDay *float64 `json:"growth_bytes_per_day"`
	// DaysLeft is that of Files. Without Files, it is the time in which the growth uses FreeBytes.
	DaysLeft *float64 `json:"days_left"`
	// Files is nil while a shard is missing, or nothing limits the uploads.
	Files *client.Capacity `json:"files"`
}

func (s *snapshot) summarize(directory *wire.Directory, shards []*wire.ShardUsage, samples []sample) {
	o := &s.overview
	o.IsReplay, o.Target, o.Floor = directory.Clock != nil, directory.Settings.Target, directory.Settings.Floor
	o.UrgentFloor = directory.Settings.GetUrgentFloor()
	var statuses []*wire.ShardStatus
	var risks []*wire.VolumeAtRisk
	for _, shard := range shards {
		if shard.GetStatus() != nil {
			statuses = append(statuses, shard.Status)
		}
		risks, o.LostFiles = append(risks, shard.GetVolumesAtRisk()...), o.LostFiles+shard.GetLostFiles()
	}
	total := wire.SumShardStatuses(statuses)
	o.ShardCount, o.AcceptingUploads = len(shards), len(o.MissingShards) == 0 && total.IsAcceptingUploads()
	o.FileCount, o.FileBytes, o.OverLimitFiles, o.ActiveTransfers = total.FileCount, total.FileBytes, total.OverLimitFiles, total.ActiveTransfers
	o.FilesByReachableCopies, o.FilesAtRisk = o.summarizeHistogram(total.FilesByReachableCopies, o.UrgentFloor)
	o.FilesByCountedCopies, o.LowCopyFiles = o.summarizeHistogram(total.FilesByCountedCopies, int(o.Target)/2+1)
	s.volumesAtRisk, s.volunteers = wire.SelectVolumesAtRisk(risks), s.listVolunteers()
	s.describeRisks(s.volumesAtRisk)
	o.UplinkBytesPerSecond = s.sumUplinks()
	o.Feed = summarizeFeeds(shards)
	s.summarizePeers()
	if growth, ok := measureGrowth(samples); ok && len(o.MissingShards) == 0 {
		growth *= max(float64(o.Target), float64(o.Capacity.StoredBytes)/float64(max(1, total.SealedBytes)))
		o.Capacity.GrowthBytesPerDay = &growth
		if growth > 0 {
			o.Capacity.DaysLeft = new(float64(o.Capacity.FreeBytes) / growth)
		}
	}
	if files := describeCapacity(total, samples); files != nil && len(o.MissingShards) == 0 {
		o.Capacity.Files, o.Capacity.DaysLeft = files, files.DaysLeft
	}
}

// summarizeHistogram returns fileCounts extended to the target, and the number of files with fewer than minCopyCount copies.
func (o *Overview) summarizeHistogram(fileCounts []int64, minCopyCount int) (extended []int64, belowCount int64) {
	extended = make([]int64, max(int(o.Target)+1, len(fileCounts)))
	copy(extended, fileCounts)
	for _, fileCount := range extended[:minCopyCount] {
		belowCount += fileCount
	}
	return extended, belowCount
}

func (s *snapshot) describeRisks(risks []*wire.VolumeAtRisk) {
	s.overview.VolumesAtRisk = make([]VolumeAtRisk, len(risks))
	for index, risk := range risks {
		volume := VolumeAtRisk{ID: formatID(risk.VolumeId), FileCount: risk.FileCount, ReachableCopies: risk.ReachableCopies, Holders: []*Peer{}}
		for _, peerID := range risk.PeerIds {
			if peer := s.peersByID[peerID]; peer != nil {
				volume.Holders = append(volume.Holders, peer)
			}
		}
		s.overview.VolumesAtRisk[index] = volume
	}
}

func (s *snapshot) summarizePeers() {
	o, churnGroups := &s.overview, map[string]bool{}
	o.PeerCount, o.PeersByState = len(s.peers), map[string]int{"online": 0, "departed": 0, "expired": 0, "unknown": 0, "revoked": 0, "left": 0}
	o.PeersByVersion = map[string]int{}
	for _, peer := range s.peers {
		o.PeersByState[peer.State]++
		if peer.State == "expired" || peer.State == "revoked" || peer.State == "left" {
			continue
		}
		churnGroups[peer.ChurnGroup] = true
		o.PeersByVersion[cmp.Or(peer.Version, unknownVersion)]++
		class := &o.Stability[min(int(peer.Availability*stabilityClassCount), stabilityClassCount-1)]
		class.PeerCount++
		class.StoredBytes += peer.StoredBytes
		class.ReadCount += peer.ReadCount
		if o.Capacity.StoredBytes += peer.StoredBytes; peer.isLeaving {
			continue
		}
		if o.Capacity.QuotaBytes += peer.QuotaBytes; peer.QuotaBytes == 0 {
			o.Capacity.UnlimitedPeerCount++
		}
		o.Capacity.FreeBytes += max(0, peer.QuotaBytes-peer.QuotaBytes/wire.RepairReserveDivisor-peer.StoredBytes)
	}
	o.ChurnGroupCount = len(churnGroups)
}

func (s *snapshot) sumUplinks() float64 {
	var uplinks wire.UplinkSum
	for _, peer := range s.peers {
		if peer.State == "online" {
			uplinks.AddPeer(peer.UplinkBytesPerSecond)
		}
	}
	return uplinks.GetTotal()
}
