package protocol

import wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"

// HasLeasedController reports whether the router that sent welcome, which may be nil, reaches a controller whose lease allows a login.
func HasLeasedController(welcome *wirev1.Welcome) bool {
	return welcome.GetHasController() && !welcome.GetIsLoginLeaseExpired()
}
