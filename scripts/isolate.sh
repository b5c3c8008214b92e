#!/bin/sh
# Usage: isolate.sh [--default-route] COMMAND...
# Runs COMMAND in a network namespace that has only a loopback interface, so that its ports cannot
# collide with another test's. That needs root; other users' tests share the machine's ports.
# --default-route adds a route that leads nowhere, without which a browser gathers no ICE candidate.
setup='ip link set lo up'
if [ "$1" = --default-route ]; then
  shift
  setup="$setup && ip link add near type veth peer name far && ip link set near up && ip link set far up &&
    ip address add 192.0.2.1/24 dev near && ip route add default via 192.0.2.2"
fi
[ "$(id -u)" = 0 ] || exec "$@"
exec unshare --net sh -c "$setup"' && exec "$@"' sh "$@"
