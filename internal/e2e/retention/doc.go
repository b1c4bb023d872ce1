// Package retention tests, on real processes, that files are kept for a witness that is absent after a restart.
package retention
