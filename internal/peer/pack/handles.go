package pack

import (
	"slices"
	"sync"
)

// maxOpenFiles bounds the pack files that stay open. Files in use or with unfinished writes are never closed, so requests may exceed it.
const maxOpenFiles = 64

type handle struct {
	File
	path      string
	userCount int
}

// handleCache keeps the most recently used pack files open.
type handleCache struct {
	fileSystem FileSystem
	mu         sync.Mutex
	handles    []*handle // least recently used first
	// writeCounts has the number of unfinished writes by path. Only the descriptor that wrote their parts is sure to report a lost one.
	writeCounts map[string]int
}

func (c *handleCache) addWriteCount(path string, delta int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.writeCounts[path] += delta; c.writeCounts[path] == 0 {
		delete(c.writeCounts, path)
	}
}

// acquire opens path, or shares the open file. The caller must release the handle.
func (c *handleCache) acquire(path string) (*handle, error) {
	if cached := c.findOrInsert(path, nil); cached != nil {
		return cached, nil
	}
	file, err := c.fileSystem.Open(path)
	if err != nil {
		return nil, err
	}
	opened := &handle{File: file, path: path}
	cached := c.findOrInsert(path, opened)
	if cached != opened {
		_ = file.Close()
	}
	return cached, nil
}

func (c *handleCache) findOrInsert(path string, result *handle) *handle {
	c.mu.Lock()
	defer c.mu.Unlock()
	for i, cached := range slices.Backward(c.handles) {
		if cached.path == path {
			result, c.handles = cached, slices.Delete(c.handles, i, i+1)
			break
		}
	}
	if result != nil {
		result.userCount++
		c.handles = append(c.handles, result)
	}
	return result
}

// unpin is release without the closing of a surplus file, which may wait for the file system.
func (c *handleCache) unpin(released *handle) (isOverLimit bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	released.userCount--
	return len(c.handles) > maxOpenFiles
}

func (c *handleCache) release(released *handle) {
	if c.unpin(released) {
		c.closeFirst(func(h *handle) bool { return h.userCount == 0 && c.writeCounts[h.path] == 0 })
	}
}

// evict closes path, which must have no user.
func (c *handleCache) evict(path string) {
	c.closeFirst(func(h *handle) bool { return h.path == path })
}

func (c *handleCache) closeAll() {
	for c.closeFirst(func(*handle) bool { return true }) {
	}
}

func (c *handleCache) closeFirst(matches func(*handle) bool) bool {
	c.mu.Lock()
	i := slices.IndexFunc(c.handles, matches)
	if i < 0 {
		c.mu.Unlock()
		return false
	}
	evicted := c.handles[i]
	c.handles = slices.Delete(c.handles, i, i+1)
	c.mu.Unlock()
	_ = evicted.Close() // No unfinished write depends on this descriptor.
	return true
}
