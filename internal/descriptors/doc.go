// Package descriptors is the process's table of file descriptors.
package descriptors
