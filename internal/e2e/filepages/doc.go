// Package filepages tests the gateway's file browser in Chromium, on real processes.
package filepages
