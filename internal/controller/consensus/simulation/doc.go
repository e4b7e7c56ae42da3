// Package simulation holds only tests. They run the consensus core, replica
// and lease on a simulated clock, network and disk, where a seed reproduces a
// run. HOLDFAST_SEEDS sets the number of seeds and HOLDFAST_FIRST_SEED the first.
package simulation
