package operator

import (
	"log/slog"
	"regexp"
	"strings"
	"testing"
)

func TestRestoreLogsEndedAndRemainingExpulsions(t *testing.T) {
	var log strings.Builder
	session := &Session{logger: slog.New(slog.NewTextHandler(&log, nil))}
	session.logExpulsions("peer_id", []uint64{1, 2}, []uint64{2})
	if expected := `revoke again" peer_id=0+1\n.*readmit again" peer_id=0+2\n`; !regexp.MustCompile(expected).MatchString(log.String()) {
		t.Errorf("the log is %q; expected a match of %q", log.String(), expected)
	}
}
