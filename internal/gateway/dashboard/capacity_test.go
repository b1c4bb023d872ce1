package dashboard

import (
	"testing"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestCapacityHasLowestLimitAndItsDays(t *testing.T) {
	total := wire.SumShardStatuses([]*wire.ShardStatus{
		{FileCount: 10, SealedBytes: 100, Capacity: &wire.Capacity{LimitBytes: 1100, CopyCount: 9, RepairableLoss: 0.8}},
		{FileCount: 10, SealedBytes: 200, Capacity: &wire.Capacity{LimitBytes: 1000, CopyCount: 10, RepairableLoss: 0.7}},
		{FileCount: 10, SealedBytes: 100},
	})
	samples := []sample{{Second: 0, SealedBytes: 200}, {Second: 2 * daySeconds, SealedBytes: 400}}
	expectEqual(t, "capacity", describeCapacity(total, samples), &client.Capacity{
		LimitBytes: 1000, RoomBytes: 600, CopyCount: 10, RepairableLoss: 0.7, GrowthBytesPerDay: new(100.0), DaysLeft: new(6.0),
	})
}
