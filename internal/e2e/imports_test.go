package e2e

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/testutil"
)

func TestPackageBoundaries(t *testing.T) {
	const module = "github.com/selwyn-commons/holdfast/"
	// Each value lists prefixes of the paths that the package must not import, directly or indirectly.
	for name, forbiddenPrefixes := range map[string][]string{
		"client":               {"internal/"},
		"cmd/holdfast":         {"internal/lab/", "internal/testutil", "internal/clustertest", "internal/liveness/livenesstest"},
		"internal/peer":        {"internal/catalog", "internal/consensus", "internal/gateway", "internal/hub", "internal/policy"},
		"internal/gatewayd":    {"internal/catalog", "internal/consensus", "internal/pack", "internal/policy"},
		"internal/s3api":       {"internal/httpapi"},
		"internal/coordinator": {"internal/gateway", "internal/hub", "internal/pack"},
		// The checker's rules must not share the implementation's logic, and the simulator starts no process.
		"internal/lab/check":    {"internal/catalog", "internal/gateway", "internal/names", "internal/policy", "internal/shardleader"},
		"internal/lab/simulate": {"internal/localcluster", "internal/lab/load", "internal/lab/replay"},
		"internal/lab/load":     {"internal/localcluster", "internal/link", "internal/wire"},
		"internal/catalog":      {"internal/consensus", "internal/policy"},
		"internal/consensus":    {"internal/catalog", "internal/wire"},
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
