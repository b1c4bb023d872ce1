package peer

import (
	"hash/crc32"
	"testing"
	"testing/synctest"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestContactPeriodEndsOnlyWithOutage(t *testing.T) {
	const timeout = 15 * time.Second
	for name, readsHeartbeatFirst := range map[string]bool{"heartbeat first": true, "write first": false} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var contact contactPeriod
				contact.noteHeartbeat(timeout)
				firstID := contact.getID()
				for range 100 {
					time.Sleep(timeout)
					contact.noteHeartbeat(timeout)
				}
				if id := contact.getID(); id != firstID {
					t.Fatalf("the ID changed from %x to %x without an outage", firstID, id)
				}
				if time.Sleep(timeout + time.Second); readsHeartbeatFirst {
					contact.noteHeartbeat(timeout)
				}
				secondID := contact.getID()
				if contact.noteHeartbeat(timeout); secondID == firstID || contact.getID() != secondID {
					t.Errorf("the IDs are %x, %x and %x; expected one change, at the outage", firstID, secondID, contact.getID())
				}
			})
		})
	}
}

func TestAppendFromBeforeOutageIsRefused(t *testing.T) {
	c, ctx := newFakeCluster(t, 1), t.Context()
	g := c.gateways[c.addresses[0]]
	invitation, _ := c.invite()
	startPeer(t, t.TempDir(), invitation)
	fetchContactID := func(heartbeatInterval time.Duration) uint64 {
		_, err := wire.Ping.Call(ctx, g, &wire.PingRequest{HeartbeatIntervalMs: heartbeatInterval.Milliseconds()})
		testutil.RequireNoError(t, err)
		response, err := wire.ListDamagedCopies.Call(ctx, g, &wire.DamagedCopiesRequest{VolumeId: 1})
		testutil.RequireNoError(t, err)
		return response.ContactId
	}
	data := []byte("sixteen bytes...")
	appendFile := func(contactID uint64) error {
		_, _, err := wire.Append.CallWithPayload(ctx, g, &wire.AppendRequest{
			VolumeId: 1, Placement: 1, BootId: contactID, PayloadCrc32C: crc32.Checksum(data, crc32.MakeTable(crc32.Castagnoli)),
			File: &wire.FileEntry{FileId: make([]byte, 32), Generation: 1, SealedSize: int64(len(data))},
		}, data)
		return err
	}
	const shortInterval = 200 * time.Millisecond
	earlierID := fetchContactID(shortInterval)
	time.Sleep((wire.SilenceIntervals + 1) * shortInterval) // The gateway sends no heartbeat.
	currentID := fetchContactID(time.Minute)
	if err := appendFile(earlierID); link.GetCode(err) != link.CodeAborted {
		t.Errorf("the append from before the outage returned %v; expected a refusal", err)
	}
	testutil.RequireNoError(t, appendFile(currentID))
}
