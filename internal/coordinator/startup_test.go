package coordinator

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/cluster/clusterclient"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestDamagedReplicaFailsStartupWhileOtherGroupsLead(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 0)
	config := c.configs[0]
	// A sole voter leads within milliseconds, so the first groups lead while the later ones are being opened.
	c.settings.ShardCount = 16
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	result := make(chan error, 1)
	go func() { result <- Run(ctx, config) }()
	credential := &wire.Credential{AccessKey: "TESTACCESSKEY0000000", Name: "test"}
	testutil.RequireNoError(t, clusterclient.Bootstrap(ctx, c.pool, []string{config.ListenAddress}, c.settings, credential))
	cancel()
	testutil.RequireNoError(t, <-result)

	// Replicas are opened in the order of their directory entries.
	groups, err := os.Open(filepath.Join(config.DataDirectory, "groups"))
	testutil.RequireNoError(t, err)
	defer groups.Close()
	names, err := groups.Readdirnames(0)
	testutil.RequireNoError(t, err)
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "group-") })
	damagedPath := filepath.Join(groups.Name(), names[len(names)-1])
	manifests, err := filepath.Glob(filepath.Join(damagedPath, "MANIFEST-*"))
	testutil.RequireNoError(t, err)
	for _, manifest := range manifests {
		testutil.RequireNoError(t, os.Remove(manifest))
	}

	go func() { result <- Run(t.Context(), config) }()
	testutil.WaitUntil(t, "Run returns", func() bool { return len(result) > 0 })
	if err := <-result; !strings.Contains(fmt.Sprint(err), damagedPath) {
		t.Errorf("Run returned %v; expected an error that names %s", err, damagedPath)
	}
}
