// Package recovery tests, on real processes, that backup, restore and recover keep every acknowledged file and name,
// and that deleted files stay deleted across them and across outages of the catalog.
package recovery
