package shardleader

import (
	"bytes"
	"context"
	"log/slog"
	"testing"
	"time"
)

// loadingGate is a log that blocks a leader's loading until it is closed.
type loadingGate chan struct{}

func (g loadingGate) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte("loading the volumes")) {
		<-g
	}
	return len(line), nil
}

func TestNewLeaderTakesUploadsWhileItLoads(t *testing.T) {
	runSimulation(t, layout{12, 6, 5, 2}, func(s *simulation) {
		files := s.uploadFiles(10, smallFileSize)
		absentID := s.listDiskCopies(files[0])[0]
		s.stopLeader()
		s.stopPeerTable()
		// The new peer table has no history, and so no row for this holder.
		s.setOnline(false, absentID)
		s.startPeerTable()
		gate := make(loadingGate)
		s.configureTerm = func(_ context.Context, config *Config) {
			config.Logger = slog.New(slog.NewTextHandler(gate, &slog.HandlerOptions{Level: slog.LevelDebug}))
		}
		s.startLeader()
		time.Sleep(time.Second)
		_, err := s.storeFile(files[0].id, smallFileSize, 5)
		files = append(files, s.uploadFiles(10, smallFileSize)...)
		close(gate)
		s.require(err)
		if status := s.getStatus(); status.FileCount != 20 {
			t.Fatalf("the status is {%v}; expected 20 files", status)
		}
		s.requireReadable(3, files...)
	})
}
