package auth

import (
	"log/slog"
	"strings"
	"testing"
)

func TestAuditRecordIgnoresLogLevel(t *testing.T) {
	var output strings.Builder
	logger := slog.New(slog.NewTextHandler(&output, &slog.HandlerOptions{Level: slog.LevelError}))
	(&Actor{Credential: &Credential{}}).LogChange(logger, "delete", nil, "key", "photo")
	if expected := "msg=audit action=delete key=photo confirmed=true"; !strings.Contains(output.String(), expected) {
		t.Errorf("the log is %q; expected it to contain %q", output.String(), expected)
	}
}
