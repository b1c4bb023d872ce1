package cli

import (
	"testing"

	"github.com/selwyn-commons/holdfast/client"
)

func TestOnlyFinishedVerificationPasses(t *testing.T) {
	for _, state := range []string{client.VerificationRunning, client.VerificationCancelled, client.VerificationFinished} {
		err := getCheckError(&client.CheckReport{Verification: &client.VerificationReport{State: state}})
		if expected := state == client.VerificationFinished; (err == nil) != expected {
			t.Errorf("a %s verification has the error %v; expected it to pass: %v", state, err, expected)
		}
	}
}
