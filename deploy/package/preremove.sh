#!/bin/sh
# Keys and data in /var/lib/holdfast are never deleted.
set -e
# The argument is "remove" (deb) or 0 (rpm) unless this is an upgrade.
[ "$1" = remove ] || [ "$1" = 0 ] || exit 0
if [ -d /run/systemd/system ]; then
	systemctl disable --now holdfast-controller.service holdfast-router.service holdfast-tunnel.service
fi
# Without the program, no resolver process could restart, and no name would resolve.
(
	if [ -f /etc/holdfast/tunnel.env ]; then
		HOLDFAST_INTERFACE=$(sed -n 's/^HOLDFAST_INTERFACE=//p' /etc/holdfast/tunnel.env | tr -d "\"'")
	fi
	holdfast tunnel --remove --interface "${HOLDFAST_INTERFACE:-holdfast0}"
) || echo 'If no name resolves, reboot, or run: ip -4 rule del priority 5189; ip -6 rule del priority 5189; ip link set lo group default; ip xfrm policy delete src 0.0.0.0/0 dst 0.0.0.0/0 dir out mark 0x48463501 mask 0xfcffffff' >&2
if [ -d /run/systemd/system ]; then
	systemctl stop holdfast-resolver.service
	systemctl stop 'holdfast-tunnel@*.service'
	systemctl disable holdfast-tunnel@.service
	systemctl stop 'holdfast-oidc-sync@*.timer'
	systemctl disable holdfast-oidc-sync@.timer
fi
