package client

import "context"

// Status summarizes a cluster. It is the body of GET /v1/status.
type Status struct {
	PeersOnline int64 `json:"peers_online"`
	PeersKnown  int64 `json:"peers_known"`
	// ChurnGroupsOnline counts the churn groups with an online peer that accepts copies.
	ChurnGroupsOnline int64 `json:"churn_groups_online"`
	FileCount         int64 `json:"file_count"`
	// StoredBytes is the sum of the files' sizes, each counted once.
	StoredBytes int64 `json:"stored_bytes"`
	VolumeCount int64 `json:"volume_count"`
	// VersionCount counts the retained versions, and VersionBytes sums their sizes. FileCount and StoredBytes include their files.
	VersionCount int64 `json:"version_count"`
	VersionBytes int64 `json:"version_bytes"`
	// RepairBytesTotal includes the bytes of cancelled and failed transfers.
	RepairBytesTotal int64 `json:"repair_bytes_total"`
	// CompletionBytesTotal counts the bytes read to deliver initial copies to holders that missed an upload.
	CompletionBytesTotal int64 `json:"completion_bytes_total"`
	// WrittenBytesTotal counts the bytes of every copy confirmed on a peer.
	WrittenBytesTotal int64 `json:"written_bytes_total"`
	// FilesByReachableCopies has, at index i, the number of files with i reachable copies.
	FilesByReachableCopies []int64 `json:"files_by_reachable_copies"`
	UnreachableFiles       int64   `json:"unreachable_files"`
	// The next three count copies on online and recently departed peers, so a night's absences do not change them.
	FilesByCountedCopies []int64 `json:"files_by_counted_copies"`
	MeanCountedCopies    float64 `json:"mean_counted_copies"`
	MaxCountedCopies     int64   `json:"max_counted_copies"`
	// OverLimitFiles counts the files above the copy limit because a returning copy cannot be dropped yet.
	OverLimitFiles  int64 `json:"over_limit_files"`
	ActiveTransfers int64 `json:"active_transfers"`
	// ChurnGroupsAccepting counts the churn groups with an online peer that has space for new files.
	ChurnGroupsAccepting int64 `json:"churn_groups_accepting"`
	AcceptingUploads     bool  `json:"accepting_uploads"`
	// Capacity is nil while nothing limits the uploads, as before three peers have joined.
	Capacity *Capacity `json:"capacity,omitempty"`
	// OutdatedPeerCount counts the unexpired peers that must be upgraded before they get copies or can leave.
	// OutdatedPeers has the names of at most 100 of them.
	OutdatedPeerCount int64    `json:"outdated_peer_count"`
	OutdatedPeers     []string `json:"outdated_peers,omitempty"`
	// UnavailableShardCount counts the shards that did not answer GetPartialStatus, and that the other fields omit.
	UnavailableShardCount int64 `json:"unavailable_shard_count,omitempty"`
}

// CopyList is the body of GET /v1/files/{sha256}/copies.
type CopyList struct {
	// FileID is the name under which peers store the file.
	FileID string `json:"file_id"`
	Copies []Copy `json:"copies"`
	// NameCount, which only ListCopies sets, counts the names, retained versions and parts that refer to the file.
	NameCount int64 `json:"name_count,omitempty"`
	// LostCopies, which only CheckCopies sets, were on record, but their holders lack them or have damaged ones.
	LostCopies []Copy `json:"lost_copies,omitempty"`
}

// Copy is one copy of a file.
type Copy struct {
	// Peer is the holder's name.
	Peer string `json:"peer"`
	// PeerID is the holder's ID in hexadecimal; names need not be unique.
	PeerID     string `json:"peer_id"`
	ChurnGroup string `json:"churn_group"`
	// State is online, departed, expired or rejoining. CheckCopies also uses unresponsive and lost.
	State string `json:"state"`
}

// GetStatus returns the cluster's summary.
func (c *Client) GetStatus(ctx context.Context) (Status, error) {
	var status Status
	err := c.getJSON(ctx, "/v1/status", &status)
	return status, err
}

// GetPartialStatus is GetStatus, but succeeds as long as one shard answers.
func (c *Client) GetPartialStatus(ctx context.Context) (Status, error) {
	var status Status
	err := c.getJSON(ctx, "/v1/status?partial=true", &status)
	return status, err
}

// ListCopies returns the copies of a file that the catalog has on record.
func (c *Client) ListCopies(ctx context.Context, hash string) (CopyList, error) {
	path, err := makeFilePath(hash)
	if err != nil {
		return CopyList{}, err
	}
	var list CopyList
	err = c.getJSON(ctx, path+"/copies", &list)
	return list, err
}

// CheckCopies is ListCopies after a check of a random chunk on each connected holder.
func (c *Client) CheckCopies(ctx context.Context, hash string) (list CopyList, err error) {
	err = c.getFileCheck(ctx, hash, "checked-copies", &list)
	return list, err
}
