"""A viewer silently connects to its HTTPS cache without the proxy if it cannot parse the proxy variable.

Promise: docs/cache.md#requests-from-viewers (an HTTPS cache is reached through HTTPS_PROXY or ALL_PROXY, which must be
  an http:// URL); journal/proxy-variables.md (an unusable setting is an error; "the viewer already refused SOCKS").
Trigger: ALL_PROXY=socks://HOST:PORT, as GNOME exports it. A backslash in the user name or a trailing space has the same
  effect. With CONTROL=1 the scheme is socks5://.
Expected: no direct connection, and a log line that names the variable, as in the control and for a splitter's input.
Got: the viewer connects directly, and logs nothing about the proxy.
Cause: crates/proofcast-node/src/proxy_variables.rs, create_matcher calls build_lossy, which drops an invalid proxy.
"""

import select
import socket

from harness import (
    IS_CONTROL,
    Broadcast,
    Viewer,
    allocate_port,
    enter_network_namespace,
    exit_with_figures,
    run_shell,
    wait_until,
)

CACHE_ADDRESS = "10.22.0.1"

enter_network_namespace()
run_shell(f"ip address add {CACHE_ADDRESS}/32 dev lo")
with Broadcast() as broadcast, socket.create_server((CACHE_ADDRESS, allocate_port())) as cache:
    link = f"{broadcast.link}#cdn=https://{CACHE_ADDRESS}:{cache.getsockname()[1]}"
    proxy_url = f"{'socks5' if IS_CONTROL else 'socks'}://127.0.0.1:{allocate_port()}/"
    viewer = Viewer(broadcast, link=link, environment={"ALL_PROXY": proxy_url})
    assert wait_until(lambda: "watching as peer" in viewer.read_log(), 10), viewer.read_log()
    has_direct_connection = bool(select.select([cache], [], [], 4)[0])
    names_variable = "ALL_PROXY" in viewer.read_log()
    exit_with_figures(names_variable and not has_direct_connection, f"{has_direct_connection=} {names_variable=}")
