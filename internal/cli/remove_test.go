package cli

import (
	"io"
	"strings"
	"testing"

	"github.com/spf13/cobra"
)

func TestDeletionNeedsExplicitConfirmation(t *testing.T) {
	for input, isConfirmed := range map[string]bool{"y\n": true, " YES\r\n": true, "": false, "\n": false, "n\ny\n": false, "yesterday\n": false} {
		command := &cobra.Command{}
		command.SetIn(strings.NewReader(input))
		command.SetErr(io.Discard)
		if err := confirmDeletion(t.Context(), command, "Delete?"); (err == nil) != isConfirmed {
			t.Errorf("the error for input %q is %v; expected a confirmation: %t", input, err, isConfirmed)
		}
	}
}
