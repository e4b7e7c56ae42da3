// Package simulation holds only tests. They run the real circuit tables of
// routers and controllers and the real streams on one goroutine, with a
// simulated clock and network, so a seed reproduces a run.
//
// HOLDFAST_SEEDS sets the number of seeds, and HOLDFAST_SEED runs one seed with a trace.
package simulation
