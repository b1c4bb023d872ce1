package clusterclient

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestDirectoryIsFollowedAndCached(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 3)
	c.setDirectory(c.makeDirectory(7, 1))
	cachePath := filepath.Join(t.TempDir(), "directory")
	var previous *wire.Directory
	client := c.newClient(Options{CoordinatorAddresses: c.addresses[:1], CachePath: cachePath, OnDirectory: func(next *wire.Directory) {
		if next.Epoch == previous.GetEpoch() && next.Version <= previous.Version {
			t.Errorf("version %d follows %d", next.Version, previous.Version)
		}
		previous = next
	}})
	waitForDirectory := func(expected *wire.Directory) {
		t.Helper()
		waitUntil(t, "the client has the directory", func() bool { return proto.Equal(client.GetDirectory(), expected) })
	}
	waitForDirectory(c.makeDirectory(7, 1))
	// The only configured coordinator stays behind.
	c.coordinators[2].directory.Store(c.makeDirectory(7, 5))
	waitForDirectory(c.makeDirectory(7, 5))
	c.coordinators[0].directory.Store(c.makeDirectory(7, 2))
	c.setDirectory(c.makeDirectory(3, 1))
	waitForDirectory(c.makeDirectory(3, 1))

	client.Close()
	for _, m := range c.coordinators {
		m.stop()
	}
	if cached := c.newClient(Options{CachePath: cachePath}).GetDirectory(); !proto.Equal(cached, c.makeDirectory(3, 1)) {
		t.Fatalf("the cached directory is %v", cached)
	}
	expectCode(t, os.Truncate(cachePath, 20), link.CodeOK)
	if cached := c.newClient(Options{CachePath: cachePath}).GetDirectory(); cached != nil {
		t.Fatalf("a truncated cache yields %v", cached)
	}
}

func TestSelectDirectory(t *testing.T) {
	addresses := []string{"a", "b", "c"}
	current := &wire.Directory{Epoch: 5, Version: 4, CoordinatorAddresses: addresses}
	older := &wire.Directory{Epoch: 5, Version: 3, CoordinatorAddresses: addresses}
	other := &wire.Directory{Epoch: 9, Version: 8, CoordinatorAddresses: addresses}
	single := &wire.Directory{Epoch: 2, Version: 1, CoordinatorAddresses: addresses[:1]}
	down, pending := &watcher{err: context.Canceled}, &watcher{}
	for name, test := range map[string]struct {
		a, b, c  *watcher
		expected *wire.Directory
	}{
		"older version":            {&watcher{directory: older}, down, down, current},
		"one old disk":             {&watcher{directory: other}, down, down, current},
		"restored majority":        {&watcher{directory: other}, &watcher{directory: other}, &watcher{directory: current}, other},
		"restored on one machine":  {&watcher{directory: single}, down, down, single},
		"others yet to answer":     {&watcher{directory: single}, pending, pending, current},
		"current epoch still runs": {&watcher{directory: single}, &watcher{directory: current}, down, current},
	} {
		if actual := selectDirectory(current, map[string]*watcher{"a": test.a, "b": test.b, "c": test.c}); actual != test.expected {
			t.Errorf("%s: selected %v; expected %v", name, actual, test.expected)
		}
	}
}

func FuzzDecodeCache(f *testing.F) {
	path := filepath.Join(f.TempDir(), "directory")
	directory, err := wire.NewDirectory([]string{"a:1"}, wire.NewDefaultSettings(), &wire.Credential{})
	expectCode(f, err, link.CodeOK)
	expectCode(f, saveCache(path, directory), link.CodeOK)
	data, err := os.ReadFile(path)
	expectCode(f, err, link.CodeOK)
	f.Add(data)
	f.Fuzz(func(t *testing.T, data []byte) {
		if directory, err := decodeCache(data); err == nil && validateDirectory(directory) != nil {
			t.Fatalf("decoded the invalid directory %v", directory)
		}
	})
}

func TestBootstrapWaitsForEveryCoordinator(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 3)
	credential := &wire.Credential{AccessKey: "first"}
	c.coordinators[1].stop()
	ctx, cancel := context.WithTimeout(c.ctx, 300*time.Millisecond)
	defer cancel()
	expectCode(t, Bootstrap(ctx, c.pool, c.addresses, c.settings, credential), link.CodeUnavailable)
	if c.coordinators[0].directory.Load() != nil || c.coordinators[2].directory.Load() != nil {
		t.Fatal("a coordinator was initialized while another was down")
	}
	result := make(chan error, 1)
	go func() { result <- Bootstrap(c.ctx, c.pool, c.addresses, c.settings, credential) }()
	c.coordinators[1].start()
	expectCode(t, <-result, link.CodeOK)
	for _, m := range c.coordinators {
		if directory := m.directory.Load(); directory == nil || !proto.Equal(directory, c.coordinators[0].directory.Load()) {
			t.Fatalf("coordinator %s has directory %v", m.GetAddress(), directory)
		}
	}
}

func TestBootstrapOnExistingCluster(t *testing.T) {
	t.Parallel()
	// Coordinators 0 and 1 have a directory; coordinator 2 is empty.
	for name, test := range map[string]struct {
		secondEpoch, target uint32
		secondVersion       uint64
		accessKey           string
		expectedCode        link.Code
		// expectedCredentialCount is that of coordinator 2 afterwards; 0 means that it is still empty.
		expectedCredentialCount int
	}{
		"interrupted":                 {1, 8, 1, "first", link.CodeOK, 1},
		"interrupted, new credential": {1, 8, 1, "second", link.CodeOK, 2},
		"other settings":              {1, 9, 1, "first", link.CodeConflict, 0},
		"two epochs":                  {2, 8, 1, "first", link.CodeConflict, 0},
		"in use":                      {1, 8, 2, "first", link.CodeOK, 0},
		"in use, new credential":      {1, 8, 2, "second", link.CodeConflict, 0},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 3, 3)
			c.coordinators[0].directory.Store(c.makeDirectory(1, 1))
			c.coordinators[1].directory.Store(c.makeDirectory(test.secondEpoch, test.secondVersion))
			settings := proto.CloneOf(c.settings)
			settings.Target = test.target
			expectCode(t, Bootstrap(c.ctx, c.pool, c.addresses, settings, &wire.Credential{AccessKey: test.accessKey}), test.expectedCode)
			if directory := c.coordinators[2].directory.Load(); len(directory.GetCredentials()) != test.expectedCredentialCount {
				t.Fatalf("the empty coordinator now has directory %v", directory)
			}
		})
	}
}
