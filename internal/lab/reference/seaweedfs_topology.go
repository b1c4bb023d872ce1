package reference

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/lab/reference/workload"
	"github.com/selwyn-commons/holdfast/internal/lab/stats"
)

const seaweedReplicaCount = 8

// getDataCenter uses the time zone that the member declares.
func getDataCenter(m member) string {
	if m.Spec.TimeZoneMinutes == nil {
		return "unknown"
	}
	return fmt.Sprint("zone", m.Spec.GetTimeZoneMinutes())
}

// chooseReplication returns the placement of seaweedReplicaCount replicas over the most data centers. Its digits count
// the replicas in other data centers, in other racks and in the first one's rack, and it must fit in a byte.
func chooseReplication(serverCountByDataCenter map[string]int) (string, error) {
	otherCenterCount := min(len(serverCountByDataCenter)-1, math.MaxUint8/100)
	for _, serverCount := range serverCountByDataCenter {
		if localCount := seaweedReplicaCount - otherCenterCount; serverCount >= localCount {
			return fmt.Sprintf("%d0%d", otherCenterCount, localCount-1), nil
		}
	}
	return "", fmt.Errorf("the members online during the preload, %v by time zone, cannot hold %d replicas; add members", serverCountByDataCenter, seaweedReplicaCount)
}

type seaweedVolume struct {
	chunkCount int64
	holders    map[int]bool
}

// fetchJSON discards the body if value is nil.
func (s *seaweedSystem) fetchJSON(ctx context.Context, url string, timeout time.Duration, value any) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	var body bytes.Buffer
	if err := workload.SendRequest(&s.transport, request, &body); err != nil {
		return fmt.Errorf("GET %s: %w", url, err)
	} else if value == nil {
		return nil
	}
	return json.Unmarshal(body.Bytes(), value)
}

func (s *seaweedSystem) getMasterURL(path string) string {
	return "http://" + s.options.getCoordinatorAddress(0) + path
}

// prepareUploads creates volumes on the members that are online, one for each member in all. By itself the master
// would write all files to a few sets of holders.
func (s *seaweedSystem) prepareUploads(ctx context.Context) error {
	count := max(1, s.options.MemberCount/len(s.options.listUploadTimes()))
	return s.fetchJSON(ctx, s.getMasterURL(fmt.Sprint("/vol/grow?collection=archive&count=", count)), stepTimeout, nil)
}

func (s *seaweedSystem) fetchStatus(ctx context.Context, gatewayIndex int) (client.Status, error) {
	if err := s.fetchJSON(ctx, s.getGatewayURL(gatewayIndex, "/healthz"), queryTimeout, nil); err != nil {
		return client.Status{}, err
	}
	return s.fetchTopology(ctx)
}

// fetchTopology updates s.volumes. Its result counts chunks as files.
func (s *seaweedSystem) fetchTopology(ctx context.Context) (status client.Status, err error) {
	type volumesByServer map[string][]struct {
		ID        int
		FileCount int64
	}
	var response struct {
		Volumes struct {
			DataCenters map[string]map[string]volumesByServer
		}
	}
	if err := s.fetchJSON(ctx, s.getMasterURL("/vol/status"), queryTimeout, &response); err != nil {
		return status, err
	}
	servers, onlineCounts := volumesByServer{}, map[int]int64{}
	for _, racks := range response.Volumes.DataCenters {
		for _, rack := range racks {
			maps.Copy(servers, rack)
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for address, replicas := range servers {
		port, err := strconv.Atoi(address[strings.LastIndex(address, ":")+1:])
		if err != nil {
			return status, fmt.Errorf("parse the port of volume server %q: %w", address, err)
		}
		for _, replica := range replicas {
			volume := cmp.Or(s.volumes[replica.ID], &seaweedVolume{holders: map[int]bool{}})
			volume.chunkCount, volume.holders[(port-volumeBasePort)/portsPerServer] = max(volume.chunkCount, replica.FileCount), true
			s.volumes[replica.ID] = volume
			onlineCounts[replica.ID]++
		}
	}
	var copyCount int64
	for id, volume := range s.volumes {
		status.FileCount += volume.chunkCount
		copyCount += volume.chunkCount * int64(len(volume.holders))
		if onlineCounts[id] == 0 {
			status.UnreachableFiles += volume.chunkCount
		}
	}
	status.PeersOnline, status.MeanCountedCopies = int64(len(servers)), stats.DivideOrZero(copyCount, status.FileCount)
	return status, nil
}

// listHolders returns the holders of any chunk of file.
func (s *seaweedSystem) listHolders(ctx context.Context, file workload.File) ([]int, error) {
	var entry struct {
		Chunks []struct {
			FID struct {
				VolumeID int `json:"volume_id"`
			}
		}
	}
	url := "http://" + s.getFilerAddress(0) + "/buckets/archive" + getFilerPath(file) + "?metadata=true&resolveManifest=true"
	if err := s.fetchJSON(ctx, url, queryTimeout, &entry); err != nil {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	holders := map[int]bool{}
	for _, chunk := range entry.Chunks {
		if volume := s.volumes[chunk.FID.VolumeID]; volume != nil {
			maps.Copy(holders, volume.holders)
		}
	}
	return slices.Sorted(maps.Keys(holders)), nil
}
