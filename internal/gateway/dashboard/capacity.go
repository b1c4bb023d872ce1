package dashboard

import (
	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// DescribeCapacity returns the capacity of the sum of all shards' statuses, or nil while nothing limits the uploads. It calls no server.
func (d *Dashboard) DescribeCapacity(total *wire.ShardStatus) *client.Capacity {
	return describeCapacity(total, d.samples.listSamples())
}

func describeCapacity(total *wire.ShardStatus, samples []sample) *client.Capacity {
	if total.Capacity == nil {
		return nil
	}
	capacity := &client.Capacity{
		LimitBytes: total.Capacity.LimitBytes, RoomBytes: total.GetRoomBytes(), IsFull: total.IsFull(),
		CopyCount: total.Capacity.CopyCount, RepairableLoss: total.Capacity.RepairableLoss,
	}
	if growth, isMeasured := measureGrowth(samples); isMeasured {
		if capacity.GrowthBytesPerDay = &growth; growth > 0 {
			capacity.DaysLeft = new(float64(capacity.RoomBytes) / growth)
		}
	}
	return capacity
}
