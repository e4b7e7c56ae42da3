// Package linkbench measures what one user's load costs the others, with the
// holdfast executable and the kernel's TCP in network namespaces.
package linkbench
