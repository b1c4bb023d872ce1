// Command holdfast-lab generates churn traces, replays them against a local cluster, and measures it under load.
package main

import (
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/lab/labcli"
)

func main() { cliutil.Main(labcli.NewRootCommand()) }
