package shardleader

import (
	"context"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestLeaderWithOldSettingsKeepsCopiesOfRaisedLimit(t *testing.T) {
	runSimulation(t, layout{peerCount: 8, groupCount: 4, target: 3}, func(s *simulation) {
		files, original, raised := s.uploadFiles(2, volumeFileSize), s.settings, proto.CloneOf(s.settings)
		raised.Target, raised.Floor = 5, 5
		s.withLock(func() { s.settings = raised })
		for _, settings := range []*wire.Settings{raised, original} {
			s.stopLeader()
			s.roster.SetRedundancy(settings)
			s.configureTerm = func(_ context.Context, config *Config) { config.Settings = settings }
			s.startLeader()
			time.Sleep(policyDay)
			s.requireReadable(5, files...)
		}
	})
}
