// Package leaderchange tests, on real processes, changes whose leader stops between their commit and their response.
package leaderchange
