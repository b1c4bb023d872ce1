//go:build !unix

package httpserver

// GetConnectionLimit returns the default of Config.MaxConnections.
func GetConnectionLimit() int { return defaultMaxConnections }
