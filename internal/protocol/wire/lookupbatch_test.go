package wire

import (
	"reflect"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
)

var testLocations = []Location{
	{VolumeID: 1 << 63, Generation: 2, SealedSize: 3, Holders: []uint64{4, 5, 6}, RecordedCount: 2, StableHolders: 1, DeleteCount: 7},
	{Holders: []uint64{}},
	{VolumeID: 8, Generation: 9, SealedSize: 1 << 40, Holders: []uint64{10}},
}

func encodeTestLocations() *LookupBatchResponse {
	response := &LookupBatchResponse{}
	for index := range testLocations {
		response.AddLocation(&testLocations[index])
	}
	return response
}

func TestLocationsRoundTrip(t *testing.T) {
	var actual []Location
	for _, location := range encodeTestLocations().ListLocations(len(testLocations)) {
		actual = append(actual, location)
	}
	if !reflect.DeepEqual(actual, testLocations) {
		t.Errorf("locations are %+v; expected %+v", actual, testLocations)
	}
}

func TestMalformedBatchRequestIsRefused(t *testing.T) {
	for name, request := range map[string]*LookupBatchRequest{
		"partial ID": {ShardCount: 1, FileIds: make([]byte, 33)},
		"no shards":  NewLookupBatchRequest(make([]crypt.FileID, 1), 0),
		"too many":   NewLookupBatchRequest(make([]crypt.FileID, MaxLookupBatchSize+1), 1),
	} {
		if count, err := request.CountFiles(); err == nil {
			t.Errorf("%s: CountFiles returned %d; expected an error", name, count)
		}
	}
}

func FuzzListLocations(f *testing.F) {
	valid, _ := proto.Marshal(encodeTestLocations())
	f.Add(valid)
	truncated, _ := proto.Marshal(&LookupBatchResponse{Numbers: encodeTestLocations().Numbers, Ids: []uint64{1, 2, 3}})
	f.Add(truncated)
	f.Fuzz(func(t *testing.T, data []byte) {
		response := &LookupBatchResponse{}
		if proto.Unmarshal(data, response) != nil {
			return
		}
		for index, location := range response.ListLocations(2) {
			if index >= 2 || location.RecordedCount < 0 || location.RecordedCount > len(location.Holders) {
				t.Errorf("location %d of 2 is %+v", index, location)
			}
		}
	})
}
