package sdk

import "github.com/wirrin-logistics/holdfast/internal/sdkhook"

func init() {
	sdkhook.ManualAckOption = Option(func(o *clientOptions) { o.IsAckManual = true })
	sdkhook.AcknowledgeData = func(c *Conn) { c.conn.Acknowledge() }
	sdkhook.IsViewSigned = func(view View) bool { return view.isSigned }
	sdkhook.ListViewControllers = func(view View) []string { return view.controllers }
	sdkhook.WithTargetProtocol = func(protocol string) ListenOption {
		return func(o *listenOptions) { o.TargetProtocol = protocol }
	}
}
