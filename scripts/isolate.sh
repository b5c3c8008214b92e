#!/bin/sh
# Usage: isolate.sh COMMAND...
# Runs COMMAND in a network namespace that has only a loopback interface, so that its ports cannot
# collide with another test's. That needs root; other users' tests share the machine's ports.
[ "$(id -u)" = 0 ] || exec "$@"
exec unshare --net sh -c 'ip link set lo up && exec "$@"' sh "$@"
