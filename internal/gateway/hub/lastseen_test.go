package hub

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestLastSeenCountsFromTheLatestDeparture(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log := newChangeLog(4)
		expect := func(isSeen bool, absence time.Duration) {
			t.Helper()
			response, err := log.getLastSeen(t.Context(), &wire.LastSeenRequest{PeerIds: []uint64{1}})
			if absenceMs, isListed := response.GetAbsencesMs()[1]; err != nil || isListed != isSeen || absenceMs != absence.Milliseconds() {
				t.Fatalf("response is %v (%v), expected seen %v and an absence of %v", response, err, isSeen, absence)
			}
		}
		expect(false, 0)
		for range 2 {
			log.append(&wire.PeerPresence{PeerId: 1, Online: true})
			time.Sleep(time.Hour)
			expect(true, 0)
			log.append(&wire.PeerPresence{PeerId: 1})
			time.Sleep(time.Minute)
			expect(true, time.Minute)
		}
	})
}
