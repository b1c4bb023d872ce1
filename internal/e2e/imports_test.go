package e2e

import (
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

const modulePrefix = "github.com/selwyn-commons/holdfast/"

// listPackages runs go list, which fails for a package that does not exist.
func listPackages(t *testing.T, arguments ...string) []string {
	t.Helper()
	command := exec.CommandContext(t.Context(), "go", append([]string{"list"}, arguments...)...)
	command.Stderr = t.Output()
	output, err := command.Output()
	testutil.RequireNoError(t, err)
	return strings.Fields(string(output))
}

func TestPackageBoundaries(t *testing.T) {
	allPackages := listPackages(t, modulePrefix+"...")
	// Each value lists the directories from which the package must import nothing, directly or indirectly.
	for name, forbiddenDirectories := range map[string][]string{
		"client":                     {"internal"},
		"cmd/holdfast":               {"internal/lab", "internal/base/testutil", "internal/e2e/clustertest", "internal/cluster/liveness/livenesstest"},
		"cmd/holdfast-peer":          {"internal/cluster", "internal/coordinator", "internal/gateway", "internal/logstore", "internal/lab"},
		"internal/peer":              {"internal/coordinator/catalog", "internal/coordinator/consensus", "internal/gateway", "internal/policy"},
		"internal/gateway/gatewayd":  {"internal/coordinator/catalog", "internal/coordinator/consensus", "internal/peer/pack", "internal/policy"},
		"internal/gateway/api/s3api": {"internal/gateway/api/httpapi"},
		"internal/coordinator":       {"internal/gateway", "internal/peer/pack"},
		// The checker's rules must not share the implementation's logic, and the simulator starts no process.
		"internal/lab/check":             {"internal/coordinator/catalog", "internal/gateway", "internal/policy", "internal/coordinator/shardleader"},
		"internal/lab/simulate":          {"internal/cli/localcluster", "internal/lab/load", "internal/lab/replay"},
		"internal/lab/load":              {"internal/cli/localcluster", "internal/protocol/link", "internal/protocol/wire"},
		"internal/coordinator/catalog":   {"internal/coordinator/consensus", "internal/policy"},
		"internal/coordinator/consensus": {"internal/coordinator/catalog", "internal/protocol/wire"},
	} {
		dependencies := listPackages(t, "-deps", modulePrefix+name)
		for _, directory := range forbiddenDirectories {
			isInDirectory := func(path string) bool { return strings.HasPrefix(path+"/", modulePrefix+directory+"/") }
			if !slices.ContainsFunc(allPackages, isInDirectory) {
				t.Errorf("the rule for %s names %s, which contains no package", name, directory)
			}
			if index := slices.IndexFunc(dependencies, isInDirectory); index >= 0 {
				t.Errorf("package %s depends on %s", name, dependencies[index])
			}
		}
	}
}
