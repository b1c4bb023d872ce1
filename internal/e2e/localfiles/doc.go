// Package localfiles tests, on real processes, that the commands use the local files and the keys that their arguments name.
package localfiles
