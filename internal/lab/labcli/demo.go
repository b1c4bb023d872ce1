package labcli

import (
	"github.com/spf13/cobra"

	"github.com/selwyn-commons/holdfast/internal/lab/mainjob"
)

func newDemoCommand() *cobra.Command {
	return configureMainJob(&cobra.Command{
		Use:   "demo",
		Short: "Run a generated day of churn under load on 100 peers, in about two minutes",
		Long:  "Runs the benchmark with defaults that are light enough for two cores, in a temporary directory and on free ports.",
	}, mainjob.NewDemoOptions())
}
