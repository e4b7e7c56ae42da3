#!/bin/sh
# Starts and restarts nothing: controllers must be restarted one at a time.
set -e
if ! getent passwd holdfast >/dev/null; then
	useradd --system --user-group --home-dir /var/lib/holdfast --no-create-home --shell /usr/sbin/nologin holdfast
fi
install -d -o holdfast -g holdfast -m 0700 /var/lib/holdfast/controller /var/lib/holdfast/router /var/lib/holdfast/tunnel
install -d -m 0700 /var/lib/holdfast/device
if [ -d /run/systemd/system ]; then
	systemctl daemon-reload
fi
