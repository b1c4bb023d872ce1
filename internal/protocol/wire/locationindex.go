package wire

import "github.com/selwyn-commons/holdfast/internal/protocol/link"

// Methods of the location index. A shard's leader serves the first two, and a gateway the last.
var (
	ListChangedVolumes = link.Method[ListChangedVolumesRequest, ListChangedVolumesResponse]{ID: 531, Name: "ListChangedVolumes"}
	ListVolumeFiles    = link.Method[ListVolumeFilesRequest, ListVolumeFilesResponse]{ID: 532, Name: "ListVolumeFiles"}
	FindLocations      = link.Method[FindLocationsRequest, FindLocationsResponse]{ID: 533, Name: "FindLocations"}
)

const (
	// FileKeyBytes of a file ID identify it. The ID is a keyed hash, so no client can construct a collision, and the
	// chance of one among a billion files is below 1e-11.
	FileKeyBytes = 12
	// MaxListedVolumeFiles bounds the files of a ListVolumeFilesResponse.
	MaxListedVolumeFiles = 1 << 14
)

// GetFileKey returns the part of a file ID that an index stores. It is independent of the file's shard.
func GetFileKey(fileID []byte) []byte { return fileID[len(fileID)-FileKeyBytes:] }
