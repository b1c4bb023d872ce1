package shardleader

import (
	"context"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestIdlePeerIsAuditedOnlyInItsWindows(t *testing.T) {
	runSimulation(t, layout{3, 3, 3, 0}, func(s *simulation) {
		var auditTimes []time.Time
		s.configureTerm = func(_ context.Context, config *Config) {
			config.Network = interceptingNetwork{config.Network, func(peerID uint64, request link.Request) error {
				if peerID == 1 && request.Method == wire.Read.ID {
					s.withLock(func() { auditTimes = append(auditTimes, time.Now()) })
				}
				return nil
			}}
		}
		s.stopLeader()
		s.startLeader()
		s.uploadFiles(1, smallFileSize)
		time.Sleep(auditWindow + time.Minute)
		s.withLock(func() { auditTimes = nil })
		time.Sleep(auditPeriod - time.Minute)
		s.withLock(func() {
			if len(auditTimes) == 0 {
				s.t.Fatalf("the peer had no audit in %v", auditPeriod)
			}
			if span := auditTimes[len(auditTimes)-1].Sub(auditTimes[0]); span > auditWindow {
				s.t.Errorf("the audits of one period span %v; expected at most %v", span, auditWindow)
			}
		})
	})
}
