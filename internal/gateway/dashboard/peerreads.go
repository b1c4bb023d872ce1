package dashboard

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// peerReadsAgePerRow limits an open page to 25,000 rows a second, although a load has gateways times peers of them.
const peerReadsAgePerRow = 40 * time.Microsecond

// peerReads sums what each peer has served to the gateways that answered.
type peerReads struct {
	counts, bytes   map[uint64]int64
	rowCount        int
	missingGateways []string
}

func (r *peerReads) getLifetime() time.Duration {
	return time.Duration(r.rowCount) * peerReadsAgePerRow
}

func (d *Dashboard) loadPeerReads(ctx context.Context, _ *peerReads) (*peerReads, error) {
	total := &peerReads{counts: map[uint64]int64{}, bytes: map[uint64]int64{}}
	var mutex sync.Mutex
	var group sync.WaitGroup
	for _, address := range d.config.Cluster.GetDirectory().GetGatewayAddresses() {
		group.Go(func() {
			reads, err := call(ctx, wire.GetPeerReads, d.config.GetGateway(address), &wire.Empty{})
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				total.missingGateways = append(total.missingGateways, address)
				return
			}
			total.rowCount += len(reads.PeerIds)
			for index, peerID := range reads.PeerIds {
				total.counts[peerID] += reads.ReadCounts[index]
				total.bytes[peerID] += reads.ReadBytes[index]
			}
		})
	}
	group.Wait()
	slices.Sort(total.missingGateways)
	return total, nil
}
