package shardleader

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/background"
)

// measureLastCopyRepair returns the time until a last copy has a second one, beside taskCount endless searches and as many backups.
func (s *simulation) measureLastCopyRepair(class *background.Class, taskCount int) time.Duration {
	file := s.uploadFiles(1, volumeFileSize)[0]
	var tasks sync.WaitGroup
	var isStopped atomic.Bool
	defer tasks.Wait()
	defer isStopped.Store(true)
	for range taskCount {
		for _, kind := range []background.Kind{background.Search, background.Backup} {
			tasks.Go(func() {
				class.Run(kind, func(turn *background.Turn) {
					for ; !isStopped.Load(); turn.Yield() {
						time.Sleep(time.Millisecond)
					}
				})
			})
		}
	}
	absentIDs, startTime := s.listDiskCopies(file)[1:], time.Now()
	s.setOnline(false, absentIDs...)
	defer s.setOnline(true, absentIDs...)
	for len(s.listReadableCopies(file)) < 2 && time.Since(startTime) < policyHour {
		time.Sleep(time.Millisecond)
	}
	return time.Since(startTime)
}

func TestSearchesAndBackupsDoNotDelayLastCopy(t *testing.T) {
	runSimulation(t, layout{12, 6, 3, 2}, func(s *simulation) {
		class := background.NewClass(1)
		s.stopLeader()
		s.configureTerm = func(_ context.Context, config *Config) { config.Background = class }
		s.startLeader()
		alone := s.measureLastCopyRepair(class, 0)
		time.Sleep(policyHour)
		if beside := s.measureLastCopyRepair(class, 500); alone >= policyHour || beside > alone+2*maintenanceInterval {
			s.t.Errorf("the repair took %v alone, and %v beside 1,000 tasks; expected at most two more ticks", alone, beside)
		}
	})
}
