// Package hugepage moves the Go heap to huge pages, which the runtime does not ask for.
// A controller's tables far exceed the reach of the TLB, and in a virtual machine
// a TLB miss costs as much as the cache miss that follows it. See journal/dial-path.md.
package hugepage
