//go:build !unix

package httpserver

func getConnectionLimit() int { return defaultMaxConnections }
