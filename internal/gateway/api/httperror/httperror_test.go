package httperror

import (
	"errors"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
)

func TestRedactError(t *testing.T) {
	const prefix = "unavailable: 2 of 3 holders failed: "
	for cause, expected := range map[string]string{
		"the link is closed":                             "the link is closed",
		"dial tcp 10.0.0.1:7000: connection refused":     "see the gateway's log",
		"call coordinator-1.internal:7000: timeout":      "see the gateway's log",
		"no route to [fd00::a]":                          "see the gateway's log",
		"lookup coordinator-1.internal: no such host":    "see the gateway's log",
		"open /var/lib/holdfast/spool/1: no space left":  "see the gateway's log",
		`open C:\holdfast\spool\1: no space left`:        "see the gateway's log",
		"x509: certificate is valid for gateway.example": "see the gateway's log",
	} {
		if actual := new(Redactor).RedactError(slog.New(slog.DiscardHandler), "", errors.New(prefix+cause), true); actual != prefix+expected {
			t.Errorf("the message for %q is %q; expected %q", cause, actual, prefix+expected)
		}
	}
}

func TestOmittedCausesAreLoggedAtLimitedRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output strings.Builder
		var redactor Redactor
		for range 2 * maxLogsPerSecond {
			if message := redactor.RedactError(slog.New(slog.NewTextHandler(&output, nil)), "f1", errors.New("unavailable: detail"), false); strings.Contains(message, "detail") {
				t.Fatalf("a client without a credential gets %q", message)
			}
		}
		if count := strings.Count(output.String(), `request_id=f1 error="unavailable: detail"`); count != maxLogsPerSecond {
			t.Errorf("the log has %d lines; expected %d", count, maxLogsPerSecond)
		}
	})
}
