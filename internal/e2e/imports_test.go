package e2e

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

func TestPackageBoundaries(t *testing.T) {
	const module = "github.com/selwyn-commons/holdfast/"
	// Each value lists prefixes of the paths that the package must not import, directly or indirectly.
	for name, forbiddenPrefixes := range map[string][]string{
		"client":                     {"internal/"},
		"cmd/holdfast":               {"internal/lab/", "internal/base/testutil", "internal/e2e/clustertest", "internal/cluster/liveness/livenesstest"},
		"internal/peer":              {"internal/coordinator/catalog", "internal/coordinator/consensus", "internal/gateway", "internal/gateway/hub", "internal/policy"},
		"internal/gateway/gatewayd":  {"internal/coordinator/catalog", "internal/coordinator/consensus", "internal/peer/pack", "internal/policy"},
		"internal/gateway/api/s3api": {"internal/gateway/api/httpapi"},
		"internal/coordinator":       {"internal/gateway", "internal/gateway/hub", "internal/peer/pack"},
		// The checker's rules must not share the implementation's logic, and the simulator starts no process.
		"internal/lab/check":             {"internal/coordinator/catalog", "internal/gateway", "internal/gateway/names", "internal/policy", "internal/coordinator/shardleader"},
		"internal/lab/simulate":          {"internal/cli/localcluster", "internal/lab/load", "internal/lab/replay"},
		"internal/lab/load":              {"internal/cli/localcluster", "internal/protocol/link", "internal/protocol/wire"},
		"internal/coordinator/catalog":   {"internal/coordinator/consensus", "internal/policy"},
		"internal/coordinator/consensus": {"internal/coordinator/catalog", "internal/protocol/wire"},
	} {
		output, err := exec.CommandContext(t.Context(), "go", "list", "-deps", module+name).Output()
		testutil.RequireNoError(t, err)
		for path := range strings.FieldsSeq(string(output)) {
			for _, prefix := range forbiddenPrefixes {
				if strings.HasPrefix(path, module+prefix) {
					t.Errorf("package %s depends on %s", name, path)
				}
			}
		}
	}
}
