// Package downloads tests how large files reach browsers and players.
package downloads
