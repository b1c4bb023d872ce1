package client

import "context"

// The states of CatalogLog and LogGroup, from the best to the worst.
const (
	LogHealthy = "healthy"
	// LogDegraded serves requests, but lacks a store.
	LogDegraded = "degraded"
	// LogWaiting answers nothing until servers return.
	LogWaiting = "waiting"
	// LogHalted has found that changes were lost, and needs an operator.
	LogHalted = "halted"
)

// The states of LogCopy.
const (
	LogCopyCurrent = "current"
	LogCopyFilling = "filling"
	LogCopyFailing = "failing"
	// LogCopyUnknown is the state while the group has no leader.
	LogCopyUnknown = "unknown"
)

// CatalogLog describes the catalog's Raft groups and their log stores. It is the body of GET /v1/catalog-log, which needs no quorum.
type CatalogLog struct {
	// State is that of the worst group.
	State  string     `json:"state"`
	Groups []LogGroup `json:"groups"`
	Stores []LogStore `json:"stores"`
	// Problems explains a state other than LogHealthy, and names the servers that lack memory.
	// Limits says which failures would stop the catalog. Both are for people to read.
	Problems []string `json:"problems"`
	Limits   []string `json:"limits"`
	// FaultTolerance is nil from a gateway of the first five releases.
	FaultTolerance *FaultTolerance `json:"fault_tolerance,omitempty"`
}

// IsStopped reports whether any group answers no requests.
func (l CatalogLog) IsStopped() bool { return l.State == LogWaiting || l.State == LogHalted }

// LogGroup is the root group, whose ID is 0, or a shard.
type LogGroup struct {
	ID    uint32 `json:"id"`
	State string `json:"state"`
	// Reason says why the group waits or is halted.
	Reason       string    `json:"reason,omitempty"`
	Leader       string    `json:"leader,omitempty"`
	AppliedIndex uint64    `json:"applied_index"`
	Copies       []LogCopy `json:"copies"`
	// IsChanging is true during a change of stores.
	IsChanging bool `json:"is_changing,omitempty"`
}

// LogCopy is one store's copy of a group's log.
type LogCopy struct {
	Address string `json:"address"`
	State   string `json:"state"`
	// LagEntries counts the applied entries that the store lacks. It is nil if the leader does not know.
	LagEntries *uint64 `json:"lag_entries"`
	// IsLeaving is true while a change of stores removes the copy.
	IsLeaving bool   `json:"is_leaving,omitempty"`
	Error     string `json:"error,omitempty"`
}

// LogStore is a store that is running or that a group uses.
type LogStore struct {
	Address string `json:"address"`
	// State is running, failed or down.
	State string `json:"state"`
	// IsStandalone is false for a gateway's store, and for one that is down.
	IsStandalone bool `json:"is_standalone"`
	GroupCount   int  `json:"group_count"`
}

// GetCatalogLog returns the state of the catalog's log.
func (c *Client) GetCatalogLog(ctx context.Context) (CatalogLog, error) {
	var log CatalogLog
	err := c.getJSON(ctx, "/v1/catalog-log", &log)
	return log, err
}
